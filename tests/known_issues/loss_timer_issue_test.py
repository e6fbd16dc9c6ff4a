"""Runs in which the loss timers that a NIC shares among its peers miss a promise."""

import unittest

from incast_testing import IncastTestCase

SLOW_NIC_WITH_OUTAGE = """
seed = 234
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8, link_rate = "400Gbps" }
transport = { path_label = "entropy", timeout = "2ms" }
job = { steps = 2, step_period = "1ms" }
traffic = [{ pattern = "all-to-all", size = 10 }]
fault = [
  { target = "nic", nic = 0, kind = "degrade", rate = "48Mbps", direction = "down" },
  { target = "nic", nic = 0, kind = "down", silent = true, at = "21us", duration = "627us" },
]
"""

BRIEFLY_SLOW_RECEIVER = """
fabric = { hosts = 65 }
job = { steps = 3, step_period = "2ms" }
traffic = [{ pattern = "incast", size = "16KiB" }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "1Gbps", duration = "1ms" }]
"""


class KnownIssueLossTimerTest(IncastTestCase):
    def run_scenario(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertGreater(self.read_summary("last")["writes"]["ok"], 1000))
        self.compute_digest("job.toml")

    @unittest.expectedFailure
    def test_brief_outage_of_a_slow_nic_fails_no_write(self) -> None:
        self.run_scenario(SLOW_NIC_WITH_OUTAGE)
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    @unittest.expectedFailure
    def test_incast_holds_when_its_slow_receiver_is_repaired(self) -> None:
        self.assert_within_limits(BRIEFLY_SLOW_RECEIVER, fair_share_us=[1084, 94.5, 94.5])
