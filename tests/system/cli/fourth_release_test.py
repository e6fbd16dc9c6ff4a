"""The directories of 0.4.0, the first release whose records have checksums, open whole."""

import shutil
import tarfile
from pathlib import Path

from user_files_test import UserFilesTestCase

ARCHIVE_PATH = Path(__file__).resolve().parent / "fixtures/release-0.4.0/directories.tar.xz"
RESUME = ("--output=out", "--resume", "--threads=1")


class FourthReleaseTest(UserFilesTestCase):
    def setUp(self) -> None:
        super().setUp()
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(self.directory / "stored")

    def copy_fixture(self, name: str) -> None:
        shutil.copytree(self.directory / "stored" / name, self.directory / "out")

    def assert_visible_files_remain(self, name: str) -> None:
        root = self.directory / "stored" / name
        contents = set(self.read_output_files().values())
        for path in root.rglob("*.*"):
            if not any(part.startswith(".") for part in path.relative_to(root).parts):
                self.assertTrue(path.read_bytes() in contents, path)

    def test_finished_results_are_verified(self) -> None:
        self.copy_fixture("results")
        arguments = ("run", "stored/results/scenario.toml", *RESUME)
        self.assertIn("its results are unchanged", self.run_spray(*arguments))
        self.assert_visible_files_remain("results")
        summary = self.read_file("out/summary.json")

        for old, new in (('"seed"', '"sees"'), ("csv_checksums", "csv_checksumr"), ("0.4", "0.2")):
            self.write_file("out/summary.json", summary.replace(old, new))
            self.assert_refused("summary.json differs", *arguments)

    def test_overwrite_deletes_the_recorded_results(self) -> None:
        self.copy_fixture("results")

        self.assert_kept([], "run", "job.toml", "--output=out", "--overwrite", "--threads=1")

    def test_an_interrupted_run_resumes_with_its_injected_faults(self) -> None:
        self.copy_fixture("interrupted")

        self.run_spray("run", "stored/job.toml", *RESUME)

        summary = self.read_summary("out")
        self.assertEqual(summary["run"]["injected_faults"], 2)
        self.assertEqual(summary["digest"], self.compute_digest("stored/interrupted/scenario.toml"))

    def test_a_sweep_keeps_its_runs_and_its_figures(self) -> None:
        self.copy_fixture("sweep")
        expected_rows = self.read_rows("out/sweep.csv")

        self.assert_kept([], "sweep", "stored/results/scenario.toml", "--seeds=1-2", *RESUME)

        for row, expected_row in zip(self.read_rows("out/sweep.csv"), expected_rows, strict=True):
            self.assertLessEqual(expected_row.items(), row.items())

    def test_an_extended_sweep_names_the_release_of_each_run(self) -> None:
        self.copy_fixture("sweep")
        version = self.run_spray("--version").split()[1]

        output = self.run_spray("sweep", "stored/results/scenario.toml", "--seeds=1-3", *RESUME)

        self.assertNotEqual(version, "0.4.0")
        versions = [row["version"] for row in self.read_rows("out/sweep.csv")]
        self.assertEqual(versions, ["0.4.0", "0.4.0", version])
        self.assertIn(f"0.4.0 and {version}", output)

    def test_no_resume_deletes_a_forecasts_files(self) -> None:
        arguments = ("forecast", "stored/forecast.toml", "--duration=60s", "--samples=12", *RESUME)
        for options in ((), ("--set=job.checkpoint_period=5s",), ("--set=job.step_period=9ms",)):
            self.copy_fixture("forecast")

            self.run_spray(*arguments, *options)

            self.assert_visible_files_remain("forecast")
            shutil.rmtree(self.directory / "out")
        self.copy_fixture("forecast")
        for change in ("seed=2", "fault_process.per_hour=400", "fault_process.repair_time=90ms"):
            self.assert_refused("another scenario", *arguments, f"--set={change}")
        self.assert_refused("another scenario", *arguments[:2], "--duration=61s", *arguments[3:])

    def test_an_imported_graph_runs(self) -> None:
        self.compute_digest("stored/imported/job.toml")

        self.assertEqual(self.read_summary("last")["writes"]["ok_bytes"], 100_000)
        expected_graph = self.read_file("stored/imported/job.graph")
        self.assertEqual(self.read_file("last/traffic-0.graph"), expected_graph)
