"""A run, and a request for it, stay with the directory that the run locked."""

import shutil
import signal

from cli_testing import SMALL_SCENARIO, wait_until
from cluster_testing import ClusterTestCase, SprayProcess

ENDLESS = ("--threads=1", "--set=job.steps=1000000")
FAULT = ("target=plane", "plane=1", "kind=down", "duration=20us")


class MovedDirectoryTest(ClusterTestCase):
    def wait_for_rows(self, name: str, min_size: int = 1000) -> None:
        path = self.directory / name
        wait_until(lambda: path.exists() and path.stat().st_size > min_size)

    def replace_directory(self, command: str, *options: str) -> None:
        """Renames "out" to "old" under a process, runs `command` in a new "out", and stops it."""
        process = self.start_spray(command, "job.toml", "--output=out", *ENDLESS, *options)
        rows_name = "writes.csv" if command == "run" else "run-0/writes.csv"
        self.wait_for_rows(f"out/{rows_name}")
        (self.directory / "out").rename(self.directory / "old")
        self.run_spray(command, "job.toml", "--output=out", "--threads=1", "--set=job.steps=1")
        expected_entries = sorted(self.directory.glob("out/**/*"))
        expected_files = self.read_output_files()
        if "--checkpoint-interval=5ms" in options:
            images = set(self.directory.glob("old/.cluster/state/*.leaf"))
            wait_until(lambda: bool(set(self.directory.glob("old/.cluster/state/*.leaf")) - images))

        process.send_signal(signal.SIGINT)

        self.assertEqual(process.wait_for_exit(), 3)
        self.assert_output_files(expected_files)
        self.assertEqual(sorted(self.directory.glob("out/**/*")), expected_entries)
        summary = self.read_summary("old" if command == "run" else "old/run-0")
        self.assertEqual(summary["status"], "interrupted")

    def test_a_run(self) -> None:
        self.replace_directory("run")

    def test_a_run_on_workers(self) -> None:
        self.replace_directory("run", "--workers=2", "--checkpoint-interval=5ms")

    def test_a_sweep(self) -> None:
        self.replace_directory("sweep", "--seeds=1-2")

    def test_a_sweep_on_workers(self) -> None:
        self.replace_directory("sweep", "--seeds=1-2", "--workers=1")

    def test_the_run_after_a_control_run(self) -> None:
        coordinator = self.start_coordinator(1, "--control", "--set=job.steps=2")
        (self.directory / "out").rename(self.directory / "old")
        self.run_spray("run", "job.toml", "--output=out", "--threads=1", "--set=job.steps=1")
        expected_files = self.read_output_files()

        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assert_output_files(expected_files)
        self.assertEqual(len(self.read_summary("old")["steps"]), 2)

    def test_a_run_whose_files_are_replaced_writes_no_summary(self) -> None:
        """A second run does that on a file system without locks."""
        coordinator = self.start_coordinator(1, "--set=job.steps=2")
        header = self.read_file("out/writes.csv")
        (self.directory / "out/writes.csv").unlink()
        self.write_file("out/writes.csv", header)

        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertIn("another program has changed or removed out/writes.csv", coordinator.log)
        self.assertFalse((self.directory / "out/summary.json").exists())

    def test_a_run_whose_rows_are_extended_keeps_its_whole_steps(self) -> None:
        # A checkpoint before the first step would stop the run sooner.
        coordinator = self.start_coordinator(1, "--set=job.steps=2", checkpoint_interval="1h")
        header = self.read_file("out/writes.csv")
        self.write_file("out/writes.csv", header + "0,0,0\n")

        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertEqual(self.read_summary("out")["writes"]["csv_rows"], 0)
        self.assertEqual(self.read_file("out/writes.csv"), header)
        self.assertEqual(self.read_rows("out/throughput.csv"), [])
        cut_path = self.directory / f"out/.spray-cut-1-{len(header)}-writes.csv"
        self.assertTrue(cut_path.read_text().startswith("0,0,0\n"))


class RequestTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO)

    def start_command(self, command: str) -> SprayProcess:
        options = (f"--listen={self.address}", "--expect-workers=1", *ENDLESS[:1])
        process = self.start_spray(command, "job.toml", "--output=out", *options)
        process.wait_for_log("listening at")
        return process

    def assert_requests_fail(self, name: str, expected_text: str) -> None:
        for arguments in (("status", name), ("inject", name, *FAULT)):
            message = self.run_spray(*arguments, "--token-file=token", expected_status=3)
            self.assertIn(expected_text, message)

    def test_the_directory_of_a_dead_run_does_not_reach_the_next_one_at_its_address(self) -> None:
        self.start_command("run").kill_process()
        (self.directory / "out").rename(self.directory / "dead")
        for command in ("run", "sweep"):
            process = self.start_command(command)

            self.assert_requests_fail("dead", "another run has its address")

            self.assertIn("waiting for", self.run_spray("status", "out", "--token-file=token"))
            process.kill_process()
            shutil.rmtree(self.directory / "out")

    def test_a_copy_does_not_reach_the_run_but_its_renamed_directory_does(self) -> None:
        self.start_command("run")
        shutil.copytree(self.directory / "out", self.directory / "copy")
        (self.directory / "out").rename(self.directory / "renamed")

        self.assert_requests_fail("copy", "it is a copy")
        self.assertIn("waiting for", self.run_spray("status", "renamed", "--token-file=token"))
