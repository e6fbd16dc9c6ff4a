"""A sweep's --resume decides the same for a converted sweep.csv as for the original."""

import csv
import re
import shutil
import unittest
from collections.abc import Iterator

from user_files_test import LIST_SCENARIO, WRITE_LIST, UserFilesTestCase

SWEEP = ("sweep", "job.toml", "--output=out", "--threads=1")
# The second value contains separators, a status and a run's name.
FILE_NAMES = ("first.csv", "unfinished run-9:a|b.csv", "unfinished run-9:a|c.csv")
OWN_OPTIONS = (f"--set=traffic.file={FILE_NAMES[0]},{FILE_NAMES[1]}",)


def convert_table(text: str) -> Iterator[bytes]:
    for separator in (",", "|", " ", ":", ", ", "; ", "-"):
        yield text.replace(",", separator).encode()
    yield f"Runs by seed\n{text}best,run-1\nrun-1 was ok\n".encode()
    yield f"Seed, status and slowest write of each run\n{text}".encode()
    yield ("run_index," + text.replace("\nrun-", "\n0,run-")).encode()
    rows = list(csv.reader(text.upper().splitlines()))
    lines = ("|".join([str(index), *row]) for index, row in enumerate(rows))
    yield "\r\n".join(lines).encode("utf-16")
    yield "\n".join("".join(f"|{cell:12}" for cell in row) for row in rows).encode()


class ConvertedTableTest(UserFilesTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", LIST_SCENARIO.format(FILE_NAMES[0]))
        for name in FILE_NAMES:
            self.write_file(name, WRITE_LIST)
        self.run_spray(*SWEEP, *OWN_OPTIONS)
        self.table_path = self.directory / "out/sweep.csv"
        self.finished_table = self.table_path.read_text()
        self.interrupted_table = re.sub(r",ok,.*\n\Z", ",unfinished,,\n", self.finished_table)

    def assert_resumed(self, contents: bytes) -> None:
        self.table_path.write_bytes(contents)
        with self.subTest(contents):
            self.run_spray(*SWEEP, *OWN_OPTIONS, "--resume")
            self.assertEqual(self.table_path.read_text(), self.finished_table)

    def check_missing_run_is_computed(self, table: str) -> None:
        for contents in convert_table(table):
            shutil.rmtree(self.directory / "out/run-1", ignore_errors=True)
            self.assert_resumed(contents)

    def test_an_interrupted_sweep_resumes(self) -> None:
        self.check_missing_run_is_computed(self.interrupted_table)

    def test_a_removed_run_is_recomputed(self) -> None:
        self.check_missing_run_is_computed(self.finished_table)

    def test_an_interrupted_sweep_without_manifests_resumes(self) -> None:
        for contents in convert_table(self.interrupted_table):
            for pattern in ("out/**/.spray-*", "out/run-1/summary.json"):
                for path in list(self.directory.glob(pattern)):
                    path.unlink()
            self.assert_resumed(contents)

    def test_the_only_result_of_another_value_is_kept(self) -> None:
        shutil.rmtree(self.directory / "out/run-1")
        option = f"--set=traffic.file={FILE_NAMES[0]},{FILE_NAMES[2]}"
        concatenated_tables = (self.finished_table + self.interrupted_table).encode()
        for contents in (*convert_table(self.finished_table), concatenated_tables):
            self.table_path.write_bytes(contents)
            with self.subTest(contents):
                self.assert_refused("only result of run-1", *SWEEP, option, "--resume")


class KnownIssueEditedTableTest(UserFilesTestCase):
    COMMAND = (*SWEEP, "--set=fabric.link_delay=1\u00b5s,2\u00b5s")

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", LIST_SCENARIO.format(FILE_NAMES[0]))
        self.write_file(FILE_NAMES[0], WRITE_LIST)
        self.run_spray(*self.COMMAND)
        self.table_path = self.directory / "out/sweep.csv"

    @unittest.expectedFailure
    def test_a_title_may_contain_a_run_name(self) -> None:
        self.table_path.write_bytes(b"Results of dry-run-7\n" + self.table_path.read_bytes())
        self.run_spray(*self.COMMAND, "--resume")

    @unittest.expectedFailure
    def test_a_utf16_table_may_have_non_ascii_values(self) -> None:
        self.table_path.write_bytes(self.table_path.read_bytes().decode().encode("utf-16"))
        shutil.rmtree(self.directory / "out/run-1")
        self.run_spray(*self.COMMAND, "--resume")
