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
    def _trace_connection(self, source: int, destination: int) -> tuple[dict[int, float], list[float]]:
        """The first arrival of each sequence number, and the arrivals of parity packets."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "trace.json")
            options = f"--src={source}", f"--dst={destination}", f"--output={path}", "--threads=1"
            command = self._program, "trace", str(self._scenario_path), *options
            subprocess.run(command, capture_output=True, check=True, timeout=TRACE_TIMEOUT_SECONDS)
            events = json.loads(path.read_text())["traceEvents"]
        times: dict[int, float] = {}
        parity_times: list[float] = []
        for event in events:
            details = event.get("args", {})
            if details.get("fate") == "delivered" and event["name"].startswith(("data", "repe")):
                time = event["ts"] + event["dur"]
                times[details["sequence"]] = min(times.get(details["sequence"], time), time)
            elif details.get("fate") == "delivered" and event["name"].startswith("parity"):
                parity_times.append(event["ts"] + event["dur"])
        return times, parity_times

    def list_placement_times(self, source: int, destination: int, last_time: float) -> list[float]:
        """Of the packets of the write that was placed at `last_time`, in sequence order. A
        placement follows the arrival by the receiver's latency. A packet that never arrived is
        repaired by the write's last parity packet."""
        arrivals, parity_times = self._trace_connection(source, destination)
        times = [
            arrivals.get(sequence) or max(time for time in parity_times if time <= last_time)
            for sequence in self._sequences[source, destination, last_time]
        ]
        latency = last_time - max(times)
        return [min(time + latency, last_time) for time in times]
