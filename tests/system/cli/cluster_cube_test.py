"""The routing of large clusters under failures: three hops, an incomplete cube, and detours."""

import shutil
import signal

from cli_testing import SMALL_SCENARIO
from cluster_testing import RESUMED_EPOCH, ClusterTestCase, SprayProcess

CHECKPOINT = r"checkpoint \d+ at .* copies: 2"

# 16 leaves. With 14 owners the cube is 3 x 3 x 2, and 4 of its ranks are missing.
WORKER_COUNT = 14
CUBE_SCENARIO = SMALL_SCENARIO.replace("nics_per_leaf = 4", "nics_per_leaf = 1\nspines = 2") + (
    "\n[job]\nsteps = 120\n"
)


class SlowCubeTest(ClusterTestCase):
    def start_cube_coordinator(self, *options: str) -> SprayProcess:
        self.write_file("job.toml", CUBE_SCENARIO)
        return self.start_coordinator(WORKER_COUNT, "--routing=cube", *options)

    def test_two_machines_are_destroyed_in_turn(self) -> None:
        coordinator = self.start_cube_coordinator()
        workers = self.start_workers(WORKER_COUNT)
        coordinator.wait_for_log(r"14 owners, 0 spares, cube routing \(3 x 3 x 2\)")
        for index in (4, 9):
            coordinator.wait_for_log(CHECKPOINT)
            workers[index].kill_process()
            shutil.rmtree(self.directory / f"state{index}")
            coordinator.wait_for_log(RESUMED_EPOCH + ".* cube routing")
        self.assert_undisturbed_results(coordinator, 2)

    def test_a_paused_owner_wakes_up_late(self) -> None:
        coordinator = self.start_cube_coordinator("--worker-timeout=2s")
        workers = self.start_workers(WORKER_COUNT)
        coordinator.wait_for_log(CHECKPOINT)
        workers[5].send_signal(signal.SIGSTOP)
        coordinator.wait_for_log("is lost: no answer")
        coordinator.wait_for_log(RESUMED_EPOCH + ".* cube routing")
        workers[5].send_signal(signal.SIGCONT)
        self.assert_undisturbed_results(coordinator, 1)

    def test_a_one_way_cut_between_owners(self) -> None:
        coordinator = self.start_cube_coordinator("--worker-timeout=2s")
        last_index = WORKER_COUNT - 1
        self.start_workers(last_index)
        self.wait_for_status(f"workers: {last_index}")  # The last rank only accepts connections.
        port = self.reserve_port()
        proxy = self.start_proxy(("127.0.0.2", port), port)
        self.start_worker(last_index, f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2")
        coordinator.wait_for_log(CHECKPOINT)
        proxy.drops_replies = True
        coordinator.wait_for_log(f"worker {last_index} .* is quarantined")
        self.assert_undisturbed_results(coordinator, 1)

    def test_the_owners_outlive_a_killed_coordinator(self) -> None:
        coordinator = self.start_cube_coordinator()
        self.start_workers(WORKER_COUNT)
        coordinator.wait_for_log(CHECKPOINT)
        coordinator.kill_process()
        coordinator = self.start_cube_coordinator("--resume")
        coordinator.wait_for_log(RESUMED_EPOCH + ".* cube routing")
        self.assert_undisturbed_results(coordinator, 1)
