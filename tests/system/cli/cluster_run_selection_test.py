"""Which of the runs in its workers' state directories a coordinator continues."""

import shutil
import signal
import unittest
from pathlib import Path

from cli_testing import wait_until
from cluster_takeover_test import CHECKPOINT, FAULT, TakeoverTestCase
from cluster_testing import ENDLESS_OPTIONS, SprayProcess

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/release-0.4.0-workers"
PLANE_FAULT = ("--token-file=token", "target=plane", "kind=down")


class SelectionTestCase(TakeoverTestCase):
    def start_run(
        self, machine: int, worker_indices: tuple[int, ...], *options: str
    ) -> list[SprayProcess]:
        """Returns the coordinator, and then its workers, which have only its address."""
        workers = [self.start_worker(index, join=self.addresses[machine]) for index in worker_indices]
        coordinator = self.start_machine(machine, len(workers), *options)
        coordinator.wait_for_log("epoch 1 starts")
        return [coordinator, *workers]

    def start_faulty_run(self, worker_indices: tuple[int, ...], *options: str) -> list[SprayProcess]:
        """The client starts before the workers, so that the run cannot finish first."""
        coordinator = self.start_machine(0, len(worker_indices), *options)
        client = self.start_spray("inject", self.addresses[0], *FAULT)
        workers = [self.start_worker(index) for index in worker_indices]
        self.assertEqual(client.wait_for_exit(), 0, client.log)
        return [coordinator, *workers]

    def kill_processes(self, processes: list[SprayProcess]) -> None:
        for process in processes:
            process.kill_process()

    def finish_run(self, processes: list[SprayProcess]) -> None:
        for process in processes:
            self.assertEqual(process.wait_for_exit(), 0, process.log)

    def assert_fault_count(self, machine: int, expected_count: int) -> None:
        scenario = self.read_file(f"machine{machine}/out/scenario.toml")
        self.assertEqual(scenario.count('target = "spine"'), expected_count)


class SlowEarlierRunTest(SelectionTestCase):
    def test_a_worker_that_missed_the_end_passes_no_fault_to_the_next_run(self) -> None:
        self.kill_processes(self.start_faulty_run((0, 1, 2)))
        self.finish_run(self.start_run(0, (0, 1, 3)))
        shutil.rmtree(self.directory / "machine0")

        self.finish_run(self.start_run(0, (0, 1, 2)))

        self.assert_fault_count(0, 0)

    def test_the_next_run_gets_no_fault_after_the_loss_of_the_end(self) -> None:
        self.kill_processes(self.start_faulty_run((0, 1, 2)))
        self.finish_run(self.start_run(0, (0, 1, 3)))
        shutil.rmtree(self.directory / "machine0")
        self.kill_processes(self.start_run(0, (0, 2, 4)))
        shutil.rmtree(self.directory / "machine0")

        self.finish_run(self.start_run(0, (2, 4, 5)))

        self.assert_fault_count(0, 0)

    def test_the_next_run_gets_no_fault_after_the_loss_of_a_discard(self) -> None:
        self.kill_processes(self.start_faulty_run((0, 1, 2)))
        self.finish_run([self.start_coordinator(1), self.start_worker(0)])
        shutil.rmtree(self.directory / "machine0")
        self.kill_processes(self.start_run(0, (0, 2, 4)))

        self.finish_run(self.start_run(0, (2, 4, 5)))

        self.assert_fault_count(0, 0)

    def test_a_run_that_has_continued_after_its_discard_keeps_its_faults(self) -> None:
        self.kill_processes(self.start_faulty_run((0, 1, 2)))
        self.finish_run([self.start_coordinator(1), self.start_worker(2)])
        self.kill_processes(self.start_faulty_run((0, 1)))
        shutil.rmtree(self.directory / "machine0")
        coordinator, worker = self.start_run(0, (2,))
        worker.send_signal(signal.SIGSTOP)

        holder = self.start_worker(0)

        coordinator.wait_for_log("has joined")
        worker.send_signal(signal.SIGCONT)
        self.finish_run([coordinator, worker, holder])
        self.assert_fault_count(0, 2)

    def test_a_predecessor_finishes_with_the_fault_of_its_finished_successor(self) -> None:
        self.kill_processes(self.start_faulty_run((0,)))
        (self.directory / "machine0").rename(self.directory / "machine1")
        self.finish_run(self.start_faulty_run((0,)))

        self.finish_run(self.start_run(1, (0,)))

        digests = [self.read_summary(f"machine{machine}/out")["digest"] for machine in (0, 1)]
        self.assertEqual(digests[0], digests[1])

    def test_a_finished_resume_ends_the_record_on_a_worker_that_missed_the_end(self) -> None:
        coordinator, *workers = self.start_faulty_run((0, 1, 2))
        workers[0].kill_process()
        self.finish_run([coordinator, *workers[1:]])
        self.finish_run([self.start_worker(0), self.start_coordinator_again()])
        shutil.rmtree(self.directory / "machine0")

        self.finish_run(self.start_run(0, (0,)))

        self.assert_fault_count(0, 0)

    def start_coordinator_again(self) -> SprayProcess:
        options = (f"--listen={self.address}", "--expect-workers=1", "--worker-timeout=200s")
        return self.start_spray("run", "job.toml", "--output=machine0/out", "--resume", *options)

    def test_a_discarded_run_is_not_taken_over_after_its_successor(self) -> None:
        self.kill_processes(self.start_faulty_run((0,)))
        self.finish_run([self.start_coordinator(1), self.start_worker(0)])

        self.finish_run(self.start_run(1, (0,)))

        self.assert_fault_count(1, 0)


