"""Single failures after which some NIC stays below 85% for over 200 us: README.md, Known issues."""

import unittest

from cli_testing import CliTestCase

FAULT = 'fault = [{{ target = "{}", kind = "down", at = "{}", silent = true }}]\n'

DEAD_LEAF = FAULT.format("leaf", "150us") + """
fabric = { hosts = 64 }
traffic = [{ pattern = "all-to-all", size = "1MiB" }]
"""
UNEVEN_SIZES = FAULT.format("nic-link", "150us") + """
fabric = { hosts = 64 }
traffic = [{ pattern = "all-to-all", size = ["1MiB", "8MiB"], group_size = 16, placement = "random" }]
"""
OVERSUBSCRIBED = FAULT.format("nic-link", "150us") + """
fabric = { hosts = 16, spines = 16, planes = 2 }
traffic = [{ pattern = "all-to-all", size = "4MiB" }]
"""
# The main job's traffic, with one NIC for each host and smaller writes.
DEAD_PLANE = FAULT.format("plane", "1090us") + """
fabric = { hosts = 1024, nics_per_host = 1, nics_per_leaf = 64 }
hardware = { preset = "typical" }
traffic = [
  { pattern = "all-to-all", size = "384KiB", group_size = 512, placement = "random", jitter = "20us" },
  { pattern = "ring", size = "24MiB", placement = "random", jitter = "20us" },
]
"""


class SlowKnownIssueFailoverTest(CliTestCase):
    def assert_promise_holds(self, scenario: str, *seeds: int) -> None:
        self.write_file("job.toml", scenario)
        verdicts: list[str] = []
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(len(verdicts), len(seeds), "a run failed"))
        for seed in seeds:
            self.compute_digest("job.toml", f"--seed={seed}")
            verdicts.append(self.read_summary("last")["promises"][2]["verdict"])
        self.assertEqual(set(verdicts), {"held"})

    @unittest.expectedFailure
    def test_all_to_all_beside_a_dead_leaf(self) -> None:
        self.assert_promise_holds(DEAD_LEAF, 11, 12)

    @unittest.expectedFailure
    def test_uneven_all_to_all_beside_a_dead_link(self) -> None:
        self.assert_promise_holds(UNEVEN_SIZES, 11, 12, 13, 14, 15)

    @unittest.expectedFailure
    def test_oversubscribed_all_to_all_beside_a_dead_link(self) -> None:
        self.assert_promise_holds(OVERSUBSCRIBED, 1, 2)

    @unittest.expectedFailure
    def test_all_to_all_and_ring_beside_a_dead_plane(self) -> None:
        self.assert_promise_holds(DEAD_PLANE, 1, 2)
