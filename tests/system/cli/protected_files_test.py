"""No command replaces its input or an only result, and none accepts a damaged one."""

import gzip
import json
import os
import resource
import shutil
import unittest

from cli_testing import PROGRAM, SMALL_FABRIC, run_program
from user_files_test import LIST_SCENARIO, RUN, SWEEP, WRITE_LIST, UserFilesTestCase

FORECAST_SCENARIO = """
[fabric]
hosts = 4
nics_per_host = 1
planes = 2
[job]
step_period = "10ms"
[[traffic]]
pattern = "ring"
size = "16KiB"
[[fault_process]]
target = "nic-link"
kind = "down"
per_hour = 300
repair_time = "100ms"
"""
FORECAST = ("forecast", "forecast.toml", "--output=out", "--threads=1", "--duration=10s")
FORECAST_NAMES = ("forecast.json", "forecast.html", "lost_time.csv")
IMPORT = ("import", "goal", "job.goal", "--gpus-per-host=1", "--overwrite")
OTHER_USER_ID = 61234


def format_goal_text(message_size: int) -> str:
    nodes = "".join(f"a_long_label_of_node_{index}: calc 100\n" for index in range(200))
    return (
        f"num_ranks 2\nrank 0 {{\n{nodes}send {message_size}b to 1\n}}\n"
        f"rank 1 {{\nrecv {message_size}b from 0\n}}\n"
    )


