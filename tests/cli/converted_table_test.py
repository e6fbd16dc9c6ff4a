"""A sweep's --resume decides the same for a converted sweep.csv as for the original."""

import csv
import re
import shutil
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
