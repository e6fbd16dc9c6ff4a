"""spray perf, with both ends in one process on loopback."""

import shutil
import unittest

from cli_testing import PROGRAM, CliTestCase, run_program


def parse_rows(output: str) -> list[list[str]]:
    """Returns the rows of the table, between its heading and its closing rule."""
    return [line.split() for line in output.splitlines()[2:-2]]


class PerfTest(CliTestCase):
    def test_bandwidth_has_row_for_each_size(self) -> None:
        output = self.run_spray("perf", "--size=1", "--size=1MiB", "--iterations=20", "--tcp")
        self.assertIn("BW average[MiB/sec]", output)
        rows = parse_rows(output)
        self.assertEqual([row[:2] for row in rows], [["1", "20"], ["1048576", "20"]])
        _, _, peak, average, _, tcp_average, _ = map(float, rows[1])
        self.assertGreaterEqual(peak, average)
        self.assertGreater(min(average, tcp_average), 0)

    @unittest.skipUnless(shutil.which("strace"), "needs strace")
    def test_tcp_sends_the_batches_of_libspray(self) -> None:
        for options, batch_size in ((), 256), (("--batch=8",), 8), (("--depth=4",), 4):
            command = [PROGRAM, "perf", "--size=1000", "--iterations=512", "--tcp", *options]
            tracer = ["strace", "--trace=sendto", f"--output={self.directory / 'calls'}"]
            run_program([*tracer, *command])

            call_count = self.read_file("calls").count(f", {batch_size * 1000}, MSG_NOSIGNAL")
            self.assertEqual(call_count, 512 // batch_size)

    def test_verifies_reused_slots(self) -> None:
        output = self.run_spray("perf", "--size=70001", "--iterations=100", "--depth=3", "--verify")
        self.assertIn("The receiver verified every byte.", output)

    def test_latency_quantiles_are_ordered(self) -> None:
        output = self.run_spray("perf", "latency", "--size=64", "--duration=20ms", "--tcp")
        (row,) = parse_rows(output)
        _, _, minimum, maximum, median, _, _, p99, p999, tcp_median, _ = map(float, row)
        quantiles = [0, minimum, median, p99, p999, maximum]
        self.assertEqual(quantiles, sorted(quantiles))
        self.assertGreater(tcp_median, 0)

    def test_names_invalid_argument(self) -> None:
        for argument, expected_text in [
            ("throughput", "expected bandwidth or latency"),
            ("--size=0", '--size "0"'),
            ("--size=2GiB", '--size "2GiB"'),
            ("--duration=long", '--duration "long"'),
            ("--connect=localhost", "HOST:PORT"),
            ("--addresses=absent0", "'absent0'"),
        ]:
            with self.subTest(argument):
                self.assertIn(expected_text, self.run_spray("perf", argument, expected_status=2))
