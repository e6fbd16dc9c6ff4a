"""Hardware delays, spaced posts and dependent traffic survive the exchange and a rollback."""

from cluster_testing import RESUMED_EPOCH, ClusterTestCase

TRAINING_SCENARIO = """
fabric = { hosts = 8, nics_per_host = 2, nics_per_leaf = 4 }
hardware = { preset = "typical" }
job = { steps = 150 }
traffic = [
  { name = "dispatch", pattern = "all-to-all", size = ["16KiB", "256KiB"], window = 2 },
  { after = "dispatch", pattern = "all-to-all", size = "64KiB", compute = ["5us", "20us"] },
]
fault = [{ target = "nic-link", kind = "drop", probability = 0.02, silent = true }]
"""


class TypicalHardwareTest(ClusterTestCase):
    def test_a_rollback_leaves_the_results_unchanged(self) -> None:
        self.write_file("job.toml", TRAINING_SCENARIO)
        coordinator = self.start_coordinator(3, checkpoint_interval="10ms")
        workers = self.start_workers(3)
        coordinator.wait_for_log(r"checkpoint \d+ at (?!0us).* copies: 2")
        workers[0].kill_process()
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)
