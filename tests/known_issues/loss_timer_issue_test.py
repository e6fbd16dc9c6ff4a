"""Runs in which a slow receiver misses a promise. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase

SLOW_RECEIVER_WITH_OUTAGE = """
seed = 25
fabric = { hosts = 128, nics_per_host = 1, nics_per_leaf = 8, planes = 1 }
transport = { path_label = "entropy", timeout = "2ms" }
traffic = [{ pattern = "incast", senders = 127, size = 64 }]
fault = [
  { target = "nic", nic = 0, kind = "degrade", rate = "56Mbps", direction = "down" },
  { target = "nic", nic = 0, kind = "down", silent = true, at = "21us", duration = "627us" },
]
"""

BRIEFLY_SLOW_RECEIVER = """
fabric = { hosts = 65 }
job = { steps = 3, step_period = "2ms" }
traffic = [{ pattern = "incast", size = "16KiB" }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "1Gbps", duration = "1ms" }]
"""

FAILURE_AFTER_A_REPAIR = """
seed = 129
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 16, planes = 2, spines = 8, link_delay = "3us" }
transport = { path_label = "entropy", timeout = "10ms" }
traffic = [
  { pattern = "incast", senders = 63, size = 13758 },
  { pattern = "ring", hosts = "0-1,16-17", size = 2978180, start = "5ms" },
]
fault = [
  { target = "nic", nic = 0, kind = "degrade", rate = "8Mbps", duration = "3ms" },
  { target = "spine", kind = "down", at = "5010us", silent = true },
]
"""

OUTAGE_AFTER_A_REPAIR = """
seed = 2

[fabric]
hosts = 17
nics_per_host = 8

[transport]
timeout = "100ms"

[job]
steps = 1

[[traffic]]
pattern = "incast"
senders = 16
size = 266990

[[fault]]
target = "nic"
nic = 0
kind = "degrade"
rate = "100Mbps"
duration = "28479us"

[[fault]]
target = "nic"
nic = 0
kind = "down"
silent = true
at = "28509us"
duration = "20us"
"""


class KnownIssueLossTimerTest(IncastTestCase):
    def run_scenario(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertGreater(self.read_summary("last")["writes"]["ok"], 80))
        self.compute_digest("job.toml")

    @unittest.expectedFailure
    def test_outage_that_loses_the_first_queries_of_a_slow_incast_fails_no_write(self) -> None:
        self.run_scenario(SLOW_RECEIVER_WITH_OUTAGE)
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    @unittest.expectedFailure
    def test_incast_holds_when_its_slow_receiver_is_repaired(self) -> None:
        self.assert_within_limits(BRIEFLY_SLOW_RECEIVER, fair_share_us=[1084, 94.5, 94.5])

    @unittest.expectedFailure
    def test_ring_recovers_from_a_failure_soon_after_the_repair_of_a_slow_nic(self) -> None:
        self.run_incast(FAILURE_AFTER_A_REPAIR)
        ring = self.read_summary("last")["traffic"][1]
        # It needs 135 us, and P3 allows 200 us for the recovery.
        self.assertLess(ring["writes"]["completion_ns"]["max"], 400_000)

    @unittest.expectedFailure
    def test_incast_ends_soon_after_an_outage_that_follows_the_repair_of_its_receiver(self) -> None:
        self.run_incast(OUTAGE_AFTER_A_REPAIR)
        # The outage ends at 28.53 ms. Without it the incast ends 0.3 ms after the repair.
        self.assertLess(self.read_summary("last")["steps"][0]["slowest_ns"], 30_500_000)
