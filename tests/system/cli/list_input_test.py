"""List files that are empty, oversized or in the wrong unit, and the version in the results."""

import subprocess

from cli_testing import PROGRAM, SMALL_FABRIC, CliTestCase, run_program

HEADER = "src,dst,bytes,start_ns\n"
MATRIX_OPTIONS = ("--set=traffic.0.format=htsim", "--set=traffic.0.start_unit=us")


class ListInputTest(CliTestCase):
    def check_list(self, text: str, *options: str) -> subprocess.CompletedProcess[str]:
        self.write_file("list.toml", SMALL_FABRIC + '[[traffic]]\npattern = "list"\nfile = "list"\n')
        self.write_file("list", text)
        command = [PROGRAM, "check", "list.toml", *options]
        return run_program(command, self.directory)

    def assert_refusal(self, expected_message: str, text: str, *options: str) -> None:
        result = self.check_list(text, *options)
        self.assertEqual(result.returncode, 2, result.stderr)
        self.assertIn(expected_message, result.stderr)

    def test_prints_the_first_rows_in_the_order_of_the_file(self) -> None:
        result = self.check_list("dst;src;bytes;start_ns\n1;9;64KiB;2,5\n" + "3;2;5;0\n" * 4)

        self.assertRegex(
            result.stdout,
            r"traffic 0 +a list of 5 writes, which starts with\n +NIC 9 to NIC 1: 65,536 bytes at 2500ps\n"
            r"( +NIC 2 to NIC 3: 5 bytes at 0us\n){2}faults",
        )

    def test_refuses_list_without_writes(self) -> None:
        self.assert_refusal("list:2: no row follows the header", f"Title\n{HEADER},,,\n\n")
        self.assert_refusal("has no connection", "Nodes 16\nConnections 0\n", *MATRIX_OPTIONS)

    def test_refuses_oversized_row(self) -> None:
        message = "row is above the limit of 256 KiB"
        self.assert_refusal(f"list:1: {message}", "," * (1 << 20))
        self.assert_refusal(f"list:3: {message}", HEADER + "0,1,5,0\n" + "," * (1 << 20))
        self.assert_refusal(f"list:2: {message}", HEADER + '"\n",' * (1 << 18))
        self.assert_refusal(f"list:1: {message}", "0->1" + " id 1" * (1 << 18), *MATRIX_OPTIONS)

    def test_warns_of_starts_after_the_step_period(self) -> None:
        matrix = "0->9 start 0 size 4096\n1->9 start 9900000 size 4096\n"

        result = self.check_list(matrix, *MATRIX_OPTIONS)

        self.assertEqual(result.returncode, 0)
        self.assertIn("1 of 2 writes start after job.step_period = 300ms", result.stderr)
        self.assertIn('start_unit = "ps"', result.stderr)
        corrected = self.check_list(matrix, MATRIX_OPTIONS[0], "--set=traffic.0.start_unit=ps")
        self.assertEqual((corrected.returncode, corrected.stderr), (0, ""))


class VersionTest(CliTestCase):
    def test_summary_records_the_program_version(self) -> None:
        self.run_spray("run", "job.toml", "--output=out", "--threads=1")

        version = self.read_summary("out")["run"]["version"]

        self.assertEqual(self.run_spray("--version"), f"spray {version}\n")


class ListTitleTest(CliTestCase):
    def test_title_with_a_date_may_follow_one_that_names_columns(self) -> None:
        self.write_file("job.toml", SMALL_FABRIC + '[[traffic]]\npattern = "list"\nfile = "list"\n')
        titles = "Traffic from src to dst\nExported 2027-01-08 12:00\n"
        self.write_file("list", f"{titles}{HEADER}0,9,4096,0\n")

        self.run_spray("check", "job.toml")
