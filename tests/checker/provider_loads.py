"""Programs that load the libfabric provider, and the judges of what they report."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections import Counter
from itertools import permutations
from pathlib import Path

from client_checks import VariableSource
from fabric_record import LOST_CLUSTER_STATUS, FabricRecord, MessageStream
from test_bed import TestBed, Violation, wait_until

CLIENT_COUNT = 3
PROGRESS_MESSAGE_COUNT = 40
POLL_INTERVAL_SECONDS = 0.05
MPI_ROUND_TEXT = "is correct"
MPI_DEFECT_PATTERN = "invariant|Failing at address|Signal: Abort"


def make_mpi_variables(binary_directory: Path, temporary_directory: Path) -> dict[str, str]:
    parameters = {"pml": "cm", "mtl": "ofi", "mtl_ofi_provider_include": "spray"}
    parameters |= {"btl": "self", "osc": "^ucx", "rtc": "^hwloc", "mpi_yield_when_idle": "1"}
    return {
        **{f"OMPI_MCA_{name}": value for name, value in parameters.items()},
        "FI_PROVIDER": "spray",
        "FI_PROVIDER_PATH": str(binary_directory.parent / "lib"),
        "TMPDIR": str(temporary_directory),
    }


class FabricLoad:
    """Clients of fabric_client.cpp."""

    def __init__(
        self, bed: TestBed, get_variables: VariableSource, client_count: int = CLIENT_COUNT
    ) -> None:
        self._client_count = client_count
        self._bed = bed
        self._get_variables = get_variables
        self._directory = Path(tempfile.mkdtemp(prefix="round-", dir=bed.directory))
        self._clients: dict[int, subprocess.Popen[bytes]] = {}  # The live ones, by id.
        self._lost_count = 0
        for client_id in range(client_count):
            self._start_client(client_id)

    def _start_client(self, client_id: int) -> None:
        self._clients[client_id] = self._bed.start_program(
            *("clients", "fabric_client", str(self._directory), str(client_id)),
            str(self._bed.random.randrange(1 << 30)),
            variables=self._get_variables(client_id),
        )

    def _read_record(self) -> FabricRecord:
        for client_id, process in list(self._clients.items()):
            if process.poll() == LOST_CLUSTER_STATUS:
                del self._clients[client_id]
                self._lost_count += 1
            elif process.returncode is not None:
                raise Violation(f"23: client {client_id} exited with status {process.returncode}")
        return FabricRecord([self._directory])

    def _read_live_streams(self) -> dict[tuple[int, int], MessageStream]:
        streams = self._read_record().streams
        pairs = [(sender, receiver) for sender, receiver in permutations(self._clients, 2)]
        return {pair: streams[pair] for pair in pairs}

    def signal_client(self, signal_number: int) -> None:
        self._clients[0].send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            self._clients.pop(0).wait()
            self._start_client(self._client_count)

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
        record = self._read_record()
        return record.stopped_ids >= self._clients.keys() and all(
            len(stream.completions) >= len(stream.posted)
            for (sender, _), stream in record.streams.items()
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
        record = self._read_record()
        for violation in record.find_violations():
            raise Violation(f"23: {name}, {violation}")
        counts = record.count_outcomes()
        counts["lost_endpoints"] = self._lost_count
        if not may_fail and counts["send_errors"] + counts["receive_errors"] + self._lost_count:
            raise Violation(f"19: {name} has errors: {counts}")
        return counts

    def stop_processes(self) -> None:
        for process in self._clients.values():
            process.kill()
            process.wait()


class MpiLoad:
    """The ranks of tests/system/mpi/mpi_check.cpp, which verify every element that they receive."""

    def __init__(self, bed: TestBed, get_variables: VariableSource) -> None:
        self._bed = bed
        self._name = f"mpi{len(bed.processes)}"
        self._stop_file = bed.directory / f"{self._name}.stop"
        variables = make_mpi_variables(bed.binary_directory, bed.directory)
        arguments = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
        for rank in range(CLIENT_COUNT):
            arguments += ["-np", "1", "sh", "-c", f'echo $$ > rank{rank}.pid; exec env "$@"', "sh"]
            arguments += [f"{name}={value}" for name, value in get_variables(rank).items()]
            arguments += [str(bed.binary_directory / "mpi_check"), str(self._stop_file), ":"]
        self._job = bed.start_program(
            self._name, str(shutil.which("mpirun")), *arguments[:-1], variables=variables
        )

    def _count_rounds(self) -> int:
        return self._bed.count_log_matches(self._name, MPI_ROUND_TEXT)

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
        if self._bed.count_log_matches(self._name, MPI_DEFECT_PATTERN):
            raise Violation(f"24: a rank of {self._name} got a wrong result or crashed")
        if self._job.returncode != 0 and not (may_fail and self._count_rounds()):
            raise Violation(f"24: {self._name} ended with status {self._job.returncode}")
        outcome = "aborted_jobs" if self._job.returncode else "finished_jobs"
        return Counter([outcome]) + Counter(correct_rounds=self._count_rounds())

    def stop_processes(self) -> None:
        self._job.terminate()  # Unlike SIGKILL, this lets mpirun end its ranks.
        self._job.wait()
