"""Unmodified Open MPI on the provider, between network namespaces, while faults are injected."""

import os
import re
import select
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from host_pair import can_create_namespaces
from mpi_job import create_hosts, start_job

BUILD_DIRECTORY = Path(os.environ["SPRAY_BUILD_DIRECTORY"])
SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
PROGRAM = str(BUILD_DIRECTORY / "bin" / "spray")
TIMEOUT = 300
STOP_TIMEOUT = 20
FAILED_PEER_TIMEOUT = 30  # Six times the SPRAY_TIMEOUT_MS of SlowFailedPeerTest.
FAILURE_MESSAGE = "spray: error: an operation has failed"
HAN_OPTIONS = ("--mca", "coll_han_priority", "100")  # Open MPI 5 selects han by default.


class Program:
    """A process whose output and exit are awaited until TIMEOUT after its start."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process
        self._deadline = time.monotonic() + TIMEOUT
        self._output = b""  # The part that has not been returned.

    def _read_output(self) -> bool:
        """Returns False at the end of the output."""
        assert self.process.stdout is not None
        timeout = self._deadline - time.monotonic()
        if timeout <= 0 or not select.select([self.process.stdout], [], [], timeout)[0]:
            raise AssertionError(f"{self.process.args!r} exceeds {TIMEOUT} s: {self._output!r}")
        chunk = os.read(self.process.stdout.fileno(), 1 << 16)
        self._output += chunk
        return bool(chunk)

    def wait_for_line(self, prefix: str) -> str:
        pattern = re.compile(b"^" + re.escape(prefix.encode()) + b".*\n", re.MULTILINE)
        while not (match := pattern.search(self._output)):
            if not self._read_output():
                raise AssertionError(f"no line starts with {prefix!r}: {self._output!r}")
        self._output = self._output[match.end() :]
        return match[0].decode()

    def wait_for_exit(self) -> str:
        """Returns the rest of the output."""
        while self._read_output():
            pass
        self.process.wait(STOP_TIMEOUT)
        return self._output.decode(errors="replace")

    def stop_process(self) -> None:
        self.process.terminate()  # Unlike SIGKILL, this lets mpirun end its ranks.
        try:
            self.process.wait(STOP_TIMEOUT)
        finally:
            self.process.kill()


@unittest.skipUnless(can_create_namespaces(), "needs root, namespaces, ethtool, ip and nft")
class MpiTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.hosts = self.enterContext(create_hosts(4, plane_count=4, has_offload=False))
        self.cluster_address = f"{self.hosts[0].get_address()}:7000"
        self.variables = {"SPRAY_TIMEOUT_MS": "30000", "SPRAY_TOKEN": "test-secret"}

    def add_program(self, process: subprocess.Popen[str]) -> Program:
        program = Program(process)
        self.addCleanup(program.stop_process)
        return program

    def start_ranks(self, provider: str, *command: str) -> Program:
        command = ("--mca", "mpi_yield_when_idle", "1", *command)
        job = start_job(self.hosts, provider, BUILD_DIRECTORY, command, self.variables)
        return self.add_program(job)

    def start_spray(self, *arguments: str) -> Program:
        process = self.hosts[0].start_program(PROGRAM, *arguments, variables=self.variables)
        return self.add_program(process)

    def wait_for_success(self, program: Program) -> str:
        output = program.wait_for_exit()
        self.assertEqual(program.process.returncode, 0, output)
        return output

    def start_cluster(self, *options: str) -> Program:
        cluster = self.start_spray(
            *("serve", str(SOURCE_DIRECTORY / "scenarios/serve.toml"), "--threads=1"),
            *(f"--listen={self.cluster_address}", "--worker-timeout=60s", *options),
        )
        cluster.wait_for_line("SPRAY_CLUSTER=")
        self.variables["SPRAY_CLUSTER"] = self.cluster_address
        return cluster

    def fail_simulated_plane(self) -> None:
        fault = ("target=plane", "plane=3", "kind=down", "silent=true")
        self.wait_for_success(self.start_spray("inject", self.cluster_address, *fault))
        status = self.wait_for_success(self.start_spray("status", self.cluster_address))
        self.assertIn(f"attached clients: {len(self.hosts)}\n", status)

    def add_udp_loss(self) -> None:
        for host in self.hosts:
            host.add_filter_rule("meta l4proto udp numgen random mod 100 < 2 counter drop")

    def fail_udp_plane(self) -> None:
        for host in self.hosts:
            host.add_filter_rule("iifname plane2 counter drop")

    def check_every_rule_has_dropped(self) -> None:
        for host in self.hosts:
            self.assertNotIn("packets 0 ", host.run_tool("nft list table ip faults"))


class SlowCollectiveTest(MpiTestCase):
    def check_collectives(self, inject_fault: Callable[[], None]) -> None:
        stop_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "stop"
        job = self.start_ranks("spray", str(BUILD_DIRECTORY / "bin/mpi_check"), str(stop_file))
        job.wait_for_line("round 1 is correct")
        inject_fault()
        stop_file.touch()
        self.wait_for_success(job)

    def test_udp_with_loss_while_a_plane_fails(self) -> None:
        self.add_udp_loss()
        self.check_collectives(self.fail_udp_plane)
        self.check_every_rule_has_dropped()

    def test_simulated_cluster_while_a_plane_fails(self) -> None:
        self.start_cluster()
        self.check_collectives(self.fail_simulated_plane)


class SlowLostSendTest(MpiTestCase):
    """A rollback fails every rank's send, and no rank is waiting for that send's request."""

    def check_job_ends_with_error(self, operation: str, expected_error: str) -> None:
        self.variables.setdefault("SPRAY_ON_PEER_FAILURE", "report")
        cluster = self.start_cluster("--workers=2")
        start_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "start"
        program = str(BUILD_DIRECTORY / "bin/mpi_lost_send")
        job = self.start_ranks("spray", program, operation, str(start_file))
        for _ in self.hosts:
            job.wait_for_line("connected")
        command = ["pgrep", "--newest", f"--parent={cluster.process.pid}"]
        worker_id = int(subprocess.check_output(command, timeout=TIMEOUT))
        os.kill(worker_id, signal.SIGSTOP)
        try:
            start_file.touch()
            for _ in self.hosts:
                job.wait_for_line("posted")
        finally:
            os.kill(worker_id, signal.SIGKILL)

        output = job.wait_for_exit()
        self.assertIn(expected_error, output)
        self.assertNotIn("Segmentation fault", output)
        self.assertNotEqual(job.process.returncode, 0)

    def test_probe_from_any_source(self) -> None:
        self.check_job_ends_with_error("probe", "Error returned by request error callback")

    def test_receive_from_any_source(self) -> None:
        self.check_job_ends_with_error("receive", "MPI_Recv has failed")

    def test_default_policy(self) -> None:
        self.variables["SPRAY_ON_PEER_FAILURE"] = ""
        self.check_job_ends_with_error("receive", FAILURE_MESSAGE)

    def test_injected_send(self) -> None:
        self.check_job_ends_with_error("inject", "fi_cq_read: Input/output error")


class PartitionTestCase(MpiTestCase):
    """Two hosts with two ranks each are partitioned before an MPI call."""

    def start_partitioned_job(self, operation: str, *options: str) -> Program:
        self.hosts = [host for host in self.hosts[:2] for _ in range(2)]
        start_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "start"
        program = str(BUILD_DIRECTORY / "bin/mpi_failed_peer")
        job = self.start_ranks("spray", *options, program, operation, str(start_file))
        for _ in self.hosts:
            job.wait_for_line("connected")
        for host in self.hosts[::2]:
            host.add_filter_rule("iifname != lo meta l4proto udp drop")
        start_file.touch()
        return job


class SlowFailedPeerTest(PartitionTestCase):
    """The partition outlasts the timeout. Open MPI would ignore the errors of most of these."""

    def check_job_ends_with_error(self, operation: str, *options: str) -> None:
        self.variables["SPRAY_TIMEOUT_MS"] = "5000"
        job = self.start_partitioned_job(operation, *options)
        self.assertNotEqual(job.process.wait(FAILED_PEER_TIMEOUT), 0)
        output = job.wait_for_exit()
        self.assertNotIn("wrong result", output)
        self.assertIn(FAILURE_MESSAGE, output)

    def test_all_gather_without_han(self) -> None:
        self.check_job_ends_with_error("gather", "--mca", "coll", "^han")

    def test_all_gather_with_han(self) -> None:
        self.check_job_ends_with_error("gather", *HAN_OPTIONS)

    def test_duplicate_communicator(self) -> None:
        self.check_job_ends_with_error("duplicate")

    def test_persistent_requests(self) -> None:
        self.check_job_ends_with_error("persistent")


class SlowOutageTest(PartitionTestCase):
    def test_outage_of_eight_seconds_with_default_settings(self) -> None:
        del self.variables["SPRAY_TIMEOUT_MS"]
        job = self.start_partitioned_job("gather", *HAN_OPTIONS)
        time.sleep(8)
        self.assertIsNone(job.process.poll())
        for host in self.hosts[::2]:
            host.run_tool("nft flush table ip faults")
        self.assertNotIn("wrong result", self.wait_for_success(job))


class SlowFinalizeTest(MpiTestCase):
    """Rank 0 gets no acknowledgement until rank 1 has closed, or for most of the timeout."""

    def wait_for_query(self) -> None:
        # The low bits of PacketHeader::kind, after the UDP header and the envelope. Probes (3)
        # replace the queries (2) in a long outage.
        self.hosts[1].add_filter_rule("meta l4proto udp @th,304,8 & 6 == 2 counter")
        deadline = time.monotonic() + TIMEOUT
        while "packets 0 " in self.hosts[1].run_tool("nft list table ip faults"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def setUp(self) -> None:
        super().setUp()
        del self.hosts[2:]
        self.variables["SPRAY_TIMEOUT_MS"] = "15000"
        start_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "start"
        program = str(BUILD_DIRECTORY / "bin/mpi_failed_peer")
        job = self.start_ranks("spray", program, "send", str(start_file))
        for _ in self.hosts:
            job.wait_for_line("connected")
        self.hosts[0].add_filter_rule("meta l4proto udp drop")
        start_file.touch()
        job.wait_for_line("received")
        self.wait_for_query()
        start_file.unlink()
        assert job.process.stdout is not None
        select.select([job.process.stdout], [], [], 10)
        self.hosts[0].run_tool("nft flush table ip faults")
        self.output = job.wait_for_exit()
        self.status = job.process.returncode

    def test_outage_after_the_last_message(self) -> None:
        self.assertEqual(self.status, 0, self.output)
