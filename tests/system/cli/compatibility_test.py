"""What an earlier release stored opens in this one. To this build, the fixtures are another's."""

import json
import shutil
import tomllib
from pathlib import Path
from typing import Any

from cluster_testing import ClusterTestCase, SprayProcess

FIXTURE_DIRECTORY = Path(__file__).resolve().parent / "fixtures"
RELEASE_DIRECTORY = FIXTURE_DIRECTORY / "release-0.1.0"
SECOND_RELEASE_DIRECTORY = FIXTURE_DIRECTORY / "release-0.2.0"
THIRD_RELEASE_DIRECTORY = FIXTURE_DIRECTORY / "release-0.3.0"
INJECTED_FAULT_COUNT = 3


def flatten_values(value: Any, path: str = "") -> dict[str, Any]:
    """Maps the path of each scalar in a TOML or JSON document to its value."""
    if not isinstance(value, (dict, list)):
        return {path: value}
    children = value.items() if isinstance(value, dict) else enumerate(value)
    return {
        child_path: scalar
        for key, child in children
        for child_path, scalar in flatten_values(child, f"{path}/{key}").items()
    }


class FixtureTestCase(ClusterTestCase):
    fixture_directory = FIXTURE_DIRECTORY / "version-1"

    def copy_fixture(self, name: str) -> None:
        shutil.copytree(self.fixture_directory / name, self.directory / "out")


class StoredScenarioTest(FixtureTestCase):
    def test_a_resolved_scenario_runs_with_every_value_and_list_row(self) -> None:
        stored = self.fixture_directory / "scenario"

        self.compute_digest(str(stored / "scenario.toml"))

        expected = flatten_values(tomllib.loads((stored / "scenario.toml").read_text()))
        actual = flatten_values(tomllib.loads(self.read_file("last/scenario.toml")))
        self.assertEqual({path: actual.get(path) for path in expected}, expected)
        for name in ("traffic-4.csv", "traffic-5.cm"):
            self.assertEqual(self.read_file(f"last/{name}"), (stored / name).read_text())


