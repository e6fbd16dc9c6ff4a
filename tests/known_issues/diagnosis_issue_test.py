"""Expected failures beside scenarios/runs/diagnosis_test.py. See docs/known-issues.md."""

import unittest

from diagnosis_test import DiagnosisTestCase
from suspects_scale_test import SuspectsScaleTestCase


class KnownIssueSuspectsTest(DiagnosisTestCase):
    @unittest.expectedFailure
    def test_slow_link_that_carries_its_load_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='ring', size='1MiB'",
            ["target='fabric-link', plane=3, leaf=1, spine=5, kind='degrade', rate='90Gbps'"],
        )


class KnownIssueConfirmedSuspectsTest(SuspectsScaleTestCase):
    @unittest.expectedFailure
    def test_brief_outage_in_a_sampled_run_reads_as_down(self) -> None:
        self.run_scenario("""
            fabric = {hosts=8, nics_per_leaf=16}
            job = {steps=40}
            traffic = [{pattern="ring", size="2MB", placement="random"}]
            fault = [{target="leaf", kind="down", count=3, at="3.00001s", duration="2us", silent=true}]""")
        rows = [row for row in self.read_rows("last/suspects.csv") if row["status"] == "confirmed"]
        self.assertEqual({row["symptom"] for row in rows}, {"down"})
