"""The memory that a small run needs under a resource limit."""

from cli_testing import PROGRAM, CliTestCase, run_program

LOSSY_PLANES = """
fabric = { hosts = 128 }
traffic = [{ pattern = "ring", size = "1MiB", placement = "random" }]
fault = [{ target = "plane", count = 8, kind = "drop", probability = 0.026, silent = true }]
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
