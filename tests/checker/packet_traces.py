"""The arrival times of a run's packets from `spray trace`, for pace_judge.py.

A trace repeats the run for each connection, so this suits small runs only.
"""

import functools
import json
import math
import subprocess
import tempfile
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

from run_files import read_rows

TRACE_TIMEOUT_SECONDS = 600
CODE_PERIOD = 127
ROUNDING_ERROR_US = 0.002


class ParityPacket(NamedTuple):
    send_time: float
    sequence: int  # The first one of its block, plus its index in its stripe.
    arrival_time: float  # Infinite if it was lost.


@functools.cache
def compute_parity_column(later_count: int) -> int:
    """The rows, as bits, that hold the packet which `later_count` packets of its write follow."""
    state = 0x55
    for _ in range(later_count % CODE_PERIOD):
        state = state >> 1 | ((state ^ state >> 3) & 1) << 6
    return state << 1 | 1


def are_independent(columns: list[int]) -> bool:
    basis: list[int] = []
    for column in columns:
        for vector in basis:
            column = min(column, column ^ vector)
        if column == 0:
            return False
        basis.append(column)
    return True


def repair_block(arrival_times: list[float], packets: list[ParityPacket], start: int) -> list[float]:
    """`arrival_times` are those of a write's packets, of which the first has the sequence number
    `start`. The missing packets of its block get the first time at which its rows determine them."""
    block_start = min(packet.sequence for packet in packets) - start
    stripe_counts: Counter[int] = Counter()
    rows = []
    for packet in sorted(packets):
        stripe_counts[packet.sequence] += 1
        rows.append((stripe_counts[packet.sequence], packet.sequence, packet.arrival_time))
    row_times = [arrival_time for _, _, arrival_time in sorted(rows)]
    block_times = arrival_times[block_start:]
    for now in sorted({*row_times, *block_times}):
        row_mask = sum(1 << row for row, time in enumerate(row_times) if time <= now)
        missing = [index for index, time in enumerate(reversed(block_times)) if time > now]
        if are_independent([compute_parity_column(index) & row_mask for index in missing]):
            break
    return arrival_times[:block_start] + [min(time, now) for time in block_times]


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
    def _trace_connection(
        self, source: int, destination: int
    ) -> tuple[dict[int, float], list[ParityPacket]]:
        """The first arrival of each sequence number, and the parity packets."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "trace.json")
            options = f"--src={source}", f"--dst={destination}", f"--output={path}", "--threads=1"
            command = self._program, "trace", str(self._scenario_path), *options
            subprocess.run(command, capture_output=True, check=True, timeout=TRACE_TIMEOUT_SECONDS)
            events = json.loads(path.read_text())["traceEvents"]
        times: dict[int, float] = {}
        parity_packets = []
        for event in events:
            details = event.get("args", {})
            if "fate" not in details:
                continue
            time = event["ts"] + event["dur"] if details["fate"] == "delivered" else math.inf
            if event["name"].startswith(("data", "repeat")):
                times[details["sequence"]] = min(times.get(details["sequence"], time), time)
            elif event["name"].startswith("parity"):
                parity_packets.append(ParityPacket(event["ts"], details["sequence"], time))
        return times, parity_packets

    def list_placement_times(self, source: int, destination: int, last_time: float) -> list[float]:
        """Of the packets of the write that was placed at `last_time`, in sequence order. A
        placement follows the arrival or the repair by the receiver's latency."""
        arrivals, parity_packets = self._trace_connection(source, destination)
        sequences = self._sequences[source, destination, last_time]
        times = [arrivals.get(sequence, math.inf) for sequence in sequences]
        packets = [packet for packet in parity_packets if packet.sequence in sequences]
        if packets and max(times) > last_time:
            times = repair_block(times, packets, sequences.start)
        latency = last_time - max(times)
        if latency < -ROUNDING_ERROR_US:
            raise ValueError(
                f"a write from {source} to {destination} was placed at {last_time} us, but its "
                f"packets and its block's rows determine it only at {max(times)} us"
            )
        return [min(time + latency, last_time) for time in times]
