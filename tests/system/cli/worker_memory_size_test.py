"""The memory that coordinators attribute to workers in a control group."""

import unittest

from cli_testing import PROGRAM
from cluster_testing import SECRET, ClusterTestCase, SprayProcess
from machine_network import can_create_namespaces

# Its leaves are estimated at about 200 MiB.
SCENARIO = """
fabric = { hosts = 2048 }
output = { writes = false }
traffic = [{ pattern = "ring", size = 1 }]
"""
# A private mount shows the directory "groups" as /sys/fs/cgroup.
LAUNCHER = ("unshare", "--mount", "sh", "-c", 'mount --bind groups /sys/fs/cgroup && exec "$@"', "sh")


@unittest.skipUnless(can_create_namespaces(), "needs root and namespaces")
class WorkerMemorySizeTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SCENARIO)
        (self.directory / "groups").mkdir()

    def set_group_sizes(self, limit_mebibytes: int, used_mebibytes: int) -> None:
        self.write_file("groups/memory.max", f"{limit_mebibytes << 20}\n")
        self.write_file("groups/memory.stat", f"anon {used_mebibytes << 20}\n")

    def start_group_worker(self, index: int) -> SprayProcess:
        options = (f"--join={self.address}", "--threads=1", f"--state-dir=state{index}")
        worker = SprayProcess([*LAUNCHER, PROGRAM, "worker", *options], self.directory, SECRET)
        self.addCleanup(worker.kill_process)
        return worker

    def start_command(self, command: str, worker_count: int, *options: str) -> SprayProcess:
        coordinator = self.start_spray(
            *(command, "job.toml", "--output=out", f"--listen={self.address}", *options),
            *(f"--expect-workers={worker_count}", "--join-timeout=60s"),
        )
        coordinator.wait_for_log("listening at")
        return coordinator

    def assert_worker_keeps_inherited_size(self, command: str) -> None:
        """The second worker measures 64 MiB, and only the first coordinator knows the first worker."""
        self.set_group_sizes(4096, 0)
        coordinator = self.start_command(command, 3)
        first_worker = self.start_group_worker(0)
        self.wait_for_status("workers: 1")
        self.set_group_sizes(4096, 4032)
        self.start_group_worker(1)
        self.wait_for_status("workers: 2")
        first_worker.kill_process()
        self.wait_for_status("workers: 1")
        self.set_group_sizes(4096, 0)
        coordinator.kill_process()

        coordinator = self.start_command(command, 1, "--resume")

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)

    def assert_group_suffices(self, command: str) -> None:
        """Half of the limit would not hold the leaves."""
        self.set_group_sizes(360, 0)
        coordinator = self.start_command(command, 1)

        self.start_group_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)

    def test_a_worker_keeps_its_inherited_size_for_the_next_run_coordinator(self) -> None:
        self.assert_worker_keeps_inherited_size("run")

    def test_a_worker_keeps_its_inherited_size_for_the_next_sweep_coordinator(self) -> None:
        self.assert_worker_keeps_inherited_size("sweep")

    def test_a_single_worker_has_the_whole_limit_of_its_group(self) -> None:
        self.assert_group_suffices("run")

    def test_a_sweep_reserves_nothing_in_a_group_without_its_coordinator(self) -> None:
        self.assert_group_suffices("sweep")