class SlowOtherRunTest(SelectionTestCase):
    def test_a_live_run_of_the_same_name_is_not_taken_over(self) -> None:
        self.start_faulty_run((0,), *ENDLESS_OPTIONS)

        self.start_run(1, (0,), *ENDLESS_OPTIONS)

        self.assert_fault_count(1, 0)
        self.inject_fault(0)

    def test_the_end_of_a_copy_keeps_the_record_of_the_original(self) -> None:
        self.kill_processes(self.start_faulty_run((0,)))
        shutil.copytree(self.directory / "machine0/out", self.directory / "copy")
        options = ("--output=copy", "--resume", f"--listen={self.address}", "--expect-workers=1")
        self.finish_run([self.start_spray("run", "job.toml", *options), self.start_worker(0)])

        self.finish_run(self.start_run(1, (0,)))

        self.assert_fault_count(1, 1)

    def finish_copy_of_paused_run(self, copy_worker_index: int) -> None:
        """The copy has the original's name, and lacks its second fault."""
        coordinator, worker = self.start_faulty_run((0,))
        coordinator.send_signal(signal.SIGSTOP)
        shutil.copytree(self.directory / "machine0", self.directory / "machine1")
        client = self.start_spray("inject", self.address, *FAULT)
        coordinator.send_signal(signal.SIGCONT)
        self.assertEqual(client.wait_for_exit(), 0, client.log)
        coordinator.kill_process()
        self.finish_run(self.start_run(1, (copy_worker_index,)))
        worker.kill_process()

    def test_a_copy_of_the_same_name_beside_live_workers_is_separate(self) -> None:
        self.finish_copy_of_paused_run(copy_worker_index=0)
        shutil.rmtree(self.directory / "machine0")

        self.finish_run(self.start_run(0, (0,)))

        self.assert_fault_count(0, 2)

    def test_the_end_of_a_copy_on_other_workers_removes_no_fault(self) -> None:
        self.finish_copy_of_paused_run(copy_worker_index=1)

        self.finish_run(self.start_run(0, (1,)))

        self.assert_fault_count(0, 2)

    def test_a_control_run_of_other_faults_is_not_taken_over(self) -> None:
        self.start_joined_worker(0)
        coordinator = self.start_machine(0, 1, "--control", *ENDLESS_OPTIONS)
        coordinator.wait_for_log(r"checkpoint 2 at")
        coordinator.kill_process()

        coordinator = self.start_machine(1, 1, "--control", "--set=fault.at=2ms", *ENDLESS_OPTIONS)

        self.assertEqual(coordinator.wait_for_log(r"epoch 1 starts at (\w+)")[1], "0us")


