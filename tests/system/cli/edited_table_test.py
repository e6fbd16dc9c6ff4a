"""sweep.csv is derived from the runs. A resume keeps any version that it could not write again."""

import shutil

from user_files_test import SWEEP, UserFilesTestCase


class EditedTableTest(UserFilesTestCase):
    COMMAND = (*SWEEP[:-1], "--set=fabric.link_delay=1\u00b5s,2\u00b5s")

    def setUp(self) -> None:
        super().setUp()
        self.run_spray(*self.COMMAND)
        self.table = self.read_file("out/sweep.csv")

    def check_resume(self, contents: bytes) -> None:
        (self.directory / "out/sweep.csv").write_bytes(contents)

        self.assert_kept(["sweep.csv"], *self.COMMAND, "--resume")

        self.assertEqual(self.read_file("out/sweep.csv"), self.table)

    def test_an_unchanged_table_is_not_kept(self) -> None:
        self.assert_kept([], *self.COMMAND, "--resume")

    def test_a_title_may_contain_a_run_name(self) -> None:
        self.check_resume(f"Results of dry-run-7\n{self.table}".encode())

    def test_a_utf16_table_may_have_non_ascii_values(self) -> None:
        (self.directory / "out/sweep.html").unlink()
        shutil.rmtree(self.directory / "out/run-1")
        self.check_resume(self.table.encode("utf-16"))

    def test_columns_may_be_renamed_inserted_and_separated_differently(self) -> None:
        text = self.table.replace("status", "state").replace("\n", ",note\r\n")
        self.check_resume(text.replace(",", ";").encode())

    def test_the_only_result_of_a_removed_run_is_kept(self) -> None:
        shutil.rmtree(self.directory / "out/run-1")
        option = "--set=fabric.link_delay=1\u00b5s,3\u00b5s"

        self.assert_kept(["sweep.csv", "sweep.html"], *SWEEP[:-1], option, "--resume")

    def test_a_table_without_any_run_is_kept(self) -> None:
        for name in ("run-0", "run-1"):
            shutil.rmtree(self.directory / "out" / name)

        self.assert_kept(["sweep.csv", "sweep.html"], *SWEEP, "--resume")
