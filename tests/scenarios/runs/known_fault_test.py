"""Faults that the NICs can know before they send: drains, and failures between two steps."""

from cli_testing import CliTestCase


class LosslessTestCase(CliTestCase):
    def assert_no_data_is_lost(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["packets"]["dropped_by_faults"], 0)


class KnownFaultTest(LosslessTestCase):
    def test_drain_of_all_uplinks_in_a_plane(self) -> None:
        self.assert_no_data_is_lost("""
fabric = { hosts = 8, nics_per_leaf = 8 }
traffic = [{ pattern = "all-to-all", size = ["1MB", "4MB"] }]
fault = [{ target = "transceiver", index = 0, plane = 0, leaf = 0, kind = "drain", at = "60us", notice = "1s" }]
""")

    def test_scan_of_a_nic_whose_peers_are_on_its_leaf(self) -> None:
        self.assert_no_data_is_lost("""
fabric = { hosts = 16 }
job = { steps = 4 }
traffic = [{ pattern = "ring", size = "2MB" }]
fault = [{ target = "plane", plane = 0, kind = "down", at = "750ms", silent = true }]
""")

    def test_scan_of_links_whose_arbiters_post_nothing(self) -> None:
        self.assert_no_data_is_lost("""
fabric = { hosts = 16 }
job = { steps = 4 }
traffic = [{ pattern = "ring", size = "4MB", hosts = "0-0,4-4,8-8,12-12", placement = "strided" }]
fault = [{ target = "fabric-link", count = 40, kind = "down", at = "750ms" }]
""")


class CoreScanTest(LosslessTestCase):
    def test_failure_of_a_core_between_two_steps_loses_no_data(self) -> None:
        self.assert_no_data_is_lost("""
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, pods = 2, cores = 2 }
job = { steps = 4 }
traffic = [{ pattern = "ring", size = "4MB", group_size = 2, placement = "strided" }]
fault = [{ target = "core", plane = 0, spine = 3, core = 0, kind = "down", at = "750ms" }]
""")

    def test_silent_core_links_of_several_pods(self) -> None:
        self.assert_no_data_is_lost("""
fabric = { hosts = 24, nics_per_host = 1, nics_per_leaf = 4, pods = 3, cores = 4 }
job = { steps = 5 }
traffic = [{ pattern = "all-to-all", size = "500kB" }]
fault = [{ target = "core-link", count = 3, kind = "down", at = "750ms", silent = true }]
""")

    def test_repaired_cores_are_used_in_the_next_step(self) -> None:
        self.assert_no_data_is_lost("""
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, pods = 2, cores = 2 }
job = { steps = 5 }
traffic = [{ pattern = "ring", size = "16MB", group_size = 2, placement = "strided" }]
fault = [{ target = "core", core = 0, count = "all", kind = "down", at = "750ms", duration = "300ms" }]
""")
        times = [step["slowest_ns"] for step in self.read_summary("last")["steps"]]
        self.assertGreater(times[3], 1.5 * times[2])
        self.assertLess(times[4], 1.05 * times[2])


class RepairedCoreTest(CliTestCase):
    def measure_step_times(self, spine_count: int, size: str, second_fault: str = "") -> list[int]:
        """Core 0 is dead at the scan before step 3, and is repaired just before that step."""
        self.write_file("job.toml", f"""
fabric = {{ hosts = 8, nics_per_host = 1, nics_per_leaf = 2, planes = 1, spines = {spine_count}, pods = 2, cores = 2 }}
job = {{ steps = 4 }}
traffic = [{{ pattern = "ring", size = "{size}", group_size = 2, placement = "strided" }}]
fault = [{{ target = "core", spine = 0, core = 0, kind = "down", at = "750ms", duration = "149950us" }}, {second_fault}]
""")
        self.compute_digest("job.toml")
        summary = self.read_summary("last")
        self.assertEqual(summary["writes"]["failed"], 0)
        return [step["slowest_ns"] for step in summary["steps"]]

    def test_core_returns_within_the_step(self) -> None:
        times = self.measure_step_times(2, "50MB")
        self.assertLess(times[3], 1.1 * times[2])

    def test_core_replaces_a_sibling_that_fails(self) -> None:
        fault = '{ target = "core", spine = 0, core = 1, kind = "down", at = "900200us" }'
        times = self.measure_step_times(1, "12MB", fault)
        self.assertLess(times[3], 3 * times[2])


class RetiredPlaneTest(CliTestCase):
    def test_paced_retransmission_does_not_wait_for_a_plane_that_it_avoids(self) -> None:
        self.write_file("job.toml", """
fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4, spines = 2, planes = 2 }
transport = { timeout = "300us" }
job = { steps = 40, step_period = "200us" }
traffic = [{ pattern = "all-to-all", size = ["1KiB", "16KiB"] }]
fault = [
  { target = "fabric-link", plane = 0, leaf = 0, spine = 0, kind = "down" },
  { target = "fabric-link", plane = 0, leaf = 0, spine = 1, kind = "down" },
  { target = "leaf", plane = 1, leaf = 1, kind = "drop", probability = 0.2 },
]
""")
        for seed in (1, 2):
            self.compute_digest("job.toml", f"--seed={seed}")
            self.assertEqual(self.read_summary("last")["status"], "finished")
