"""Damaged files that equal valid ones, as far as any other file shows. See docs/known-issues.md."""

import shutil
import unittest
from pathlib import Path

from cli_testing import PROGRAM, SMALL_FABRIC, CliTestCase, run_program

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "system/cli/fixtures/release-0.2.0"


class KnownIssueAmbiguousFileTest(CliTestCase):
    @unittest.expectedFailure
    def test_a_split_number_beside_an_omitted_cell_is_refused(self) -> None:
        self.write_file("list.csv", "src,dst,bytes,start_ns,note\n1,9,65,536,0\n")
        self.write_file("job.toml", SMALL_FABRIC + '[[traffic]]\npattern="list"\nfile="list.csv"\n')

        self.run_spray("check", "job.toml", expected_status=2)

    @unittest.expectedFailure
    def test_a_chakra_file_without_its_last_computation_is_refused(self) -> None:
        # Each has its length, its id, the type of a computation and a duration of 1 us.
        nodes = [bytes([6, 0x08, node_id, 0x18, 4, 0x38, 1]) for node_id in (1, 2)]
        (self.directory / "job.0.et").write_bytes(b"\0" + nodes[0] + nodes[1])
        (self.directory / "job.1.et").write_bytes(b"\0" + nodes[0])

        self.run_spray("import", "chakra", "job", "--output=out.toml", expected_status=2)

    @unittest.expectedFailure
    def test_an_old_run_without_the_last_rows_of_failed_writes_is_refused(self) -> None:
        shutil.copytree(FIXTURE_DIRECTORY / "failed-writes", self.directory / "out")
        (self.directory / "out/writes.csv").unlink()
        lines = self.read_file("out/throughput.csv").splitlines(keepends=True)
        self.write_file("out/throughput.csv", "".join(lines[:-1]))

        self.run_spray("run", "out/scenario.toml", "--output=out", "--resume", expected_status=2)

    @unittest.expectedFailure
    def test_overwrite_keeps_a_note_after_the_rows_of_an_aborted_run(self) -> None:
        arguments = ("run", "job.toml", "--output=out", "--threads=1", "--set=traffic.size=1")
        command = ["prlimit", "--fsize=100000", PROGRAM, *arguments, "--set=job.steps=30"]
        run_program(command, self.directory)
        self.write_file("out/writes.csv", self.read_file("out/writes.csv") + "a note\n")

        self.run_spray(*arguments, "--overwrite")

        self.assertTrue(any(b"a note" in data for data in self.read_output_files().values()))
