"""Expected failures beside scenarios/runs/multiple_fault_test.py. See docs/known-issues.md."""

import unittest

from cli_testing import CliTestCase
from multiple_fault_test import ONE_LIVE_SPINE


class SlowKnownIssueMultipleFaultTest(CliTestCase):
    @unittest.expectedFailure
    def test_entropy_labels_find_the_only_live_spine(self) -> None:
        self.write_file("job.toml", ONE_LIVE_SPINE)
        self.addCleanup(self.read_summary, "last")
        for seed in range(1, 33):
            self.compute_digest("job.toml", f"--seed={seed}")
            self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
