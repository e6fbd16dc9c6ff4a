"""A restore on a worker whose links to the other owners are open, but whose image requests fail."""

import contextlib
import unittest

from cluster_failures import COORDINATOR, MachineCluster
from cluster_testing import RESUMED_EPOCH, ClusterTestCase
from machine_network import MachineNetwork, can_create_namespaces, get_address, match_packets

OLD_WORKERS = (1, 2, 3)
NEW_WORKER = 4
OPTIONS = ["--use-all-workers", "--checkpoint-interval=100ms", "--worker-timeout=3s"]


@unittest.skipUnless(can_create_namespaces(), "needs root, namespaces, ip and nft")
class SlowRestoreTest(ClusterTestCase):
    def start_cluster(self, worker_count: int, *options: str) -> MachineCluster:
        """Starts the coordinator and OLD_WORKERS."""
        cluster = MachineCluster(self.network, self.directory, worker_count, [*OPTIONS, *options])
        self.addCleanup(cluster.kill_processes)
        for machine in (COORDINATOR, *OLD_WORKERS):
            cluster.start_process(machine)
        return cluster

    def test_leaves_move_off_an_owner_that_cannot_reach_their_holders(self) -> None:
        self.network = MachineNetwork(NEW_WORKER + 1, self.enterContext(contextlib.ExitStack()))
        cluster = self.start_cluster(len(OLD_WORKERS))
        cluster.wait_for_checkpoint()
        cluster.kill_processes()

        # The last worker to join has the highest rank, so it accepts its links and opens none.
        self.network.set_filter_rules(
            f"{match_packets([NEW_WORKER], OLD_WORKERS)} tcp flags == syn drop"
        )
        cluster = self.start_cluster(NEW_WORKER, "--resume")
        cluster.wait_until(lambda: cluster.read_status().count(", pid ") == len(OLD_WORKERS))
        cluster.start_process(NEW_WORKER)

        coordinator = cluster.processes[COORDINATOR]
        coordinator.wait_for_log(rf"{RESUMED_EPOCH}.* 4 owners")
        coordinator.wait_for_log(rf"\({get_address(NEW_WORKER)}:.* is quarantined")
        self.assert_undisturbed_results(coordinator, 0)
        self.assertNotIn("starts at 0us", coordinator.log)
