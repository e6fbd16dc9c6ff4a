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
