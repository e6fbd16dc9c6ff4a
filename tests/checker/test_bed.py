"""The processes of one check, and the packet filter of its network namespace."""

import os
import random
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

# Only a hang reaches it; no check depends on speed.
HANG_TIMEOUT_SECONDS = 200.0
EPOCH_PATTERN = r"epoch \d+ starts"


class Violation(Exception):
    """The message starts with the number of a promise in tests/README.md."""


def wait_until(condition: Callable[[], object], failure: str, interval: float = 0.005) -> None:
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise Violation(f"{failure} within {HANG_TIMEOUT_SECONDS} s")
        time.sleep(interval)


class Program(subprocess.Popen[bytes]):
    """A process whose waits have a deadline, and which records the signals that it was sent."""

    def __init__(self, command: list[str | Path], **options: Any) -> None:
        super().__init__(command, **options)
        self._sent_signals: set[int] = set()

    def send_signal(self, signal_number: int) -> None:
        if self.poll() is None:
            self._sent_signals.add(signal_number)
            super().send_signal(signal_number)

    def wait(self, timeout: float | None = None) -> int:
        if timeout is not None:
            return super().wait(timeout)
        try:
            return super().wait(HANG_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            raise Violation(f"16: {error}") from None

    def check_exit_status(self) -> None:
        status = self.wait()
        if status < 0 and -status not in self._sent_signals:
            raise Violation(f"16: {self.args!r} died of signal {-status}, which no check sent")


class TestBed:
    def __init__(self, binary_directory: Path, directory: Path, seed: int, has_filter: bool):
        self.binary_directory = binary_directory
        self.directory = directory
        self.seed = seed
        self.random = random.Random(seed)
        self.has_filter = has_filter
        self.processes: list[Program] = []
        self._secret = os.urandom(16).hex()

    def start_program(
        self,
        log_name: str,
        *command: str,
        variables: Mapping[str, str] | None = None,
        has_pipes: bool = False,
    ) -> subprocess.Popen[bytes]:
        environment = {key: value for key, value in os.environ.items() if "SPRAY_" not in key}
        with (self.directory / f"{log_name}.log").open("ab") as log:
            process = Program(
                [self.binary_directory / command[0], *command[1:]],
                cwd=self.directory,
                env={**environment, "SPRAY_TOKEN": self._secret, **(variables or {})},
                stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if has_pipes else log,
                stderr=log,
                bufsize=0,
            )
        self.processes.append(process)
        return process

    def count_log_matches(self, log_name: str, pattern: str) -> int:
        return len(re.findall(pattern, (self.directory / f"{log_name}.log").read_text()))

    def log_action(self, text: str) -> None:
        with (self.directory / "actions.log").open("a") as log:
            print(time.strftime("%T"), text, file=log)

    def set_filter_rules(self, *rules: str) -> None:
        """Replaces the nftables rules for the namespace's incoming packets."""
        chain = "\n".join(["type filter hook input priority 0;", *rules])
        script = f"flush table ip faults\ntable ip faults {{\nchain input {{\n{chain}\n}}\n}}\n"
        subprocess.run(
            ["nft", "-f", "-"], input=script, text=True, check=True, timeout=HANG_TIMEOUT_SECONDS
        )

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        if self.has_filter:
            self.set_filter_rules()

    def check_exit_statuses(self) -> None:
        for process in self.processes:
            process.check_exit_status()

    def check_logs(self) -> None:
        """A killed process has no exit status that could carry a sanitizer's report."""
        for path in self.directory.glob("*.log"):
            if match := re.search(r".*(Sanitizer|runtime error:).*", path.read_text()):
                raise Violation(f"{path.name}: {match[0]}")


class Cluster:
    """A coordinator and its workers. Each process reaches the coordinator at its own address."""

    def __init__(
        self,
        bed: TestBed,
        scenario: str,
        worker_count: int,
        *arguments: str,
        has_host_names: bool = False,
    ) -> None:
        """Workers with their own host names count as machines, whose speeds are compared."""
        self.bed = bed
        self._has_host_names = has_host_names and bed.has_filter
        (bed.directory / "job.toml").write_text(scenario)
        # The socket keeps the port from other programs; spray binds it too, with SO_REUSEADDR.
        # Both bind the same address: a worker's port on another one conflicts with 0.0.0.0.
        listen_host = "0.0.0.0" if bed.has_filter else "127.0.0.1"
        self._port_holder = socket.socket()
        self._port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port_holder.bind((listen_host, 0))
        self.port: int = self._port_holder.getsockname()[1]
        self._arguments = (
            *(*arguments, "job.toml", "--output=results", f"--expect-workers={worker_count}"),
            f"--listen={listen_host}:{self.port}",
        )
        (bed.directory / "spray.log").touch()
        self.workers = [self.start_worker(index) for index in range(worker_count)]
        self.start_coordinator()

    def get_host(self, index: int) -> str:
        return f"127.2.{index // 200}.{index % 200 + 1}" if self.bed.has_filter else "127.0.0.1"

    def start_coordinator(self, *options: str) -> None:
        epoch_count = self.bed.count_log_matches("spray", EPOCH_PATTERN)
        self.coordinator = self.bed.start_program("spray", "spray", *self._arguments, *options)
        self.wait_for_log(EPOCH_PATTERN, epoch_count)

    def start_worker(self, index: int) -> subprocess.Popen[bytes]:
        host = self.get_host(index)
        script = f'hostname worker{index} && exec "$@"'
        launcher = [str(shutil.which("unshare")), "--uts", "sh", "-c", script, "sh"]
        return self.bed.start_program(
            f"worker{index}",
            *(launcher if self._has_host_names else []),
            str(self.bed.binary_directory / "spray"),
            *("worker", f"--join={host}:{self.port}", "--threads=1"),
            *(f"--listen={host}:0", f"--advertise={host}", f"--state-dir=state{index}"),
        )

    def start_injection(self, fault: str) -> subprocess.Popen[bytes]:
        self.bed.log_action(f"inject {fault}")
        address = f"127.0.0.1:{self.port}"
        return self.bed.start_program("inject", "spray", "inject", address, *fault.split())

    def wait_for_log(self, pattern: str, old_count: int) -> None:
        """Waits for over `old_count` matches in the coordinator's log, or for its exit."""
        wait_until(
            lambda: self.coordinator.poll() is not None
            or self.bed.count_log_matches("spray", pattern) > old_count,
            f"16: the coordinator did not log {pattern!r}",
        )
