"""512-to-1 incasts whose P4 verdict is rightly `broken`."""

import unittest

from cli_testing import CliTestCase


class SlowKnownIssueIncastTest(CliTestCase):
    def assert_promise_holds(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(self.read_summary("last")["writes"]["failed"], 0))
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["promises"][3]["verdict"], "held")

    @unittest.expectedFailure
    def test_tiny_writes_beside_a_dead_link_of_the_receiver(self) -> None:
        self.assert_promise_holds(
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
"""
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
    def test_deep_buffers_on_slow_links_stall_no_connection(self) -> None:
        self.assert_promise_holds(
            """seed = 1564
fabric = { hosts = 65, link_rate = "25Gbps", link_delay = "200ns", port_buffer = "8MiB" }
hardware = { preset = "typical" }
transport = { path_label = "entropy", mtu = 1024 }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 75192 }]
"""
        )
