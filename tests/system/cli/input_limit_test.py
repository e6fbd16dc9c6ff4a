"""A small file takes little memory and time, and a damaged one is never read in part."""

import gzip
import unittest

from cli_testing import PROGRAM, SMALL_FABRIC, CliTestCase, run_program

LIST_SCENARIO = SMALL_FABRIC + '[[traffic]]\npattern = "list"\nfile = "list.gz"\n'
GRAPH_SCENARIO = '[fabric]\nhosts = 32\n[[traffic]]\npattern = "graph"\nfile = "job.graph"\n'
IMPORT = ("import", "goal", "job.goal", "--output=imported.toml")


class GzipTest(CliTestCase):
    def test_every_member_is_read_or_the_file_is_refused(self) -> None:
        self.write_file("job.toml", LIST_SCENARIO)
        first = gzip.compress(b"src,dst,bytes,start_ns\n0,9,1,0\n")
        second = gzip.compress(b"1,9,2,0\n")
        path = self.directory / "list.gz"
        for tail in (second, second + bytes(100)):
            path.write_bytes(first + tail)
            self.compute_digest("job.toml")
            self.assertEqual(self.read_summary("last")["writes"]["ok_bytes"], 3)
        for tail in (b"\x1e" + second[1:], b"\0" + second[1:], second[:1], second + b"\n"):
            path.write_bytes(first + tail)
            self.assertIn("gzip data", self.run_spray("check", "job.toml", expected_status=2))


class InputLimitTest(CliTestCase):
    def run_limited(self, limit: str, *arguments: str, expected_status: int) -> str:
        """`limit` is an option of prlimit. Returns standard error."""
        result = run_program(["prlimit", limit, PROGRAM, *arguments], self.directory)
        self.assertEqual(result.returncode, expected_status, result.stderr)
        return result.stderr

    def setUp(self) -> None:
        super().setUp()
        if run_program(["prlimit", f"--as={1 << 30}", PROGRAM, "--version"]).returncode != 0:
            raise unittest.SkipTest("a sanitizer needs its address space")

    def test_a_gzip_file_above_the_limit_is_not_held_in_memory(self) -> None:
        self.write_file("job.toml", LIST_SCENARIO)
        (self.directory / "list.gz").write_bytes(gzip.compress(b" " * (16 << 20)) * 129)

        error = self.run_limited(f"--as={1 << 30}", "check", "job.toml", expected_status=2)

        self.assertIn("above the limit of 2048 MiB", error)

    def test_a_large_gzip_file_is_read_to_its_end(self) -> None:
        members = [b"num_ranks 1\nrank 0 {\n", b" " * (16 << 20), b"calc 7\n}\n"]
        head, spaces, tail = map(gzip.compress, members)
        (self.directory / "job.goal").write_bytes(head + spaces * 9 + tail)

        self.run_spray(*IMPORT)

        self.assertIn("compute 7ns", self.read_file("imported.graph"))

    def test_a_goal_rank_is_refused_at_its_first_node_above_the_limit(self) -> None:
        nodes = gzip.compress(b"calc 0\n" * 1_000_000) * 21
        (self.directory / "job.goal").write_bytes(gzip.compress(b"num_ranks 1\nrank 0 {\n") + nodes)

        error = self.run_spray(*IMPORT, expected_status=2)

        self.assertIn("job.goal:20000003: more than the limit", error)

    def test_one_large_rank_does_not_slow_the_later_ones(self) -> None:
        """Quadratic time would be minutes; the limit counts only CPU time."""
        labels = "".join(f"l{index}: calc 0\n" for index in range(1_000_000))
        ranks = "".join(f"rank {rank} {{\nl: calc 0\n}}\n" for rank in range(1, 200_000))
        self.write_file("job.goal", f"num_ranks 200000\nrank 0 {{\n{labels}}}\n{ranks}")

        self.run_limited("--cpu=30", *IMPORT, expected_status=0)

    def test_a_slot_that_no_rank_can_bind_is_refused(self) -> None:
        self.write_file("job.toml", GRAPH_SCENARIO)
        programs = "program 0 {\ncompute 1us\n}\nprogram 1 {\nsend 1B slot 20000000\n}\n"
        self.write_file("job.graph", f"spray-graph 1\nranks 1\n{programs}rank 0 program 0\nend\n")

        self.assertIn("slot 20000000", self.run_spray("check", "job.toml", expected_status=2))

    def test_a_streams_number_costs_no_memory(self) -> None:
        self.write_file("job.toml", GRAPH_SCENARIO)
        program = "compute 1us stream 65535\ncompute 1us stream 65535\ncompute 1us stream 7\n"
        text = f"spray-graph 1\nranks 256\nprogram 0 {{\n{program}}}\nrank 0-255 program 0\nend\n"
        self.write_file("job.graph", text)
        arguments = ("run", "job.toml", "--output=out", "--threads=1")

        self.run_limited(f"--as={400 << 20}", *arguments, expected_status=0)

        self.assertEqual(self.read_rows("out/iterations.csv")[0]["duration_ns"], "2000")

    def test_a_fault_process_keeps_no_table_of_its_links(self) -> None:
        process = (
            '[[fault_process]]\ntarget = "nic-link"\nkind = "down"\nper_hour = 1e-9\n'
            'repair_time = "1ms"\n'
        )
        fabric = '[fabric]\nhosts = 4096\nnic_ports = "one-plane"\n'
        self.write_file("job.toml", fabric + process * 5000)

        self.run_limited(f"--as={1 << 30}", "check", "job.toml", expected_status=0)
