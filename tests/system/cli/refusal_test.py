"""Commands that would mislabel or lose results are refused before they change any."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from cli_testing import PROGRAM, run_program, wait_until
from user_files_test import LIST_SCENARIO, RUN, SWEEP, WRITE_LIST, UserFilesTestCase


class WriteProtectionTest(UserFilesTestCase):
    def check_refusal(self, protected_name: str, *arguments: str) -> None:
        (self.directory / protected_name).chmod(0o555)
        expected_files = self.read_output_files()
        launcher = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
        launcher = launcher if os.geteuid() == 0 else []
        if run_program([*launcher, "test", "!", "-w", protected_name], self.directory).returncode:
            self.skipTest("cannot drop CAP_DAC_OVERRIDE")

        result = run_program([*launcher, PROGRAM, *arguments], self.directory)

        self.assertEqual(result.returncode, 2, result.stderr)
        self.assert_output_files(expected_files)

    def test_a_protected_run_keeps_the_whole_sweep(self) -> None:
        self.run_spray(*SWEEP)
        self.check_refusal("out/run-1", *SWEEP, "--overwrite")

    def test_a_protected_cluster_directory_keeps_the_sweeps_table(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        for options in ((), ("--workers=1",)):
            self.check_refusal("out/.cluster", *SWEEP, "--overwrite", *options)

    def test_workers_refuse_another_users_cluster_directory(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        try:
            os.chown(self.directory / "out/.cluster", os.geteuid() + 1, -1)
        except OSError:
            self.skipTest("cannot change a directory's owner")

        self.assert_refused("belongs to another user", *SWEEP, "--resume", "--workers=1")
        self.run_spray(*SWEEP, "--resume")

    def test_protected_images_keep_the_whole_sweep(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        self.write_output_file("run-1/.cluster/state/0.leaf", "image")
        self.check_refusal("out/run-1/.cluster/state", *SWEEP, "--overwrite")

    def test_a_protected_control_run_keeps_the_results(self) -> None:
        self.run_spray(*RUN)
        self.write_output_file(".spray-control/0/summary.json", "{}")
        self.check_refusal("out/.spray-control/0", *RUN, "--control", "--overwrite")

    def test_a_protected_directory_keeps_its_record(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        self.check_refusal("out", *RUN, "--overwrite")

    def test_protected_rows_keep_the_report(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        self.check_refusal("out/writes.csv", *RUN, "--resume")


class RemovedRunsTest(UserFilesTestCase):
    def test_an_unfinished_run_is_compared_with_the_scenario(self) -> None:
        self.run_spray(*SWEEP)
        shutil.rmtree(self.directory / "out/run-0")
        (self.directory / "out/run-1/summary.json").unlink()

        self.assert_refused("another scenario", *SWEEP, "--set=job.steps=2", "--resume")
        self.run_spray(*SWEEP, "--resume")

    def test_the_record_identifies_a_run_with_a_damaged_scenario(self) -> None:
        self.run_spray(*SWEEP)
        (self.directory / "out/run-1/summary.json").unlink()
        self.write_file("out/run-1/scenario.toml", "")
        self.run_spray(*SWEEP, "--resume")
        for name in ("run-0", "run-1"):
            (self.directory / "out" / name / "summary.json").unlink()
            self.write_file(f"out/{name}/scenario.toml", "")

        self.assert_refused("another scenario", *SWEEP, "--set=job.steps=2", "--resume")


class ForeignSummaryTest(UserFilesTestCase):
    def test_restored_rows_do_not_pass_for_those_of_the_summary(self) -> None:
        self.check_restore("--workers=1")

    def test_neither_do_those_of_a_run_without_workers(self) -> None:
        self.check_restore()

    def check_restore(self, *backup_options: str) -> None:
        self.run_spray(*RUN, *backup_options, "--set=job.steps=2")
        (self.directory / "out/summary.json").unlink()
        (self.directory / "out").rename(self.directory / "backup")
        self.run_spray(*RUN)
        shutil.copytree(self.directory / "backup", self.directory / "out", dirs_exist_ok=True)

        for options in ((), ("--set=job.steps=2",)):
            self.assert_refused("remove summary.json", *RUN, "--resume", *options)

    def test_a_summary_of_an_earlier_release_is_compared_without_a_checksum(self) -> None:
        self.run_spray(*RUN, "--set=job.steps=1")
        summary = self.read_summary("out")
        summary["run"] = {"version": "0.2.0"}
        for option in ("--seed=5", "--set=job.steps=2", "--set=traffic.writes=2"):
            arguments = (*RUN, "--set=job.steps=1", option)
            self.run_spray(*arguments, "--overwrite")
            self.write_file("out/summary.json", json.dumps(summary))

            self.assert_refused("remove summary.json", *arguments, "--resume")


class ChangedListTest(UserFilesTestCase):
    def test_no_run_uses_a_list_that_has_changed_since_the_validation(self) -> None:
        self.write_file("job.toml", LIST_SCENARIO.format("list.csv"))
        path = self.directory / "list.csv"
        os.mkfifo(path)

        def replace_open_list() -> bool:
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
            except OSError:  # The sweep has not opened the FIFO yet.
                return False
            path.unlink()
            path.write_text(WRITE_LIST.replace("4096", "8192"))
            os.write(descriptor, WRITE_LIST.encode())
            os.close(descriptor)
            return True

        with ThreadPoolExecutor() as executor:
            error = executor.submit(self.run_spray, *SWEEP, expected_status=3)
            wait_until(replace_open_list, timeout_seconds=60)
            self.assertIn("a list file of job.toml has changed", error.result())

        path.write_text(WRITE_LIST)
        self.run_spray(*SWEEP, "--resume")


class AmbiguousIntegerTest(UserFilesTestCase):
    def test_a_workload_file_is_refused(self) -> None:
        self.write_file(
            "model.csv",
            "HYBRID_TRANSFORMER;model_parallel_NPU_group:;8;all_gpus:;16\n1\n"
            "layer;-1;0;NONE;0;0;NONE;0;0;ALLREDUCE;512.000;100\n",
        )
        self.assert_refused("thousands separator", "import", "aicb", "model.csv", "--output=a.toml")

    def test_a_connection_matrix_is_refused(self) -> None:
        scenario = LIST_SCENARIO.format("list.cm") + 'format = "htsim"\nstart_unit = "us"\n'
        self.write_file("job.toml", scenario)
        self.write_file("list.cm", "0->9 start 1.000 size 4096.000\n1->9 start 0 size 512.000\n")
        self.assert_refused('list.cm:2: size = "512.000"', "check", "job.toml")
