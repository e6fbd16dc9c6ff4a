"""The hidden files that `rm DIR/*` leaves do not make --overwrite refuse a directory."""

import json
import shutil
import unittest

from user_files_test import LIST_SCENARIO, RUN, SWEEP, WRITE_LIST, UserFilesTestCase


class StaleManifestTest(UserFilesTestCase):
    def remove_visible_files(self) -> None:
        for path in list(self.directory.glob("out/**/*.*")):
            if "/." not in str(path.relative_to(self.directory)):
                path.unlink()

    def restore_list_run(self) -> None:
        """Puts the visible files of a run with a list beside the manifest of one without."""
        self.run_spray(*RUN)
        self.remove_visible_files()
        self.write_file("list.toml", LIST_SCENARIO.format("list.csv"))
        self.write_file("list.csv", WRITE_LIST)
        self.run_spray("run", "list.toml", "--output=backup", "--threads=1")
        for path in self.directory.glob("backup/[!.]*"):
            shutil.copy(path, self.directory / "out")

    def test_an_emptied_sweep_on_workers(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        self.remove_visible_files()

        self.run_spray(*SWEEP, "--workers=1", "--set=job.steps=2", "--overwrite")

        self.assertEqual(len(self.read_summary("out/run-1")["steps"]), 2)

    def remove_manifests(self) -> None:
        """Leaves the files that 0.2.0 writes."""
        for path in list(self.directory.glob("out/**/.spray-*")):
            path.unlink()

    def test_an_emptied_sweep_of_an_earlier_release(self) -> None:
        for removes_run_directories in (False, True):
            with self.subTest(removes_run_directories=removes_run_directories):
                shutil.rmtree(self.directory / "out", ignore_errors=True)
                self.run_spray(*SWEEP, "--workers=1")
                self.remove_manifests()
                self.remove_visible_files()
                if removes_run_directories:
                    for name in ("run-0", "run-1"):
                        shutil.rmtree(self.directory / "out" / name)

                self.run_spray(*SWEEP, "--workers=1", "--set=job.steps=2", "--overwrite")

                self.assertEqual(len(self.read_summary("out/run-1")["steps"]), 2)

    def test_an_emptied_run_of_an_earlier_release(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        self.remove_manifests()
        self.remove_visible_files()
        self.assert_refused("holds an earlier run", *RUN)

        self.run_spray(*RUN, "--overwrite")

        self.assertFalse((self.directory / "out/.cluster").exists())

    def test_the_users_files_with_a_coordinators_names_are_kept(self) -> None:
        for name in ("status.txt", "contact"):
            self.write_output_file(f".cluster/{name}", "state: the user's")
        self.assert_refused(".cluster exists", *SWEEP, "--workers=1", "--overwrite")
        self.write_output_file(".cluster/record", "the user's")
        self.assert_refused(".cluster exists", *RUN, "--overwrite")

    def test_a_restored_run(self) -> None:
        self.restore_list_run()

        self.run_spray("run", "list.toml", *RUN[2:], "--overwrite")

    def test_a_restored_sweep_with_more_runs(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=backup", "--threads=1", "--seeds=1-3")
        for run_count in (2, 3):
            self.run_spray(*SWEEP, "--overwrite")
            ignore_manifest = shutil.ignore_patterns(".spray-sweep")
            paths = (self.directory / "backup", self.directory / "out")
            shutil.copytree(*paths, ignore=ignore_manifest, dirs_exist_ok=True)

            self.run_spray(*SWEEP[:-1], f"--seeds=1-{run_count}", "--overwrite")

            self.assertEqual(len(list(self.directory.glob("out/run-*"))), run_count)

    def test_a_restored_table_identifies_only_its_own_runs(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=backup", "--threads=1", "--seeds=1-6")
        for name in ("run-2", "run-3"):
            self.run_spray("run", "job.toml", f"--output=backup/{name}", "--seed=77", "--overwrite")
        for name in ("run-3", "run-5"):
            (self.directory / "backup" / name / "summary.json").unlink()
        self.run_spray(*SWEEP)
        paths = (self.directory / "backup", self.directory / "out")
        shutil.copytree(*paths, ignore=shutil.ignore_patterns(".*"), dirs_exist_ok=True)

        self.run_spray(*SWEEP, "--overwrite")

        names = sorted(path.parent.name for path in self.directory.glob("out/*/writes.csv"))
        # Nothing but its seed connects the unfinished run-5 with its row.
        self.assertEqual(names, ["run-0", "run-1", "run-2", "run-3", "run-5"])

    def test_resume_identifies_a_restored_unfinished_run_by_its_scenario(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=backup", "--threads=1", "--seeds=1-3")
        (self.directory / "backup/run-2/summary.json").unlink()
        self.run_spray(*SWEEP)
        paths = (self.directory / "backup", self.directory / "out")
        shutil.copytree(*paths, ignore=shutil.ignore_patterns(".*"), dirs_exist_ok=True)
        self.assert_refused("another scenario", *SWEEP[:-1], "--seeds=1,2,4", "--resume")

        self.run_spray(*SWEEP[:-1], "--seeds=1-3", "--resume")

        self.assertEqual(self.read_summary("out/run-2")["status"], "finished")

    def test_resume_keeps_a_converted_table_with_the_only_results(self) -> None:
        table = self.directory / "out/sweep.csv"
        for prefix, encoding in (("0,", "utf-8"), ("", "utf-16")):
            self.run_spray(*SWEEP, "--overwrite")
            lines = table.read_text().splitlines(keepends=True)
            contents = (prefix[1:] + prefix.join(lines)).encode(encoding)  # The index has no name.
            table.write_bytes(contents)
            self.run_spray(*SWEEP, "--resume")
            table.write_bytes(contents)
            shutil.rmtree(self.directory / "out/run-1")
            self.run_spray(*SWEEP, "--resume")
            table.write_bytes(contents)
            for path in self.directory.glob("out/run-*"):
                shutil.rmtree(path)

            self.assert_refused("only result of run-0", *SWEEP[:-1], "--seeds=7", "--resume")

    def test_resume_keeps_a_table_with_other_separators_and_the_only_results(self) -> None:
        self.run_spray(*SWEEP)
        table = self.directory / "out/sweep.csv"
        text = table.read_text()
        for path in self.directory.glob("out/run-*"):
            shutil.rmtree(path)
        for separator in " |:":
            table.write_text(text.replace(",", separator))
            self.assert_refused("only result of run-0", *SWEEP[:-1], "--seeds=7", "--resume")

    def test_a_quoted_table_lists_the_runs_of_a_sweep_without_a_manifest(self) -> None:
        self.run_spray(*SWEEP, "--workers=1")
        for name in (".spray-sweep", "run-1/summary.json"):
            (self.directory / "out" / name).unlink()
        table = self.directory / "out/sweep.csv"
        table.write_text(table.read_text().replace("\nrun-1,", '\n"run-1",'))

        self.run_spray(*SWEEP, "--workers=1", "--resume")

        self.assertEqual(self.read_summary("out/run-1")["status"], "finished")

    def test_a_run_of_a_release_without_manifests(self) -> None:
        self.restore_list_run()
        summary = self.read_summary("out")
        del summary["run"]["scenario_checksum"]
        self.write_file("out/summary.json", json.dumps(summary))

        self.run_spray("run", "list.toml", *RUN[2:], "--overwrite")

    def test_an_unlisted_list_file_that_the_run_did_not_write_is_kept(self) -> None:
        self.restore_list_run()
        self.write_file("out/traffic-0.csv", WRITE_LIST + "# The user's own.\n")

        self.assert_refused("traffic-0.csv exists", "run", "list.toml", *RUN[2:], "--overwrite")


class KnownIssueKilledReleaseRunTest(UserFilesTestCase):
    def setUp(self) -> None:
        """Leaves what 0.1.0 and 0.2.0 have written before they open the CSV files."""
        super().setUp()
        self.compute_digest("job.toml")
        self.write_output_file("scenario.toml", self.read_file("last/scenario.toml"))

    @unittest.expectedFailure
    def test_overwrite_replaces_a_run_that_saved_only_its_scenario(self) -> None:
        self.run_spray(*RUN, "--overwrite")
