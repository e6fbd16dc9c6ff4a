"""Forecasts of failures and losses that the ideal times do not show."""

import json

from cli_testing import PROGRAM, CliTestCase, run_program

FABRIC = """
fabric = { hosts = 8, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 2 }
transport = { path_selection = "ecmp", congestion_control = "dcqcn", timeout = "2ms" }
job = { step_period = "1s", restart_time = "10s" }
"""
DEAD_LINK = 'target = "fabric-link", plane = 0, leaf = 0, silent = true'
SEPARATED_LEAVES = """
fabric = { hosts = 8, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 2 }
transport = { timeout = "2ms" }
job = { step_period = "1s", restart_time = "10ms" }
traffic = [{ pattern = "all-to-all", size = "16KiB" }, { pattern = "ring", size = 64, every = 2 }]
fault = [
  { target = "fabric-link", leaf = 0, spine = 0, kind = "down", at = "5s" },
  { target = "fabric-link", leaf = 1, spine = 1, kind = "down", at = "150s", duration = "60s" },
]
"""
# The outages of the first two faults separate two NICs, but lie between two steps.
OUTAGES_BETWEEN_STEPS = """
fabric = { hosts = 12, nics_per_host = 1, planes = 2, nics_per_leaf = 4, spines = 2 }
transport = { timeout = "10ms", path_selection = "reps", congestion_control = "nscc" }
job = { compute_time = "100ms" }
traffic = [
  { name = "first", pattern = "all-to-all", size = "16KiB" },
  { pattern = "ring", size = "64KiB", after = "first", compute = "60ms" },
]
fault = [
  { target = "nic-link", kind = "down", silent = true, nic = 10, plane = 1, at = "2305ms", duration = "79ms" },
  { target = "nic-link", kind = "down", silent = true, nic = 9, plane = 0, at = "2306ms", duration = "78ms" },
  { target = "spine", kind = "down", plane = 0, spine = 1, at = "2385ms", duration = "50ms" },
]
"""
# The step at 1000 ms meets only 9 ms of the second fault.
EARLY_OUTAGE = """
seed = 155
fabric = { hosts = 8, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 2 }
transport = { timeout = "10ms" }
job = { steps = 200, step_period = "20ms", restart_time = "200ms" }
traffic = [{ pattern = "all-to-all", size = "16KiB" }]
fault = [
  { target = "fabric-link", leaf = 0, spine = 0, plane = 0, kind = "down", at = "970ms", duration = "100ms" },
  { target = "spine", spine = 1, plane = 0, kind = "down", at = "998ms", duration = "11ms" },
  { target = "fabric-link", leaf = 1, spine = 1, plane = 0, kind = "down", at = "1007ms", duration = "6ms" },
]
"""
# Beside the first fault, the other two cut a route from 999 to 1013 ms.
SHORT_OUTAGES = """
fabric = { hosts = 8, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 2 }
transport = { timeout = "10ms" }
job = { steps = 200, step_period = "20ms", restart_time = "1s" }
traffic = [{ pattern = "all-to-all", size = "16KiB" }, { pattern = "ring", size = "16KiB", start = "8ms" }]
fault = [
  { target = "fabric-link", leaf = 0, spine = 0, plane = 0, kind = "down", at = "900ms", duration = "200ms" },
  { target = "fabric-link", leaf = 1, spine = 1, plane = 0, kind = "down", at = "999ms", duration = "8ms" },
  { target = "spine", spine = 1, plane = 0, kind = "down", at = "1006ms", duration = "7ms" },
]
"""
LOSSY_CORE_SCENARIO = """
seed = 112
job = { steps = 150 }
output = { writes = false }
traffic = [{ pattern = "broadcast", size = "128KiB", name = "block-0" }]
[fabric]
hosts = 12
nics_per_host = 2
planes = 4
nics_per_leaf = 8
spines = 2
cabling = "rail-optimized"
pods = 3
cores = 1
core_link_delay = "10us"
core_link_rate = "25Gbps"
[[fault]]
target = "core-link"
kind = "drop"
probability = 0.02
at = "9942.5ms"
count = 2
stagger = "9s"
duration = "8s"
[[fault]]
target = "leaf"
kind = "degrade"
rate = "25Gbps"
at = "7389.5ms"
count = 2
stagger = "9s"
duration = "2s"
"""


class LossyLinkForecastTest(CliTestCase):
    def test_interval_holds_the_cost_of_lossy_core_links(self) -> None:
        self.write_file("job.toml", LOSSY_CORE_SCENARIO)
        self.run_spray("run", "job.toml", "--output=out", "--control", "--threads=2")
        steps = self.read_summary("out")["steps"]
        expected_ns = sum(step["slowest_ns"] - step["control_slowest_ns"] for step in steps)

        options = ("--duration=45s", "--samples=100", "--output=forecast", "--threads=2")
        self.run_spray("forecast", "job.toml", *options)

        interval = json.loads(self.read_file("forecast/forecast.json"))["lost_ns"]
        self.assertLessEqual(interval["low"], expected_ns)
        self.assertLessEqual(expected_ns, interval["high"])


