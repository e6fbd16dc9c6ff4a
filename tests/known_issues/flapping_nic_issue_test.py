"""Expected failures beside scenarios/runs/flapping_nic_test.py. See docs/known-issues.md."""

import unittest

from incast_testing import IncastTestCase


class KnownIssueFlappingNicTest(IncastTestCase):
    @unittest.expectedFailure
    def test_up_time_of_half_a_percent_and_below_a_round_trip_causes_no_error(self) -> None:
        self.write_file(
            "job.toml",
            """seed = 20
fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
job = { steps = 2, step_period = "1ms" }
traffic = [{ pattern = "all-to-all", size = 409 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "554668ns", down_time = "552036ns" }]
""",
        )
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertGreater(self.read_summary("last")["writes"]["ok"], 80))
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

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
