"""A coordinator on another machine, with an empty directory, takes a run or a sweep over.

A coordinator's machine is a port and a directory. TAKEOVER_SEED selects another campaign.
"""

import os
import random
import re
import shutil
import signal
import time

from cli_testing import PROGRAM, SMALL_SCENARIO, run_program, wait_until
from cluster_testing import ENDLESS_OPTIONS, RESUMED_EPOCH, SprayProcess
from sweep_testing import SweepTestCase

SEED = int(os.environ.get("TAKEOVER_SEED", 1))
CHECKPOINT = r"checkpoint \d+ at .*: paused"
FAULT = ("target=spine", "kind=drop", "probability=0.05", "duration=2ms")
FENCED = "another coordinator has taken the workers over"
SHORT_TIMEOUT = "--worker-timeout=500ms"


class TakeoverTestCase(SweepTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.addresses = [self.address, f"127.0.0.1:{self.reserve_port()}"]
        self.confirmed_starts: list[str] = []

    def start_machine(
        self, machine: int, worker_count: int, *options: str, command: str = "run"
    ) -> SprayProcess:
        """Starts the same command on every machine, as a supervisor does."""
        coordinator = self.start_spray(
            *(command, "job.toml", f"--output=machine{machine}/out", "--resume"),
            *(f"--listen={self.addresses[machine]}", f"--expect-workers={worker_count}"),
            *("--checkpoint-interval=50ms", *options),
        )
        coordinator.wait_for_log("listening at")
        return coordinator

    def destroy_machine(self, machine: int, coordinator: SprayProcess) -> None:
        coordinator.kill_process()
        shutil.rmtree(self.directory / f"machine{machine}")

    def start_joined_worker(self, index: int) -> SprayProcess:
        return self.start_worker(index, join=",".join(self.addresses))

    def start_joined_workers(self, count: int) -> list[SprayProcess]:
        return [self.start_joined_worker(index) for index in range(count)]

    def try_injection(self, machine: int) -> str:
        """Returns the error, or nothing if the fault was confirmed."""
        command = [PROGRAM, "inject", self.addresses[machine], "--token-file=token", *FAULT]
        result = run_program(command, self.directory)
        if result.returncode == 0:
            self.confirmed_starts += re.findall(r"injected at (\w+):", result.stdout)
        return result.stderr

    def inject_fault(self, machine: int) -> None:
        self.assertEqual(self.try_injection(machine), "")

    def assert_confirmed_faults(self, machine: int) -> None:
        scenario = self.read_file(f"machine{machine}/out/scenario.toml")
        for start in self.confirmed_starts:
            self.assertIn(f'at = "{start}"', scenario)

    def assert_finished_run(self, machine: int, coordinator: SprayProcess) -> None:
        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assert_confirmed_faults(machine)
        (self.directory / f"machine{machine}/out").rename(self.directory / "out")
        self.assert_undisturbed_results(coordinator, 0, scenario="out/scenario.toml")


class SlowLostMachineTest(TakeoverTestCase):
    def test_the_faults_the_rows_and_the_checkpoint_come_from_the_workers(self) -> None:
        workers = self.start_joined_workers(2)
        coordinator = self.start_machine(0, 2)
        coordinator.wait_for_log(CHECKPOINT)
        self.inject_fault(0)
        self.destroy_machine(0, coordinator)

        coordinator = self.start_machine(1, 2)

        self.assert_finished_run(1, coordinator)
        self.assertNotIn("starts at 0us", coordinator.log)
        self.assertEqual([worker.wait_for_exit() for worker in workers], [0, 0])
        self.assert_only_end_records()

    def test_a_minority_of_the_workers_is_lost_with_the_coordinator(self) -> None:
        workers = self.start_joined_workers(4)
        coordinator = self.start_machine(0, 4, *ENDLESS_OPTIONS)
        coordinator.wait_for_log(CHECKPOINT)
        self.inject_fault(0)
        self.destroy_machine(0, coordinator)
        workers[0].kill_process()

        coordinator = self.start_machine(1, 4, SHORT_TIMEOUT, *ENDLESS_OPTIONS)

        coordinator.wait_for_log(CHECKPOINT)
        self.assert_confirmed_faults(1)
        self.inject_fault(1)

    def test_half_of_the_workers_take_over_only_with_a_lower_expect_workers(self) -> None:
        workers = self.start_joined_workers(4)
        coordinator = self.start_machine(0, 4, *ENDLESS_OPTIONS)
        coordinator.wait_for_log(CHECKPOINT)
        self.inject_fault(0)
        self.destroy_machine(0, coordinator)
        for worker in workers[:2]:
            worker.kill_process()
        coordinator = self.start_machine(1, 4, SHORT_TIMEOUT, *ENDLESS_OPTIONS)
        coordinator.wait_for_log("of 5 voters .* waiting for a majority")
        coordinator.kill_process()

        coordinator = self.start_machine(1, 2, *ENDLESS_OPTIONS)

        coordinator.wait_for_log(CHECKPOINT)
        self.assert_confirmed_faults(1)
        self.inject_fault(1)

    def test_steps_without_a_copy_are_recomputed(self) -> None:
        self.start_joined_workers(2)
        coordinator = self.start_machine(0, 2)
        wait_until(lambda: any(self.directory.glob("state*/*-8000000000000002-*.leaf")))
        self.inject_fault(0)
        self.destroy_machine(0, coordinator)
        for path in self.directory.glob("state*/*-8000000000000001-*.leaf"):
            path.unlink()

        coordinator = self.start_machine(1, 2)

        coordinator.wait_for_log("no worker holds the results of step [1-9]")
        self.assert_finished_run(1, coordinator)


class SlowQuorumTest(TakeoverTestCase):
    def start_run_with_fault(self) -> tuple[SprayProcess, list[SprayProcess]]:
        """Saves the record of worker 0 from before the fault in the directory "old"."""
        workers = self.start_joined_workers(3)
        coordinator = self.start_machine(0, 3, *ENDLESS_OPTIONS)
        coordinator.wait_for_log(CHECKPOINT)
        (self.directory / "old").mkdir()
        command = ["sh", "-c", "cp state0/*.record old/"]
        wait_until(lambda: run_program(command, self.directory).returncode == 0)
        self.inject_fault(0)
        return coordinator, workers

    def restore_old_disk(self, worker: SprayProcess) -> None:
        worker.kill_process()
        shutil.rmtree(self.directory / "state0")
        (self.directory / "old").rename(self.directory / "state0")
        self.start_joined_worker(0)

    def test_a_worker_with_an_old_disk_cannot_start_the_run(self) -> None:
        coordinator, workers = self.start_run_with_fault()
        for worker in workers[1:]:
            worker.send_signal(signal.SIGSTOP)
        self.destroy_machine(0, coordinator)
        self.restore_old_disk(workers[0])

        coordinator = self.start_machine(1, 3, "--worker-timeout=200ms", *ENDLESS_OPTIONS)

        coordinator.wait_for_log("only 0 of 3 voters .* waiting for a majority")
        for worker in workers[1:]:
            worker.send_signal(signal.SIGCONT)
        coordinator.wait_for_log("from its workers, with 1 injected faults")
        coordinator.wait_for_log("epoch 1 starts")
        self.assert_confirmed_faults(1)

    def test_a_fault_that_only_a_late_worker_holds_restarts_the_run(self) -> None:
        coordinator, workers = self.start_run_with_fault()
        for worker in workers[1:]:
            worker.kill_process()
        self.destroy_machine(0, coordinator)
        self.restore_old_disk(workers[0])
        coordinator = self.start_machine(1, 1, *ENDLESS_OPTIONS)
        coordinator.wait_for_log(CHECKPOINT)

        self.start_joined_worker(1)

        coordinator.wait_for_log("recomputing every step from time 0, with 1 injected faults")
        coordinator.wait_for_log("starts at 0us")
        self.assert_confirmed_faults(1)

    def test_a_coordinator_with_a_minority_injects_nothing(self) -> None:
        coordinator, workers = self.start_run_with_fault()
        coordinator.send_signal(signal.SIGSTOP)  # It must not replace the voters one by one.
        for worker in workers[1:]:
            worker.kill_process()
        coordinator.send_signal(signal.SIGCONT)
        wait_until(lambda: coordinator.log.count("is lost") >= 2)

        self.assertIn("not injected: only 1 of 3 voters are connected", self.try_injection(0))

        self.start_joined_worker(3)
        coordinator.wait_for_log("has joined")
        self.assertIn("not injected: only 1 of 3 voters", self.try_injection(0))
        self.start_joined_worker(1)
        coordinator.wait_for_log("has joined")
        self.inject_fault(0)
        self.assertIn("injected faults: 2", self.query_status())

    def test_a_run_of_the_same_scenario_with_another_name_is_separate(self) -> None:
        self.start_run_with_fault()

        self.start_worker(0, join=self.addresses[1])
        other = self.start_spray(
            *("run", "job.toml", "--output=other", "--resume", "--checkpoint-interval=50ms"),
            *(f"--listen={self.addresses[1]}", "--expect-workers=1", *ENDLESS_OPTIONS),
        )

        other.wait_for_log(CHECKPOINT)
        self.assertIn("injected faults: 0", self.run_spray("status", "other", "--token-file=token"))
        self.inject_fault(0)


class FencingTest(TakeoverTestCase):
    def test_a_paused_coordinator_stops_when_it_returns(self) -> None:
        self.start_joined_workers(2)
        old = self.start_machine(0, 2, SHORT_TIMEOUT, *ENDLESS_OPTIONS)
        old.wait_for_log(CHECKPOINT)
        self.inject_fault(0)
        old.send_signal(signal.SIGSTOP)
        new = self.start_machine(1, 2, *ENDLESS_OPTIONS)
        new.wait_for_log(RESUMED_EPOCH)

        old.send_signal(signal.SIGCONT)

        self.assertNotEqual(self.try_injection(0), "")
        self.assertEqual(old.wait_for_exit(), 3)
        self.assertIn(FENCED, old.log)
        self.inject_fault(1)
        self.assert_confirmed_faults(1)

    def test_a_sweep_is_taken_over_and_fenced(self) -> None:
        self.sweep_options = ("--seeds=1-2", "--set=job.steps=100000")
        self.start_joined_workers(2)
        old = self.start_machine(0, 2, SHORT_TIMEOUT, *self.sweep_options, command="sweep")
        old.wait_for_log(CHECKPOINT)
        old.send_signal(signal.SIGSTOP)
        new = self.start_machine(1, 2, *self.sweep_options, command="sweep")
        new.wait_for_log(CHECKPOINT)

        old.send_signal(signal.SIGCONT)

        self.assertEqual(old.wait_for_exit(), 3)
        self.assertIn(FENCED, old.log)


class SlowLostSweepTest(TakeoverTestCase):
    def test_a_sweep_continues_from_the_checkpoints_of_its_runs(self) -> None:
        traffic = 'traffic = [{pattern = "ring", size = "256MiB"}]'
        self.write_file("job.toml", f"fabric.hosts = 8\n{traffic}")
        self.sweep_options = ("--seeds=1-3",)
        workers = self.start_joined_workers(2)
        coordinator = self.start_machine(0, 2, *self.sweep_options, command="sweep")
        wait_until(lambda: all(f"run-{run}: checkpoint 2" in coordinator.log for run in (0, 1)))
        self.destroy_machine(0, coordinator)

        coordinator = self.start_machine(1, 2, *self.sweep_options, command="sweep")

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        (self.directory / "machine1/out").rename(self.directory / "out")
        self.assert_equals_sweep_in_one_process()
        self.assertRegex(coordinator.log, r"run-0: epoch 1 starts at (?!0us)")
        self.assertEqual([worker.wait_for_exit() for worker in workers], [0, 0])
        self.assertEqual(list(self.directory.glob("state*/*")), [])


class SlowTakeoverCampaignTest(TakeoverTestCase):
    """Each failure follows a confirmed fault, and may coincide with the failure of a worker.

    The machines alternate, so a coordinator finds an empty directory or an outdated one.
    """

    WORKER_COUNT = 3
    FAILURES = ("destroy", "pause", "terminate", "kill", "cut_power")

    workers: list[SprayProcess]
    coordinator: SprayProcess
    machine: int
    generator: random.Random

    def fail_worker(self) -> None:
        """Restarts a worker with an empty disk, or with the one that it had at its last failure."""
        index = self.generator.randrange(self.WORKER_COUNT)
        self.workers[index].kill_process()
        state, old_state = self.directory / f"state{index}", self.directory / f"old{index}"
        state.mkdir(exist_ok=True)
        state.rename(self.directory / "swap")
        if old_state.exists():
            old_state.rename(state)
        (self.directory / "swap").rename(old_state)
        self.workers[index] = self.start_joined_worker(index)

    def fail_coordinator(self, failure: str) -> None:
        old, old_machine = self.coordinator, self.machine
        if failure in ("destroy", "cut_power"):
            self.destroy_machine(old_machine, old)
        elif failure == "pause":
            old.send_signal(signal.SIGSTOP)
        else:
            old.send_signal(signal.SIGTERM if failure == "terminate" else signal.SIGKILL)
            old.wait_for_exit()
        if failure == "cut_power":
            for worker in self.workers:
                worker.kill_process()
            self.workers = self.start_joined_workers(self.WORKER_COUNT)
        if self.generator.random() < 0.6:
            self.fail_worker()
        self.machine = old_machine if failure == "terminate" else 1 - old_machine
        self.coordinator = self.start_machine(self.machine, self.WORKER_COUNT, SHORT_TIMEOUT)
        self.coordinator.wait_for_log("epoch 1 starts")
        if failure == "pause":
            old.send_signal(signal.SIGCONT)
            client = self.start_spray("inject", self.addresses[old_machine], *FAULT)
            wait_until(lambda: any(c.process.poll() is not None for c in (old, self.coordinator)))
            old.kill_process()
            self.assertEqual(client.wait_for_exit(), 3)

    def test_no_confirmed_fault_is_lost(self) -> None:
        self.generator = random.Random(SEED)
        self.write_file("job.toml", SMALL_SCENARIO + "\n[job]\nsteps = 900\n")
        self.workers = self.start_joined_workers(self.WORKER_COUNT)
        self.machine = 0
        self.coordinator = self.start_machine(0, self.WORKER_COUNT, SHORT_TIMEOUT)
        self.coordinator.wait_for_log(CHECKPOINT)
        for failure in self.generator.sample(self.FAILURES, len(self.FAILURES)):
            time.sleep(self.generator.uniform(0.0, 0.1))
            if self.try_injection(self.machine) != "":
                continue
            print(failure)
            self.fail_coordinator(failure)
            self.assert_confirmed_faults(self.machine)
        self.assertGreaterEqual(len(self.confirmed_starts), 2)
        self.assert_finished_run(self.machine, self.coordinator)
