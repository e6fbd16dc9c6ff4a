"""Ranks of the PyTorch back end, which verify every element that they receive."""

import os
import signal
import tempfile
from collections import Counter
from pathlib import Path

from client_checks import VariableSource
from nccl_load import get_group_variables
from test_bed import TestBed, Violation, wait_until

PYTHON_VARIABLE = "SPRAY_TORCH_PYTHON"
RANK_COUNT = 3
FAILED_GROUP_STATUS = 4
PROGRESS_OPERATION_COUNT = 20
POLL_INTERVAL_SECONDS = 0.05


class TorchLoad:
    """The ranks of torch_rank.py. No launcher ends the others when one fails."""

    def __init__(self, bed: TestBed, get_variables: VariableSource) -> None:
        self._bed = bed
        self._directory = Path(tempfile.mkdtemp(prefix="job-", dir=bed.directory))
        self._name = self._directory.name
        self._is_killed = False
        script, seed = Path(__file__).resolve().with_name("torch_rank.py"), bed.random.getrandbits(30)
        variables = {"PYTHONPATH": str(bed.binary_directory.parent / "python")}
        if "SPRAY_CLUSTER" not in get_variables(0):
            variables["SPRAY_TORCH_THREADS"] = bed.random.choice("123")
        mode = bed.random.choice(("random", "repeated"))
        bed.log_action(f"{self._name} has a {mode} load")
        self._ranks = [
            bed.start_program(
                *(f"{self._name}-{rank}", os.environ[PYTHON_VARIABLE], "-B", str(script)),
                *map(str, (self._directory, rank, RANK_COUNT, seed, mode)),
                variables=variables | get_group_variables(get_variables, rank),
            )
            for rank in range(RANK_COUNT)
        ]

    def _count_matches(self, pattern: str) -> list[int]:
        names = [f"{self._name}-{rank}" for rank in range(RANK_COUNT)]
        return [self._bed.count_log_matches(name, pattern) for name in names]

    def _has_ended(self) -> bool:
        return all(process.poll() is not None for process in self._ranks)

    def signal_client(self, signal_number: int) -> None:
        self._is_killed |= signal_number == signal.SIGKILL
        self._ranks[0].send_signal(signal_number)

    def wait_for_progress(self) -> None:
        expected_count = max(self._count_matches("is correct")) + PROGRESS_OPERATION_COUNT
        wait_until(
            lambda: self._has_ended() or min(self._count_matches("is correct")) >= expected_count,
            f"24: {self._name} neither progressed nor ended",
            POLL_INTERVAL_SECONDS,
        )

    def finish_load(self, may_fail: bool) -> Counter[str]:
        (self._directory / "stop").touch()
        wait_until(self._has_ended, f"24: {self._name} did not end")
        if any(self._count_matches("defect: ")):
            raise Violation(f"24: a rank of {self._name} reports a defect")
        statuses = {process.returncode for process in self._ranks[self._is_killed :]}
        counts = Counter(correct_operations=sum(self._count_matches("is correct")))
        if not statuses <= {0, FAILED_GROUP_STATUS if may_fail and counts.total() else 0}:
            raise Violation(f"24: the ranks of {self._name} ended with the statuses {statuses}")
        return counts + Counter(["finished_jobs" if statuses == {0} else "failed_jobs"])

    def stop_processes(self) -> None:
        for process in self._ranks:
            process.kill()
            process.wait()
