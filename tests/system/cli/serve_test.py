"""Runs unmodified programs against `spray serve`."""

import itertools
import os
import re
import signal
import subprocess
import threading
import time
import unittest
from pathlib import Path

from cli_testing import PROGRAM, SMALL_FABRIC, CliTestCase, wait_until

BINARY_DIRECTORY = Path(PROGRAM).parent
PROCESS_TIMEOUT_SECONDS = 600

# Every NIC also carries this traffic, which must not notice the clients' errors.
BACKGROUND_SCENARIO = (
    SMALL_FABRIC
    + """
[job]
steps = 60000
step_period = "1ms"

[[traffic]]
pattern = "permutation"
size = "64KiB"
"""
)


def kill_process_group(process: "subprocess.Popen[str]") -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)


class ServeTestCase(CliTestCase):
    def limit_lifetime(self, process: "subprocess.Popen[str]") -> None:
        """Ends every wait for `process`, at the end of the test or after a timeout."""
        timer = threading.Timer(PROCESS_TIMEOUT_SECONDS, kill_process_group, [process])
        timer.start()
        self.addCleanup(kill_process_group, process)
        self.addCleanup(timer.cancel)

    def start_cluster(
        self, *options: str, scenario: str = BACKGROUND_SCENARIO
    ) -> "subprocess.Popen[str]":
        """Sets `self.address`."""
        self.write_file("job.toml", scenario)
        process = self.enterContext(
            subprocess.Popen(
                [PROGRAM, "serve", "job.toml", "--threads=1", *options],
                cwd=self.directory,
                stdout=subprocess.PIPE,
                process_group=0,
                text=True,
            )
        )
        self.limit_lifetime(process)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        assert process.stdout is not None
        self.address = process.stdout.readline().strip().removeprefix("SPRAY_CLUSTER=")
        return process

    def start_client(self, name: str, *arguments: str, token: str = "") -> "subprocess.Popen[str]":
        process = self.enterContext(
            subprocess.Popen(
                [BINARY_DIRECTORY / name, *arguments],
                env={**os.environ, "SPRAY_CLUSTER": self.address, "SPRAY_TOKEN": token},
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                process_group=0,
                text=True,
            )
        )
        self.limit_lifetime(process)
        return process

    def query_count(self, label: str) -> int:
        match = re.search(rf"{label}: (\d+)", self.run_spray("status", self.address))
        assert match is not None
        return int(match[1])

    def finish_client(self, process: "subprocess.Popen[str]", expected_status: int = 0) -> str:
        output = process.communicate()[0]
        self.assertEqual(process.returncode, expected_status, output)
        return output


class SlowEarlySignalTest(ServeTestCase):
    """The prefix keeps this from ThreadSanitizer, which can drop such a signal."""

    def test_sigterm_directly_after_the_address_gives_status_0(self) -> None:
        cluster = self.start_cluster()
        cluster.terminate()
        self.assertEqual(cluster.wait(), 0)


