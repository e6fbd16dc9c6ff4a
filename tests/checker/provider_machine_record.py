"""The files that provider_machine_load.py leaves on one machine, and their judge.

A record directory has `schedule.json`, and a directory `job-N` for each job that the machine took
part in. That has the files of fabric_client.cpp, and for each process

    output-ID    standard output and error
    status-ID    [STATUS, TIME]; absent after a power loss

STATUS is null if the process ran until the end of the drain. TIME is that of a rank's end, or of a
libfabric client's last event.
"""

import json
import re
from collections import Counter
from collections.abc import Iterator
from itertools import permutations
from pathlib import Path
from typing import NamedTuple

from fabric_record import LOST_CLUSTER_STATUS, FabricRecord
from machine_record import FaultPeriods, overlaps_fault
from provider_loads import MPI_DEFECT_PATTERN, MPI_ROUND_TEXT

SCHEDULE_NAME = "schedule.json"
Statuses = dict[int, int | None]  # By client id or rank.


class Schedule(NamedTuple):
    program: str
    start_time: float
    job_seconds: float
    job_count: int

    def get_start_time(self, job_index: int) -> float:
        return self.start_time + job_index * self.job_seconds


def read_files(directories: list[Path], prefix: str) -> dict[int, str]:
    paths = (path for directory in directories for path in directory.glob(f"{prefix}*"))
    return {int(path.name.removeprefix(prefix)): path.read_text() for path in paths}


class MergedJobs:
    """An error is a violation unless its job overlaps one of `fault_periods`."""

    def __init__(self, directories: list[Path], fault_periods: FaultPeriods) -> None:
        [text] = {(directory / SCHEDULE_NAME).read_text() for directory in directories}
        schedule = Schedule(*json.loads(text))
        judge_job = self._judge_mpi_job if schedule.program == "mpi" else self._judge_fabric_job
        self._machine_count = len(directories)
        self._counts: Counter[str] = Counter()
        self._violations: list[str] = []
        for index in range(schedule.job_count):
            job_directories = [directory / f"job-{index}" for directory in directories]
            texts = read_files(job_directories, "status-")
            ends = {client_id: json.loads(text) for client_id, text in texts.items() if text}
            statuses = {client_id: status for client_id, (status, _) in ends.items()}
            end_time = max([schedule.get_start_time(index + 1), *(end[1] for end in ends.values())])
            may_fail = overlaps_fault(fault_periods, schedule.get_start_time(index), end_time)
            self._counts.update(jobs=1, jobs_that_may_fail=int(may_fail))
            for violation in judge_job(job_directories, statuses, may_fail):
                self._violations.append(f"{violation}, in job {index}")

    def _judge_fabric_job(
        self, directories: list[Path], statuses: Statuses, may_fail: bool
    ) -> Iterator[str]:
        record = FabricRecord(directories)
        counts = record.count_outcomes()
        yield from (f"23: {violation}" for violation in record.find_violations())
        for client_id, status in statuses.items():
            counts["lost_endpoints"] += status == LOST_CLUSTER_STATUS
            has_opened = any((path / f"name-{client_id}").exists() for path in directories)
            if may_fail and status == 1 and not has_opened:
                counts["refused_endpoints"] += 1
            elif status not in (None, LOST_CLUSTER_STATUS):
                yield f"23: client {client_id} exited with status {status}"
        self._counts.update(counts)

        live_ids = {client_id for client_id, status in statuses.items() if status is None}
        # Without a fault every client has drained, even one that a later fault has ended.
        drained_ids = live_ids if may_fail else set(range(self._machine_count))
        for (sender, receiver), stream in record.streams.items():
            if sender in drained_ids and len(stream.completions) < len(stream.posted):
                yield f"23: a send of client {sender} to {receiver} did not end"
            if receiver in drained_ids and stream.lacks_successful_message():
                yield f"23: a successful send of client {sender} to {receiver} was not received"
        if may_fail:
            return
        if counts["send_errors"] + counts["receive_errors"] or record.stopped_ids != drained_ids:
            yield f"19: clients {sorted(record.stopped_ids)} reached the end, with {dict(counts)}"
        for sender, receiver in permutations(drained_ids, 2):
            if not record.streams[sender, receiver].received:
                yield f"23: client {receiver} received nothing from client {sender}"

    def _judge_mpi_job(
        self, directories: list[Path], statuses: Statuses, may_fail: bool
    ) -> Iterator[str]:
        """A launcher ends every rank once one has failed or is lost, so one such rank suffices."""
        output = "".join(read_files(directories, "output-").values())
        has_signal = any(status and status < 0 for status in statuses.values())
        if has_signal or re.search(MPI_DEFECT_PATTERN, output):
            yield "24: a rank got a wrong result or crashed"
        is_aborted = len(statuses) < self._machine_count or any(statuses.values())
        if is_aborted and not may_fail:
            yield f"24: the ranks ended with the statuses {statuses}"
        if not is_aborted and None in statuses.values():
            yield "24: the ranks neither finished nor failed"
        else:
            self._counts["aborted_jobs" if is_aborted else "finished_jobs"] += 1
        self._counts["correct_rounds"] += output.count(MPI_ROUND_TEXT)

    def find_violations(self) -> Iterator[str]:
        return iter(self._violations)

    def count_outcomes(self) -> Counter[str]:
        return self._counts
