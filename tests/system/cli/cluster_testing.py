"""Coordinators and workers as processes that a test can watch, stop and cut off."""

import contextlib
import io
import math
import os
import re
import select
import signal
import socket
import subprocess
import threading
from collections import Counter
from pathlib import Path
from typing import Any
from unittest import mock

from cli_testing import PROGRAM, SMALL_SCENARIO, CliTestCase, run_program, wait_until

# Long enough for several checkpoints and failures; each step lasts a few milliseconds.
LONG_SCENARIO = SMALL_SCENARIO + "\n[job]\nsteps = 250\n"
# One worker finishes LONG_SCENARIO in less than a second. This many steps outlast every wait.
ENDLESS_OPTIONS = ("--set=job.steps=100000", "--set=output.writes=1.0")

SECRET = "test-secret-5f0c1d"
WAIT_TIMEOUT_SECONDS = 240.0
ENDED_STAGE = 2
RESUMED_EPOCH = r"epoch \d+ starts at (?!0us)"


def read_record_stage(path: Path) -> int:
    """See ReplicatedRecord::visit_state."""
    stream = io.BytesIO(path.read_bytes()[20 + 40 :])  # The header, key, version and checksum.

    def read_count() -> int:
        return int.from_bytes(stream.read(8), "little")

    stream.read(read_count())
    stream.read(8 * read_count() + 4)
    for _ in range(read_count()):
        stream.read(read_count())
    stream.read(8)
    stream.read(read_count())
    return stream.read(1)[0]


def remove_injection_comment(scenario_text: str) -> str:
    """Only an unfinished run with injected faults has it."""
    pattern = r"# Unfinished run \w{16} of scenario \w{16}: the last [1-9]\d* faults are injected\.\n"
    return re.sub(pattern, "", scenario_text, count=1)


