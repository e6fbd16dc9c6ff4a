"""Expected failures beside scenarios/runs/incast_test.py. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase


class SlowKnownIssueIncastTest(IncastTestCase):
    @unittest.expectedFailure
    def test_a_few_packets_a_sender_without_trimming(self) -> None:
        self.assert_promise_holds(
            """seed = 3
fabric = { hosts = 128, trimming = false }
transport = { path_label = "entropy" }
job = { steps = 3 }
traffic = [{ pattern = "incast", size = 9000, jitter = "50us" }]
"""
        )

    @unittest.expectedFailure
    def test_short_writes_between_distant_pods_beside_a_dead_leaf(self) -> None:
        # Seven ports take 195 us, and the round trip 511 us.
        self.assert_within_limits(
            """fabric = { hosts = 72, pods = 4, cores = 4, core_link_delay = "125us" }
traffic = [{ pattern = "incast", size = "32KiB", receiver = 77 }]
fault = [{ target = "leaf", plane = 0, leaf = 2, kind = "down", at = "20us", silent = true }]
""",
            fair_share_us=[706],
            max_stall_us=[4 * 511],
        )
