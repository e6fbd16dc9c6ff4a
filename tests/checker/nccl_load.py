"""Ranks that load the NCCL plug-in, and the judge of their records."""

import signal
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from client_checks import VariableSource
from fabric_record import FabricRecord
from test_bed import TestBed, Violation, wait_until

COMMUNICATORS = (0, 1)  # Each number is also the communicator's first rank.
POLL_INTERVAL_SECONDS = 0.05


def get_group_variables(get_variables: VariableSource, rank: int) -> dict[str, str]:
    """A rank with several endpoints cannot name one port or NIC."""
    variables = get_variables(rank)
    return {name: variables[name] for name in variables.keys() - {"SPRAY_PORT", "SPRAY_NIC"}}


class NcclLoad:
    """The ranks of nccl_client.cpp. A killed one is restarted."""

    def __init__(self, bed: TestBed, get_variables: VariableSource) -> None:
        self._bed = bed
        self._get_variables = get_variables
        self._directory = Path(tempfile.mkdtemp(prefix="job-", dir=bed.directory))
        # Three ranks take five of the six simulated NICs.
        self._rank_count = 3 if "SPRAY_CLUSTER" in get_variables(0) else 4
        self._interface_version = bed.random.choice((10, 11, 11))
        self._seed = bed.random.randrange(1 << 30)
        bed.log_action(f"{self._directory.name} has interface {self._interface_version}")
        self._ranks = [self._start_rank(rank) for rank in range(self._rank_count)]

    def _start_rank(self, rank: int) -> subprocess.Popen[bytes]:
        plugin = self._bed.binary_directory.parent / "lib/libnccl-net-spray.so"
        arguments = (self._interface_version, self._directory, rank, self._rank_count, self._seed)
        return self._bed.start_program(
            *(f"rank{rank}", "nccl_client", str(plugin), *map(str, arguments)),
            variables=get_group_variables(self._get_variables, rank),
        )

    def _count_outcomes(self, communicator: int) -> Counter[tuple[int, str]]:
        """By rank and outcome."""
        for rank, process in enumerate(self._ranks):
            if process.poll() is not None:
                raise Violation(f"24: rank {rank} exited with status {process.returncode}")
        paths = self._directory.glob(f"{communicator}-*/outcome-*")
        return Counter((int(path.name.partition("-")[2]), path.read_text()) for path in paths)

    def signal_client(self, signal_number: int) -> None:
        self._ranks[0].send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            self._ranks[0].wait()
            self._ranks[0] = self._start_rank(0)

    def wait_for_progress(self) -> None:
        """Each rank must finish two generations, unless it can no longer open an endpoint."""
        old_counts = [self._count_outcomes(communicator) for communicator in COMMUNICATORS]

        def has_progressed(communicator: int) -> bool:
            counts = self._count_outcomes(communicator) - old_counts[communicator]
            return all(
                counts[rank, "finished"] >= 2 or counts[rank, "unopened"] >= 5
                for rank in range(communicator, self._rank_count)
            )

        wait_until(
            lambda: all(map(has_progressed, COMMUNICATORS)),
            f"24: a communicator of {self._directory.name} did not finish two generations",
            POLL_INTERVAL_SECONDS,
        )

    def check_other_communicator(self) -> None:
        """Call it if only rank 0 has failed. Version 10 has one endpoint for both communicators."""
        outcomes = {outcome for _, outcome in self._count_outcomes(1)}
        if self._interface_version == 11 and outcomes != {"finished"}:
            raise Violation(f"24: rank 0 failed a communicator that omits it: {outcomes}")

    def finish_load(self, may_fail: bool) -> Counter[str]:
        outcomes = Counter(
            outcome
            for communicator in COMMUNICATORS
            for _, outcome in self._count_outcomes(communicator).elements()
        )
        self.stop_processes()
        if outcomes["changed_buffer"]:
            raise Violation(f"24: a buffer of {self._directory.name} changed after its deregistration")
        if not may_fail and outcomes.keys() != {"finished"}:
            raise Violation(f"19: {self._directory.name} has errors: {outcomes}")
        counts = Counter({f"{name}_communicators": count for name, count in outcomes.items()})
        for directory in self._directory.iterdir():
            record = FabricRecord([directory])
            for violation in record.find_violations():
                raise Violation(f"24: {directory}, {violation}")
            counts += record.count_outcomes()
        return counts

    def stop_processes(self) -> None:
        for process in self._ranks:
            process.kill()
            process.wait()