class SprayProcess:
    """A running spray command, with its standard error collected."""

    def __init__(self, command: list[str], directory: Path, secret: str) -> None:
        self.process = subprocess.Popen(
            command,
            cwd=directory,
            env={**os.environ, "SPRAY_TOKEN": secret},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            # The kernel sends SIGHUP to a newly orphaned process group that has a stopped member.
            process_group=0,
        )
        self.log = ""
        self._sent_signals: set[int] = set()
        self._search_offset = 0
        self._has_log_ended = False
        self._condition = threading.Condition()
        self._reader = threading.Thread(target=self._read_log, daemon=True)
        self._reader.start()

    def _read_log(self) -> None:
        assert self.process.stderr is not None
        with self.process.stderr:
            for line in self.process.stderr:
                with self._condition:
                    self.log += line
                    self._condition.notify_all()
        with self._condition:
            self._has_log_ended = True
            self._condition.notify_all()

    def wait_for_log(self, pattern: str) -> re.Match[str]:
        """Returns the first match of `pattern` after the one that the last call returned."""
        expression = re.compile(pattern)
        with self._condition:
            self._condition.wait_for(
                lambda: self._has_log_ended or expression.search(self.log, self._search_offset),
                WAIT_TIMEOUT_SECONDS,
            )
            match = expression.search(self.log, self._search_offset)
        if match is None:
            raise AssertionError(f"no match for {pattern!r} in:\n{self.log}")
        self._search_offset = match.end()
        return match

    def wait_for_exit(self) -> int:
        """Fails if the process has died of a signal that send_signal did not send."""
        status = self.process.wait(WAIT_TIMEOUT_SECONDS)
        self._reader.join(WAIT_TIMEOUT_SECONDS)
        if self._reader.is_alive():
            raise AssertionError(f"a child outlives the process and holds its log:\n{self.log}")
        if status < 0 and -status not in self._sent_signals:
            raise AssertionError(f"the process died of signal {-status}:\n{self.log}")
        return status

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.process.poll() is None:
            self._sent_signals.add(signal_number)
            self.process.send_signal(signal_number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()


class TcpProxy:
    """Forwards connections from `address` to `target`, and can discard either direction."""

    def __init__(self, address: tuple[str, int], target: tuple[str, int]) -> None:
        self.drops_requests = False
        self.drops_replies = False
        self.max_request_size = math.inf  # Of each connection: its later bytes are discarded.
        self.request_truncated = threading.Event()
        self.forwarded_bytes = bytearray()
        self._request_sizes: Counter[socket.socket] = Counter()
        self.target = target  # Of later connections.
        self._listener = socket.create_server(address)
        self._is_closed = False
        self.port: int = self._listener.getsockname()[1]
        self._thread = threading.Thread(target=self._forward_connections)
        self._thread.start()

    def _forward_connections(self) -> None:
        peers: dict[socket.socket, socket.socket] = {}
        clients: set[socket.socket] = set()
        while not self._is_closed:
            for source in select.select([self._listener, *peers], [], [], 0.05)[0]:
                if source is self._listener:
                    self._accept_connection(peers, clients)
                elif source in peers:
                    self._forward_bytes(source, source in clients, peers)
        for connection in [self._listener, *peers]:
            connection.close()

    def _accept_connection(
        self, peers: dict[socket.socket, socket.socket], clients: set[socket.socket]
    ) -> None:
        client = self._listener.accept()[0]
        try:
            server = socket.create_connection(self.target, WAIT_TIMEOUT_SECONDS)
        except OSError:
            client.close()
            return
        for connection in (client, server):
            connection.settimeout(WAIT_TIMEOUT_SECONDS)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        peers.update({client: server, server: client})
        clients.add(client)

    def _forward_bytes(
        self, source: socket.socket, is_request: bool, peers: dict[socket.socket, socket.socket]
    ) -> None:
        data = b""
        with contextlib.suppress(OSError):
            data = source.recv(1 << 16)
            self._request_sizes[source] += len(data) if is_request else 0
            excess_size = int(max(self._request_sizes[source] - self.max_request_size, 0))
            is_dropped = self.drops_requests if is_request else self.drops_replies
            if not is_dropped:
                prefix = data[: max(len(data) - excess_size, 0)]
                self.forwarded_bytes += prefix
                peers[source].sendall(prefix)
            if excess_size != 0:
                self.request_truncated.set()
        if not data:
            destination = peers.pop(source)
            del peers[destination]
            source.close()
            destination.close()

    def close_proxy(self) -> None:
        self._is_closed = True
        self._thread.join()


class ClusterTestCase(CliTestCase):
    """Runs LONG_SCENARIO into the directory "out", on workers with a state directory each."""

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", LONG_SCENARIO)
        self.write_file("token", SECRET + "\r\n")
        self.port = self.reserve_port()
        self.address = f"127.0.0.1:{self.port}"

    def reserve_port(self) -> int:
        """Keeps the port from other programs on every local address, without listening.

        spray and a proxy on another address bind it too, with SO_REUSEADDR.
        """
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("0.0.0.0", 0))
        return int(holder.getsockname()[1])

    def start_spray(
        self, *arguments: str, secret: str = SECRET, max_file_blocks: int | None = None
    ) -> SprayProcess:
        """A write beyond `max_file_blocks` of 512 bytes fails, as on a full disk."""
        command = [PROGRAM, *arguments]
        if max_file_blocks is not None:
            script = f'trap "" XFSZ; ulimit -f {max_file_blocks}; exec "$@"'
            command = ["sh", "-c", script, "sh", *command]
        process = SprayProcess(command, self.directory, secret)
        self.addCleanup(process.kill_process)
        return process

    def start_coordinator(
        self,
        worker_count: int,
        *options: str,
        checkpoint_interval: str = "100ms",
        max_file_blocks: int | None = None,
    ) -> SprayProcess:
        coordinator = self.start_spray(
            *("run", "job.toml", "--output=out", f"--listen={self.address}", *options),
            f"--expect-workers={worker_count}",
            f"--checkpoint-interval={checkpoint_interval}",
            max_file_blocks=max_file_blocks,
        )
        coordinator.wait_for_log("listening at")
        return coordinator

    def start_worker(
        self, index: int, *options: str, join: str = "", max_file_blocks: int | None = None
    ) -> SprayProcess:
        return self.start_spray(
            *("worker", f"--join={join or self.address}", "--threads=1", *options),
            f"--state-dir=state{index}",
            max_file_blocks=max_file_blocks,
        )

    def start_workers(self, count: int) -> list[SprayProcess]:
        return [self.start_worker(index) for index in range(count)]

    def start_proxy(self, address: tuple[str, int], target_port: int) -> TcpProxy:
        proxy = TcpProxy(address, ("127.0.0.1", target_port))
        self.addCleanup(proxy.close_proxy)
        return proxy

    def assert_only_end_records(self, pattern: str = "state*") -> None:
        """Each state directory has at most one file: the small record of the run's end."""
        for directory in self.directory.glob(pattern):
            paths = list(directory.iterdir())
            self.assertIn([path.suffix for path in paths], ([], [".record"]))
            for path in paths:
                self.assertLess(path.stat().st_size, 1000)
                self.assertEqual(read_record_stage(path), ENDED_STAGE)

    def query_status(self) -> str:
        return self.run_spray("status", self.address, "--token-file=token")

    def query_step_count(self) -> int:
        status = self.run_spray("status", "out", "--token-file=token")
        return int(re.findall(r"finished steps: (\d+)", status)[0])

    def wait_for_status(self, text: str) -> None:
        wait_until(lambda: text in self.query_status())

    def assert_undisturbed_results(
        self, coordinator: SprayProcess, min_restart_count: int, scenario: str = "job.toml"
    ) -> None:
        """Waits for the run, and compares it with one of `scenario` in a single process."""
        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.compute_digest(scenario)
        self._compare_results(coordinator, min_restart_count, self.read_summary("last"))

    def assert_undisturbed_steps(
        self, coordinator: SprayProcess, min_restart_count: int, further_step_count: int = 250
    ) -> None:
        """Interrupts a run with ENDLESS_OPTIONS after `further_step_count` more steps.

        Compares it with a run in a single process, which a file size limit stops at the same step.
        """
        min_step_count = self.query_step_count() + further_step_count
        wait_until(lambda: self.query_step_count() >= min_step_count)
        coordinator.send_signal(signal.SIGINT)
        self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)
        max_file_size = (self.directory / "out/writes.csv").stat().st_size
        command = ["prlimit", f"--fsize={max_file_size}", PROGRAM, "run", "job.toml", "--threads=2"]
        result = run_program([*command, "--output=last", *ENDLESS_OPTIONS], self.directory)
        self.assertIn("last/writes.csv: File too large", result.stderr)
        expected_summary = self.read_summary("last")
        expected_summary["status"] = "interrupted"
        for promise in expected_summary["promises"][:2]:  # A failed run does not judge P1 and P2.
            promise.update(verdict="held", evidence=mock.ANY)
        self._compare_results(coordinator, min_restart_count, expected_summary)

    def _compare_results(
        self, coordinator: SprayProcess, min_restart_count: int, expected_summary: dict[str, Any]
    ) -> None:
        summary = self.read_summary("out")
        self.assertGreaterEqual(summary.pop("run")["restarts"], min_restart_count, coordinator.log)
        del expected_summary["run"]
        self.assertEqual(summary, expected_summary)
        for name in ("writes.csv", "throughput.csv", "suspects.csv"):
            self.assertTrue(self.read_file(f"out/{name}") == self.read_file(f"last/{name}"), name)
        text = self.read_file("out/scenario.toml")
        if summary["status"] != "finished":
            text = remove_injection_comment(text)
        self.assertTrue(text == self.read_file("last/scenario.toml"), "scenario.toml")
