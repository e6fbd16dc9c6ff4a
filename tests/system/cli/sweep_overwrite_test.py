"""A sweep's --overwrite that is killed while it removes the earlier runs, or cannot write."""

import os
import shutil
import unittest
from pathlib import Path

from cli_testing import PROGRAM, CliTestCase, run_program

SWEEP = ("sweep", "job.toml", "--output=out", "--threads=1", "--set=traffic.size=4KiB")


def kill_overwrite(directory: Path) -> None:
    tracer = ["strace", "-o/dev/null", "-Pout/run-1", "--inject=unlinkat:signal=KILL"]
    run_program([*tracer, PROGRAM, *SWEEP, "--seeds=7-8", "--overwrite"], directory)


@unittest.skipUnless(shutil.which("strace"), "strace is not installed")
class KilledOverwriteTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.run_spray(*SWEEP, "--seeds=1-3")
        shutil.copytree(self.directory / "out", self.directory / "backup")
        kill_overwrite(self.directory)
        self.assertEqual(self.list_run_names(), ["run-1", "run-2"])

    def list_run_names(self) -> list[str]:
        return sorted(path.name for path in self.directory.glob("out/run-*"))

    def test_resume_completes_the_overwrite(self) -> None:
        self.run_spray(*SWEEP, "--seeds=7-8", "--resume")

        self.assertEqual(self.list_run_names(), ["run-0", "run-1"])
        self.assertIn("seed = 8\n", self.read_file("out/run-1/scenario.toml"))
        expected_summary = self.read_summary("backup/run-2")
        self.assertEqual(self.read_summary("out/replaced-1/run-2"), expected_summary)
        self.run_spray(*SWEEP, "--seeds=1-3", "--resume", expected_status=2)

    def test_resume_of_the_earlier_sweep_keeps_its_remaining_runs(self) -> None:
        expected_summary = self.read_summary("out/run-2")

        self.run_spray(*SWEEP, "--seeds=1-3", "--resume")

        self.assertEqual(self.read_summary("out/run-2"), expected_summary)

    def assert_resume_refused(self, *options: str) -> None:
        expected_files = self.read_output_files()
        self.run_spray(*SWEEP, "--resume", *options, expected_status=2)
        self.assert_output_files(expected_files)

    def test_resume_of_a_third_sweep_removes_no_finished_run(self) -> None:
        self.assert_resume_refused()

    def restore_visible_files(self) -> None:
        paths = (self.directory / "backup", self.directory / "out")
        shutil.copytree(*paths, ignore=shutil.ignore_patterns(".*"), dirs_exist_ok=True)

    def test_a_restored_sweep_accepts_its_own_resume_and_no_third(self) -> None:
        self.restore_visible_files()
        for options in ((), ("--seeds=1-3", "--set=job.steps=2")):
            self.assert_resume_refused(*options)

        self.run_spray(*SWEEP, "--seeds=1-3", "--resume")

        for name in ("run-0", "run-1", "run-2"):
            self.assertEqual(self.read_summary(f"out/{name}"), self.read_summary(f"backup/{name}"))

    def test_a_restored_sweep_is_kept_whatever_its_timestamps(self) -> None:
        self.restore_visible_files()
        for path in (*self.directory.glob("out/run-*"), self.directory / "out/.spray-sweep"):
            path.chmod(path.stat().st_mode)

        self.run_spray(*SWEEP, "--seeds=7-8", "--resume")

        for path in self.directory.glob("backup/**/[!.]*.*"):
            name = path.relative_to(self.directory / "backup")
            self.assertEqual(self.read_file(f"out/replaced-1/{name}"), path.read_text())

    def test_a_restored_row_of_a_partly_removed_run_is_kept(self) -> None:
        self.restore_visible_files()
        (self.directory / "out/run-2/summary.json").unlink()

        self.assert_resume_refused("--seeds=1-2")
        self.run_spray(*SWEEP, "--seeds=1-3", "--resume")

    def test_a_run_that_fails_another_check_is_refused_and_not_removed(self) -> None:
        self.write_file("out/run-2/writes.csv", self.read_file("out/run-2/writes.csv")[:200])
        expected_files = self.read_output_files()

        self.run_spray(*SWEEP, "--seeds=1-3", "--resume", expected_status=2)

        self.assert_output_files(expected_files)


@unittest.skipUnless(shutil.which("strace"), "strace is not installed")
class FullDiskOverwriteTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.run_spray(*SWEEP, "--seeds=1-3")

    def overwrite_with_error(self, name: str, injection: str) -> int:
        """Returns the exit status of an --overwrite whose writes of the file `name` fail."""
        path = self.directory.resolve() / "out" / f"{name}.spray-partial"
        tracer = ["strace", "-o/dev/null", f"-P{path}", f"--inject=write:error={injection}"]
        environment = {**os.environ, "ASAN_OPTIONS": "detect_leaks=0"}  # It needs ptrace itself.
        command = [*tracer, PROGRAM, *SWEEP, "--seeds=7-8", "--overwrite"]
        return run_program(command, self.directory, env=environment).returncode

    def test_a_refusal_changes_no_file(self) -> None:
        expected_files = self.read_output_files()
        for name in ("sweep.csv", "sweep.html", ".spray-sweep"):
            self.assertEqual(self.overwrite_with_error(name, "EIO"), 2)
            self.assert_output_files(expected_files)

    def test_the_earlier_runs_make_room_for_the_tables(self) -> None:
        self.assertEqual(self.overwrite_with_error(".spray-sweep", "ENOSPC:when=1"), 0)

        self.assertEqual([row["seed"] for row in self.read_rows("out/sweep.csv")], ["7", "8"])
        self.assertFalse((self.directory / "out/run-2").exists())

    def test_a_full_disk_that_the_earlier_runs_cannot_relieve_changes_no_file(self) -> None:
        expected_files = self.read_output_files()
        for error in ("ENOSPC", "EDQUOT"):
            self.assertEqual(self.overwrite_with_error("sweep.html", error), 2)
            self.assert_output_files(expected_files)
