"""Failures of workers, disks, links and the coordinator leave the output files unchanged."""

import os
import re
import shutil
import signal
import time

from cli_testing import SMALL_SCENARIO, wait_until
from cluster_testing import (
    ENDLESS_OPTIONS,
    RESUMED_EPOCH,
    WAIT_TIMEOUT_SECONDS,
    ClusterTestCase,
    SprayProcess,
)

CHECKPOINT = r"checkpoint \d+ at .* copies: 2"
SHORT_TIMEOUT = "--worker-timeout=600ms"


class TakeoverTest(ClusterTestCase):
    def test_survivors_take_over_from_a_destroyed_machine(self) -> None:
        workers = self.start_workers(3)
        coordinator = self.start_coordinator(3)
        coordinator.wait_for_log(CHECKPOINT)
        workers[0].kill_process()
        shutil.rmtree(self.directory / "state0")
        coordinator.wait_for_log(RESUMED_EPOCH + ".* 2 owners")
        self.assert_undisturbed_results(coordinator, 1)
        for index in (1, 2):
            self.assertEqual(workers[index].wait_for_exit(), 0)
        self.assert_only_end_records()


class SlowWorkerLossTest(ClusterTestCase):
    def test_the_loss_of_a_zone_keeps_the_checkpoint(self) -> None:
        coordinator = self.start_coordinator(4)
        workers = []
        for index in range(4):  # Without zones, ranks 0 and 2 would hold each other's copies.
            self.wait_for_status(f"workers: {index}")
            workers.append(self.start_worker(index, f"--zone=rack{index % 2}"))
        coordinator.wait_for_log(CHECKPOINT)
        for worker in workers[::2]:
            worker.kill_process()
        self.assert_undisturbed_results(coordinator, 1)
        self.assertEqual(coordinator.log.count("starts at 0us"), 1, coordinator.log)

    def test_killed_local_workers_are_restarted(self) -> None:
        coordinator = self.start_spray(
            *("run", "job.toml", "--output=out", "--workers=2", "--threads=1"),
            "--checkpoint-interval=100ms",
        )
        coordinator.wait_for_log("checkpoint 1 at")
        for process_id in re.findall(r"pid (\d+)", self.run_spray("status", "out")):
            os.kill(int(process_id), signal.SIGKILL)
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)

    def test_a_spare_takes_over_from_a_killed_local_worker(self) -> None:
        coordinator = self.start_spray(
            *("run", "job.toml", "--output=out", "--workers=7", "--threads=1"),
            "--routing=grid",
            "--checkpoint-interval=100ms",
        )
        coordinator.wait_for_log("4 owners, 3 spares, grid")
        coordinator.wait_for_log("checkpoint 1 at")
        owner = re.search(r"owner .* pid (\d+)", self.run_spray("status", "out"))
        assert owner is not None
        os.kill(int(owner[1]), signal.SIGKILL)
        coordinator.wait_for_log(RESUMED_EPOCH + ".* 4 owners")
        self.assert_undisturbed_results(coordinator, 1)

    def test_a_paused_worker_wakes_up_late_and_gets_leaves_again(self) -> None:
        coordinator = self.start_coordinator(2, SHORT_TIMEOUT, *ENDLESS_OPTIONS)
        workers = self.start_workers(2)
        coordinator.wait_for_log(CHECKPOINT)
        workers[1].send_signal(signal.SIGSTOP)
        coordinator.wait_for_log("is lost: no answer")
        coordinator.wait_for_log("1 owners")
        workers[1].send_signal(signal.SIGCONT)
        coordinator.wait_for_log(RESUMED_EPOCH + ".* 2 owners")
        self.assert_undisturbed_steps(coordinator, 1)

    def test_a_run_finishes_after_leaves_move_to_a_late_joiner(self) -> None:
        """A run can finish before the move, so a longer one follows. Each must be correct."""
        for step_count in (250, 1000, 4000):
            self.write_file("job.toml", f"{SMALL_SCENARIO}\n[job]\nsteps = {step_count}\n")
            coordinator = self.start_coordinator(1, "--overwrite")
            workers = self.start_workers(1)
            coordinator.wait_for_log("epoch 1 starts")
            workers.append(self.start_worker(1))
            self.assert_undisturbed_results(coordinator, 0)
            if "changing roles" in coordinator.log:
                return
            for worker in workers:
                worker.kill_process()
        # Slow checkpoints defer the move. The previous test requires it, in an endless run.
        self.skipTest(f"no leaf has moved in {step_count} steps")

    def test_a_second_failure_during_recovery(self) -> None:
        coordinator = self.start_coordinator(4)
        workers = self.start_workers(4)
        coordinator.wait_for_log(CHECKPOINT)
        workers[1].send_signal(signal.SIGSTOP)  # The next epoch cannot finish its restore.
        workers[0].kill_process()
        coordinator.wait_for_log("3 owners")
        workers[1].kill_process()
        self.assert_undisturbed_results(coordinator, 2)

    def test_a_failure_during_a_checkpoint(self) -> None:
        coordinator = self.start_coordinator(5, checkpoint_interval="1ms")
        workers = []
        for index in range(5):  # Ranks follow the order of the joins.
            self.wait_for_status(f"workers: {index}")
            workers.append(self.start_worker(index))
        coordinator.wait_for_log(CHECKPOINT)
        # Rounds continue without the spare, but a checkpoint waits for its copy of rank 2's image.
        workers[4].send_signal(signal.SIGSTOP)
        # Two images of two checkpoints.
        wait_until(lambda: len(list(self.directory.glob("state3/*.leaf"))) >= 4)
        workers[0].kill_process()
        workers[4].kill_process()
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)

    def test_a_worker_with_a_full_disk_has_its_images_stored_twice_elsewhere(self) -> None:
        coordinator = self.start_coordinator(3)
        workers = [*self.start_workers(2), self.start_worker(2, max_file_blocks=0)]
        coordinator.wait_for_log(CHECKPOINT)
        workers[2].wait_for_log("cannot write a checkpoint image")
        workers[0].kill_process()
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)

    def test_the_run_restarts_from_time_zero_if_every_disk_is_full(self) -> None:
        coordinator = self.start_coordinator(2)
        workers = [self.start_worker(index, max_file_blocks=0) for index in range(2)]
        coordinator.wait_for_log("checkpoint 2 failed")
        workers[0].kill_process()
        coordinator.wait_for_log("epoch 2 starts at 0us")
        self.assert_undisturbed_results(coordinator, 1)

    def test_the_run_stops_without_workers_and_resumes(self) -> None:
        workers = self.start_workers(2)
        coordinator = self.start_coordinator(2, SHORT_TIMEOUT, "--join-timeout=5s")
        coordinator.wait_for_log(CHECKPOINT)
        for worker in workers:
            worker.kill_process()
        coordinator.wait_for_log("no worker is connected; continue the run with --resume")
        self.assertEqual(coordinator.wait_for_exit(), 3)
        coordinator = self.start_coordinator(3, "--resume")
        self.start_workers(3)
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)


