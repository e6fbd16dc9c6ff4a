"""Expected failures beside scenarios/runs/incast_test.py. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase


class KnownIssueRouteCheckTest(IncastTestCase):
    @unittest.expectedFailure
    def test_longer_links_of_one_plane_cause_no_retransmission(self) -> None:
        self.run_incast("""
fabric = { hosts = 16 }
job = { steps = 4 }
traffic = [{ pattern = "permutation", size = "128KiB" }]
fault = [{ target = "plane", plane = 0, kind = "delay", extra_delay = "1us" }]
""")
        packets = self.read_summary("last")["packets"]
        self.assertLess(packets["spurious"], 0.01 * packets["data"])


class SlowKnownIssueIncastTest(IncastTestCase):
    @unittest.expectedFailure
    def test_port_that_fails_between_a_trim_and_its_retransmission(self) -> None:
        self.assert_within_limits(
            """seed = 21
fabric = { hosts = 66 }
traffic = [
  { pattern = "incast", size = 2300, receiver = 7, jitter = "100us", hosts = "0-64" },
  { pattern = "incast", size = 5757413, receiver = 7, senders = 2, hosts = "0,65" },
]
fault = [{ target = "nic-link", nic = 7, kind = "down", at = "23us", silent = true }]
""",
            fair_share_us=[9.3],
            judged_block=0,
        )
