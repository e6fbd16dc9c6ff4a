"""Expected failures beside scenarios/runs/failover_test.py. See docs/known-issues.md."""

import unittest

from failover_test import CONSECUTIVE_FAILURES, FailoverTestCase, INCAST_ON_TWO_PLANES, NO_HINT, OVERSUBSCRIBED

OVERSUBSCRIBED_SMALL_LEAVES = """
fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, spines = 4, link_delay = "1500ns", port_buffer = "256KiB" }
traffic = [{ pattern = "all-to-all", size = 1785714 }]
fault = [{ target = "nic-link", kind = "down", at = "61us", silent = false }]
"""


class SlowKnownIssueFailoverTest(FailoverTestCase):
    @unittest.expectedFailure
    def test_large_all_to_all_without_a_hint_beside_a_dead_leaf(self) -> None:
        self.assert_promise_holds(NO_HINT, 1)

    @unittest.expectedFailure
    def test_oversubscribed_all_to_all_beside_a_dead_link(self) -> None:
        self.assert_promise_holds(OVERSUBSCRIBED, 1, 2, has_control=True)

    @unittest.expectedFailure
    def test_oversubscribed_small_leaves_beside_a_dead_link(self) -> None:
        self.assert_promise_holds(OVERSUBSCRIBED_SMALL_LEAVES, 960019)

    @unittest.expectedFailure
    def test_incast_on_two_planes_beside_a_dead_fabric_link(self) -> None:
        self.assert_promise_holds(INCAST_ON_TWO_PLANES, *range(41, 61))

    @unittest.expectedFailure
    def test_dead_fabric_link_after_the_outage_of_a_leaf(self) -> None:
        self.assert_promise_holds(CONSECUTIVE_FAILURES, 1, 11, 13, 22)
