"""Expected failures of the forecast's interval and the memory estimate. See docs/known-issues.md."""

import json
import re
import unittest

from cli_testing import CliTestCase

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

PARITY_SCENARIO = """
fabric = { hosts = 64, nics_per_leaf = 256 }
transport = { mtu = 9000 }
job = { payload = "bytes" }
traffic = [{ pattern = "all-to-all", size = "64KiB", jitter = "20us" }]
fault = [{ target = "plane", kind = "down", at = "20us" }]
"""


class KnownIssueForecastTest(CliTestCase):
    @unittest.expectedFailure
    def test_interval_holds_the_cost_of_lossy_core_links(self) -> None:
        self.write_file("job.toml", LOSSY_CORE_SCENARIO)
        self.run_spray("run", "job.toml", "--output=out", "--control", "--threads=2")
        steps = self.read_summary("out")["steps"]
        expected_ns = sum(step["slowest_ns"] - step["control_slowest_ns"] for step in steps)

        options = ("--duration=45s", "--samples=100", "--output=forecast", "--threads=2")
        self.run_spray("forecast", "job.toml", *options)

        interval = json.loads(self.read_file("forecast/forecast.json"))["lost_ns"]
        self.assertLessEqual(expected_ns, interval["high"])


class SlowKnownIssueMemoryEstimateTest(CliTestCase):
    @unittest.expectedFailure
    def test_parity_of_real_payloads_in_writes_of_one_stripe(self) -> None:
        self.write_file("job.toml", PARITY_SCENARIO)
        output = self.run_spray("check", "job.toml", "--threads=2")
        size, unit = re.findall(r"memory +([\d.]+) ([MG])iB", output)[0]

        self.run_spray("run", "job.toml", "--output=out", "--threads=2")

        peak_size = self.read_summary("out")["run"]["peak_rss_bytes"]
        self.assertLess(float(size) * 2 ** (20 if unit == "M" else 30), 1.5 * peak_size)
