"""The memory that a worker needs for a small run."""

import unittest

from cli_testing import PROGRAM, CliTestCase, run_program

LOSSY_PLANES = """
fabric = { hosts = 128 }
traffic = [{ pattern = "ring", size = "1MiB", placement = "random" }]
fault = [{ target = "plane", count = 8, kind = "drop", probability = 0.026, silent = true }]
output = { writes = false }
"""


class SlowKnownIssueWorkerMemoryTest(CliTestCase):
    @unittest.expectedFailure
    def test_run_with_wide_losses_fits_in_120_mebibytes(self) -> None:
        self.write_file("job.toml", LOSSY_PLANES)
        command = [PROGRAM, "run", "job.toml", "--threads=1", "--workers=1", "--output=out"]
        result = run_program(["prlimit", f"--data={120 << 20}", *command], self.directory)
        # An expected failure would hide another error. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertIn(result.returncode, (0, 3), result.stderr))
        self.assertEqual(result.returncode, 0)
