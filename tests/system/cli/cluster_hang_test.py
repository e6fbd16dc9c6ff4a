"""A worker whose simulation thread hangs, while its keepalives continue, starts over."""

import os
import signal
from pathlib import Path

from cli_testing import wait_until
from cluster_testing import ENDLESS_OPTIONS, RESUMED_EPOCH, ClusterTestCase, SprayProcess

SHORT_TIMEOUT = "--worker-timeout=600ms"
RESTART = r"blocked for ([\d.]+) s; restarting worker process (\d+)"


def is_running(process_id: str) -> bool:
    try:
        return "(zombie)" not in Path(f"/proc/{process_id}/status").read_text()
    except OSError:
        return False


class SlowHangTest(ClusterTestCase):
    def hang_disk(self, state_directory: str) -> None:
        """Makes each image a FIFO, so that the thread that restores it blocks in open(2)."""
        self.images = {
            path: path.read_bytes() for path in (self.directory / state_directory).glob("*.leaf")
        }
        for path in self.images:
            path.unlink()
            os.mkfifo(path)

    def repair_disk(self) -> None:
        for path, contents in self.images.items():
            path.with_name("repaired").write_bytes(contents)
            path.with_name("repaired").replace(path)

    def start_local_run(self, *options: str) -> SprayProcess:
        arguments = ("run", "job.toml", "--output=out", "--workers=1", "--threads=2")
        options = ("--checkpoint-interval=100ms", SHORT_TIMEOUT, *ENDLESS_OPTIONS, *options)
        return self.start_spray(*arguments, *options)

    def resume_local_run_on_hung_disk(self) -> SprayProcess:
        coordinator = self.start_local_run()
        coordinator.wait_for_log("checkpoint 1 at")
        coordinator.send_signal(signal.SIGINT)
        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.hang_disk("out/.cluster/state")
        return self.start_local_run("--resume")

    def test_the_only_worker_restarts_with_twice_the_limit_each_time(self) -> None:
        coordinator = self.resume_local_run_on_hung_disk()

        self.assertEqual([coordinator.wait_for_log(RESTART)[1] for _ in range(2)], ["1.2", "2.4"])
        self.repair_disk()

        self.assert_undisturbed_steps(coordinator, 3)
        self.assertNotIn("starts at 0us", coordinator.log)

    def test_a_restarted_local_worker_still_ends_with_its_coordinator(self) -> None:
        coordinator = self.resume_local_run_on_hung_disk()
        process_id = coordinator.wait_for_log(RESTART)[2]
        coordinator.wait_for_log("has joined")

        coordinator.send_signal(signal.SIGKILL)

        wait_until(lambda: not is_running(process_id))

    def test_a_worker_that_waits_for_a_hung_one_does_not_restart(self) -> None:
        # Each of two disks holds every image, so each worker restores from its own.
        coordinator = self.start_coordinator(2, SHORT_TIMEOUT)
        workers = self.start_workers(2)
        coordinator.wait_for_log(r"checkpoint \d+ at .* copies: 2")
        for process in (coordinator, *workers):
            process.kill_process()
        self.hang_disk("state1")
        workers = self.start_workers(2)
        coordinator = self.start_coordinator(2, SHORT_TIMEOUT, "--resume")

        workers[1].wait_for_log(RESTART)
        self.repair_disk()

        coordinator.wait_for_log("is lost")
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 2)
        self.assertEqual([worker.wait_for_exit() for worker in workers], [0, 0])
        self.assertNotRegex(workers[0].log, RESTART)
