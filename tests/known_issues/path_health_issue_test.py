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
    def test_senders_leave_a_nic_link_that_drops_two_percent(self) -> None:
        self.run_scenario("""
fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
traffic = [{ pattern = "ring", size = "64MB" }]
fault = [{ target = "nic-link", plane = 0, nic = 0, kind = "drop", probability = 0.02 }]
""")
        self.assertLess(self.read_summary("last")["faults"][0]["departure_ns"]["p50"], 100_000)
