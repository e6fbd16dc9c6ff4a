"""Expected failures beside scenarios/runs/failover_test.py. See docs/known-issues.md."""

import unittest

from failover_test import CONSECUTIVE_FAILURES, FailoverTestCase, INCAST_ON_TWO_PLANES, NO_HINT, OVERSUBSCRIBED

OVERSUBSCRIBED_SMALL_LEAVES = """
fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, spines = 4, link_delay = "1500ns", port_buffer = "256KiB" }
traffic = [{ pattern = "all-to-all", size = 1785714 }]
fault = [{ target = "nic-link", kind = "down", at = "61us", silent = false }]
"""
VERY_UNEVEN_SIZES = """
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 8 }
traffic = [{ pattern = "all-to-all", group_size = 8, size = [943057, 60355648], placement = "random" }]
fault = [{ target = "spine", kind = "down", at = "190us", silent = true }]
"""
UNEQUAL_PAIRWISE_EXCHANGE = """
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 16 }
traffic = [{ pattern = "all-to-all", size = [1475733, 2951466], window = 2 }]
fault = [{ target = "plane", kind = "down", at = "153us" }]
"""
LATE_RECEIVER = """
fabric = { hosts = 128, nics_per_host = 1, nics_per_leaf = 64 }
traffic = [{ pattern = "all-to-all", size = "1MB", placement = "random" }]
fault = [{ target = "nic-link", kind = "down", at = "142us", silent = true }]
"""
BETWEEN_PODS = """
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 4, planes = 2, pods = 2, cores = 1, core_link_delay = "5us" }
traffic = [{ pattern = "all-to-all", size = 750000, placement = "random" }]
fault = [{ target = "core-link", kind = "down", at = "150us", silent = true }]
"""
# Both hold on ideal hardware.
PAIRWISE_EXCHANGE_ON_TYPICAL_HARDWARE = """
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8 }
hardware = { preset = "typical" }
traffic = [{ pattern = "all-to-all", size = 2290322, window = 4, placement = "random" }]
fault = [{ target = "nic-link", kind = "down", at = "48us", silent = true }]
"""
RING_ROUNDS_ON_TYPICAL_HARDWARE = """
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 16 }
hardware = { preset = "typical" }
traffic = [{ pattern = "ring", size = 5374180, rounds = 18, placement = "random" }]
fault = [{ target = "leaf", kind = "down", at = "390us", silent = true }]
"""
# A connection has the rate of one among 511 peers at 100 Gbit/s, and the leaf as many of the NICs.
MANY_PEERS_BESIDE_A_DEAD_LEAF = """
fabric = { hosts = 128, nics_per_host = 1, nics_per_leaf = 8, link_rate = "25Gbps" }
traffic = [{ pattern = "all-to-all", size = "512KiB", placement = "random" }]
fault = [{ target = "leaf", kind = "down", at = "100us", silent = true }]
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

    @unittest.expectedFailure
    def test_long_write_beside_short_ones_that_have_the_minimum_share(self) -> None:
        self.assert_promise_holds(VERY_UNEVEN_SIZES, 5235)

    @unittest.expectedFailure
    def test_pairwise_exchange_of_unequal_sizes(self) -> None:
        self.assert_promise_holds(UNEQUAL_PAIRWISE_EXCHANGE, 2230)

    @unittest.expectedFailure
    def test_last_rounds_into_a_receiver_with_a_dead_link(self) -> None:
        self.assert_promise_holds(LATE_RECEIVER, 7030, 7037)

    @unittest.expectedFailure
    def test_all_to_all_between_pods(self) -> None:
        self.assert_promise_holds(BETWEEN_PODS, 1)

    @unittest.expectedFailure
    def test_pairwise_exchange_on_typical_hardware(self) -> None:
        self.assert_promise_holds(PAIRWISE_EXCHANGE_ON_TYPICAL_HARDWARE, 1)

    @unittest.expectedFailure
    def test_ring_rounds_on_typical_hardware(self) -> None:
        self.assert_promise_holds(RING_ROUNDS_ON_TYPICAL_HARDWARE, 12)

    @unittest.expectedFailure
    def test_many_peers_beside_a_dead_leaf(self) -> None:
        self.assert_promise_holds(MANY_PEERS_BESIDE_A_DEAD_LEAF, 1)