class HashedLinkForecastTest(CliTestCase):
    def count_restarts(self, traffic: str, times: str, kind: str = "down", spine: int = 0) -> float:
        faults = f"fault = [{{ {DEAD_LINK}, spine = {spine}, kind = '{kind}', {times} }}]"
        self.write_file("job.toml", f"{FABRIC}traffic = [{traffic}]\n{faults}")
        options = ("--duration=300s", "--samples=60", "--threads=2", "--output=out", "--overwrite")
        self.run_spray("forecast", "job.toml", *options)
        return float(json.loads(self.read_file("out/forecast.json"))["restarts"]["estimate"])

    def test_only_the_steps_that_use_the_link_fail(self) -> None:
        traffic = (
            '{ pattern = "ring", size = "16KiB", hosts = "0-3" }, '
            '{ pattern = "all-to-all", size = "16KiB", every = 100 }'
        )

        self.assertEqual(self.count_restarts(traffic, 'at = "50s"'), 2)

    def test_an_outage_fails_a_step_only_if_it_meets_a_packet(self) -> None:
        traffic = (
            '{ name = "first", pattern = "all-to-all", size = "16KiB" }, '
            '{ pattern = "all-to-all", size = "16KiB", after = "first", compute = "800ms" }'
        )

        self.assertEqual(self.count_restarts(traffic, 'at = "50200ms", duration = "400ms"'), 0)
        self.assertEqual(self.count_restarts(traffic, 'at = "50500ms", duration = "400ms"'), 1)

    def test_an_outage_fails_steps_until_its_end(self) -> None:
        outages = "target = 'fabric-link', kind = 'down', silent = true, at = '1s', duration = '1.37s', count = 4, stagger = '2.03s'"
        self.write_file("job.toml", f"{FABRIC}traffic = [{{ pattern = 'all-reduce', algorithm = 'tree', size = '128KiB' }}]\nfault = [{{ {outages} }}]")
        options = ("job.toml", "--set=job={compute_time='100ms'}", "--set=transport.timeout=10ms", "--threads=2")
        self.run_spray("run", *options, "--set=job.steps=100", "--output=run", expected_status=1)
        expected_count = sum(step["failed_writes"] != 0 for step in self.read_summary("run")["steps"])

        self.run_spray("forecast", *options, "--duration=10s", "--samples=100", "--output=out")

        restarts = json.loads(self.read_file("out/forecast.json"))["restarts"]
        self.assertAlmostEqual(restarts["estimate"], expected_count, delta=1)

    def test_a_probe_meets_the_outage_at_the_phase_of_the_step(self) -> None:
        traffic = (
            '{ pattern = "ring", size = "16KiB", hosts = "3-4" }, '
            '{ pattern = "all-to-all", size = "16KiB", start = "500ms" }'
        )
        for start_ms in (9900, 12900):
            for spine in (0, 1):
                times = f'at = "{start_ms}ms", duration = "200ms"'
                count = self.count_restarts(traffic, times, spine=spine)
                run = ("run", "job.toml", "--output=run", "--overwrite", "--set=job.steps=17")
                status = run_program([PROGRAM, *run], self.directory).returncode
                self.assertEqual(count, status, (start_ms, spine))  # 1 if a write fails.

    def test_any_outage_of_a_flap_can_meet_a_packet(self) -> None:
        traffic = (
            '{ name = "first", pattern = "all-to-all", size = "16KiB" }, '
            '{ pattern = "all-to-all", size = "16KiB", after = "first", compute = "750ms" }'
        )
        flap = 'period = "500ms", down_time = "200ms", at = "50200ms", duration = "5s"'

        self.assertEqual(self.count_restarts(traffic, flap, kind="flap"), 1)


class JointFailureForecastTest(CliTestCase):
    def test_two_links_separate_two_leaves_in_steps_with_alternating_blocks(self) -> None:
        self.write_file("job.toml", SEPARATED_LEAVES)

        self.run_spray("forecast", "job.toml", "--duration=600s", "--threads=2", "--output=out")

        restarts = json.loads(self.read_file("out/forecast.json"))["restarts"]
        self.assertEqual(restarts["estimate"], 60)

    def test_two_outages_below_the_timeout_fail_a_step_together(self) -> None:
        self.check_one_restart(SHORT_OUTAGES)

    def test_a_longer_outage_that_began_before_the_step_fails_it_with_another(self) -> None:
        self.check_one_restart(EARLY_OUTAGE)

    def check_one_restart(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        self.run_spray("run", "job.toml", "--threads=1", "--output=run", expected_status=1)

        self.run_spray("forecast", "job.toml", "--duration=4s", "--samples=40", "--threads=2", "--output=out")

        restarts = json.loads(self.read_file("out/forecast.json"))["restarts"]
        self.assertEqual(restarts["estimate"], 1)

    def test_a_harmless_fault_is_not_charged_for_outages_that_have_ended(self) -> None:
        self.write_file("job.toml", OUTAGES_BETWEEN_STEPS)
        self.run_spray("run", "job.toml", "--set=job.steps=25", "--threads=1", "--output=run")
        options = ("--duration=4s", "--samples=40", "--set=seed=1,2,3", "--threads=2")

        self.run_spray("forecast", "job.toml", *options, "--output=out")

        combinations = json.loads(self.read_file("out/forecast.json"))["combinations"]
        self.assertEqual([entry["restarts"]["estimate"] for entry in combinations], [0, 0, 0])
