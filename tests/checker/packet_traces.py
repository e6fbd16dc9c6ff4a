"""The arrival times of a run's packets from `spray trace`, for pace_judge.py.

A trace repeats the run for each connection, so this suits small runs only.
"""

import functools
import json
import math
import subprocess
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

from run_files import read_rows

TRACE_TIMEOUT_SECONDS = 600

Row = tuple[int, float]  # A parity packet: the first sequence number of its block, and its arrival.


class PacketTraces:
    """Of a run of one step in which no connection failed. Times are microseconds."""

    def __init__(self, program: str, directory: Path) -> None:
        self._program = program
        self._scenario_path = directory / "scenario.toml"
        mtu = int(tomllib.loads(self._scenario_path.read_text())["transport"]["mtu"])
        # By source, destination and last placement time. A connection numbers its packets from 0.
        self._sequences: dict[tuple[int, int, float], range] = {}
        packet_counts: defaultdict[tuple[int, int], int] = defaultdict(int)
        for row in read_rows(directory / "writes.csv"):
            connection = int(row["src"]), int(row["dst"])
            start = packet_counts[connection]
            packet_counts[connection] += math.ceil(int(row["bytes"]) / mtu)
            key = *connection, int(row["placed_ns"]) / 1000
            self._sequences[key] = range(start, packet_counts[connection])

    @functools.cache
    def _trace_connection(self, source: int, destination: int) -> tuple[dict[int, float], list[Row]]:
        """The first arrival of each sequence number, and the parity packets that arrived."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "trace.json")
            options = f"--src={source}", f"--dst={destination}", f"--output={path}", "--threads=1"
            command = self._program, "trace", str(self._scenario_path), *options
            subprocess.run(command, capture_output=True, check=True, timeout=TRACE_TIMEOUT_SECONDS)
            events = json.loads(path.read_text())["traceEvents"]
        times: dict[int, float] = {}
        rows: list[Row] = []
        for event in events:
            details = event.get("args", {})
            if details.get("fate") == "delivered" and event["name"].startswith(("data", "repe")):
                time = event["ts"] + event["dur"]
                times[details["sequence"]] = min(times.get(details["sequence"], time), time)
            elif details.get("fate") == "delivered" and event["name"].startswith("parity"):
                rows.append((details["sequence"], event["ts"] + event["dur"]))
        return times, rows

    def list_placement_times(self, source: int, destination: int, last_time: float) -> list[float]:
        """Of the packets of the write that was placed at `last_time`, in sequence order. A
        placement follows the arrival by the receiver's latency. A packet that never arrived is
        repaired by the write's last parity packet."""
        arrivals, rows = self._trace_connection(source, destination)
        sequences = self._sequences[source, destination, last_time]
        missing = [sequence for sequence in sequences if sequence not in arrivals]
        row_times = [
            time
            for start, time in rows
            if missing and sequences.start <= start <= missing[0] and time <= last_time
        ]
        if len(missing) > len(row_times):
            raise ValueError(f"{len(row_times)} parity packets cannot repair the packets {missing}")
        times = [arrivals.get(sequence) or max(row_times) for sequence in sequences]
        latency = last_time - max(times)
        return [min(time + latency, last_time) for time in times]