class SlowStaleWorkerTest(SelectionTestCase):
    def start_replacement(self) -> tuple[SprayProcess, SprayProcess]:
        """Returns its coordinator and worker 0, which has the lost run's record without the fault.

        Worker 1 has that fault, and is not running.
        """
        processes = self.start_run(0, (0, 1, 2), *ENDLESS_OPTIONS)
        wait_until(lambda: any(self.directory.glob("state0/*.record")))
        processes[0].wait_for_log(CHECKPOINT)
        processes[1].kill_process()
        self.inject_fault(0)
        self.kill_processes(processes)
        coordinator, _ = self.start_run(1, (3,), *ENDLESS_OPTIONS)
        self.run_spray("inject", self.addresses[1], *PLANE_FAULT)
        stale_worker = self.start_worker(0, join=self.addresses[1])
        coordinator.wait_for_log("has joined")
        self.run_spray("inject", self.addresses[1], *PLANE_FAULT)  # It waits for every worker.
        return coordinator, stale_worker

    def check_late_fault_stops_run(self, coordinator: SprayProcess) -> None:
        self.start_worker(1, join=self.addresses[1])
        coordinator.wait_for_log("had another --join")
        self.assertEqual(coordinator.wait_for_exit(), 3)

    def test_a_late_fault_stops_the_run_after_a_restart_of_a_stale_worker(self) -> None:
        coordinator, stale_worker = self.start_replacement()
        stale_worker.kill_process()
        self.start_worker(0, join=self.addresses[1])
        coordinator.wait_for_log("has joined")

        self.check_late_fault_stops_run(coordinator)

    def test_a_late_fault_stops_the_run_after_a_restart_of_the_coordinator(self) -> None:
        self.start_replacement()[0].kill_process()
        coordinator = self.start_machine(1, 2, *ENDLESS_OPTIONS)
        coordinator.wait_for_log("epoch 1 starts")

        self.check_late_fault_stops_run(coordinator)


class SlowKnownIssueLateHolderTest(SelectionTestCase):
    @unittest.expectedFailure
    def test_a_late_holder_with_another_address_counts_after_a_restart(self) -> None:
        """The lost run and its replacement have a confirmed fault each."""
        self.kill_processes(self.start_faulty_run((0,), *ENDLESS_OPTIONS))
        coordinator, _ = self.start_run(1, (1,), *ENDLESS_OPTIONS)
        self.run_spray("inject", self.addresses[1], *PLANE_FAULT)
        coordinator.kill_process()
        coordinator = self.start_machine(1, 1, *ENDLESS_OPTIONS)
        coordinator.wait_for_log("epoch 1 starts")

        self.start_worker(0, join=self.addresses[1])

        coordinator.wait_for_log("had another --join|from time 0")
        self.assertIn("from time 0, with 2 injected faults", coordinator.log)

    @unittest.expectedFailure
    def test_equal_faults_of_a_lost_run_and_its_replacement_both_count(self) -> None:
        fault = "--token-file=token", *FAULT, "plane=0", "spine=0", "at=1d"
        processes = self.start_run(0, (0,), *ENDLESS_OPTIONS)
        self.run_spray("inject", self.address, *fault)
        self.kill_processes(processes)
        shutil.rmtree(self.directory / "machine0")
        self.start_run(0, (1,), *ENDLESS_OPTIONS)
        self.run_spray("inject", self.address, *fault)

        self.start_worker(0)

        self.wait_for_status("workers: 2")
        self.assert_fault_count(0, 2)


