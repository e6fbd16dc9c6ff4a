"""--resume of a sweep that was killed while --overwrite removed the earlier sweep's runs."""

import shutil
import unittest

from cli_testing import PROGRAM, CliTestCase, run_program

SWEEP = ("sweep", "job.toml", "--output=out", "--threads=1", "--set=traffic.size=4KiB")


@unittest.skipUnless(shutil.which("strace"), "strace is not installed")
class KilledOverwriteTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.run_spray(*SWEEP, "--seeds=1-3")
        tracer = ["strace", "-o/dev/null", "-Pout/run-1", "--inject=unlinkat:signal=KILL"]
        run_program([*tracer, PROGRAM, *SWEEP, "--seeds=7-8", "--overwrite"], self.directory)
        self.assertEqual(self.list_run_names(), ["run-1", "run-2"])

    def list_run_names(self) -> list[str]:
        return sorted(path.name for path in self.directory.glob("out/run-*"))

    def test_resume_removes_the_remaining_runs_of_the_earlier_sweep(self) -> None:
        self.run_spray(*SWEEP, "--seeds=7-8", "--resume")

        self.assertEqual(self.list_run_names(), ["run-0", "run-1"])
        self.assertIn("seed = 8\n", self.read_file("out/run-1/scenario.toml"))
        self.run_spray(*SWEEP, "--seeds=1-3", "--resume", expected_status=2)

    def test_resume_of_the_earlier_sweep_keeps_its_remaining_runs(self) -> None:
        expected_summary = self.read_summary("out/run-2")

        self.run_spray(*SWEEP, "--seeds=1-3", "--resume")

        self.assertEqual(self.read_summary("out/run-2"), expected_summary)
