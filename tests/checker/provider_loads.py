"""Programs that load the libfabric provider, and the judges of what they report."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import permutations
from pathlib import Path

from client_checks import VariableSource
from test_bed import TestBed, Violation, wait_until

CLIENT_COUNT = 3
LOST_CLUSTER_STATUS = 4
PROGRESS_MESSAGE_COUNT = 40
POLL_INTERVAL_SECONDS = 0.05
# Open MPI loads a callback from the context of every error, and that of an injected send is null.
NULL_CONTEXT_PATTERN = r"Failing at address: 0x50\n"


@dataclass
class MessageStream:
    """The record of one client's messages to another. A message is (index, size, hash)."""

    posted: list[tuple[int, ...]] = field(default_factory=list)
    received: list[tuple[int, ...]] = field(default_factory=list)
    completions: list[tuple[int, ...]] = field(default_factory=list)  # (index, error)

    def has_failed(self) -> bool:
        return any(error for _, error in self.completions)

    def lacks_successful_message(self) -> bool:
        indexes = {message[0] for message in self.received}
        return any(index not in indexes for index, error in self.completions if not error)

    def find_violations(self, may_have_gaps: bool) -> Iterator[str]:
        indexes = [message[0] for message in self.received]
        if indexes != (sorted(set(indexes)) if may_have_gaps else list(range(len(indexes)))):
            yield "messages were received out of order, twice or with a gap"
        if unknown_messages := set(self.received) - set(self.posted):
            yield f"message {min(unknown_messages)} differs from the one posted"
        if len({index for index, _ in self.completions}) != len(self.completions):
            yield "a send completed twice"


class FabricLoad:
    """Clients of fabric_client.cpp."""

    def __init__(self, bed: TestBed, get_variables: VariableSource) -> None:
        self._bed = bed
        self._get_variables = get_variables
        self._directory = Path(tempfile.mkdtemp(prefix="round-", dir=bed.directory))
        self._clients: dict[int, subprocess.Popen[bytes]] = {}  # The live ones, by id.
        self._lost_count = 0
        self._stopped_ids: set[int] = set()
        self._receive_error_counts: Counter[int] = Counter()
        for client_id in range(CLIENT_COUNT):
            self._start_client(client_id)

    def _start_client(self, client_id: int) -> None:
        self._clients[client_id] = self._bed.start_program(
            *("clients", "fabric_client", str(self._directory), str(client_id)),
            str(self._bed.random.randrange(1 << 30)),
            variables=self._get_variables(client_id),
        )

    def _read_streams(self) -> dict[tuple[int, int], MessageStream]:
        """The key is the sender and the receiver."""
        for client_id, process in list(self._clients.items()):
            if process.poll() == LOST_CLUSTER_STATUS:
                del self._clients[client_id]
                self._lost_count += 1
            elif process.returncode is not None:
                raise Violation(f"23: client {client_id} exited with status {process.returncode}")
        streams: dict[tuple[int, int], MessageStream] = defaultdict(MessageStream)
        self._receive_error_counts.clear()
        for path in self._directory.glob("record-*"):
            client_id = int(path.name.removeprefix("record-"))
            for kind, *words in map(str.split, path.read_text().split("\n")[:-1]):
                values = tuple(map(int, words))
                if kind == "post":
                    streams[client_id, values[0]].posted.append(values[1:])
                elif kind == "sent":
                    streams[client_id, values[0]].completions.append(values[1:])
                elif kind == "received":
                    streams[values[0], client_id].received.append(values[1:])
                elif kind == "receive_error":
                    self._receive_error_counts[client_id] += 1
                else:
                    self._stopped_ids.add(client_id)
        return streams

    def _read_live_streams(self) -> dict[tuple[int, int], MessageStream]:
        streams = self._read_streams()
        pairs = [(sender, receiver) for sender, receiver in permutations(self._clients, 2)]
        return {pair: streams[pair] for pair in pairs}

    def signal_client(self, signal_number: int) -> None:
        self._clients[0].send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            self._clients.pop(0).wait()
            self._start_client(CLIENT_COUNT)

    def wait_for_progress(self) -> None:
        old_streams = self._read_live_streams()
        wait_until(
            lambda: all(
                stream.has_failed()
                or len(stream.received) >= len(old_streams[pair].received) + PROGRESS_MESSAGE_COUNT
                for pair, stream in self._read_live_streams().items()
            ),
            f"23: a stream of {self._directory.name} neither progressed nor failed",
            POLL_INTERVAL_SECONDS,
        )

    def _is_drained(self) -> bool:
        is_stopped = self._stopped_ids >= self._clients.keys()
        return is_stopped & all(
            len(stream.completions) >= len(stream.posted)
            for (sender, _), stream in self._read_streams().items()
            if sender in self._clients
        )

    def finish_load(self, may_fail: bool) -> Counter[str]:
        name = self._directory.name
        (self._directory / "stop").touch()
        wait_until(self._is_drained, f"23: a send of {name} did not end", POLL_INTERVAL_SECONDS)
        wait_until(
            lambda: not any(
                stream.lacks_successful_message() for stream in self._read_live_streams().values()
            ),
            f"23: a successful send of {name} was not received",
            POLL_INTERVAL_SECONDS,
        )
        counts = Counter(receive_errors=self._receive_error_counts.total())
        counts["lost_endpoints"] = self._lost_count
        for (sender, receiver), stream in self._read_streams().items():
            for violation in stream.find_violations(self._receive_error_counts[receiver] > 0):
                raise Violation(f"23: {name}, client {sender} to {receiver}: {violation}")
            counts.update(posted_messages=len(stream.posted), received=len(stream.received))
            counts.update("send_errors" if error else "ok" for _, error in stream.completions)
        if not may_fail and counts["send_errors"] + counts["receive_errors"] + self._lost_count:
            raise Violation(f"19: {name} has errors: {counts}")
        return counts

    def stop_processes(self) -> None:
        for process in self._clients.values():
            process.kill()
            process.wait()


