"""Judges the record directories of machine_load.py or provider_machine_load.py."""

import argparse
import math
import signal
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import machine_record
from client_load import LIBRARY_ERROR_STATUS, SPRAY_ERROR_SYSTEM
from machine_record import FaultPeriods, overlaps_fault, read_lines
from provider_machine_record import SCHEDULE_NAME, MergedJobs
from record_checker import count_outcomes, find_violations
from record_model import Event, MemorySummary, Record


class MergedRecord:
    """An error is a violation unless its stream overlaps one of `fault_periods`."""

    def __init__(self, directories: list[Path], fault_periods: FaultPeriods) -> None:
        self._machine_count = len(directories)
        self._fault_periods = fault_periods
        self._load_events: defaultdict[str, list[Any]] = defaultdict(list)
        self._drained_count = 0
        client_events = []
        for directory in directories:
            lines = read_lines(directory / machine_record.LOAD_LOG_NAME)
            self._drained_count += ["drained"] in lines
            for kind, *values in lines:
                self._load_events[kind].append(values)
            for path in directory.glob("client*.jsonl"):
                client_id = int(path.stem.removeprefix("client"))
                client_events += [
                    Event(client_id, kind, tuple(values)) for kind, *values in read_lines(path)
                ]
        [self._workload] = {
            machine_record.Workload(*values) for values in self._load_events["workload"]
        }
        self.record = Record(self._workload.generate_payload(), events=client_events)
        self._add_streams()
        for write_id, checksum in self._load_events["read"]:
            stream_id = write_id // machine_record.WRITE_IDS_PER_STREAM
            sender = stream_id // machine_record.STREAM_IDS_PER_CLIENT
            self.record.events.append(Event(sender, "read", (write_id, checksum)))

    def _overlaps_fault(self, start_time: float, end_time: float) -> bool:
        return overlaps_fault(self._fault_periods, start_time, end_time)

    def _add_streams(self) -> None:
        start_times, end_times, summaries = (
            dict(self._load_events[kind]) for kind in ("request", "end", "memory")
        )
        for client, kind, values in self.record.events:
            if kind == "register":
                stream = self._workload.generate_stream(values[0])
                stream.receiver = client
                stream.memory = MemorySummary(*summaries[stream.id])
                stream.may_fail = self._overlaps_fault(
                    start_times[stream.id], end_times.get(stream.id, math.inf)
                )
                self.record.streams.append(stream)

    def find_violations(self) -> Iterator[str]:
        if self._drained_count != self._machine_count:
            yield f"16: only {self._drained_count} machines could write again after the faults"
        for client, status, exit_time in self._load_events["exit"]:
            is_explained = status in (-signal.SIGKILL, LIBRARY_ERROR_STATUS)
            if status != 0 and not (is_explained and self._overlaps_fault(exit_time, exit_time)):
                yield f"16: client {client} exited with status {status} at {exit_time}"
        for client, kind, values in self.record.events:
            if kind == "error" and values[0] != SPRAY_ERROR_SYSTEM:
                yield f"3: a call of client {client} returned {values[0]}"
        yield from find_violations(self.record)

    def count_outcomes(self) -> Counter[str]:
        return count_outcomes(self.record) + Counter(
            clients=sum(event.kind == "open" for event in self.record.events),
            streams=len(self.record.streams),
            streams_that_may_fail=sum(stream.may_fail for stream in self.record.streams),
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument(
        *("--fault-period", "-f"),
        nargs=2,
        type=float,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which errors are allowed; repeatable",
    )
    options = parser.parse_args()
    merged_record: MergedJobs | MergedRecord
    if (options.directories[0] / SCHEDULE_NAME).exists():
        merged_record = MergedJobs(options.directories, options.fault_period)
    else:
        merged_record = MergedRecord(options.directories, options.fault_period)
    violations = list(merged_record.find_violations())
    counts = merged_record.count_outcomes()
    print(*violations, f"{len(violations)} violations", sep="\n")
    print(", ".join(f"{counts[key]} {key}" for key in sorted(counts)))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