class StoredResultsTest(FixtureTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.copy_fixture("results")

    def test_new_results_have_every_stored_key_and_column(self) -> None:
        self.compute_digest("out/scenario.toml")

        expected = flatten_values(self.read_summary("out"))
        actual = flatten_values(self.read_summary("last"))
        for path, value in expected.items():
            # A null may stand for an object, and whether a figure is measured depends on the run.
            if value is not None and not path.startswith("/faults/"):
                self.assertIsInstance(actual.get(path), type(value), path)
        self.assertLessEqual(
            self.read_summary("out")["faults"][0].keys(),
            self.read_summary("last")["faults"][0].keys(),
        )
        self.assertEqual(actual["/format_version"], 1)
        for name in ("writes.csv", "throughput.csv"):
            columns = list(self.read_rows(f"out/{name}")[0])
            self.assertEqual(list(self.read_rows(f"last/{name}")[0])[: len(columns)], columns)

    def test_resume_leaves_finished_results_unchanged(self) -> None:
        self.assertIn("state: finished", self.run_spray("status", "out"))
        for _ in ("with a record", "as a run without workers left it"):
            expected_files = self.read_output_files()
            message = self.run_spray("run", "out/scenario.toml", "--output=out", "--resume")
            self.assertIn("finished already", message)
            self.assertEqual(self.read_output_files(), expected_files)
            shutil.rmtree(self.directory / "out/.cluster", ignore_errors=True)

    def test_resume_refuses_a_truncated_throughput_file(self) -> None:
        rows = self.read_file("out/throughput.csv")
        arguments = ("run", "out/scenario.toml", "--output=out", "--resume")
        for end_index in (rows.index("\n") + 1, rows.rindex("all") + 1, len(rows) - 2):
            self.write_file("out/throughput.csv", rows[:end_index])
            expected_files = self.read_output_files()
            self.assertIn("throughput.csv differs", self.run_spray(*arguments, expected_status=2))
            self.assert_output_files(expected_files)

    def test_resume_accepts_a_complete_throughput_file_in_another_format(self) -> None:
        rows = self.read_file("out/throughput.csv")
        arguments = ("run", "out/scenario.toml", "--output=out", "--resume")
        has_sizes = "csv_bytes" in self.read_summary("out")["run"]
        for text in (
            rows if has_sizes else rows.rstrip(),
            rows.replace("\n", "\r\n"),
            rows.replace(",", ";"),
            rows.replace("all", '"all"'),
            rows.rstrip() + ".0",
        ):
            self.write_file("out/throughput.csv", text)
            self.assertIn("finished already", self.run_spray(*arguments))

    def test_only_overwrite_replaces_them(self) -> None:
        self.write_file("job.toml", "[fabric]\nhosts = 2\n")
        message = self.run_spray("run", "job.toml", "--output=out", expected_status=2)
        self.assertIn("--overwrite", message)

        self.run_spray("run", "job.toml", "--output=out", "--overwrite")

        self.assertEqual(
            {path.name for path in (self.directory / "out").iterdir()},
            {".spray-run", "report.html", "scenario.toml", "summary.json", "replaced-1"}
            | {"suspects.csv", "throughput.csv", "writes.csv"},
        )
        for path in (self.fixture_directory / "results").glob("[!.]*"):
            self.assertEqual(self.read_file(f"out/replaced-1/{path.name}"), path.read_text())


class StoredInterruptedRunTest(FixtureTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.copy_fixture("interrupted")
        self.record_path = self.directory / "out/.cluster/record"
        shutil.copy(self.directory / "out/traffic-1.csv", self.directory)
        self.write_file("job.toml", self.remove_last_faults(INJECTED_FAULT_COUNT))
        # Rows that this build would never write, even where its transport is the same.
        self.write_file("out/writes.csv", self.read_file("out/writes.csv").replace(",ok", ",OK"))

    def remove_last_faults(self, count: int) -> str:
        tables, output_table = self.read_file("out/scenario.toml").split("[output]")
        return tables.rsplit("[[fault]]", count)[0] + "[output]" + output_table

    def resume_run(self, scenario: str) -> SprayProcess:
        process = self.start_spray("run", scenario, "--output=out", "--resume")
        stored_scenario = self.fixture_directory / "interrupted/scenario.toml"
        self.assert_undisturbed_results(process, 0, str(stored_scenario))
        self.assertEqual(len(self.read_summary("out")["faults"]), 1 + INJECTED_FAULT_COUNT)
        self.assertEqual(list(self.directory.rglob("*.leaf")), [])
        self.assertIn(",OK", self.read_file("out/replaced-1/writes.csv"))
        return process

    def test_the_original_scenario_resumes_with_the_injected_faults(self) -> None:
        log = self.resume_run("job.toml").log

        self.assertRegex(log, "another build .* from time 0, .* 3 injected faults")

    def test_the_directorys_own_scenario_resumes(self) -> None:
        self.resume_run("out/scenario.toml")

    def test_a_fault_that_only_the_record_holds_is_kept(self) -> None:
        self.write_file("out/scenario.toml", self.remove_last_faults(1))

        self.resume_run("out/scenario.toml")

    def resume_without_record(self) -> SprayProcess:
        if "injected_faults" in self.read_summary("out")["run"]:
            return self.resume_run("job.toml")
        self.assert_refused("out/scenario.toml")
        return self.resume_run("out/scenario.toml")

    def test_a_damaged_record_leaves_the_directorys_own_scenario(self) -> None:
        self.record_path.write_bytes(self.record_path.read_bytes()[:-1])

        self.assertIn("ignoring out/.cluster/record", self.resume_without_record().log)

    def test_a_copy_without_the_hidden_files_resumes(self) -> None:
        shutil.rmtree(self.record_path.parent)

        self.resume_without_record()

    def test_overwrite_leaves_no_file_of_the_run(self) -> None:
        self.write_file("job.toml", "[fabric]\nhosts = 2\n[output]\nwrites = false\n")

        self.run_spray("run", "job.toml", "--output=out", "--overwrite")

        for name in (".cluster", "traffic-1.csv", "writes.csv"):
            self.assertFalse((self.directory / "out" / name).exists(), name)

    def assert_refused(self, expected_text: str, *options: str) -> None:
        expected_files = self.read_output_files()
        arguments = ("run", "job.toml", "--output=out", "--resume", *options)
        self.assertIn(expected_text, self.run_spray(*arguments, expected_status=2))
        self.assertEqual(self.read_output_files(), expected_files)

    def test_another_scenario_or_list_file_is_refused(self) -> None:
        self.assert_refused("another scenario", "--seed=8")
        self.write_file("traffic-1.csv", self.read_file("traffic-1.csv").replace("4096", "4097"))
        self.assert_refused("another scenario")

    def test_a_record_of_another_scenario_than_the_saved_one_is_not_used(self) -> None:
        text = self.read_file("out/scenario.toml")
        self.write_file("out/scenario.toml", text.replace("steps = 40", "steps = 2"))
        self.assert_refused("another scenario")
        shutil.copy(self.directory / "out/scenario.toml", self.directory / "job.toml")

        self.assert_undisturbed_results(
            self.start_spray("run", "job.toml", "--output=out", "--resume"), 0
        )

        self.assertIn(",OK", self.read_file("out/replaced-1/writes.csv"))

    def test_an_edit_is_refused_after_a_run_with_injected_faults_has_finished(self) -> None:
        self.resume_run("job.toml")
        summary = self.read_summary("out")
        for key in ("scenario_checksum", "csv_checksums", "checksums"):
            del summary["run"][key]
        summary["run"]["version"] = "0.2.0"
        self.write_file("out/summary.json", json.dumps(summary))
        shutil.copy(self.fixture_directory / "interrupted/.cluster/record", self.record_path)
        arguments = ("run", "out/scenario.toml", "--output=out", "--resume")
        self.assertIn("finished already", self.run_spray(*arguments))

        rows = self.read_file("out/traffic-1.csv")
        self.write_file("out/traffic-1.csv", rows.replace("4096", "4097"))

        message = self.run_spray(*arguments, expected_status=2)
        self.assertIn("finished with another scenario", message)


class ReleasedScenarioTest(StoredScenarioTest):
    fixture_directory = RELEASE_DIRECTORY


class ReleasedResultsTest(StoredResultsTest):
    fixture_directory = RELEASE_DIRECTORY


class ReleasedLastRowTest(FixtureTestCase):
    """0.1.0 and 0.2.0 stored no file sizes, so only their other files can prove a truncation."""

    def check_truncations(self, *removed_counts: int) -> None:
        """Also removes every row but the header."""
        arguments = ("run", "out/scenario.toml", "--output=out", "--resume")
        status = min(1, self.read_summary("out")["writes"]["failed"])
        message = self.run_spray(*arguments, expected_status=status)
        self.assertIn("CSV files are not verified and may lack rows", message)
        self.assertNotIn("unchanged", message)
        lines = self.read_file("out/throughput.csv").splitlines(keepends=True)
        for removed_count in (*removed_counts, len(lines) - 1):
            self.write_file("out/throughput.csv", "".join(lines[:-removed_count]))
            expected_files = self.read_output_files()
            self.assertIn("throughput.csv differs", self.run_spray(*arguments, expected_status=2))
            self.assert_output_files(expected_files)
        shutil.rmtree(self.directory / "out")

    def test_resume_refuses_a_truncation_that_another_csv_file_or_row_proves(self) -> None:
        for self.fixture_directory in (RELEASE_DIRECTORY, SECOND_RELEASE_DIRECTORY):
            for name in ("watched-all", "failed-writes"):
                self.copy_fixture(name)
                self.check_truncations(1, 2)

    def test_without_write_rows_the_scenario_proves_a_truncation(self) -> None:
        for self.fixture_directory in (RELEASE_DIRECTORY, SECOND_RELEASE_DIRECTORY):
            self.copy_fixture("watched-list")
            self.check_truncations(1, 2)
            self.copy_fixture("failed-last-step")
            self.check_truncations(1)

    def copy_failed_run_without_write_rows(self) -> str:
        """Returns the data of its report.html."""
        self.copy_fixture("failed-writes")
        (self.directory / "out/writes.csv").unlink()
        return (self.fixture_directory / "failed-writes-report.html").read_text()

    def test_the_report_proves_a_truncation_of_partial_placements(self) -> None:
        for self.fixture_directory in (RELEASE_DIRECTORY, SECOND_RELEASE_DIRECTORY):
            self.write_file("out/report.html", self.copy_failed_run_without_write_rows())
            self.check_truncations(1, 2)

    def test_a_damaged_report_or_that_of_another_run_proves_nothing(self) -> None:
        self.fixture_directory = SECOND_RELEASE_DIRECTORY
        page = self.copy_failed_run_without_write_rows()
        page = page.replace('"placed_bytes":', '"placed_bytes":9')
        arguments = ("run", "out/scenario.toml", "--output=out", "--resume")
        for text in (page[:-100], page.replace('"digest":"', '"digest":"0')):
            self.write_file("out/report.html", text)
            self.run_spray(*arguments, expected_status=1)

    def test_write_rows_prove_a_truncation_of_a_watched_nics_rows(self) -> None:
        scenario = str(SECOND_RELEASE_DIRECTORY / "watched-list/scenario.toml")
        self.run_spray("run", scenario, "--output=out", "--set=output.writes=true", "--threads=1")
        summary = {**self.read_summary("out"), "run": {"version": "0.2.0"}}
        self.write_file("out/summary.json", json.dumps(summary))
        (self.directory / "out/.spray-run").unlink()

        self.check_truncations(1, 2, 3, 4)

    def test_resume_refuses_a_writes_file_without_its_last_row(self) -> None:
        self.fixture_directory = SECOND_RELEASE_DIRECTORY
        self.copy_fixture("failed-writes")
        lines = self.read_file("out/writes.csv").splitlines(keepends=True)
        self.write_file("out/writes.csv", "".join(lines[:-1]))

        self.run_spray("run", "out/scenario.toml", "--output=out", "--resume", expected_status=2)


class ReleasedInterruptedRunTest(StoredInterruptedRunTest):
    fixture_directory = RELEASE_DIRECTORY


class ReleasedSweepTest(FixtureTestCase):
    fixture_directory = RELEASE_DIRECTORY
    version = "0.1.0"
    arguments = (
        *("sweep", str(RELEASE_DIRECTORY / "results/scenario.toml"), "--output=out", "--seeds=1-2"),
        *("--set=transport.path_selection=adaptive,oblivious", "--threads=1"),
    )

    def setUp(self) -> None:
        super().setUp()
        self.copy_fixture("sweep")

    def check_resume(self, *options: str) -> None:
        stored_rows = self.read_rows("out/sweep.csv")
        stored_files = self.read_output_files()

        self.run_spray(*self.arguments, "--resume", *options)

        rows = self.read_rows("out/sweep.csv")
        self.assertEqual(list(rows[0])[: len(stored_rows[0])], list(stored_rows[0]))
        self.assertEqual(rows[:2], [{**row, "version": self.version} for row in stored_rows[:2]])
        self.assertEqual([row["status"] for row in rows], ["ok"] * 4)
        self.assertEqual(rows[2]["digest"], self.compute_digest("out/run-2/scenario.toml"))
        self.assertEqual(self.read_file("out/run-2/writes.csv"), self.read_file("last/writes.csv"))
        for path in self.directory.glob("out/run-[01]/*"):
            self.assertEqual(path.read_bytes(), stored_files[path])

    def test_resume_keeps_the_finished_runs_and_their_rows(self) -> None:
        self.check_resume()

    def test_workers_resume_it_too(self) -> None:
        self.check_resume("--workers=2")

    def test_resume_without_tables_keeps_the_finished_runs(self) -> None:
        stored_files = self.read_output_files()
        for _ in range(2):  # The second time, the sweep has a record and these runs have none.
            for path in list(self.directory.glob("out/sweep.*")):
                path.unlink()

            self.run_spray(*self.arguments, "--resume")

            self.assertEqual([row["status"] for row in self.read_rows("out/sweep.csv")], ["ok"] * 4)
            for path in self.directory.glob("out/run-[01]/*"):
                self.assertEqual(path.read_bytes(), stored_files[path])

    def test_resume_without_tables_keeps_an_unfinished_run_of_another_scenario(self) -> None:
        shutil.copytree(self.directory / "out/run-0", self.directory / "out/run-3")
        for name in ("sweep.csv", "run-3/summary.json"):
            (self.directory / "out" / name).unlink()
        expected_files = self.read_output_files()

        error = self.run_spray(*self.arguments, "--resume", expected_status=2)

        self.assertIn("run-3: its run has another scenario", error)
        self.assert_output_files(expected_files)

    def test_only_overwrite_replaces_it(self) -> None:
        self.assertIn("--overwrite", self.run_spray(*self.arguments, expected_status=2))

        self.run_spray(*self.arguments, "--overwrite")

        self.assertTrue((self.directory / "out/run-0/report.html").exists())
        root = self.fixture_directory / "sweep"
        for path in root.rglob("[!.]*.*"):
            kept_text = self.read_file(f"out/replaced-1/{path.relative_to(root)}")
            self.assertEqual(kept_text, path.read_text())

    def test_overwrite_replaces_only_the_sweeps_runs(self) -> None:
        shutil.copytree(self.directory / "out/run-0", self.directory / "out/run-2027")

        self.run_spray("sweep", self.arguments[1], "--output=out", "--overwrite", "--threads=1")

        names = {path.name for path in self.directory.glob("out/run-*")}
        self.assertEqual(names, {"run-0", "run-2027"})

    def test_overwrite_keeps_a_separately_resumed_run(self) -> None:
        (self.directory / "out/run-1/summary.json").unlink()
        self.run_spray("run", "out/run-1/scenario.toml", "--output=out/run-1", "--resume")
        expected_summary = self.read_summary("out/run-1")

        self.run_spray(*self.arguments, "--overwrite")

        self.assertEqual(self.read_summary("out/replaced-1/run-1"), expected_summary)

    def test_resume_keeps_a_run_whose_rows_the_user_has_removed(self) -> None:
        for name in ("writes.csv", "throughput.csv"):
            (self.directory / "out/run-0" / name).unlink()

        self.check_resume()


class SecondReleaseScenarioTest(StoredScenarioTest):
    fixture_directory = SECOND_RELEASE_DIRECTORY


class SecondReleaseResultsTest(StoredResultsTest):
    fixture_directory = SECOND_RELEASE_DIRECTORY


class SecondReleaseInterruptedRunTest(StoredInterruptedRunTest):
    fixture_directory = SECOND_RELEASE_DIRECTORY


class SecondReleaseSweepTest(ReleasedSweepTest):
    fixture_directory = SECOND_RELEASE_DIRECTORY
    version = "0.2.0"


class ThirdReleaseScenarioTest(StoredScenarioTest):
    fixture_directory = THIRD_RELEASE_DIRECTORY


class ThirdReleaseResultsTest(StoredResultsTest):
    fixture_directory = THIRD_RELEASE_DIRECTORY


class ThirdReleaseInterruptedRunTest(StoredInterruptedRunTest):
    fixture_directory = THIRD_RELEASE_DIRECTORY


class ThirdReleaseSweepTest(ReleasedSweepTest):
    fixture_directory = THIRD_RELEASE_DIRECTORY
    version = "0.3.0"


class ThirdReleaseModesTest(FixtureTestCase):
    fixture_directory = THIRD_RELEASE_DIRECTORY
    options = (str(THIRD_RELEASE_DIRECTORY / "results/scenario.toml"), "--output=out", "--resume")

    def test_finished_runs_and_sweeps_keep_their_results(self) -> None:
        for name, arguments in [
            ("local", ("run",)),
            ("control", ("run", "--control")),
            ("finished-sweep", ("sweep", "--seeds=1-2")),
        ]:
            self.copy_fixture(name)
            expected_files = self.read_output_files()

            self.run_spray(*arguments, *self.options)

            for path, contents in expected_files.items():
                if "sweep" not in path.name:
                    self.assertEqual(path.read_bytes(), contents)
            shutil.rmtree(self.directory / "out")

    def test_an_interrupted_run_recomputes_its_control(self) -> None:
        self.copy_fixture("interrupted-control")

        self.run_spray("run", *self.options, "--control")

        self.compute_digest(self.options[0], "--control")
        summaries = [{**self.read_summary(name), "run": None} for name in ("out", "last")]
        self.assertEqual(*summaries)
        self.assertFalse((self.directory / "out/.spray-control").exists())

    def test_a_served_run_is_refused(self) -> None:
        self.copy_fixture("served")
        expected_files = self.read_output_files()

        message = self.run_spray("run", *self.options, expected_status=2)

        self.assertIn("spray serve wrote it", message)
        self.assert_output_files(expected_files)


class ReleasedSweepWithoutTablesTest(FixtureTestCase):
    fixture_directory = SECOND_RELEASE_DIRECTORY

    def test_resume_rebuilds_missing_tables(self) -> None:
        self.copy_fixture("sweep")
        for path in list(self.directory.glob("out/sweep.*")):
            path.unlink()
        for name in ("run-2", "run-3"):
            shutil.rmtree(self.directory / "out" / name, ignore_errors=True)

        self.run_spray(*ReleasedSweepTest.arguments, "--resume")
