"""An expected failure beside system/cli/cluster_run_selection_test.py. See docs/known-issues.md."""

import shutil
import sys
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "system/cli"))

import cluster_testing


class KnownIssueTakeoverTest(cluster_testing.ClusterTestCase):
    @unittest.expectedFailure
    def test_a_fault_survives_the_loss_of_every_disk(self) -> None:
        worker = self.start_worker(0)
        coordinator = self.start_coordinator(1, *cluster_testing.ENDLESS_OPTIONS)
        self.run_spray("inject", self.address, "--token-file=token", "target=plane", "kind=down")
        coordinator.kill_process()
        worker.kill_process()
        shutil.rmtree(self.directory / "out")

        self.start_worker(1)
        coordinator = self.start_coordinator(1, "--resume", *cluster_testing.ENDLESS_OPTIONS)

        coordinator.wait_for_log("epoch 1 starts|waiting for a majority")
        self.assertNotRegex(self.query_status(), r"(?s)state: running.*injected faults: 0")
