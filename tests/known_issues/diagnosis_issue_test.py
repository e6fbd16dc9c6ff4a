"""Expected failures beside scenarios/runs/diagnosis_test.py. See docs/known-issues.md."""

import unittest

from diagnosis_test import DiagnosisTestCase


class KnownIssueSuspectsTest(DiagnosisTestCase):
    @unittest.expectedFailure
    def test_slow_link_that_carries_its_load_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='ring', size='1MiB'",
            ["target='fabric-link', plane=3, leaf=1, spine=5, kind='degrade', rate='90Gbps'"],
        )
