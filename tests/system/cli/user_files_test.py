"""A command deletes only the files that a run wrote, and a refused command changes none."""

import itertools
import os
import shutil
import socket
import subprocess
import unittest
from collections.abc import Sequence

from cli_testing import PROGRAM, SMALL_FABRIC, CliTestCase, run_program, wait_until
from cluster_testing import SECRET, SprayProcess
from sweep_testing import SweepTestCase

WRITE_LIST = "src,dst,bytes,start_ns\n0,9,4096,0\n"
LIST_SCENARIO = SMALL_FABRIC + '[[traffic]]\npattern = "list"\nfile = "{}"\n'
RUN = ("run", "job.toml", "--output=out", "--threads=1")
SWEEP = ("sweep", "job.toml", "--output=out", "--threads=1", "--seeds=1-2")


class UserFilesTestCase(CliTestCase):
    def write_output_file(self, name: str, text: str) -> None:
        (self.directory / "out" / name).parent.mkdir(parents=True, exist_ok=True)
        self.write_file(f"out/{name}", text)

    def assert_refused(self, expected_text: str, *arguments: str) -> None:
        expected_files = self.read_output_files()
        self.assertIn(expected_text, self.run_spray(*arguments, expected_status=2))
        self.assert_output_files(expected_files)

    def assert_kept(self, names: Sequence[str], *arguments: str) -> None:
        """The command succeeds, and puts exactly the files `names` into a new replaced-N."""
        old_files = self.read_output_files()
        root = self.directory / "out"
        kept_directory = root / f"replaced-{len(list(root.glob('replaced-*'))) + 1}"

        result = run_program([PROGRAM, *arguments], self.directory)

        self.assertEqual(result.returncode, 0, result.stderr)
        kept_files = self.read_output_files().items()
        self.assertEqual(
            {path: data for path, data in kept_files if kept_directory in path.parents},
            {kept_directory / name: old_files[root / name] for name in names},
        )
        for name in names:
            self.assertIn(f"is kept as out/{kept_directory.name}/{name}\n", result.stderr)


