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
    def test_stopped_hosts_confirm_no_healthy_plane(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=6, nics_per_host=4, nics_per_leaf=8}
            transport = {timeout="2ms"}
            traffic = [{pattern="all-to-all", size="100kB"}]
            fault = [{target="host", kind="pause", count=4, at="5us", duration="200us"}]""")
        self.assertLessEqual(confirmed, faulty)

    @unittest.expectedFailure
    def test_brief_outage_in_a_sampled_run_reads_as_down(self) -> None:
        self.run_scenario("""
            fabric = {hosts=8, nics_per_leaf=16}
            job = {steps=40}
            traffic = [{pattern="ring", size="2MB", placement="random"}]
            fault = [{target="leaf", kind="down", count=3, at="3.00001s", duration="2us", silent=true}]""")
        rows = [row for row in self.read_rows("last/suspects.csv") if row["status"] == "confirmed"]
        self.assertEqual({row["symptom"] for row in rows}, {"down"})

    @unittest.expectedFailure
    def test_dead_spine_is_listed_after_outages_of_its_links(self) -> None:
        faulty, listed, _ = self.run_scenario("""
            fabric = {hosts=32, nics_per_host=1, nics_per_leaf=8, planes=2, spines=8}
            job = {steps=10, step_period="1ms"}
            traffic = [{pattern="all-to-all", size="128KiB"}]
            fault = [{target="fabric-link", plane=0, leaf="0-2", spine=0, kind="down", silent=true, duration="300us", stagger="1ms"},
                     {target="spine", plane=0, spine=0, kind="down", silent=true, at="5ms"}]""")
        self.assertLessEqual(faulty, listed)
