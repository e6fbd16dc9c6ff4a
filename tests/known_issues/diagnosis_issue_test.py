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


class SlowKnownIssueSuspectsTest(SuspectsScaleTestCase):
    @unittest.expectedFailure
    def test_slow_link_beside_incasts_is_listed(self) -> None:
        faulty, listed, _ = self.run_scenario("""
            seed = 100000002044
            fabric = {hosts=32, nics_per_host=2, nics_per_leaf=16, planes=4, cabling="rail-optimized", trimming=false, control_buffer="128KiB"}
            hardware = {preset="typical"}
            job = {steps=53, step_period="10ms"}
            traffic = [{pattern="all-to-all", size=428571, jitter="20us", skew=0.5, group_size=8, placement="random"},
                       {pattern="incast", senders=62, size="256KiB", start="180us"}]
            fault = [{target="fabric-link", kind="degrade", at="90028us", silent=true, rate="40Gbps"}]""")
        self.assertLessEqual(faulty, listed)

    @unittest.expectedFailure
    def test_lossy_links_of_overloaded_cores_are_listed(self) -> None:
        faulty, listed, _ = self.run_scenario("""
            fabric = {hosts=256, nics_per_leaf=32, pods=4, cores=8, core_link_delay="5us"}
            traffic = [{pattern="all-to-all", size="128KiB", group_size=64, placement="random", scope="pod", jitter="20us"},
                       {pattern="ring", size="16MiB", placement="random", jitter="20us"}]
            fault = [{target="core-link", kind="drop", probability=0.02, count=16, silent=true}]""")
        self.assertGreaterEqual(sum(component.startswith("core-link") for component in listed), len(faulty))


class KnownIssueConfirmedSuspectsTest(SuspectsScaleTestCase):
    @unittest.expectedFailure
    def test_dead_links_from_all_leaves_of_a_pod_do_not_confirm_their_spine(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=32, nics_per_host=1, nics_per_leaf=8, planes=2, pods=2, cores=2}
            traffic = [{pattern="all-to-all", size="128KiB"}]
            fault = [{target="fabric-link", kind="down", plane=0, leaf="0-1", spine=1, silent=true}]""")
        self.assertLessEqual(confirmed, faulty)

    @unittest.expectedFailure
    def test_dead_links_beside_a_lossy_plane_confirm_no_other_plane(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            seed = 100000006027
            fabric = {hosts=1024, nics_per_host=1, nics_per_leaf=128, planes=4, link_rate="400Gbps", port_buffer="256KiB"}
            hardware = {preset="typical"}
            traffic = [{pattern="all-to-all", size="128KiB", group_size=32, placement="random", jitter="20us"}]
            fault = [{target="fabric-link", kind="down", silent=true, count=20},
                     {target="plane", kind="drop", silent=true, probability=0.01, plane=1}]""")
        self.assertLessEqual(confirmed, faulty)