class RunUserFilesTest(UserFilesTestCase):
    def test_overwrite_keeps_nothing_of_an_unchanged_run(self) -> None:
        for command in (RUN, SWEEP):
            self.run_spray(*command, "--workers=1")
            self.assert_kept([], *command, "--set=job.steps=2", "--overwrite")
            shutil.rmtree(self.directory / "out")

    def test_overwrite_deletes_the_rows_of_a_killed_run(self) -> None:
        command = [PROGRAM, *RUN, "--set=job.steps=1000000"]
        process = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(process.kill_process)
        path = self.directory / "out/writes.csv"
        wait_until(lambda: path.exists() and "\n2," in path.read_text())
        process.kill_process()

        self.assert_kept([], *RUN, "--overwrite")

    @unittest.skipUnless(shutil.which("strace"), "strace is not installed")
    def test_resume_keeps_what_it_cuts_off_unless_it_recomputes_it(self) -> None:
        root = self.directory.resolve() / "out"
        killer = ["strace", "-o/dev/null", f"-P{root}/suspects.csv.spray-partial"]
        killer.append("--inject=write:signal=KILL")
        for options, note in itertools.product(((), ("--workers=1",)), ("", "a user's note\n")):
            command = (*RUN, "--set=job.steps=3", *options)
            run_program([*killer, PROGRAM, *command], self.directory)
            self.assertFalse((root / "summary.json").exists())
            expected_rows = self.read_file("out/writes.csv")
            self.write_output_file("writes.csv", expected_rows + note)

            self.run_spray(*command, "--resume")

            self.assertEqual(self.read_file("out/writes.csv"), expected_rows)
            kept_texts = [path.read_text() for path in root.glob("replaced-*/*")]
            self.assertEqual([text.endswith(note) for text in kept_texts], [True] if note else [])
            self.assertEqual(list(root.glob(".spray-cut*")), [])
            shutil.rmtree(root)

    def test_a_copy_without_its_record_is_verified_and_never_deleted(self) -> None:
        self.run_spray(*RUN)
        (self.directory / "out/.spray-run").unlink()
        text = "\ufeff" + self.read_file("out/scenario.toml").replace("\n", "\r\n")
        self.write_output_file("scenario.toml", text)
        self.assertNotIn("not verified", self.run_spray(*RUN, "--resume"))
        self.write_output_file("writes.csv", self.read_file("out/writes.csv").replace("7", "8"))

        self.assert_refused("writes.csv differs", *RUN, "--resume")
        self.assert_kept(os.listdir(self.directory / "out"), *RUN, "--overwrite")

    def test_a_printed_scenario_does_not_make_a_directory_a_runs(self) -> None:
        self.write_output_file(
            "scenario.toml", self.run_spray("check", "job.toml", "--print-scenario")
        )
        for option in ("--overwrite", "--resume"):
            arguments = ("run", "out/scenario.toml", "--output=out", option)
            self.assert_refused("is not a run's output", *arguments)

    def test_an_edited_scenario_of_the_earlier_run_is_kept(self) -> None:
        self.run_spray(*RUN)
        text = self.read_file("out/scenario.toml").replace("steps = 1", "steps = 2  # Was 1.")
        self.write_output_file("scenario.toml", text)
        (self.directory / "out/scenario.toml").chmod(0o600)

        self.assert_kept(["scenario.toml"], "run", "out/scenario.toml", *RUN[2:], "--overwrite")

        self.assertEqual((self.directory / "out/replaced-1/scenario.toml").stat().st_mode, 0o100600)

    def test_no_result_replaces_an_input(self) -> None:
        self.run_spray(*RUN, "--set=output.writes=false")
        self.write_output_file("writes.csv", WRITE_LIST)
        self.write_file("job.toml", LIST_SCENARIO.format("out/writes.csv"))

        self.assert_refused("would replace out/writes.csv", *RUN, "--overwrite")

    def test_a_file_that_the_earlier_run_did_not_write_is_kept(self) -> None:
        self.compute_digest("job.toml")
        self.run_spray(*RUN, "--set=output.writes=false")
        self.write_output_file("writes.csv", self.read_file("last/writes.csv"))

        self.assert_kept([], *RUN, "--set=output.writes=false", "--overwrite")
        self.assert_kept(["writes.csv"], *RUN, "--overwrite")

    def test_a_file_that_has_replaced_one_of_the_runs_is_kept(self) -> None:
        self.run_spray(*RUN)
        for name in ("writes.csv", "throughput.csv", "report.html", "summary.json", "suspects.csv"):
            with self.subTest(name):
                self.write_output_file(name, WRITE_LIST)
                self.assert_kept([name], *RUN, "--overwrite")

    def test_resume_keeps_the_users_report(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        self.write_output_file("report.html", "<p>Notes</p>")

        self.assert_kept(["report.html"], *RUN, "--resume")

    def test_damaged_and_converted_results_can_be_overwritten(self) -> None:
        self.run_spray(*RUN)
        rows = self.read_file("out/writes.csv")
        converted_rows = "\ufeff" + rows.replace(",", ";").replace("\n", "\r\n")
        self.write_output_file("writes.csv", converted_rows)
        self.write_output_file("summary.json", "\0" * 100)

        self.assert_kept(["writes.csv", "summary.json"], *RUN, "--overwrite")

        self.assertEqual(self.read_file("out/writes.csv"), rows)

    def test_a_directory_that_was_emptied_but_for_hidden_files_holds_no_run(self) -> None:
        self.write_file("list.csv", WRITE_LIST)
        self.write_file("job.toml", LIST_SCENARIO.format("list.csv"))
        self.run_spray(*RUN)
        for path in self.directory.glob("out/[!.]*"):
            path.unlink()
        self.write_output_file("traffic-0.csv", "the user's")
        self.assert_refused("pass --overwrite", *RUN)
        (self.directory / "out/traffic-0.csv").unlink()

        self.run_spray(*RUN)

    def test_overwrite_keeps_the_users_files_beside_a_coordinators(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        names = (".cluster/hosts", "summary.json.partial")
        for name in names:
            self.write_output_file(name, "the user's")

        self.run_spray(*RUN, "--workers=1", "--overwrite")

        for name in names:
            self.assertEqual(self.read_file(f"out/{name}"), "the user's")

    def test_a_users_file_beside_a_coordinators_does_not_block_later_runs(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        self.write_output_file(".cluster/hosts", "node1")

        for options in (("--control",), (), ("--workers=1",)):
            self.run_spray(*RUN, "--overwrite", *options)
            self.assertEqual(self.read_file("out/.cluster/hosts"), "node1")

        (self.directory / "out/.cluster/hosts").unlink()
        self.run_spray(*RUN, "--overwrite")
        self.assertFalse((self.directory / "out/.cluster").exists())

    def test_the_users_files_with_a_coordinators_names_are_kept(self) -> None:
        names = [".cluster/status.txt", ".cluster/contact", ".cluster/record"]
        for command in (RUN, SWEEP):
            for name in names:
                self.write_output_file(name, "state: the user's")
            self.assert_refused("exists and is not a", *command, "--workers=1")
            self.assert_kept(names, *command, "--workers=1", "--overwrite")
            shutil.rmtree(self.directory / "out")

    def test_overwrite_keeps_state_files_whose_names_resemble_images(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        names = ("topology.leaf-map.txt", "topology.leaf", "0.leaf.txt", "notes.chunk")
        for name in names:
            self.write_output_file(f".cluster/state/{name}", "the user's")

        self.run_spray(*RUN, "--overwrite")

        for name in names:
            self.assertEqual(self.read_file(f"out/.cluster/state/{name}"), "the user's")

    @unittest.skipUnless(shutil.which("strace"), "strace is not installed")
    def test_a_control_runs_disk_error_after_the_removal_is_no_refusal(self) -> None:
        self.run_spray(*RUN)
        tracer = ["strace", "-o/dev/null", "--inject=mkdirat:error=ENOSPC"]
        # LeakSanitizer does not work under ptrace.
        command = [*tracer, "-EASAN_OPTIONS=detect_leaks=0", PROGRAM, *RUN]

        result = run_program([*command, "--overwrite", "--control"], self.directory)

        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertIn("No space left on device", result.stderr)

    def test_a_file_that_appears_during_the_control_run_is_kept(self) -> None:
        self.run_spray(*RUN)
        command = [PROGRAM, *RUN, "--overwrite", "--control"]
        command += ["--listen=127.0.0.1:0", "--expect-workers=1"]
        coordinator = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(coordinator.kill_process)
        address = coordinator.wait_for_log(r"listening at (\S+)")[1]

        self.write_output_file("report.html", "<p>Notes</p>")
        command = [PROGRAM, "worker", f"--join={address}", "--threads=1", "--state-dir=state"]
        self.addCleanup(SprayProcess(command, self.directory, SECRET).kill_process)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assertEqual(self.read_file("out/replaced-1/report.html"), "<p>Notes</p>")

    def test_overwrite_removes_an_interrupted_control_run(self) -> None:
        options = ("--control", "--listen=127.0.0.1:0", "--expect-workers=1", "--join-timeout=1ms")
        self.run_spray(*RUN, *options, expected_status=3)
        self.assertTrue((self.directory / "out/.spray-control").exists())

        self.run_spray(*RUN, "--overwrite")

        self.assertFalse((self.directory / "out/.spray-control").exists())

    def test_a_control_run_that_cannot_listen_keeps_the_earlier_results(self) -> None:
        self.run_spray(*RUN)
        port = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        options = ("--overwrite", "--control", f"--listen=127.0.0.1:{port}", "--expect-workers=1")

        self.assert_refused(str(port), *RUN, *options)

    def test_a_list_that_cannot_be_saved_leaves_the_earlier_scenario(self) -> None:
        self.write_file("job.toml", LIST_SCENARIO.format("list.csv"))
        self.write_file("list.csv", WRITE_LIST)
        self.run_spray(*RUN)
        names = ("out/scenario.toml", "out/traffic-0.csv")
        expected_texts = [self.read_file(name) for name in names]
        self.write_file("list.csv", WRITE_LIST + "0,9,4096,1\n" * 2000)
        script = 'trap "" XFSZ; ulimit -f 16; exec "$@"'

        command = ["sh", "-c", script, "sh", PROGRAM, *RUN, "--seed=2", "--overwrite"]
        self.assertIn("File too large", run_program(command, self.directory).stderr)

        self.assertEqual([self.read_file(name) for name in names], expected_texts)
        self.run_spray(*RUN, "--seed=2", "--overwrite")


class SweepUserFilesTest(UserFilesTestCase):
    def list_run_files(self, run_name: str) -> list[str]:
        return [f"{run_name}/{name}" for name in os.listdir(self.directory / "out" / run_name)]

    def test_the_users_table_is_kept(self) -> None:
        self.write_output_file("sweep.csv", "hosts,comment\n8,planned\n")
        for options in ((), ("--overwrite",), ("--resume",)):
            self.assert_refused("sweep.csv exists and is not a sweep's", *SWEEP, *options)

    def test_a_separate_run_is_kept(self) -> None:
        self.run_spray(*SWEEP)
        self.run_spray("run", "job.toml", "--output=out/run-2", "--threads=1")
        expected_summary = self.read_summary("out/run-2")

        self.run_spray(*SWEEP, "--overwrite")
        self.run_spray(*SWEEP, "--resume")

        self.assertEqual(self.read_summary("out/run-2"), expected_summary)
        self.assert_kept(self.list_run_files("run-2"), *SWEEP[:-1], "--seeds=1-3", "--overwrite")

    def test_a_separate_run_under_a_listed_name_is_kept(self) -> None:
        self.run_spray(*SWEEP)
        shutil.rmtree(self.directory / "out/run-1")
        self.run_spray("run", "job.toml", "--output=out/run-1", "--threads=1")

        self.assert_kept(self.list_run_files("run-1"), *SWEEP, "--overwrite")

    def test_a_separately_resumed_run_stays_the_sweeps(self) -> None:
        for options in ((), ("--workers=1",)):
            self.run_spray(*SWEEP, "--overwrite", *options)
            (self.directory / "out/run-1/summary.json").unlink()
            arguments = ("run", "job.toml", "--seed=2", "--output=out/run-1", "--threads=1")
            self.run_spray(*arguments, "--resume")

            self.run_spray(*SWEEP[:-1], "--seeds=1", "--overwrite")

            self.assertFalse((self.directory / "out/run-1").exists())

    def test_overwrite_follows_no_link(self) -> None:
        self.run_spray(*SWEEP)
        (self.directory / "out/run-1").rename(self.directory / "archive")
        (self.directory / "out/run-1").symlink_to("../archive")
        expected_summary = self.read_summary("archive")

        self.run_spray(*SWEEP[:-1], "--seeds=1", "--overwrite")
        self.run_spray(*SWEEP, "--overwrite")

        self.assertEqual(self.read_summary("archive"), expected_summary)

    def test_a_run_that_an_earlier_release_had_only_started_is_the_sweeps(self) -> None:
        for option in ("--overwrite", "--resume"):
            self.run_spray(*SWEEP, "--overwrite")
            for path in (self.directory / "out/.spray-sweep", *self.directory.glob("out/run-1/*")):
                if path.name != "scenario.toml":
                    path.unlink()

            self.run_spray(*SWEEP, option)

            self.assertEqual(self.read_summary("out/run-1")["status"], "finished")

    def test_a_users_file_in_a_run_is_kept(self) -> None:
        self.run_spray(*SWEEP, "--set=output.writes=false")
        self.write_output_file("run-1/writes.csv", WRITE_LIST)

        self.assert_kept(["run-1/writes.csv"], *SWEEP, "--overwrite")

    def test_overwrite_keeps_a_users_file_in_a_runs_cluster_directory(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        self.write_output_file("run-0/.cluster/hosts", "node1")

        for options in ((), (), ("--workers=1",)):
            self.run_spray(*SWEEP, "--overwrite", *options)
            self.assertEqual(self.read_summary("out/run-0")["status"], "finished")
            self.assertEqual(self.read_file("out/run-0/.cluster/hosts"), "node1")

    def test_the_users_cluster_directory_is_kept(self) -> None:
        self.write_output_file(".cluster/hosts", "node1")
        for options in ((), ("--resume",), ("--overwrite",), ("--overwrite", "--workers=1")):
            self.run_spray(*SWEEP, *options)
            self.assertEqual(self.read_file("out/.cluster/hosts"), "node1")

    def test_overwrite_does_not_remove_a_list_that_the_sweep_reads(self) -> None:
        self.write_file("list.csv", WRITE_LIST)
        self.write_file("job.toml", LIST_SCENARIO.format("list.csv"))
        self.run_spray(*SWEEP)
        (self.directory / "link.csv").symlink_to("out/run-1/traffic-0.csv")
        for path in ("out/run-0/traffic-0.csv", "link.csv"):
            option = f"--set=traffic.file=list.csv,{path}"
            self.assert_refused(f"would replace {path}", *SWEEP, option, "--overwrite")


class ConcurrentRunTest(SweepTestCase):
    """A separate run takes a name of the sweep after the sweep has checked its directory."""

    sweep_options = ("--seeds=1", "--set=job.steps=1")

    def check_run_is_kept(self, coordinator: SprayProcess, name: str, has_record: bool) -> None:
        self.run_spray("run", "job.toml", f"--output={name}", "--set=job.steps=2", "--overwrite")
        if not has_record:
            (self.directory / name / ".spray-run").unlink()
        expected_summary = self.read_summary(name)

        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)
        self.assertEqual(self.read_summary(name), expected_summary)

    def test_a_copy_under_a_new_name_of_a_resumed_sweep_is_kept(self) -> None:
        self.run_spray(*SWEEP[:-1], *self.sweep_options)
        self.sweep_options = ("--seeds=1-2", "--set=job.steps=1")
        self.check_run_is_kept(self.start_sweep(1, "--resume"), "out/run-1", has_record=False)

    def test_a_run_under_the_name_of_an_overwritten_one_is_kept(self) -> None:
        self.run_spray(*SWEEP[:-1], *self.sweep_options)
        self.check_run_is_kept(self.start_sweep(1, "--overwrite"), "out/run-0", has_record=True)


class LinkedStateDirectoryTest(CliTestCase):
    """A link in "out" leads to a state directory that holds another run's files."""

    FILE_NAMES = frozenset({f"{1:016x}-{2:016x}-{3:016x}.leaf", f"{4:016x}.chunk"})

    def create_link(self, name: str, target: str) -> None:
        (self.directory / "shared/state").mkdir(parents=True)
        for file_name in self.FILE_NAMES:
            self.write_file(f"shared/state/{file_name}", "another run's")
        (self.directory / "out" / name).symlink_to(self.directory / target)

    def assert_state_unchanged(self) -> None:
        self.assertEqual(set(os.listdir(self.directory / "shared/state")), self.FILE_NAMES)

    def check_command(self, arguments: tuple[str, ...], run_name: str) -> None:
        arguments += ("--workers=1", "--checkpoint-interval=1ms", "--set=job.steps=20")
        self.run_spray(*arguments)
        self.create_link(".cluster/state", "shared/state")

        for option in ("--overwrite", "--resume"):
            self.run_spray(*arguments, option)
            self.assert_state_unchanged()

        for name in ("summary.json", "writes.csv"):
            (self.directory / run_name / name).unlink()
        self.run_spray(*arguments, "--resume")
        self.assert_state_unchanged()

    def test_a_run_removes_only_its_own_images(self) -> None:
        self.check_command(RUN, "out")

    def test_a_sweep_removes_only_its_own_images(self) -> None:
        self.check_command(SWEEP, "out/run-0")

    def test_resume_keeps_the_images_behind_a_linked_cluster_directory(self) -> None:
        self.run_spray(*RUN)
        self.create_link(".cluster", "shared")

        self.run_spray(*RUN, "--resume")

        self.assert_state_unchanged()


class SpecialFileTest(CliTestCase):
    def test_overwrite_writes_through_a_link_and_refuses_a_fifo(self) -> None:
        self.write_file(
            "model.txt",
            "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: 2 all_gpus: 16\n1\n"
            "gradients -1 0 NONE 0 0 NONE 0 0 REDUCESCATTER 8000000 100\n",
        )
        (self.directory / "link").symlink_to("target")
        os.mkfifo(self.directory / "fifo")
        for command in ("import aicb model.txt", "trace job.toml --src=0 --dst=2"):
            with self.subTest(command):
                self.write_file("target", "old")
                arguments = (*command.split(), "--overwrite")

                self.run_spray(*arguments, "--output=link")
                self.run_spray(*arguments, "--output=fifo", expected_status=2)

                self.assertTrue((self.directory / "link").is_symlink())
                self.assertNotEqual(self.read_file("target"), "old")
                self.assertTrue((self.directory / "fifo").is_fifo())


class ResumeRefusalTest(UserFilesTestCase):
    def test_a_run_restored_into_a_served_directory_resumes(self) -> None:
        self.run_spray("run", "job.toml", "--output=backup", "--threads=1")
        serve = [PROGRAM, "serve", *RUN[1:], "--listen=127.0.0.1:0"]
        with subprocess.Popen(serve, cwd=self.directory, stdout=subprocess.DEVNULL) as server:
            try:
                wait_until((self.directory / "out/scenario.toml").exists)
            finally:
                server.kill()
        for path in self.directory.glob("out/[!.]*"):
            path.unlink()
        for path in self.directory.glob("backup/[!.]*"):
            shutil.copy(path, self.directory / "out")

        self.run_spray(*RUN, "--resume")

    def test_a_sweep_killed_before_its_contact_file_resumes_beside_a_users_file(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        self.write_output_file(".cluster/hosts", "node1")
        (self.directory / "out/.cluster/status.txt").unlink()  # As write_contact_file does first.

        self.run_spray(*SWEEP, "--workers=1", "--resume")

    def test_a_run_and_a_sweep_on_workers_share_no_directory(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        self.assert_refused("status.txt exists", *RUN, "--resume")
        self.run_spray(*RUN, "--overwrite")
        self.assert_refused("holds a run's results", *SWEEP, "--workers=1", "--resume")

    def test_a_separate_run_that_a_sweep_has_continued_is_not_deleted(self) -> None:
        self.run_spray(*SWEEP[:-1], "--seeds=1")
        self.run_spray("run", "job.toml", "--output=out/run-1", "--seed=2", "--workers=1")
        (self.directory / "out/run-1/summary.json").unlink()
        self.run_spray(*SWEEP, "--resume", "--workers=1")
        expected_summary = self.read_summary("out/run-1")

        self.run_spray(*SWEEP, "--overwrite")

        self.assertEqual(self.read_summary("out/replaced-1/run-1"), expected_summary)

    def test_a_linked_run_continues(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        (self.directory / "out/run-1").rename(self.directory / "moved")
        (self.directory / "out/run-1").symlink_to(self.directory / "moved")
        for options in (("--workers=1",), ()):
            (self.directory / "moved/summary.json").unlink()

            self.run_spray(*SWEEP, "--resume", *options)

            self.assertEqual(self.read_summary("moved")["status"], "finished")

    def test_resume_starts_what_is_missing(self) -> None:
        for arguments in (RUN, (*RUN, "--control"), SWEEP, (*SWEEP, "--workers=1")):
            self.run_spray(*arguments, "--resume")

            self.assertTrue(any(self.directory.glob("out/**/summary.json")), arguments)
            shutil.rmtree(self.directory / "out")

    def test_another_programs_summary_is_no_run(self) -> None:
        for name in ("summary.json", "run-0/summary.json"):
            self.write_output_file(name, '{"status": "finished", "loss": 0.1}')

        for arguments in (RUN, (*RUN, "--control"), SWEEP):
            self.assert_refused("summary.json exists and is not", *arguments, "--resume")
