"""The memory that a small run needs under a resource limit."""

import os
import subprocess

from cli_testing import PROGRAM, CliTestCase, run_program

LOSSY_PLANES = """
fabric = { hosts = 128 }
traffic = [{ pattern = "ring", size = "1MiB", placement = "random" }]
fault = [{ target = "plane", count = 8, kind = "drop", probability = 0.026, silent = true }]
output = { writes = false }
"""

ALL_TO_ALL = """
fabric = { hosts = 512 }
traffic = [{ pattern = "all-to-all", size = "1KiB" }]
output = { writes = false }
"""


class SlowWorkerMemoryTest(CliTestCase):
    def assert_run_fits(self, data_size: int, *options: str) -> None:
        self.write_file("job.toml", LOSSY_PLANES)
        command = [PROGRAM, "run", "job.toml", "--output=out", *options]
        limits = [f"--data={data_size}", f"--stack={8 << 20}"]  # Thread stacks count as data.
        result = run_program(["prlimit", *limits, *command], self.directory)
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_run_with_wide_losses_fits_in_120_mebibytes(self) -> None:
        self.assert_run_fits(120 << 20, "--threads=1", "--workers=1")

    def test_heaps_of_eight_threads_fit_in_240_mebibytes(self) -> None:
        self.assert_run_fits(240 << 20, "--threads=8")


class AddressSpaceTestCase(CliTestCase):
    """The run's estimate is above the limit of one process, and below that of four."""

    def run_with_limit(self, command: str, worker_count: int) -> subprocess.CompletedProcess[str]:
        self.write_file("job.toml", ALL_TO_ALL)
        limits = [f"--as={700 << 20}", f"--stack={8 << 20}"]
        options = ["--output=out", "--threads=1", f"--workers={worker_count}"]
        environment = {**os.environ, "MALLOC_ARENA_MAX": "1"}  # Each arena reserves 64 MiB.
        arguments = ["prlimit", *limits, PROGRAM, command, "job.toml", *options]
        return run_program(arguments, self.directory, env=environment)


class SlowAddressSpaceLimitTest(AddressSpaceTestCase):
    def test_one_worker_is_refused(self) -> None:
        for command in ("run", "sweep"):
            result = self.run_with_limit(command, 1)
            self.assertEqual(result.returncode, 2, result.stderr)
            self.assertIn("700.0 MiB is available", result.stderr)

    def test_default_threads_leave_room_for_the_run(self) -> None:
        self.write_file("job.toml", LOSSY_PLANES)
        limits = [f"--as={512 << 20}", f"--stack={8 << 20}"]

        result = run_program(["prlimit", *limits, PROGRAM, "run", "job.toml", "--output=out"], self.directory)

        self.assertEqual(result.returncode, 0, result.stderr)

    def test_a_resume_needs_no_memory_for_finished_runs(self) -> None:
        self.write_file("job.toml", ALL_TO_ALL)
        sweep = ("sweep", "job.toml", "--output=out", "--set=fabric.hosts=512,2")
        self.run_spray(*sweep, "--threads=2")
        command = ["env", "MALLOC_ARENA_MAX=1", "prlimit", f"--as={400 << 20}", PROGRAM]
        for arguments, unfinished_name, expected_status in (
            (sweep, "run-1", 0),
            (("run", "job.toml", "--output=out/run-0"), "run-1", 0),
            (sweep, "run-0", 2),
        ):
            (self.directory / "out" / unfinished_name / "summary.json").unlink()
            result = run_program([*command, *arguments, "--threads=1", "--resume"], self.directory)
            self.assertEqual(result.returncode, expected_status, result.stderr)

    def test_each_worker_of_a_run_has_the_whole_limit(self) -> None:
        result = self.run_with_limit("run", 4)
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_each_worker_of_a_sweep_has_the_whole_limit(self) -> None:
        result = self.run_with_limit("sweep", 4)
        self.assertEqual(result.returncode, 0, result.stderr)
