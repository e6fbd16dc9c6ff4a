"""A spare replays a lost or silent owner's leaves, or runs them all along, without a rollback."""

import re
import signal

from cli_testing import SMALL_SCENARIO
from cluster_testing import ENDLESS_OPTIONS, ClusterTestCase, SprayProcess

CHECKPOINT = r"checkpoint \d+ at .* copies: 2"
TAKEOVER = r"without a rollback: .* pid (\d+)\) owns rank (\d+)"
REPLAY_START = r"pid (\d+)\) replays rank"
REPLAY_END = r"has replayed \d+ rounds"

OWNER_COUNT = 8
SCENARIO = SMALL_SCENARIO.replace("nics_per_leaf = 4", "nics_per_leaf = 2\nspines = 2") + (
    "\n[job]\nsteps = 100\n"
)


class SlowReplayTest(ClusterTestCase):
    def start_cluster(
        self,
        spare_count: int,
        *options: str,
        interval: str = "50ms",
        timeout: str = "120s",
        routing: str = "cube",
    ) -> None:
        """Worker i owns rank i, for i below OWNER_COUNT."""
        self.write_file("job.toml", SCENARIO)
        worker_count = OWNER_COUNT + spare_count
        self.coordinator = self.start_coordinator(
            worker_count,
            *(f"--routing={routing}", f"--worker-timeout={timeout}", *options),
            checkpoint_interval=interval,
        )
        self.workers = []
        for index in range(worker_count):
            self.wait_for_status(f"workers: {index}")
            self.workers.append(self.start_worker(index))

    def wait_for_worker(self, pattern: str) -> SprayProcess:
        """Returns the worker whose process id is the first group of `pattern`."""
        process_id = int(self.coordinator.wait_for_log(pattern)[1])
        return next(worker for worker in self.workers if worker.process.pid == process_id)

    def assert_no_rollback(self, takeover_count: int, scenario: str = "job.toml") -> None:
        self.assert_undisturbed_results(self.coordinator, takeover_count, scenario)
        self.assert_no_rollback_in_log()

    def assert_no_rollback_in_log(self) -> None:
        log = self.coordinator.log
        self.assertEqual(re.findall(r"epoch (\d+) starts at \S+:", log), ["1"], log)

    def test_two_neighbors_are_killed_together(self) -> None:
        self.start_cluster(4)
        self.coordinator.wait_for_log(CHECKPOINT)
        for worker in self.workers[2:4]:
            worker.send_signal(signal.SIGKILL)
        self.assert_no_rollback(2)

    def test_dedicated_relays_are_killed_and_paused(self) -> None:
        self.start_cluster(9, "--spares=3", routing="dragonfly", timeout="20s")
        self.coordinator.wait_for_log(r"8 owners, 3 spares, dragonfly .* 6 dedicated relays")
        self.coordinator.wait_for_log(CHECKPOINT)
        relay_ids = re.findall(r" relay .* pid (\d+)", self.query_status())
        relays = [worker for worker in self.workers if str(worker.process.pid) in relay_ids]
        relays[0].send_signal(signal.SIGSTOP)
        self.coordinator.wait_for_log(REPLAY_END)
        relays[0].send_signal(signal.SIGCONT)
        self.coordinator.wait_for_log("answers again")
        self.coordinator.wait_for_log(CHECKPOINT)
        for worker in (relays[1], self.workers[0]):
            worker.send_signal(signal.SIGKILL)
        self.assert_no_rollback(3)

    def test_a_replay_starts_from_time_zero_without_a_checkpoint(self) -> None:
        self.start_cluster(1, interval="0s")
        self.wait_for_status("rate:")
        self.workers[5].kill_process()
        self.coordinator.wait_for_log("replays rank 5 from 0us")
        self.assert_no_rollback(1)

    def test_the_replaying_spare_and_its_neighbor_are_killed_during_the_replay(self) -> None:
        self.start_cluster(4, interval="0s")
        self.wait_for_status("rate:")
        self.workers[3].send_signal(signal.SIGSTOP)  # The replay waits for its log.
        self.workers[2].kill_process()
        self.wait_for_worker(TAKEOVER).kill_process()
        self.coordinator.wait_for_log(TAKEOVER)
        self.workers[3].kill_process()
        self.assert_no_rollback(3)

    def test_the_run_rolls_back_if_the_last_spare_is_killed_during_its_replay(self) -> None:
        self.start_cluster(1)
        self.coordinator.wait_for_log(CHECKPOINT)
        self.workers[3].send_signal(signal.SIGSTOP)
        self.workers[2].kill_process()
        self.wait_for_worker(TAKEOVER).kill_process()
        self.workers[3].send_signal(signal.SIGCONT)
        self.coordinator.wait_for_log(r"epoch 3 starts at (?!0us)\S+:")
        self.assert_undisturbed_results(self.coordinator, 2)

    def test_a_paused_owner_wakes_up_beside_its_replacement(self) -> None:
        self.start_cluster(4, *ENDLESS_OPTIONS, timeout="20s")
        for rank, pattern in ((6, REPLAY_END), (5, REPLAY_START)):
            self.coordinator.wait_for_log(CHECKPOINT)
            self.workers[rank].send_signal(signal.SIGSTOP)
            self.coordinator.wait_for_log(pattern)
            self.workers[rank].send_signal(signal.SIGCONT)
            self.coordinator.wait_for_log("answers again")
        self.assert_undisturbed_steps(self.coordinator, 1, further_step_count=100)
        self.assert_no_rollback_in_log()
        self.assertNotIn("is lost", self.coordinator.log)

    def test_a_replay_of_rank_zero_repeats_an_injected_fault(self) -> None:
        self.start_cluster(1, interval="0s")
        self.wait_for_status("rate:")
        inject = ("inject", self.address, "--token-file=token")
        self.run_spray(*inject, "target=plane", "kind=down")
        self.workers[0].kill_process()
        self.run_spray(*inject, "target=spine", "kind=drop", "probability=0.1", "duration=2s")
        self.assert_no_rollback(1, scenario="out/scenario.toml")
        self.assertEqual(len(self.read_summary("out")["faults"]), 4)

    def test_a_live_replica_takes_over_without_a_replay(self) -> None:
        self.start_cluster(OWNER_COUNT, "--recovery=replicas")
        self.coordinator.wait_for_log("8 owners, 7 replicas, 1 spares")
        self.coordinator.wait_for_log(CHECKPOINT)
        self.assertEqual(self.query_status().count(" replica "), 7)
        self.workers[4].kill_process()
        self.assert_no_rollback(1)
        self.assertNotRegex(self.coordinator.log, REPLAY_START)

    def test_the_rollback_mode_uses_no_replay(self) -> None:
        self.start_cluster(1, "--recovery=rollback")
        self.coordinator.wait_for_log(CHECKPOINT)
        self.workers[4].kill_process()
        self.assert_undisturbed_results(self.coordinator, 1)
        self.assertNotIn("replay", self.coordinator.log)
