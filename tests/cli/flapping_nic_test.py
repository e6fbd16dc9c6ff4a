"""A NIC whose links are all down for most of each period."""

import unittest

from cli_testing import CliTestCase

SCENARIO = """
hardware = { preset = "typical" }
transport = { timeout = "100ms", path_label = "entropy" }
traffic = [{ pattern = "all-to-all", size = "1MiB" }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "100us", down_time = "90us", silent = true }]
[fabric]
hosts = 32
nics_per_host = 1
nics_per_leaf = 4
planes = 4
link_delay = "200ns"
link_rate = "25Gbps"
port_buffer = "16KiB"
"""

SHORT_UP_TIME_SCENARIO = """
fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1 }
traffic = [{ pattern = "ring", size = 100 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "30us", down_time = "27us", silent = true }]
"""


class SlowFlappingNicTest(CliTestCase):
    def test_outages_far_below_the_timeout_cause_no_error(self) -> None:
        self.write_file("job.toml", SCENARIO)
        # Seed 196 reached the progress timeout, and seed 207 had no reply to 170 probes.
        for seed in (196, 207):
            self.compute_digest("job.toml", f"--seed={seed}")


class KnownIssueFlappingNicTest(CliTestCase):
    @unittest.expectedFailure
    def test_up_time_below_a_round_trip_causes_no_error(self) -> None:
        self.write_file("job.toml", SHORT_UP_TIME_SCENARIO)
        # An expected failure would hide a run that does not finish. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(self.read_summary("last")["status"], "finished"))
        self.compute_digest("job.toml")