class ForecastResumeTest(UserFilesTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("forecast.toml", FORECAST_SCENARIO)

    def test_another_job_is_refused(self) -> None:
        self.run_spray(*FORECAST, "--samples=0")
        for option in (
            "--seed=9",
            "--set=job.checkpoint_period=5s",
            "--set=job.restart_time=0s,1s",
            "--set=fault_process.0.per_hour=301",
            "--set=fault_process.0.repair_time=101ms",
            "--set=fault_process.0.plane=1",
        ):
            self.assert_refused("another scenario", *FORECAST, "--samples=0", "--resume", option)
        arguments = (*FORECAST[:-1], "--samples=0", "--resume")
        self.assert_refused("another scenario", *arguments, "--duration=11s")
        self.assert_kept([], *arguments, "--duration=10000ms", "--set=job.step_period=0.01s")

    def test_the_tables_are_kept_if_a_sample_is_missing(self) -> None:
        self.run_spray(*FORECAST, "--samples=30")
        self.assert_kept([], *FORECAST, "--samples=30", "--resume")
        for path in self.directory.glob("out/run-*"):
            shutil.rmtree(path)

        self.assert_kept(FORECAST_NAMES, *FORECAST, "--samples=0", "--resume")

    @unittest.skipUnless(shutil.which("strace"), "strace is not installed")
    def test_it_completes_the_overwrite_of_a_sweep(self) -> None:
        self.run_spray(*SWEEP)
        tracer = ("strace", "-o/dev/null", "-Psweep.csv", "-einject=unlinkat:signal=KILL")
        command = [*tracer, PROGRAM, *FORECAST, "--samples=0", "--overwrite"]
        self.assertLess(run_program(command, self.directory).returncode, 0)

        self.run_spray(*FORECAST, "--samples=0", "--resume")

        self.assertEqual(list(self.directory.glob("out/sweep.*")), [])

    def test_an_emptied_directory_takes_another_job(self) -> None:
        self.run_spray(*FORECAST, "--samples=0")
        for name in FORECAST_NAMES:
            (self.directory / "out" / name).unlink()

        self.assert_kept([], *FORECAST, "--samples=0", "--resume", "--seed=9")


class RunInputTest(UserFilesTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("list.csv", WRITE_LIST)
        self.write_file("job.toml", LIST_SCENARIO.format("list.csv"))
        self.run_spray(*RUN)

    def test_a_saved_list_that_is_an_input_is_neither_replaced_nor_removed(self) -> None:
        self.write_file("list.csv", WRITE_LIST.replace("4096", "8192"))
        block = '[[traffic]]\npattern = "list"\nfile = "out/traffic-0.csv"\n'
        for first_block in ('pattern = "list"\nfile = "list.csv"', 'pattern = "ring"\nsize = 1'):
            self.write_file("job.toml", f"{SMALL_FABRIC}[[traffic]]\n{first_block}\n{block}")
            for command in ("run", "serve"):
                self.assert_refused("which is an input", command, *RUN[1:], "--overwrite")

    def test_a_saved_list_that_keeps_its_contents_may_be_an_input(self) -> None:
        self.write_file("job.toml", LIST_SCENARIO.format("out/traffic-0.csv"))

        self.assert_kept([], *RUN, "--overwrite", "--seed=2")
        self.assert_kept([], "run", "out/scenario.toml", *RUN[2:], "--overwrite", "--seed=3")


class DamagedSummaryTest(UserFilesTestCase):
    def test_a_changed_summary_is_refused_with_or_without_the_record(self) -> None:
        self.run_spray(*SWEEP)
        summary = self.read_file("out/run-1/summary.json")
        changes = [('"slowest_ns": ', '"slowest_ns": 1'), ("\n", "\r\n"), ("finished", "finishee")]
        for old, new in (*changes, ("{", "z"), ('"checksums"', '"checksumr"')):
            self.write_file("out/run-1/summary.json", summary.replace(old, new))
            self.assert_refused("summary.json differs", *SWEEP, "--resume")
        (self.directory / "out/run-1/.spray-run").unlink()
        for old, new in changes:
            self.write_file("out/run-1/summary.json", summary.replace(old, new))
            self.assert_refused("summary.json differs", *SWEEP, "--resume")

    def test_a_damaged_record_leaves_the_other_checks_on(self) -> None:
        self.run_spray(*RUN)
        self.write_file("out/.spray-run", self.read_file("out/.spray-run").replace("size", "sizd"))
        self.assertIn("unchanged", self.run_spray(*RUN, "--resume"))
        for name in ("suspects.csv", "report.html", "writes.csv"):
            text = self.read_file(f"out/{name}")
            self.write_file(f"out/{name}", text[:-1])
            self.assert_refused(f"{name} differs", *RUN, "--resume")
            self.write_file(f"out/{name}", text)
        (self.directory / "out/report.html").unlink()
        self.assert_refused("report.html is missing", *RUN, "--resume")

    def test_a_backup_may_be_restored_over_a_repetition(self) -> None:
        self.compute_digest("job.toml")
        self.run_spray(*RUN)
        for path in self.directory.glob("last/[!.]*"):
            shutil.copy(path, self.directory / "out")

        self.assertIn("unchanged", self.run_spray(*RUN, "--resume"))

    def test_overwrite_of_a_copy_without_the_record_leaves_no_result(self) -> None:
        self.run_spray(*RUN, "--set=output.watch_links=2")
        (self.directory / "out/.spray-run").unlink()

        self.run_spray(*RUN, "--overwrite")

        self.assertFalse((self.directory / "out/links.csv").exists())
        self.assertTrue((self.directory / "out/replaced-1/links.csv").exists())

    def test_resume_names_the_missing_results(self) -> None:
        self.run_spray(*RUN)
        (self.directory / "out/writes.csv").unlink()

        self.assertIn("Missing or empty: writes.csv", self.run_spray(*RUN, "--resume"))


class ResumedRunTest(UserFilesTestCase):
    @unittest.skipUnless(os.geteuid() == 0, "needs root, to change an owner")
    def test_another_users_cluster_directory_is_refused_before_any_change(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        os.chown(self.directory / "out/.cluster", OTHER_USER_ID, -1)

        for options in ((), ("--control",)):
            self.assert_refused("belongs to another user", *RUN, "--resume", *options)
        self.assert_kept([], *RUN, "--workers=1", "--overwrite")

    @unittest.skipUnless(os.geteuid() == 0, "needs root, to change an owner")
    def test_another_users_finished_run_is_reported(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        os.chown(self.directory / "out/.cluster", OTHER_USER_ID, -1)
        launcher = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")

        result = run_program([*launcher, PROGRAM, *RUN, "--resume"], self.directory)

        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn("finished already", result.stdout)

    def fill_disk(self, max_size: int, *options: str) -> None:
        """Runs until a file reaches `max_size`, and lets the record cover only the first step."""
        arguments = [PROGRAM, *RUN, "--set=job.steps=30", "--set=traffic.size=1", *options]
        command = ["prlimit", f"--fsize={max_size}", *arguments]
        self.assertEqual(run_program(command, self.directory).returncode, 3)

    def list_cut_sizes(self) -> list[int]:
        return [path.stat().st_size for path in self.directory.glob("out/.spray-cut-*-writes.csv")]

    def test_repeated_resumes_hold_one_copy_of_the_rows(self) -> None:
        for max_size in (100_000, 150_000, 60_000, 150_000, 60_000):
            self.fill_disk(max_size, "--resume")
        self.assertEqual(len(self.list_cut_sizes()), 1)

        self.fill_disk(60_000, "--overwrite")

        self.assertEqual(self.list_cut_sizes(), [])


class ImportOutputTest(UserFilesTestCase):
    def setUp(self) -> None:
        super().setUp()
        (self.directory / "out").mkdir()
        self.write_file("job.goal", format_goal_text(1000))
        self.run_spray(*IMPORT, "--output=out/job.toml", "--node-map=out/nodes.csv")
        self.write_file("job.goal", format_goal_text(9000))

    def test_a_link_and_its_target_both_run_the_new_graph(self) -> None:
        for link_name in ("link.toml", "out/link.toml"):
            (self.directory / link_name).symlink_to(self.directory / "out/job.toml")
            self.write_file("out/job.graph", "")

            self.run_spray(*IMPORT, f"--output={link_name}")

            for name in (link_name, "out/job.toml"):
                self.compute_digest(name)
                self.assertEqual(self.read_summary("last")["writes"]["ok_bytes"], 9000)

    def test_a_failed_import_changes_no_file(self) -> None:
        expected_files = self.read_output_files()
        for arguments, name in ((IMPORT, "job"), (IMPORT[:-1], "new")):
            result = run_program(
                [PROGRAM, *arguments, f"--output=out/{name}.toml", f"--node-map=out/{name}.csv"],
                self.directory,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (2000, 2000)),
            )

            self.assertEqual(result.returncode, 2, result.stderr)
            self.assert_output_files(expected_files)

    def test_two_outputs_may_not_be_one_file(self) -> None:
        (self.directory / "link.csv").symlink_to("out/job.graph")

        arguments = (*IMPORT, "--output=out/job.toml", "--node-map=link.csv")
        self.assert_refused("another output file", *arguments)

    def test_no_file_of_a_chakra_trace_is_replaced(self) -> None:
        for name in ("trace.0.et", "trace.1.et"):
            (self.directory / "out" / name).write_bytes(b"\x07\x0a\x050.0.4")
        self.write_file("out/trace.json", json.dumps({"1": [0, 1]}))
        arguments = ("import", "chakra", "out/trace", "--overwrite", "--output=new.toml")

        for name in ("trace.json", "trace.1.et"):
            self.assert_refused("it is the input file", *arguments, f"--node-map=out/{name}")

    def test_the_copy_of_a_ranks_file_is_not_replaced(self) -> None:
        contents = b"\x07\x0a\x050.0.4\x04\x08\x01\x18\x04"
        (self.directory / "out/trace.0.et").write_bytes(contents)
        (self.directory / "out/trace.0.et.gz").write_bytes(gzip.compress(contents))
        arguments = ("import", "chakra", "out/trace", "--overwrite", "--output=out/trace.0.et.gz")

        self.assert_refused("it is the input file", *arguments)


class TerminalOutputTest(UserFilesTestCase):
    def test_no_control_character_of_an_input_is_printed(self) -> None:
        self.write_file("bad.toml", LIST_SCENARIO.format(r"\u001b[2J\u009b"))
        block = '[[traffic]]\npattern = "ring"\nsize = 1\n'
        self.write_file("job.toml", SMALL_FABRIC + block + block + 'name = "a\\u009b2J"\n')

        for text in (
            self.run_spray("check", "bad.toml", expected_status=2),
            self.run_spray("check", "job.toml", "--\x1b[2J", expected_status=2),
            self.run_spray(*RUN),
        ):
            self.assertIn("2J", text)
            self.assertNotRegex(text, "[\x1b\x9b]")

    def test_a_closed_pipe_does_not_change_the_status(self) -> None:
        self.write_file("forecast.toml", FORECAST_SCENARIO)
        sizes = ",".join(map(str, range(1, 61)))
        for arguments in (
            ("sweep", *RUN[1:], "--set=traffic.pattern=ring", f"--set=traffic.size={sizes}"),
            (*FORECAST, "--samples=0", "--overwrite", "--set=traffic.size=1,2"),
        ):
            read_descriptor, write_descriptor = os.pipe()
            os.close(read_descriptor)
            self.addCleanup(os.close, write_descriptor)

            result = run_program([PROGRAM, *arguments], self.directory, stdout=write_descriptor)

            self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn("finished", self.read_file("out/forecast.json"))


class SweepDiskTest(UserFilesTestCase):
    def test_a_finished_run_keeps_no_progress_record(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")

        self.assertEqual(list(self.directory.glob("out/run-*/.cluster/record")), [])
