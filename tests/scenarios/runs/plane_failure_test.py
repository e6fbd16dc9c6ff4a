"""Silent failures of a whole plane or leaf, which a NIC must attribute to a port."""

from cli_testing import CliTestCase

PAIRWISE_ALL_TO_ALL = """
fabric = { hosts = 64, nics_per_host = 1 }
job = { steps = 3 }
traffic = [{ pattern = "all-to-all", size = "1MiB", window = 1 }]
fault = [{ target = "plane", plane = 0, kind = "down", silent = true }]
"""
FLAPPING_LEAF = """
seed = 674
fabric = { hosts = 16, nics_per_host = 1, planes = 4, nics_per_leaf = 2 }
hardware = { preset = "typical" }
transport = { path_label = "entropy" }
traffic = [{ pattern = "permutation", size = 32000000 }]
fault = [{ target = "leaf", kind = "flap", silent = true, period = "50594ns", down_time = "25015ns" }]
"""
FLAPPING_PLANE = """
seed = 386
fabric = { hosts = 32, nics_per_host = 1, planes = 4, nics_per_leaf = 8, trimming = false }
transport = { path_label = "entropy" }
traffic = [{ pattern = "permutation", size = 64000000 }]
fault = [{ target = "plane", kind = "flap", silent = true, period = "13us", down_time = "3us" }]
"""


class PlaneFailureTestCase(CliTestCase):
    def assert_failover_holds(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        verdicts: list[str] = []
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertIn(verdicts, (["held"], ["broken"]), "no P3 verdict"))
        self.compute_digest("job.toml", "--control")
        verdicts.append(self.read_summary("last")["promises"][2]["verdict"])
        self.assertEqual(verdicts, ["held"])


class PairwiseTest(CliTestCase):
    def test_later_connections_avoid_a_silently_dead_plane(self) -> None:
        scenario = PAIRWISE_ALL_TO_ALL.replace("1MiB", "256KiB").replace("steps = 3", "steps = 1")
        self.write_file("job.toml", scenario)
        for nics_per_leaf in (32, 64):
            with self.subTest(nics_per_leaf=nics_per_leaf):
                options = ("job.toml", "--set", f"fabric.nics_per_leaf={nics_per_leaf}")
                self.compute_digest(*options, "--set", "fault.0.silent=false")
                signalled_ns = self.read_summary("last")["steps"][0]["slowest_ns"]
                self.compute_digest(*options)
                summary = self.read_summary("last")
                self.assertLess(summary["steps"][0]["slowest_ns"], 200_000 + signalled_ns / 0.85)
                connection_count = 64 * 63
                self.assertLess(summary["faults"][0]["lost_packets"], connection_count)


class SlowPairwiseTest(PlaneFailureTestCase):
    def test_pairwise_all_to_all_beside_a_dead_plane(self) -> None:
        self.assert_failover_holds(PAIRWISE_ALL_TO_ALL)

    def test_ranks_do_not_drift_apart(self) -> None:
        self.assert_failover_holds("seed = 8" + PAIRWISE_ALL_TO_ALL)
        for step in self.read_summary("last")["steps"]:
            self.assertLess(step["slowest_ns"], 1.15 * step["ideal_ns"])

    def test_no_receiver_falls_behind_after_a_late_post(self) -> None:
        self.assert_failover_holds("seed = 16" + PAIRWISE_ALL_TO_ALL)


class SlowFlappingSwitchTest(PlaneFailureTestCase):
    def test_permutation_beside_a_flapping_leaf(self) -> None:
        self.assert_failover_holds(FLAPPING_LEAF)

    def test_permutation_beside_a_flapping_plane(self) -> None:
        self.assert_failover_holds(FLAPPING_PLANE)
