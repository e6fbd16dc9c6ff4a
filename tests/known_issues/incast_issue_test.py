"""Expected failures beside scenarios/runs/incast_test.py. See docs/known-issues.md."""

import unittest

from incast_test import DEEP_BUFFER_WITHOUT_TRIMMING
from incast_testing import IncastTestCase


class SlowKnownIssueIncastTest(IncastTestCase):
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