class SlowReplacedWorkersTest(SelectionTestCase):
    def test_a_late_holder_counts_after_a_restart_of_the_coordinator(self) -> None:
        self.kill_processes(self.start_faulty_run((0,), *ENDLESS_OPTIONS))
        shutil.rmtree(self.directory / "machine0")
        coordinator, _ = self.start_run(0, (1,), *ENDLESS_OPTIONS)
        # Two equal faults with one start time would be copies of each other.
        self.run_spray("inject", self.address, *PLANE_FAULT)
        coordinator.kill_process()
        coordinator = self.start_machine(0, 1, *ENDLESS_OPTIONS)
        coordinator.wait_for_log("epoch 1 starts")

        self.start_worker(0)

        coordinator.wait_for_log("from time 0, with 2 injected faults")

    def stop_run_by_moved_worker(self) -> list[SprayProcess]:
        """Returns the workers of the stopped run, of which the last has the other run's fault."""
        self.kill_processes(self.start_faulty_run((0,), *ENDLESS_OPTIONS))
        coordinator, worker = self.start_run(1, (1,), *ENDLESS_OPTIONS)
        self.inject_fault(1)
        workers = [worker, self.start_worker(0, join=self.addresses[1])]
        coordinator.wait_for_log("had another --join|from time 0")
        self.assertNotIn("from time 0", coordinator.log)
        self.assertEqual(coordinator.wait_for_exit(), 3)
        return workers

    def test_a_fault_from_another_address_stops_the_run_until_it_is_removed(self) -> None:
        _, moved_worker = self.stop_run_by_moved_worker()
        coordinator = self.start_machine(1, 2, *ENDLESS_OPTIONS)  # As a supervisor does.
        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertIn("had another --join", coordinator.log)

        moved_worker.kill_process()
        self.start_machine(1, 1, *ENDLESS_OPTIONS).wait_for_log("epoch 1 starts")

        self.assert_fault_count(1, 1)

    def test_an_empty_directory_continues_the_run_of_a_fault_from_another_address(self) -> None:
        self.stop_run_by_moved_worker()[0].kill_process()
        shutil.rmtree(self.directory / "machine1")

        coordinator = self.start_machine(1, 1, *ENDLESS_OPTIONS)

        coordinator.wait_for_log("recovering run .* with 1 injected faults")

    def test_new_workers_get_the_results_of_the_finished_steps(self) -> None:
        processes = self.start_run(0, (0,), *ENDLESS_OPTIONS)
        wait_until(lambda: len(list(self.directory.glob("state0/*-8000*.leaf"))) >= 2)
        self.kill_processes(processes)
        coordinator, _ = self.start_run(0, (1,), *ENDLESS_OPTIONS)
        wait_until(lambda: any(self.directory.glob("state1/*-8000000000000000-*.leaf")))
        for _ in range(2):
            coordinator.wait_for_log(CHECKPOINT)
        self.destroy_machine(0, coordinator)

        coordinator = self.start_machine(0, 1, *ENDLESS_OPTIONS)

        coordinator.wait_for_log("epoch 1 starts")
        self.assertRegex(coordinator.log, "recovered [1-9][0-9]* finished steps")

    def test_a_single_coordinator_finishes_on_a_minority(self) -> None:
        self.kill_processes(self.start_faulty_run((0, 1, 2)))

        self.finish_run(self.start_run(0, (0, 3, 4), "--single-coordinator"))

        self.assert_fault_count(0, 1)


class InjectionFailureTest(SelectionTestCase):
    def test_the_message_says_whether_the_run_may_have_the_fault(self) -> None:
        self.assertIn("the fault was not injected", self.try_injection(0))
        coordinator, *_ = self.start_run(0, (0, 1), "--worker-timeout=200s", *ENDLESS_OPTIONS)
        self.inject_fault(0)
        spare = self.start_worker(2)
        coordinator.wait_for_log("has joined")
        spare.send_signal(signal.SIGSTOP)  # The confirmation waits for it.
        client = self.start_spray("inject", self.address, *FAULT)
        coordinator.wait_for_log("injected at")

        coordinator.kill_process()

        self.assertEqual(client.wait_for_exit(), 3)
        self.assertIn("the run may have the fault", client.log)


class SlowManyFaultsTest(SelectionTestCase):
    def test_a_worker_joins_after_an_injection_of_every_link(self) -> None:
        traffic = 'traffic = [{pattern = "ring", hosts = "0-15", size = "1MiB"}]'
        self.write_file("job.toml", f"fabric.hosts = 1024\njob.steps = 100000\n{traffic}")
        worker = self.start_worker(0)
        coordinator = self.start_coordinator(1, checkpoint_interval="0s")
        fault = ("target=fabric-link", "kind=down", "count=all", "at=1d", "duration=1s")
        self.run_spray("inject", self.address, "--token-file=token", *fault)
        worker.kill_process()

        self.start_worker(0)

        coordinator.wait_for_log("has joined")


class EarlierReleaseTest(SelectionTestCase):
    def resume_fixture(self, has_directory: bool) -> None:
        shutil.copytree(FIXTURE_DIRECTORY, self.directory, dirs_exist_ok=True)
        if not has_directory:
            shutil.rmtree(self.directory / "out")

        self.finish_run([self.start_coordinator(2, "--resume"), *self.start_workers(2)])

        self.assertIn('at = "599761us"', self.read_file("out/scenario.toml"))
        self.assert_only_end_records()

    def test_an_empty_directory_takes_over_the_records_of_release_0_4(self) -> None:
        self.resume_fixture(has_directory=False)

    def test_a_directory_of_release_0_4_resumes_on_its_workers(self) -> None:
        self.resume_fixture(has_directory=True)
