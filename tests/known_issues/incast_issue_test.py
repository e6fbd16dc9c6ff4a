"""Expected failures beside scenarios/runs/incast_test.py. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase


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

    @unittest.expectedFailure
    def test_tiny_writes_into_a_degraded_receiver(self) -> None:
        self.assert_within_limits(
            """fabric = { hosts = 65 }
traffic = [{ pattern = "incast", size = 16 }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "5Gbps" }]
""",
            fair_share_us=[16.5],
        )

    @unittest.expectedFailure
    def test_port_buffer_far_below_the_bandwidth_delay_product_without_trimming(self) -> None:
        self.assert_promise_holds(
            """fabric = { hosts = 65, trimming = false, link_rate = "800Gbps", link_delay = "3us", port_buffer = "32KiB" }
traffic = [{ pattern = "incast", size = 4000 }]
"""
        )

    @unittest.expectedFailure
    def test_route_checks_do_not_slow_a_healthy_incast_beside_a_long_write(self) -> None:
        tails_ns = []
        for has_checks in ("true", "false"):
            self.run_incast(f"""fabric = {{ hosts = 66, planes = 4 }}
transport = {{ tail_parity = {has_checks} }}
job = {{ steps = 3 }}
traffic = [
  {{ pattern = "incast", size = 5278, senders = 154, start = "20us" }},
  {{ pattern = "incast", size = "4MB", senders = 1 }},
]
""")
            tails_ns.append(self.read_summary("last")["traffic"][0]["writes"]["completion_ns"]["p99"])
        self.assertLess(tails_ns[0], 1.2 * tails_ns[1])
