"""An expected failure beside system/cli/cluster_run_selection_test.py. See docs/known-issues.md."""

import shutil
import signal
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


class SlowKnownIssueMajorityTest(cluster_testing.ClusterTestCase):
    """The costs of the majority rule. Each of these losses looks like a partition in which the other
    side may finish."""

    OPTIONS = (*cluster_testing.ENDLESS_OPTIONS, "--resume", "--worker-timeout=500ms")

    def inject_fault(self) -> None:
        self.run_spray("inject", self.address, "--token-file=token", "target=plane", "kind=down")

    def resume_after_loss(self, worker_count: int, lost_count: int, has_directory: bool) -> None:
        workers = self.start_workers(worker_count)
        coordinator = self.start_coordinator(worker_count, *self.OPTIONS)
        self.inject_fault()
        for process in coordinator, *workers[:lost_count]:
            process.kill_process()
        if not has_directory:
            shutil.rmtree(self.directory / "out")
        for index in range(lost_count):
            self.start_worker(worker_count + index)
        coordinator = self.start_coordinator(worker_count, *self.OPTIONS)
        self.assertEqual(coordinator.wait_for_log("epoch 1|a majority")[0], "epoch 1")

    @unittest.expectedFailure
    def test_half_of_the_workers_are_lost_with_the_coordinator(self) -> None:
        self.resume_after_loss(worker_count=4, lost_count=2, has_directory=False)

    @unittest.expectedFailure
    def test_a_directory_resumes_on_mostly_other_workers(self) -> None:
        self.resume_after_loss(worker_count=3, lost_count=2, has_directory=True)

    def finish_after_loss(self, remote_count: int, lost_count: int, *options: str) -> None:
        workers = self.start_workers(remote_count)
        coordinator = self.start_coordinator(3, "--worker-timeout=2s", "--join-timeout=4s", *options)
        self.inject_fault()
        coordinator.send_signal(signal.SIGSTOP)
        for worker in workers[:lost_count]:
            worker.kill_process()
        coordinator.send_signal(signal.SIGCONT)
        self.assertEqual(coordinator.wait_for_exit(), 0)

    @unittest.expectedFailure
    def test_most_workers_are_lost_at_once(self) -> None:
        self.finish_after_loss(3, 2)

    @unittest.expectedFailure
    def test_the_only_remote_worker_is_lost(self) -> None:
        self.finish_after_loss(1, 1, "--workers=2", "--threads=1")
