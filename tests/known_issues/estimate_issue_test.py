"""Expected failure of the memory estimate. See docs/known-issues.md."""

import re
import unittest

from cli_testing import CliTestCase

INCAST_SCENARIO = """
fabric = { hosts = 128 }
traffic = [{ pattern = "incast", size = "8MiB", senders = 512 }]
"""


class SlowKnownIssueMemoryEstimateTest(CliTestCase):
    @unittest.expectedFailure
    def test_long_incast_in_a_small_fabric(self) -> None:
        self.write_file("job.toml", INCAST_SCENARIO)
        output = self.run_spray("check", "job.toml", "--threads=1")
        size, unit = re.findall(r"memory +([\d.]+) ([MG])iB", output)[0]

        self.run_spray("run", "job.toml", "--output=out", "--threads=1")

        peak_size = self.read_summary("out")["run"]["peak_rss_bytes"]
        self.assertGreater(float(size) * 2 ** (20 if unit == "M" else 30), 0.9 * peak_size)
