"""Expected failure of the memory estimate. See docs/known-issues.md."""

import re
import unittest

from cli_testing import CliTestCase

PARITY_SCENARIO = """
fabric = { hosts = 64, nics_per_leaf = 256 }
transport = { mtu = 9000 }
job = { payload = "bytes" }
traffic = [{ pattern = "all-to-all", size = "64KiB", jitter = "20us" }]
fault = [{ target = "plane", kind = "down", at = "20us" }]
"""


class SlowKnownIssueMemoryEstimateTest(CliTestCase):
    @unittest.expectedFailure
    def test_parity_of_real_payloads_in_writes_of_one_stripe(self) -> None:
        self.write_file("job.toml", PARITY_SCENARIO)
        output = self.run_spray("check", "job.toml", "--threads=2")
        size, unit = re.findall(r"memory +([\d.]+) ([MG])iB", output)[0]

        self.run_spray("run", "job.toml", "--output=out", "--threads=2")

        peak_size = self.read_summary("out")["run"]["peak_rss_bytes"]
        self.assertLess(float(size) * 2 ** (20 if unit == "M" else 30), 1.5 * peak_size)
