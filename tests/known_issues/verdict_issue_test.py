"""Expected failures beside system/cli/verdict_test.py. See docs/known-issues.md."""

import unittest
from typing import Any

from cli_testing import CliTestCase

# Baseline policies keep these independent of the default transport.
BASELINE = 'transport = {congestion_control="nscc", path_selection="oblivious"}\n'
SHORT_ROUNDS = """
fabric = {hosts=16, nics_per_host=1, nics_per_leaf=4, planes=2}
traffic = [{pattern="ring", size="16KiB", rounds=100}]
fault = [{target="fabric-link", plane=0, leaf=0, spine=0, kind="down", silent=true}]
"""
# The outage destroys at most two packets.
HARMLESS_OUTAGE = """
fabric = {hosts=16, nics_per_host=1, nics_per_leaf=8, planes=2}
traffic = [{pattern="all-to-all", size=["200kB", "2MB"]}]
fault = [{target="fabric-link", plane=0, leaf=0, spine=0, kind="flap", period="1s", down_time="300ns", at="30us", silent=true}]
"""
# The second block is not posted. With a size of 64 GiB it leaves the step with only bounds on the pace.
UNEVEN_STEP = """
job = {first_step=1}
fabric = {hosts=16, nics_per_host=1, nics_per_leaf=8, planes=2}
traffic = [{pattern="all-to-all", size=["200kB", "2MB"]}, {pattern="ring", size=1, every=2}]
fault = [{target="nic-link", plane=0, nic=0, kind="down", at="30us", silent=true}]
"""
# The same holds for its last block.
SHARED_SENDERS = """
seed = 1103
job = {first_step=1, step_period="100us"}
fabric = {hosts=10, nics_per_host=1, planes=3, nics_per_leaf=4, spines=2, link_rate="25Gbps", link_delay="8us"}
transport = {timeout="5ms"}
traffic = [{pattern="all-to-all", size=833333, jitter="200us"},
           {pattern="permutation", size=[468751, 11250000], hosts="0-7"},
           {pattern="ring", size=1, writes=8, every=1000}]
fault = [{target="spine", kind="down", at="100us"}]
"""


class ControlTestCase(CliTestCase):
    def run_with_control(self, scenario: str, *options: str) -> Any:
        """Returns summary.json."""
        self.write_file("job.toml", BASELINE + scenario)
        self.compute_digest("job.toml", "--control", *options)
        return self.read_summary("last")


class SlowKnownIssueVerdictTest(ControlTestCase):
    @unittest.expectedFailure
    def test_harmless_outage_does_not_break_the_promise(self) -> None:
        for seed in range(1, 25):
            promise = self.run_with_control(HARMLESS_OUTAGE, f"--seed={seed}")["promises"][2]
            self.assertNotEqual(promise["verdict"], "broken", seed)

    @unittest.expectedFailure
    def test_slow_ring_of_short_rounds_exceeds_a_limit(self) -> None:
        summary = self.run_with_control(SHORT_ROUNDS)
        [step] = summary["steps"]
        is_slow = step["slowest_ns"] > 1.5 * step["control_slowest_ns"]
        self.assertEqual(bool(summary["promises"][2]["limit_exceeded"]), is_slow)

    @unittest.expectedFailure
    def test_large_step_exceeds_the_limits_that_a_small_one_does(self) -> None:
        small, large = (
            self.run_with_control(UNEVEN_STEP, f"--set=traffic.1.size={size}")["promises"][2] for size in ("1", "64GiB")
        )
        self.assertEqual(large["limit_exceeded"], small["limit_exceeded"])

    @unittest.expectedFailure
    def test_large_step_does_not_hide_a_slow_recovery(self) -> None:
        self.write_file("job.toml", SHARED_SENDERS)
        flags = []
        for size in ("1", "64GiB"):
            self.compute_digest("job.toml", f"--set=traffic.2.size={size}")
            flags.append(self.read_summary("last")["promises"][2]["limit_exceeded"])
        self.assertEqual(flags[1], flags[0])


class KnownIssueFaultCostTest(ControlTestCase):
    @unittest.expectedFailure
    def test_queueing_after_a_harmless_outage_is_not_unattributed(self) -> None:
        parts = self.run_with_control(HARMLESS_OUTAGE, "--set=traffic.0.window=4")["steps"][0]["critical_path"]
        self.assertGreater(parts["queueing_ns"], parts["unattributed_ns"])
