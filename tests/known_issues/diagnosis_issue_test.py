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
    def test_dead_links_from_all_leaves_of_a_pod_do_not_confirm_their_spine(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=32, nics_per_host=1, nics_per_leaf=8, planes=2, pods=2, cores=2}
            traffic = [{pattern="all-to-all", size="128KiB"}]
            fault = [{target="fabric-link", kind="down", plane=0, leaf="0-1", spine=1, silent=true}]""")
        self.assertLessEqual(confirmed, faulty)