class SlowPartitionTest(ClusterTestCase):
    def test_a_one_way_cut_from_the_coordinator(self) -> None:
        coordinator = self.start_coordinator(2, SHORT_TIMEOUT)
        proxy = self.start_proxy(("127.0.0.1", 0), self.port)
        self.start_worker(0)
        self.start_worker(1, join=f"127.0.0.1:{proxy.port}")
        coordinator.wait_for_log(CHECKPOINT)
        proxy.drops_requests = True
        coordinator.wait_for_log("is lost")
        coordinator.wait_for_log("1 owners")
        proxy.drops_requests = False
        self.assert_undisturbed_results(coordinator, 1)

    def test_workers_whose_paths_carry_only_small_messages_do_not_join_again(self) -> None:
        coordinator = self.start_coordinator(3, SHORT_TIMEOUT, "--single-coordinator")
        proxy = self.start_proxy(("127.0.0.1", 0), self.port)
        self.start_worker(0)
        workers = [self.start_worker(index, join=f"127.0.0.1:{proxy.port}") for index in (1, 2)]
        coordinator.wait_for_log(CHECKPOINT)
        proxy.max_request_size = 9000
        self.assert_undisturbed_results(coordinator, 1)
        for worker in workers:
            self.assertNotIn(f"pid {worker.process.pid}) has joined", coordinator.log)

    def test_coordinator_logs_a_join_request_that_does_not_arrive(self) -> None:
        coordinator = self.start_coordinator(1, SHORT_TIMEOUT)
        proxy = self.start_proxy(("127.0.0.1", 0), self.port)
        proxy.max_request_size = 9000
        self.start_worker(0, join=f"127.0.0.1:{proxy.port}")
        self.assertTrue(proxy.request_truncated.wait(WAIT_TIMEOUT_SECONDS))
        time.sleep(4.5)  # An earlier close is not logged.
        proxy.close_proxy()  # The worker closes before the coordinator's timeout too.
        coordinator.wait_for_log("127.0.0.1 has connected, but .* may drop full-size packets")
        self.assertNotIn("has joined", coordinator.log)

    def cut_off_from_peers(self, drops_requests: bool) -> None:
        coordinator = self.start_coordinator(3, SHORT_TIMEOUT)
        self.start_workers(2)
        self.wait_for_status("workers: 2")  # The last rank only accepts connections.
        port = self.reserve_port()
        proxy = self.start_proxy(("127.0.0.2", port), port)
        self.start_worker(2, f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2")
        coordinator.wait_for_log(CHECKPOINT)
        proxy.drops_requests, proxy.drops_replies = drops_requests, True
        coordinator.wait_for_log("worker 2 .* is quarantined")
        self.assert_undisturbed_results(coordinator, 1)

    def test_a_cut_between_workers_that_the_coordinator_does_not_see(self) -> None:
        self.cut_off_from_peers(drops_requests=True)

    def test_the_only_holder_of_the_images_is_cut_off_from_the_other_workers(self) -> None:
        coordinator = self.start_coordinator(3, SHORT_TIMEOUT)
        for index in range(2):
            self.start_worker(index, max_file_blocks=0)
        self.wait_for_status("workers: 2")
        port = self.reserve_port()
        proxy = self.start_proxy(("127.0.0.2", port), port)
        self.start_worker(2, f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2")
        coordinator.wait_for_log(r"checkpoint \d+ at")
        proxy.drops_requests = proxy.drops_replies = True
        coordinator.wait_for_log("worker 2 .* is quarantined")
        self.assert_undisturbed_results(coordinator, 1)
        self.assertEqual(coordinator.log.count("starts at 0us"), 1, coordinator.log)

    def test_a_one_way_cut_between_workers(self) -> None:
        self.cut_off_from_peers(drops_requests=False)


class SlowCoordinatorLossTest(ClusterTestCase):
    def cut_power_after_checkpoint(self, stale_copy_index: int | None = None) -> None:
        """Kills the coordinator and its 3 workers."""
        coordinator = self.start_coordinator(3)
        workers = self.start_workers(3)
        coordinator.wait_for_log(CHECKPOINT)
        if stale_copy_index is not None:
            (self.directory / "stale").mkdir()
            workers[stale_copy_index].send_signal(signal.SIGSTOP)
            for path in (self.directory / f"state{stale_copy_index}").glob("*.leaf"):
                shutil.copy(path, self.directory / "stale")
            workers[stale_copy_index].send_signal(signal.SIGCONT)
            coordinator.wait_for_log(CHECKPOINT)
            coordinator.wait_for_log(CHECKPOINT)
        for process in (coordinator, *workers):
            process.kill_process()
        with (self.directory / "out/writes.csv").open("a") as file:
            file.write("a torn row")
        self.write_file("out/scenario.toml", "")

    def corrupt_images(self, pattern: str) -> None:
        for path in self.directory.glob(f"{pattern}/*.leaf"):
            contents = bytearray(path.read_bytes())
            contents[len(contents) // 2] ^= 1
            path.write_bytes(contents)

    def resume_on_three_workers(self) -> SprayProcess:
        self.start_workers(3)
        return self.start_coordinator(3, "--resume")

    def assert_resumes_from_checkpoint(self) -> None:
        coordinator = self.resume_on_three_workers()
        self.assert_undisturbed_results(coordinator, 1)
        self.assertNotIn("starts at 0us", coordinator.log)

    def test_workers_outlive_a_killed_coordinator(self) -> None:
        coordinator = self.start_coordinator(3)
        self.start_workers(3)
        coordinator.wait_for_log(CHECKPOINT)
        coordinator.kill_process()
        coordinator = self.start_coordinator(3, "--resume")
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)

    def test_workers_outlive_sigterm_and_try_each_address(self) -> None:
        coordinator = self.start_coordinator(2)
        next_address = f"127.0.0.1:{self.reserve_port()}"
        join = f"{next_address},{self.address}"
        workers = [self.start_worker(index, join=join) for index in range(2)]
        coordinator.wait_for_log(CHECKPOINT)
        coordinator.send_signal(signal.SIGTERM)
        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.address = next_address
        coordinator = self.start_coordinator(2, "--resume")
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)
        self.assertEqual([worker.wait_for_exit() for worker in workers], [0, 0])

    def test_local_workers_resume_in_another_number(self) -> None:
        arguments = ("run", "job.toml", "--output=out", "--checkpoint-interval=100ms")
        for options, signal_number in (
            (["--workers=3"], signal.SIGKILL),
            (["--workers=2", "--resume"], signal.SIGINT),
        ):
            coordinator = self.start_spray(*arguments, *options)
            coordinator.wait_for_log(r"checkpoint \d+ at")
            coordinator.send_signal(signal_number)
            self.assertIn(coordinator.wait_for_exit(), (3, -signal.SIGKILL))
        coordinator = self.start_spray(*arguments, "--resume")
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 2)

    def test_a_return_with_an_empty_state_directory(self) -> None:
        self.cut_power_after_checkpoint()
        shutil.rmtree(self.directory / "state1")
        self.assert_resumes_from_checkpoint()

    def test_a_return_with_a_stale_state_directory(self) -> None:
        self.cut_power_after_checkpoint(stale_copy_index=1)
        shutil.rmtree(self.directory / "state1")
        (self.directory / "stale").rename(self.directory / "state1")
        self.assert_resumes_from_checkpoint()

    def test_a_return_with_a_corrupt_state_directory(self) -> None:
        self.cut_power_after_checkpoint()
        self.corrupt_images("state1")
        self.assert_resumes_from_checkpoint()

    def test_rows_that_the_record_counts_are_missing(self) -> None:
        self.cut_power_after_checkpoint()
        self.write_file("out/writes.csv", "step")
        for path in self.directory.glob("state*/*-8000*.leaf"):  # The copies of the results.
            path.unlink()
        coordinator = self.resume_on_three_workers()
        coordinator.wait_for_log("starts at 0us")
        self.assert_undisturbed_results(coordinator, 0)
        self.assertIn("recomputing every step from time 0", coordinator.log)

    def test_damaged_rows_beside_the_workers_copies_of_the_results(self) -> None:
        self.cut_power_after_checkpoint()
        self.write_file("out/writes.csv", "step")
        self.assert_undisturbed_results(self.resume_on_three_workers(), 0)
        self.assertEqual(self.read_file("out/replaced-1/writes.csv"), "step")

    def test_every_copy_is_corrupt(self) -> None:
        self.cut_power_after_checkpoint()
        self.corrupt_images("state*")
        coordinator = self.resume_on_three_workers()
        coordinator.wait_for_log("found no intact image")
        coordinator.wait_for_log("starts at 0us")
        self.assert_undisturbed_results(coordinator, 2)

    def test_the_coordinators_disk_fills_up(self) -> None:
        coordinator = self.start_coordinator(2, max_file_blocks=3000)
        workers = self.start_workers(2)
        coordinator.wait_for_log("File too large")
        self.assertEqual([process.wait_for_exit() for process in (coordinator, *workers)], [3] * 3)
        self.assert_undisturbed_results(self.resume_on_three_workers(), 1)