class ServeTest(ServeTestCase):
    def test_meets_api_contract_beside_background_traffic(self) -> None:
        cluster = self.start_cluster("--workers=2", "--output=results")
        self.assertIn("PASSED", self.finish_client(self.start_client("api_test")))

        cluster.terminate()
        self.assertEqual(cluster.wait(), 0)
        writes = self.read_summary("results")["writes"]
        self.assertGreater(writes["ok"], 0)
        self.assertEqual(writes["failed"], 0)

    @unittest.skipUnless((BINARY_DIRECTORY / "provider_test").exists(), "needs libfabric")
    def test_runs_libfabric_provider(self) -> None:
        self.start_cluster()
        client = self.start_client("provider_test", "--gtest_filter=-*Slow*")
        self.assertIn("PASSED", self.finish_client(client))

    def test_all_reduce_survives_injected_plane_failure(self) -> None:
        # The pause below lasts for two commands, and must not count as the clients' crash.
        cluster = self.start_cluster("--workers=3", "--output=results", "--worker-timeout=200s")
        client = self.start_client("ring_all_reduce", "16", "16384", "40")
        while "attached clients: 16\n" not in self.run_spray("status", "results"):
            self.assertIsNone(client.poll())
            time.sleep(0.01)
        # The clients are paused, so that they cannot finish before the fault starts.
        os.killpg(client.pid, signal.SIGSTOP)
        try:
            fault = ("target=plane", "plane=1", "kind=down", "silent=true")
            self.run_spray("inject", self.address, *fault)
            self.assertIn("attached clients: 16\n", self.run_spray("status", self.address))
        finally:
            os.killpg(client.pid, signal.SIGCONT)

        self.assertIn("every sum is correct", self.finish_client(client))
        self.assertIsNone(cluster.poll())

    def test_steps_stay_in_order_after_rollback(self) -> None:
        # Steps run back to back, so the client's writes delay them. The rollback omits them.
        scenario = BACKGROUND_SCENARIO.replace('"1ms"', '"1us"').replace("64KiB", "4MiB")
        cluster = self.start_cluster(
            "--workers=2", "--output=results", "--checkpoint-interval=0s", scenario=scenario
        )
        self.finish_client(self.start_client("spray", "perf", "--size=4MiB", "--iterations=8"))
        worker_ids = re.findall(r"pid (\d+)", self.run_spray("status", self.address))
        os.kill(int(worker_ids[1]), signal.SIGKILL)
        wait_until(lambda: self.query_count("restarts") == 1)
        step_count = self.query_count("finished steps")
        wait_until(lambda: self.query_count("finished steps") > step_count)
        cluster.terminate()
        self.assertEqual(cluster.wait(), 0)

        steps = self.read_summary("results")["steps"]
        for step, next_step in zip(steps, steps[1:]):
            self.assertGreaterEqual(next_step["start_ns"], step["start_ns"] + step["slowest_ns"])

    def test_run_does_not_resume_a_served_directory(self) -> None:
        arguments = ("run", "job.toml", "--output=out", "--threads=1")
        scenario = BACKGROUND_SCENARIO.replace("60000", "3")
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            cluster = self.start_cluster("--output=out", "--overwrite", scenario=scenario)
            if signal_number != signal.SIGKILL:
                # ThreadSanitizer can drop a signal that arrives before the program's first wait.
                self.run_spray("status", self.address)
            os.killpg(cluster.pid, signal_number)
            cluster.wait()
            expected_rows = self.read_file("out/writes.csv")

            error = self.run_spray(*arguments, "--resume", expected_status=2)

            self.assertIn("spray serve wrote it", error)
            self.assertEqual(self.read_file("out/writes.csv"), expected_rows)
        self.run_spray(*arguments, "--overwrite")
        self.assertIn("finished already", self.run_spray(*arguments, "--resume"))

    def test_perf_measures_simulated_time(self) -> None:
        self.start_cluster()
        output = self.finish_client(
            self.start_client("spray", "perf", "--size=4MiB", "--iterations=8", "--verify")
        )
        self.assertIn("verified every byte", output)
        row = re.search(r"4194304 +8 +\S+ +(\S+)", output)
        assert row is not None, output
        self.assertLess(float(row[1]) * 2**20, 2 * 100e9 / 8)

    def test_all_reduce_measures_no_wall_time(self) -> None:
        cluster = self.start_cluster("--workers=2", scenario=SMALL_FABRIC)
        rank_count, element_count = 8, 200_000
        client = self.start_client("ring_all_reduce", str(rank_count), str(element_count), "1")
        # The simulator and the ranks lose their processors in turn.
        for process in itertools.cycle((cluster, client)):
            if client.poll() is not None:
                break
            os.killpg(process.pid, signal.SIGSTOP)
            time.sleep(0.15)
            os.killpg(process.pid, signal.SIGCONT)
            time.sleep(0.02)

        match = re.search(r"fastest iteration (\S+) us", self.finish_client(client))
        assert match is not None
        chunk_size = 8 * element_count / rank_count
        wire_time_us = 2 * (rank_count - 1) * chunk_size / (2 * 100e3 / 8)
        self.assertGreater(float(match[1]), wire_time_us)
        self.assertLess(float(match[1]), 3 * wire_time_us)

    def test_requires_secret(self) -> None:
        self.assertIn(
            "requires SPRAY_TOKEN",
            self.run_spray("serve", "job.toml", "--listen=0.0.0.0:0", expected_status=2),
        )
        self.write_file("token", "right")
        self.start_cluster("--token-file=token")
        arguments = ("ring_all_reduce", "2", "64", "1")
        self.assertIn(
            "different secret",
            self.finish_client(self.start_client(*arguments, token="wrong"), expected_status=1),
        )
        self.finish_client(self.start_client(*arguments, token="right"))
