"""Expected failures beside scenarios/runs/incast_test.py. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase

DEAD_PORT = 'fault = [{ target = "nic-link", nic = 0, plane = 3, kind = "down", silent = true }]\n'
LONG_WRITES = '{ pattern = "incast", size = "4MB", senders = 8, hosts = "0,65" }'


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

    def assert_dead_port_is_bypassed(self, incast: str, background: str, fair_share_us: float) -> None:
        self.assert_within_limits(
            f"""fabric = {{ hosts = 66 }}
job = {{ steps = 2 }}
traffic = [{{ pattern = "incast", hosts = "0-64", {incast} }}, {background}]
"""
            + DEAD_PORT,
            fair_share_us=[fair_share_us] * 2,
            judged_block=0,
        )

    @unittest.expectedFailure
    def test_tiny_writes_beside_long_ones_and_a_dead_port(self) -> None:
        self.assert_dead_port_is_bypassed('size = 64, jitter = "30us"', LONG_WRITES, 8.1)

    @unittest.expectedFailure
    def test_trimmed_writes_beside_long_ones_and_a_dead_port(self) -> None:
        self.assert_dead_port_is_bypassed('size = 12000, jitter = "300us"', LONG_WRITES, 13)

    @unittest.expectedFailure
    def test_busy_senders_beside_a_dead_port(self) -> None:
        self.assert_dead_port_is_bypassed(
            'size = 1000, jitter = "30us"', '{ pattern = "permutation", size = "4MB" }', 8.4
        )
