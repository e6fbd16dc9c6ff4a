"""Expected failures beside scenarios/runs/flapping_nic_test.py. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase


class KnownIssueFlappingNicTest(IncastTestCase):
    @unittest.expectedFailure
    def test_up_time_of_one_round_trip_behind_deep_buffers_delays_no_recovery(self) -> None:
        self.write_file(
            "job.toml",
            """traffic = [{ pattern = "ring", size = 4853 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "30us", down_time = "27us", silent = true }]
[fabric]
hosts = 16
nics_per_host = 1
nics_per_leaf = 4
link_rate = "400Gbps"
link_delay = "300ns"
port_buffer = "8MiB"
""",
        )
        self.addCleanup(lambda: self.assertEqual(self.read_summary("last")["writes"]["failed"], 0))
        self.compute_digest("job.toml")
        self.assertLess(self.read_summary("last")["steps"][0]["slowest_ns"], 500_000)

    @unittest.expectedFailure
    def test_incast_into_a_flapping_nic_behind_deep_buffers_holds_p4(self) -> None:
        scenario = """
traffic = [{ pattern = "incast", size = 44121, senders = 7 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "243us", down_time = "218700ns", at = "3us", duration = "3ms" }]
[fabric]
hosts = 8
nics_per_host = 1
nics_per_leaf = 8
planes = 2
link_delay = "3us"
port_buffer = "8MiB"
trimming = false
"""
        # The fair-share time has two outages. A stall may last as long as the p99.
        for seed in (1, 2, 3, 4):
            self.assert_within_limits(f"seed = {seed}{scenario}", [475], max_stall_us=[3 * 475])
