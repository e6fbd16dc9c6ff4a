"""A coordinator resumes a directory that has a history which its workers have not seen."""

import shutil
import signal
import unittest

import cluster_run_selection_test
from cli_testing import wait_until
from cluster_takeover_test import FAULT
from cluster_testing import ENDLESS_OPTIONS, SprayProcess

OUTPUT = "--output=machine0/out"
TOKEN = "--token-file=token"


class SlowDirectoryHistoryTest(cluster_run_selection_test.SelectionTestCase):
    def start_run_without_workers(self, *further_options: str) -> None:
        """Starts without --resume, and stops before the election."""
        options = OUTPUT, "--overwrite", f"--listen={self.address}", "--expect-workers=1"
        coordinator = self.start_spray("run", "job.toml", *options, *further_options)
        coordinator.wait_for_log("listening at")
        coordinator.kill_process()

    def test_a_run_stays_discarded_if_its_successor_stops_before_the_election(self) -> None:
        self.kill_processes(self.start_faulty_run((0,)))
        self.start_run_without_workers()

        self.finish_run(self.start_run(0, (0,)))

        self.assert_fault_count(0, 0)

    def test_such_a_start_does_not_discard_a_later_run(self) -> None:
        self.start_run_without_workers()
        (self.directory / "machine0").rename(self.directory / "machine1")
        self.kill_processes(self.start_faulty_run((0,)))
        shutil.rmtree(self.directory / "machine0")
        (self.directory / "machine1").rename(self.directory / "machine0")

        self.finish_run(self.start_run(0, (0,)))

        self.assert_fault_count(0, 1)

    def test_such_a_start_takes_the_fault_of_a_later_run_from_a_late_worker(self) -> None:
        self.start_run_without_workers(*ENDLESS_OPTIONS)
        (self.directory / "machine0").rename(self.directory / "machine1")
        self.kill_processes(self.start_faulty_run((0,), *ENDLESS_OPTIONS))
        shutil.rmtree(self.directory / "machine0")
        (self.directory / "machine1").rename(self.directory / "machine0")
        coordinator, _ = self.start_run(0, (1,), *ENDLESS_OPTIONS)
        self.run_spray("inject", self.address, TOKEN, "target=plane", "kind=down")

        self.start_worker(0)

        coordinator.wait_for_log("from time 0, with 2 injected faults")

    def test_a_backup_of_the_visible_files_gets_the_later_faults(self) -> None:
        self.kill_processes(self.start_faulty_run((0,)))
        source, backup = self.directory / "machine0", self.directory / "backup"
        shutil.copytree(source, backup, ignore=shutil.ignore_patterns(".*"))
        self.kill_processes(self.start_faulty_run((0,)))
        shutil.rmtree(source)
        backup.rename(source)

        self.finish_run(self.start_run(0, (0,)))

        self.assert_fault_count(0, 2)
        self.assertNotIn("Unfinished", self.read_file("machine0/out/scenario.toml"))

    def test_workers_of_one_machine_get_another_address_in_turn(self) -> None:
        lost_coordinator, *workers = self.start_faulty_run((0, 0))
        self.destroy_machine(0, lost_coordinator)
        processes = [self.start_machine(1, 2)]
        for index, worker in enumerate(workers):
            worker.kill_process()
            processes.append(self.start_worker(0, join=self.addresses[1]))
            if index == 0:
                wait_until(lambda: "workers: 1" in self.run_spray("status", self.addresses[1], TOKEN))

        self.finish_run(processes)

        self.assert_fault_count(1, 1)

    def test_a_further_address_continues_the_run_of_a_waiting_neighbor(self) -> None:
        lost_coordinator, *workers = self.start_faulty_run((0, 0, 1))
        self.destroy_machine(0, lost_coordinator)
        self.kill_processes(workers[1:])
        processes = [self.start_machine(1, 3, "--worker-timeout=1s")]
        processes += [self.start_joined_worker(index) for index in (0, 2)]
        processes[0].wait_for_log("epoch 1 starts|waiting for a majority")
        workers[0].kill_process()

        self.finish_run([*processes, self.start_joined_worker(0)])

        self.assert_fault_count(1, 1)

    def test_a_neighbor_that_follows_to_another_address_stops_the_new_run(self) -> None:
        lost_coordinator, *workers = self.start_faulty_run((0, 0, 1), *ENDLESS_OPTIONS)
        self.destroy_machine(0, lost_coordinator)
        self.kill_processes(workers[1:])
        coordinator, *_ = self.start_run(1, (0, 2), *ENDLESS_OPTIONS)
        self.inject_fault(1)  # Until its voters have stored the run, it yields to any other start.
        workers[0].kill_process()

        self.start_worker(0, join=self.addresses[1])

        coordinator.wait_for_log("had another --join")
        self.assertEqual(coordinator.wait_for_exit(), 3)

    def test_a_further_address_takes_no_live_run_over(self) -> None:
        self.start_faulty_run((0,), *ENDLESS_OPTIONS)
        coordinator = self.start_machine(1, 1, *ENDLESS_OPTIONS)

        self.start_worker(0, join=",".join(reversed(self.addresses)))

        coordinator.wait_for_log("epoch 1 starts")
        self.assert_fault_count(1, 0)

    def test_a_further_address_takes_no_live_run_over_after_its_loss_of_a_worker(self) -> None:
        _, lost_worker, *_ = self.start_faulty_run((0, 0, 0), *ENDLESS_OPTIONS)
        lost_worker.kill_process()
        coordinator = self.start_machine(1, 1, *ENDLESS_OPTIONS)

        self.start_worker(0, join=",".join(reversed(self.addresses)))

        coordinator.wait_for_log("epoch 1 starts|waiting for a majority")
        self.assertNotIn("epoch 1 starts", coordinator.log)
        self.inject_fault(0)

    def test_the_seal_of_a_copy_removes_no_fault_that_local_workers_confirmed(self) -> None:
        self.kill_processes(self.start_run(0, (0,)))
        shutil.copytree(self.directory / "machine0", self.directory / "machine1")
        coordinator = self.start_spray(
            "run", "job.toml", "--output=machine1/out", "--resume", "--workers=1", "--threads=1"
        )
        coordinator.wait_for_log("epoch 1 starts")
        self.run_spray("inject", "machine1/out", *FAULT, "spine=1")
        coordinator.send_signal(signal.SIGINT)
        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.finish_run(self.start_faulty_run((0,)))

        self.finish_run(self.start_run(1, (0,)))

        self.assert_fault_count(1, 2)


