"""Without a spare, the survivors keep their leaves and replay only those of a lost owner."""

import os
import random
import signal
import time

from cli_testing import wait_until
from cluster_replay_test import CHECKPOINT, SCENARIO
from cluster_testing import ENDLESS_OPTIONS, ClusterTestCase

SEED = int(os.environ.get("SURVIVOR_SEED", 1))
CAUGHT_UP = "the other leaves have caught up"
CAUGHT_UP_WITHOUT_BARRIER = CAUGHT_UP + r" after \S+ s; [1-9]\d* rounds needed no barrier"


class SlowSurvivorTest(ClusterTestCase):
    def start_cluster(self, worker_count: int, *options: str, interval: str) -> None:
        """Worker i owns rank i."""
        self.write_file("job.toml", SCENARIO)
        self.coordinator = self.start_coordinator(
            worker_count, "--recovery=survivors", *options, checkpoint_interval=interval
        )
        self.workers = []
        for index in range(worker_count):
            self.wait_for_status(f"workers: {index}")
            self.workers.append(self.start_worker(index))
        self.wait_for_step()

    def wait_for_step(self) -> None:
        """With its results, every owner reports the extent of its log."""
        step_count = self.query_step_count()
        wait_until(lambda: self.query_step_count() > step_count)

    def wait_for_mirrors(self) -> None:
        """An epoch's first round opens their connections."""
        for _ in range(5):
            self.wait_for_step()

    def kill_owner(self, index: int, kept_pattern: str) -> None:
        self.workers[index].kill_process()
        self.coordinator.wait_for_log(f"the owners keep {kept_pattern} of 8 leaves")

    def assert_no_fallback(self) -> None:
        self.assertNotRegex(self.coordinator.log, "diverged|cannot replay")

    def test_owners_are_lost_until_one_is_left(self) -> None:
        self.start_cluster(4, *ENDLESS_OPTIONS, interval="300ms")
        for index, kept_pattern in (0, "6"), (2, "[56]"), (3, "4"):
            self.coordinator.wait_for_log(CHECKPOINT)
            self.kill_owner(index, kept_pattern)
            self.coordinator.wait_for_log(CAUGHT_UP)
            self.wait_for_step()
        self.assert_undisturbed_steps(self.coordinator, 3, further_step_count=100)
        self.assert_no_fallback()

    def test_a_silent_owner_is_replayed_before_its_timeout_and_returns(self) -> None:
        self.start_cluster(4, *ENDLESS_OPTIONS, interval="300ms")
        self.coordinator.wait_for_log(CHECKPOINT)
        self.workers[2].send_signal(signal.SIGSTOP)
        self.coordinator.wait_for_log("is lost: it is silent")
        self.coordinator.wait_for_log("the owners keep 6 of 8 leaves")
        self.coordinator.wait_for_log(CAUGHT_UP)
        self.workers[2].send_signal(signal.SIGCONT)
        self.coordinator.wait_for_log("has joined")
        self.assert_undisturbed_steps(self.coordinator, 1, further_step_count=100)
        self.assert_no_fallback()

    def test_a_replay_starts_from_time_zero_and_repeats_no_injected_fault(self) -> None:
        self.start_cluster(8, "--routing=cube", "--set=job.steps=200", interval="0s")
        self.kill_owner(5, "7")
        self.coordinator.wait_for_log(CAUGHT_UP)
        inject = ("inject", self.address, "--token-file=token")
        self.run_spray(*inject, "target=spine", "kind=drop", "probability=0.1", "duration=2s")
        self.workers[1].kill_process()
        self.assert_undisturbed_results(self.coordinator, 2, scenario="out/scenario.toml")
        self.assertEqual(self.coordinator.log.count("the owners keep"), 1)
        self.assert_no_fallback()

    def test_two_losses_without_a_checkpoint_are_replayed_without_the_barrier(self) -> None:
        self.start_cluster(4, *ENDLESS_OPTIONS, "--worker-timeout=120s", interval="0s")
        for index, kept_pattern in (1, "6"), (0, "[56]"):
            self.wait_for_mirrors()
            self.kill_owner(index, kept_pattern)
            self.assertRegex(
                self.coordinator.wait_for_log(CAUGHT_UP + ".*")[0], CAUGHT_UP_WITHOUT_BARRIER
            )
        self.assert_undisturbed_steps(self.coordinator, 2, further_step_count=100)
        self.assert_no_fallback()

    def test_a_second_owner_is_lost_during_a_catch_up(self) -> None:
        self.start_cluster(4, *ENDLESS_OPTIONS, "--worker-timeout=120s", interval="0s")
        self.wait_for_mirrors()
        self.workers[3].send_signal(signal.SIGSTOP)  # The catch-up waits for its log.
        self.kill_owner(1, "6")
        self.kill_owner(3, "4")
        self.coordinator.wait_for_log(CAUGHT_UP)
        self.assert_undisturbed_steps(self.coordinator, 2, further_step_count=100)
        self.assertEqual(self.coordinator.log.count(CAUGHT_UP), 1)
        self.assert_no_fallback()

    def test_owners_are_lost_and_return_at_random_times(self) -> None:
        generator = random.Random(SEED)
        routing = generator.choice(["direct", "grid", "dragonfly"])
        self.replace_random_owners(generator, f"--routing={routing}")

    def test_owners_are_lost_while_leaves_are_half_a_window_ahead(self) -> None:
        self.replace_random_owners(random.Random(SEED), "--pipelining=on")

    def test_a_fault_is_injected_between_pipelined_windows(self) -> None:
        self.start_cluster(3, *ENDLESS_OPTIONS, "--pipelining=on", interval="100ms")
        inject = ("inject", self.address, "--token-file=token")
        self.run_spray(*inject, "target=spine", "kind=drop", "probability=0.1", "duration=2s")
        self.assertRegex(self.query_status(), r"[1-9]\d* pipelined")
        self.write_file("job.toml", (self.directory / "out/scenario.toml").read_text())
        self.assert_undisturbed_steps(self.coordinator, 0, further_step_count=100)

    def replace_random_owners(self, generator: random.Random, option: str) -> None:
        self.start_cluster(5, *ENDLESS_OPTIONS, option, interval="500ms")
        for _ in range(6):
            index = generator.randrange(len(self.workers))
            self.workers[index].send_signal(signal.SIGKILL)
            self.coordinator.wait_for_log("is lost")
            time.sleep(generator.uniform(0, 0.5))
            self.workers[index] = self.start_worker(index)
            self.coordinator.wait_for_log("has joined")
            if generator.random() < 0.5:
                self.wait_for_step()
        self.assert_undisturbed_steps(self.coordinator, 1, further_step_count=100)
        self.assertIn("the owners keep", self.coordinator.log)
        self.assert_no_fallback()