class MpiLoad:
    """The ranks of tests/mpi/mpi_check.cpp, which verify every element that they receive."""

    def __init__(self, bed: TestBed, get_variables: VariableSource) -> None:
        self._bed = bed
        self._name = f"mpi{len(bed.processes)}"
        self._stop_file = bed.directory / f"{self._name}.stop"
        parameters = {"pml": "cm", "mtl": "ofi", "mtl_ofi_provider_include": "spray"}
        parameters |= {"btl": "self", "osc": "^ucx", "rtc": "^hwloc", "mpi_yield_when_idle": "1"}
        variables = {f"OMPI_MCA_{name}": value for name, value in parameters.items()}
        variables |= {"FI_PROVIDER": "spray", "TMPDIR": str(bed.directory)}
        variables["FI_PROVIDER_PATH"] = str(bed.binary_directory.parent / "lib")
        arguments = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
        for rank in range(CLIENT_COUNT):
            arguments += ["-np", "1", "sh", "-c", f'echo $$ > rank{rank}.pid; exec env "$@"', "sh"]
            arguments += [f"{name}={value}" for name, value in get_variables(rank).items()]
            arguments += [str(bed.binary_directory / "mpi_check"), str(self._stop_file), ":"]
        self._job = bed.start_program(
            self._name, str(shutil.which("mpirun")), *arguments[:-1], variables=variables
        )

    def _count_rounds(self) -> int:
        return self._bed.count_log_matches(self._name, "is correct")

    def signal_client(self, signal_number: int) -> None:
        try:
            os.kill(int((self._bed.directory / "rank0.pid").read_text()), signal_number)
        except ProcessLookupError:
            pass  # mpirun has aborted the job.

    def wait_for_progress(self) -> None:
        old_count = self._count_rounds()
        wait_until(
            lambda: self._job.poll() is not None or self._count_rounds() > old_count,
            f"24: {self._name} neither progressed nor ended",
        )

    def finish_load(self, may_fail: bool) -> Counter[str]:
        self._stop_file.touch()
        wait_until(lambda: self._job.poll() is not None, f"24: {self._name} did not end")
        wrong_count, crash_count, null_context_count = (
            self._bed.count_log_matches(self._name, pattern)
            for pattern in ("invariant", r"Failing at address|Signal: Abort", NULL_CONTEXT_PATTERN)
        )
        if wrong_count or crash_count > null_context_count:
            raise Violation(f"24: a rank of {self._name} got a wrong result or crashed")
        if self._job.returncode != 0 and not (may_fail and self._count_rounds()):
            raise Violation(f"24: {self._name} ended with status {self._job.returncode}")
        outcome = "aborted_jobs" if self._job.returncode else "finished_jobs"
        return Counter([outcome]) + Counter(
            correct_rounds=self._count_rounds(), null_context_crashes=min(null_context_count, 1)
        )

    def stop_processes(self) -> None:
        self._job.terminate()  # Unlike SIGKILL, this lets mpirun end its ranks.
        self._job.wait()
