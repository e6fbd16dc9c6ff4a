"""Incasts with needless retransmissions. See docs/known-issues.md."""

import unittest
from typing import Any

from cli_testing import CliTestCase


class SlowKnownIssueRetransmissionTest(CliTestCase):
    def count_packets(self, scenario: str) -> Any:
        self.write_file("job.toml", scenario)
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(self.read_summary("last")["writes"]["failed"], 0))
        self.compute_digest("job.toml")
        return self.read_summary("last")["packets"]

    @unittest.expectedFailure
    def test_an_undeclared_delay_of_a_plane_causes_no_retransmission(self) -> None:
        packets = self.count_packets("""
fabric = { hosts = 16 }
traffic = [{ pattern = "incast", senders = 32, size = "8KiB" }]
fault = [{ target = "plane", plane = 1, kind = "delay", extra_delay = "2us", silent = true }]
""")
        self.assertEqual(packets["retransmitted"], 0)

    @unittest.expectedFailure
    def test_ten_times_the_senders_need_under_twenty_times_the_retransmissions(self) -> None:
        counts = [
            self.count_packets(f"""
fabric = {{ hosts = 1280, nics_per_leaf = 256 }}
traffic = [{{ pattern = "incast", senders = {sender_count}, size = 4096 }}]
""")["retransmitted"]
            for sender_count in (1000, 10_000)
        ]
        self.assertLess(counts[1], 20 * counts[0])
