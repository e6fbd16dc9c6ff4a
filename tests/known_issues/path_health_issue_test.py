"""Expected failures in which a sender keeps or finds again a faulty route. See docs/known-issues.md."""

import unittest

from cli_testing import CliTestCase


class KnownIssuePathHealthTest(CliTestCase):
    def run_scenario(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(self.read_summary("last")["writes"]["failed"], 0))
        self.compute_digest("job.toml")

    @unittest.expectedFailure
    def test_failure_of_a_core_between_two_steps_loses_no_data(self) -> None:
        self.run_scenario("""
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, pods = 2, cores = 2 }
job = { steps = 4 }
traffic = [{ pattern = "ring", size = "4MB", group_size = 2, placement = "strided" }]
fault = [{ target = "core", plane = 0, spine = 3, core = 0, kind = "down", at = "750ms" }]
""")
        self.assertEqual(self.read_summary("last")["packets"]["dropped_by_faults"], 0)

    @unittest.expectedFailure
    def test_broadcast_finds_a_silent_plane_once(self) -> None:
        self.run_scenario("""
fabric = { hosts = 64, nics_per_host = 1 }
traffic = [{ pattern = "broadcast", size = "64MB" }]
fault = [{ target = "plane", plane = 0, kind = "down", at = "10us", silent = true }]
""")
        [step] = self.read_summary("last")["steps"]
        self.assertLess(step["slowest_ns"], step["ideal_ns"] / 0.85 + 200_000)

    @unittest.expectedFailure
    def test_senders_leave_a_nic_link_that_drops_two_percent(self) -> None:
        self.run_scenario("""
fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
traffic = [{ pattern = "ring", size = "64MB" }]
fault = [{ target = "nic-link", plane = 0, nic = 0, kind = "drop", probability = 0.02 }]
""")
        self.assertLess(self.read_summary("last")["faults"][0]["departure_ns"]["p50"], 100_000)
