"""The search for suspects on several threads. ThreadSanitizer runs this test."""

from cli_testing import CliTestCase

# The plane has enough events for threads of its own, and the links together have.
JOB = """
fabric = {hosts=16, nics_per_leaf=16}
traffic = [{pattern="all-to-all", size="128KiB"}]
fault = [
  {target="plane", kind="drop", plane=1, probability=0.05, silent=true},
  {target="fabric-link", kind="down", count=8, silent=true},
]
"""


class SuspectThreadsTest(CliTestCase):
    def test_suspects_do_not_depend_on_the_thread_count(self) -> None:
        self.write_file("job.toml", JOB)
        for thread_count in (1, 3):
            self.run_spray("run", "job.toml", f"--output={thread_count}", f"--threads={thread_count}")

        self.assertEqual([row["status"] for row in self.read_rows("1/suspects.csv")], 9 * ["confirmed"])
        self.assertEqual(self.read_file("3/suspects.csv"), self.read_file("1/suspects.csv"))
