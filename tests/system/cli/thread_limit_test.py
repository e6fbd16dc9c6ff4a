"""Commands on a system that refuses a new thread. Sanitizers need more address space than this."""

import re
import shutil
import socket
import unittest

from cli_testing import PROGRAM, CliTestCase, run_program
from cluster_testing import SECRET, ClusterTestCase, SprayProcess

# Each thread's stack takes 1 GiB of the address space.
LAUNCHER = ("prlimit", f"--stack={1 << 30}", f"--as={7 << 29}")


class SlowThreadLimitTest(CliTestCase):
    def test_a_run_that_cannot_start_its_threads_fails(self) -> None:
        command = [*LAUNCHER, PROGRAM, "run", "job.toml", "--output=out", "--threads=16"]

        result = run_program([*command, "--set=fabric.hosts=64"], self.directory)

        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertRegex(result.stderr, r"cannot start thread \d+ of 16.*--threads")

    def test_a_worker_needs_no_thread_to_connect_to_a_numeric_address(self) -> None:
        launcher = (*LAUNCHER[:-1], f"--as={5 << 29}")  # For its network and disk threads.
        with socket.socket() as holder:
            holder.bind(("127.0.0.1", 0))
            options = (f"--join=127.0.0.1:{holder.getsockname()[1]}", "--join-timeout=1ms")

            result = run_program(
                [*launcher, PROGRAM, "worker", "--state-dir=state", *options], self.directory
            )

        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertIn("refused", result.stderr)

    def test_no_failed_allocation_aborts_the_program(self) -> None:
        for size in range(512 << 10, 3 << 20, 64 << 10):
            command = ["prlimit", f"--data={size}", PROGRAM, "check", "job.toml"]

            result = run_program(command, self.directory)

            self.assertNotIn("terminate called", result.stderr, size)


class SlowSweepThreadLimitTest(ClusterTestCase):
    def start_sweep(self, max_thread_count: int) -> SprayProcess:
        """Beside its main thread, the coordinator needs one thread and two for each run."""
        command = [*LAUNCHER[:-1], f"--as={(max_thread_count << 30) + (7 << 27)}", PROGRAM, "sweep"]
        command += ["job.toml", "--output=out", "--seeds=1-4", "--set=job.steps=1"]
        command += [f"--listen={self.address}", "--expect-workers=3"]
        coordinator = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(coordinator.kill_process)
        self.start_workers(3)
        return coordinator

    def test_a_sweep_finishes_with_the_threads_of_one_run(self) -> None:
        coordinator = self.start_sweep(3)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assertIn("starting fewer runs at once", coordinator.log)
        self.assertEqual([row["status"] for row in self.read_rows("out/sweep.csv")], ["ok"] * 4)

    def test_a_sweep_stops_without_the_threads_of_one_run(self) -> None:
        coordinator = self.start_sweep(2)

        self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)
        self.assertRegex(coordinator.log, "cannot start the network thread.*--resume")


class RefusedThreadTestCase(CliTestCase):
    def check_sweep(self, call_number: int, *options: str) -> None:
        """The main thread's clone3 call `call_number` fails."""
        tracer = ["strace", "-otrace", "-eclone3", "-EASAN_OPTIONS=detect_leaks=0"]
        tracer.append(f"--inject=clone3:error=EAGAIN:when={call_number}")
        command = [*tracer, PROGRAM, "sweep", "job.toml", "--output=out", "--seeds=1-4", *options]

        result = run_program(command, self.directory)

        if not any(
            "CLONE_THREAD" in line and "INJECTED" in line
            for line in self.read_file("trace").splitlines()
        ):
            self.skipTest(f"clone3 call {call_number} creates no thread")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual([row["status"] for row in self.read_rows("out/sweep.csv")], ["ok"] * 4)


@unittest.skipUnless(shutil.which("strace"), "strace is not installed")
class SlowRefusedThreadTest(RefusedThreadTestCase):
    def test_a_sweep_without_workers_continues_with_fewer_threads(self) -> None:
        self.check_sweep(2, "--threads=2")

    def test_a_sweep_on_workers_starts_the_run_later(self) -> None:
        self.check_sweep(3, "--workers=2", "--threads=1")


class SlowPipelineLimitTest(ClusterTestCase):
    def start_limited_workers(self, *limits: str) -> list[SprayProcess]:
        workers = []
        for index in range(2):
            command = ["prlimit", *limits, PROGRAM, "worker", f"--join={self.address}"]
            command += ["--threads=4", f"--state-dir=state{index}"]
            # Each further arena would take address space from the stacks.
            workers.append(
                SprayProcess(["env", "MALLOC_ARENA_MAX=1", *command], self.directory, SECRET)
            )
            self.addCleanup(workers[-1].kill_process)
        return workers

    def test_workers_finish_without_the_threads_of_a_pipeline(self) -> None:
        scenario = self.read_file("job.toml").replace("steps = 250", "steps = 20")
        self.write_file("job.toml", re.sub(r"hosts = \d+", "hosts = 32", scenario, count=1))
        coordinator = self.start_coordinator(2, "--pipelining=on", "--use-all-workers")
        workers = self.start_limited_workers(LAUNCHER[1], f"--as={(9 << 30) + (7 << 27)}")

        self.assertEqual([worker.wait_for_exit() for worker in workers], [0, 0], workers[0].log)
        self.assert_undisturbed_results(coordinator, 0)

    def test_workers_that_cannot_share_memory_try_pipelining(self) -> None:
        coordinator = self.start_coordinator(2, "--use-all-workers", checkpoint_interval="1h")
        self.start_limited_workers(f"--as={1 << 40}")

        self.assert_undisturbed_results(coordinator, 0)
        self.assertRegex(self.run_spray("status", "out"), r"rounds, [1-9]\d* pipelined")
