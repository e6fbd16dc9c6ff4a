"""Expected failures of forecasts. See docs/known-issues.md."""

import json
import sys
import unittest
from pathlib import Path

from cli_testing import PROGRAM, CliTestCase, run_program

SURVEY_PATH = Path(__file__).resolve().parents[2] / "bench/forecast/restart_accuracy.py"

# Without faults, its steps become 2 us slower within 500 steps. The faults delay that.
DRIFTING_SCENARIO = """
seed = 7175
fabric = { hosts = 12, nics_per_host = 1, planes = 4, nics_per_leaf = 4, spines = 4 }
transport = { timeout = "10ms" }
job = { steps = 1000, step_period = "100ms" }
output = { writes = false, bin = "1s" }
traffic = [
  { pattern = "ring", size = "128KiB" },
  { pattern = "all-to-all", size = "32KiB", every = 20 },
]
fault_process = [
  { target = "fabric-link", kind = "down", silent = true, per_hour = 23.6, repair_time = ["32976505ns", "186866861ns"] },
  { target = "nic-link", kind = "down", silent = true, per_hour = 7.194, repair_time = ["1426435871ns", "8083136601ns"] },
]
"""


class SlowKnownIssueForecastTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", DRIFTING_SCENARIO)
        self.run_spray("run", "job.toml", "--control", "--threads=1", "--output=run")
        self.run_spray("forecast", "job.toml", "--duration=100s", "--threads=2", "--output=out")

    @unittest.expectedFailure
    def test_small_loss_of_a_job_whose_healthy_steps_drift(self) -> None:
        steps = self.read_summary("run")["steps"]
        expected_ns = sum(step["slowest_ns"] - step["control_slowest_ns"] for step in steps)
        lost_ns = json.loads(self.read_file("out/forecast.json"))["lost_ns"]

        is_covered = lost_ns["low"] <= expected_ns <= lost_ns["high"]
        is_near = expected_ns / 2 <= lost_ns["estimate"] <= 2 * expected_ns
        self.assertTrue(is_covered or is_near, (expected_ns, lost_ns))


class SlowKnownIssueRestartForecastTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        options = ("--first-seed=9068", "--count=1")
        command = [sys.executable, "-B", str(SURVEY_PATH), PROGRAM, "survey", *options]
        self.output = run_program(command, self.directory, check=True).stdout

    @unittest.expectedFailure
    def test_restarts_of_ecmp_beside_dead_ports(self) -> None:
        self.assertIn("covered 1 of 1", self.output)


class KnownIssueAdjacentOutageTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        scenario = """
seed = 166
fabric = { hosts = 8, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 2 }
transport = { timeout = "10ms" }
job = { steps = 100, step_period = "4ms", restart_time = "200ms" }
traffic = [{ pattern = "all-to-all", size = "16KiB" }]
fault = [
  { target = "fabric-link", leaf = 0, spine = 0, plane = 0, kind = "down", at = "170ms", duration = "100ms" },
  { target = "fabric-link", leaf = 1, spine = 1, plane = 0, kind = "down", at = "199ms", duration = "8ms" },
  { target = "spine", spine = 1, plane = 0, kind = "down", at = "208ms", duration = "11ms" },
]
"""
        self.write_file("job.toml", scenario)
        self.compute_digest("job.toml")  # No step fails.
        self.run_spray("forecast", "job.toml", "--duration=400ms", "--threads=2", "--output=out")

    @unittest.expectedFailure
    def test_outages_that_fail_no_step_give_no_restart(self) -> None:
        self.assertEqual(json.loads(self.read_file("out/forecast.json"))["restarts"]["low"], 0)
