"""Expected failures beside scenarios/runs/incast_test.py. See docs/known-issues.md."""

import unittest

from incast_test import DEEP_BUFFER_WITHOUT_TRIMMING
from incast_testing import IncastTestCase


class SlowKnownIssueIncastTest(IncastTestCase):
    @unittest.expectedFailure
    def test_tiny_writes_beside_a_dead_link_of_the_receiver(self) -> None:
        self.assert_within_limits(
            """seed = 277
fabric = { hosts = 65, link_rate = "400Gbps", port_buffer = "8MiB" }
job = { steps = 3, step_period = "1us" }
traffic = [{ pattern = "incast", size = [27, 894] }]
[[fault]]
target = "nic-link"
nic = 0
plane = 0
kind = "down"
direction = "down"
silent = true
at = "1us"
""",
            fair_share_us=[8.5, 8.5, 8.5],
        )

    @unittest.expectedFailure
    def test_lone_packets_beside_eight_long_writes(self) -> None:
        for seed in range(125, 135):
            self.assert_promise_holds(
                f"seed = {seed}"
                + """
fabric = { hosts = 66 }
job = { steps = 3 }
traffic = [
  { pattern = "incast", size = "4kB", jitter = "100us", hosts = "0-64" },
  { pattern = "incast", size = "8MB", senders = 8, hosts = "0,65" },
]
"""
            )

    @unittest.expectedFailure
    def test_first_burst_into_deep_buffers_stalls_no_connection(self) -> None:
        self.assert_promise_holds(DEEP_BUFFER_WITHOUT_TRIMMING)

    @unittest.expectedFailure
    def test_first_burst_is_bounded(self) -> None:
        self.assert_promise_holds(
            """seed = 12
fabric.hosts = 65
fabric.port_buffer = "64MiB"
fabric.link_rate = "100Gbps"
fabric.planes = 2
fabric.link_delay = "200ns"
transport = { path_label = "entropy" }
traffic = [{ pattern = "incast", size = 222413 }]
"""
        )