class SlowTwoStartsTest(cluster_run_selection_test.SelectionTestCase):
    def start_two_runs(self) -> tuple[SprayProcess, list[SprayProcess]]:
        """Returns the first coordinator, and the second one with its workers and a confirmed fault.

        Workers 0 and 1 leave the first before they get its record, which waits for worker 2's vote.
        """
        coordinator = self.start_machine(0, 3, "--worker-timeout=1s")
        slow_worker = self.start_worker(2)
        wait_until(lambda: "workers: 1" in self.run_spray("status", self.address, TOKEN))
        slow_worker.send_signal(signal.SIGSTOP)
        workers = [self.start_worker(index) for index in (0, 1)]
        wait_until(lambda: len(list(self.directory.glob("state[01]/*.record"))) == 2)
        self.kill_processes(workers)
        slow_worker.send_signal(signal.SIGCONT)
        processes = [self.start_machine(1, 2)]
        client = self.start_spray("inject", self.addresses[1], *FAULT)
        processes += [self.start_worker(index, join=self.addresses[1]) for index in (0, 1)]
        self.assertEqual(client.wait_for_exit(), 0, client.log)
        return coordinator, processes

    def test_a_start_that_has_computed_every_step_yields_to_another_start(self) -> None:
        coordinator, processes = self.start_two_runs()
        self.kill_processes(processes)
        coordinator.wait_for_log("waiting for --join-timeout")

        self.start_joined_workers(2)

        self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)


class SlowKnownIssueStandbyTest(cluster_run_selection_test.SelectionTestCase):
    @unittest.expectedFailure
    def test_a_standby_does_not_finish_without_the_fault_of_an_ended_run(self) -> None:
        standby = self.start_machine(1, 1)
        self.finish_run(self.start_faulty_run((0,)))

        self.start_joined_worker(0)

        if standby.wait_for_exit() == 0:
            self.assert_fault_count(1, 1)
