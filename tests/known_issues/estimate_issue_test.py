"""Expected failures of the memory estimate. See docs/known-issues.md."""

import re
import unittest

from cli_testing import CliTestCase

INCAST_SCENARIO = """
fabric = { hosts = 128 }
traffic = [{ pattern = "incast", size = "8MiB", senders = 512 }]
"""

LATENCY_SCENARIO = """
fabric = { hosts = 32 }
hardware = { nic_latency = "100us" }
transport = { path_selection = "ecmp", queue_pairs = 16, congestion_control = "dcqcn" }
traffic = [{ pattern = "all-to-all", size = "256KiB" }]
"""

PARITY_SCENARIO = """
fabric = { hosts = 64, nics_per_leaf = 256 }
transport = { mtu = 9000 }
job = { payload = "bytes" }
traffic = [{ pattern = "all-to-all", size = "64KiB", jitter = "20us" }]
fault = [{ target = "plane", kind = "down", at = "20us" }]
"""


class SlowKnownIssueMemoryEstimateTest(CliTestCase):
    def measure_ratio(self, scenario: str, thread_count: int) -> float:
        """The estimate over the peak."""
        self.write_file("job.toml", scenario)
        output = self.run_spray("check", "job.toml", f"--threads={thread_count}")
        size, unit = re.findall(r"memory +([\d.]+) ([MG])iB", output)[0]
        self.run_spray("run", "job.toml", "--output=out", f"--threads={thread_count}")
        peak_size = self.read_summary("out")["run"]["peak_rss_bytes"]
        return float(float(size) * 2 ** (20 if unit == "M" else 30) / peak_size)

    @unittest.expectedFailure
    def test_parity_of_real_payloads_in_writes_of_one_stripe(self) -> None:
        self.assertLess(self.measure_ratio(PARITY_SCENARIO, 2), 1.5)

    @unittest.expectedFailure
    def test_ecmp_with_a_long_nic_latency(self) -> None:
        self.assertGreater(self.measure_ratio(LATENCY_SCENARIO, 1), 0.9)

    @unittest.expectedFailure
    def test_long_incast_in_a_small_fabric(self) -> None:
        self.assertGreater(self.measure_ratio(INCAST_SCENARIO, 1), 0.9)
