"""The hidden files that `rm DIR/*` or a restore leaves cause no refusal, and no deletion."""

import shutil

from user_files_test import LIST_SCENARIO, RUN, SWEEP, WRITE_LIST, UserFilesTestCase


class StaleRecordTest(UserFilesTestCase):
    def remove_files(self, pattern: str) -> None:
        for path in list(self.directory.glob(pattern)):
            if ".cluster" not in path.parts:
                path.unlink()

    def restore_visible_files(self) -> None:
        paths = (self.directory / "backup", self.directory / "out")
        shutil.copytree(*paths, ignore=shutil.ignore_patterns(".*"), dirs_exist_ok=True)

    def test_an_emptied_directory_is_overwritten(self) -> None:
        for command, run_name in ((RUN, "out"), (SWEEP, "out/run-1")):
            for pattern in ("out/**/[!.]*.*", "out/**/*.*"):  # The second has the records too.
                self.run_spray(*command, "--workers=1", "--overwrite")
                self.remove_files(pattern)

                self.run_spray(*command, "--workers=1", "--set=job.steps=2", "--overwrite")

                self.assertEqual(len(self.read_summary(run_name)["steps"]), 2)
            shutil.rmtree(self.directory / "out")

    def test_a_restored_run_is_kept(self) -> None:
        self.run_spray(*RUN)
        self.write_file("list.toml", LIST_SCENARIO.format("list.csv"))
        self.write_file("list.csv", WRITE_LIST)
        self.run_spray("run", "list.toml", "--output=backup", "--threads=1")
        self.restore_visible_files()
        names = [path.name for path in self.directory.glob("backup/[!.]*")]

        self.assert_kept(names, *RUN, "--overwrite")

    def test_rows_that_are_restored_over_an_empty_run_are_kept(self) -> None:
        """Its record has only their header, with which any rows start."""
        self.run_spray("run", "job.toml", "--output=backup", "--threads=1")
        options = ("--listen=127.0.0.1:0", "--expect-workers=1", "--join-timeout=1ms")
        self.run_spray(*RUN, *options, expected_status=3)
        shutil.copy(self.directory / "backup/writes.csv", self.directory / "out")

        self.assert_kept(["writes.csv"], *RUN, "--resume")

    def test_a_restored_sweep_with_more_runs_is_kept(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=backup", "--threads=1", "--seeds=4-6")
        self.run_spray(*SWEEP)
        self.restore_visible_files()

        self.run_spray(*SWEEP, "--overwrite")

        self.assertEqual(len(list(self.directory.glob("out/run-*"))), 2)
        for name in ("sweep.csv", "run-0/writes.csv", "run-2/summary.json"):
            expected_text = self.read_file(f"backup/{name}")
            self.assertEqual(self.read_file(f"out/replaced-1/{name}"), expected_text)

    def test_resume_identifies_a_restored_unfinished_run_by_its_scenario(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=backup", "--threads=1", "--seeds=1-3")
        (self.directory / "backup/run-2/summary.json").unlink()
        self.run_spray(*SWEEP)
        self.restore_visible_files()
        self.assert_refused("another scenario", *SWEEP[:-1], "--seeds=1,2,4", "--resume")

        self.run_spray(*SWEEP[:-1], "--seeds=1-3", "--resume")

        self.assertEqual(self.read_summary("out/run-2")["status"], "finished")


class KilledReleaseRunTest(UserFilesTestCase):
    def test_overwrite_replaces_a_run_that_saved_only_its_scenario(self) -> None:
        """0.1.0 and 0.2.0 write nothing else before they open the CSV files."""
        self.compute_digest("job.toml")
        self.write_output_file("scenario.toml", self.read_file("last/scenario.toml"))

        self.assert_kept(["scenario.toml"], *RUN, "--overwrite")
