"""The figures that the comparison reads from a run's output files."""

import csv
import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Summary = dict[str, Any]

# The default fabric, which incast-bystanders.toml uses.
NIC_BYTES_PER_NS = 100.0
PAYLOAD_SHARE = 4096 / 4160
ROUND_TRIP_NS = 8000
NICS_PER_LEAF = 32


@dataclass(frozen=True)
class Sample:
    """One run, with the runs of the same seed that its figures are relative to."""

    summary: Summary
    output_directory: Path
    reference: Summary | None
    oblivious: Summary | None


@dataclass(frozen=True)
class Measure:
    """`compute` returns None if the run did not measure the figure, and inf if a write failed."""

    label: str
    compute: Callable[[Sample], float | None]
    number_format: str
    is_lower_better: bool = True
    needs_oblivious: bool = False
    needs_write_rows: bool = False


def convert_to_microseconds(nanoseconds: int | None) -> float | None:
    return None if nanoseconds is None else nanoseconds / 1000


def get_slowest_time(summary: Summary) -> float:
    if summary["writes"]["failed"]:
        return math.inf
    return float(max(step["slowest_ns"] for step in summary["steps"])) / 1000


def get_slowdown(sample: Sample) -> float:
    return float(max(step["slowdown"] or math.inf for step in sample.summary["steps"]))


def compute_packet_share(sample: Sample, key: str) -> float:
    return float(sample.summary["packets"][key] / sample.summary["packets"]["data"])


def get_longest_wait(sample: Sample) -> float:
    writes = sample.summary["writes"]
    return float(max(writes["max_first_wait_ns"] or 0, writes["max_gap_ns"] or 0)) / 1000


def compute_tail_ratio(sample: Sample) -> float:
    if sample.summary["writes"]["failed"]:
        return math.inf
    ideal_time = sample.summary["steps"][0]["ideal_ns"]
    return float(sample.summary["writes"]["completion_ns"]["p99"] / ideal_time)


def get_fault_time(sample: Sample, key: str) -> float | None:
    times = [fault[key] for fault in sample.summary["faults"] if fault[key] is not None]
    return convert_to_microseconds(max(times, default=None))


def count_lost_packets(summary: Summary) -> int:
    return sum(fault["lost_packets"] for fault in summary["faults"])


def compute_loss_ratio(sample: Sample) -> float | None:
    if sample.oblivious is None or count_lost_packets(sample.oblivious) == 0:
        return None
    return count_lost_packets(sample.summary) / count_lost_packets(sample.oblivious)


def compute_reference_ratio(sample: Sample, get_value: Callable[[Summary], float]) -> float | None:
    if sample.reference is None:
        return None
    return get_value(sample.summary) / get_value(sample.reference)


def get_state_size(summary: Summary) -> float:
    return float(summary["connection_state_bytes"])


def compute_bystander_share(sample: Sample, is_receiver_leaf: bool) -> float:
    """The worst ring write's time at the capacity that the incast leaves, over its measured time.

    The receiver's leaf has spare capacity for its other NICs. A sender owes the incast its fair
    share of the receiver's ports.
    """
    with (sample.output_directory / "writes.csv").open(newline="") as rows_file:
        rows = list(csv.DictReader(rows_file))
    senders = {row["src"] for row in rows if row["dst"] == "0"}
    shares = []
    for row in rows:
        is_selected = int(row["dst"]) < NICS_PER_LEAF if is_receiver_leaf else row["src"] in senders
        if row["dst"] == "0" or not is_selected:
            continue
        if row["status"] != "ok":
            return 0.0
        remaining_share = 1 - (1 / len(senders) if row["src"] in senders else 0)
        goodput = NIC_BYTES_PER_NS * PAYLOAD_SHARE * remaining_share
        duration = int(row["completed_ns"]) - int(row["posted_ns"])
        shares.append(100 * (int(row["bytes"]) / goodput + ROUND_TRIP_NS) / duration)
    return min(shares)


SLOWEST = Measure("slowest write, us", lambda sample: get_slowest_time(sample.summary), ",.1f")
SLOWDOWN = Measure("slowdown", get_slowdown, ".3f")
FAILED = Measure("failed writes", lambda sample: int(sample.summary["writes"]["failed"]), ",.0f")
TIMEOUTS = Measure("timeouts", lambda sample: int(sample.summary["packets"]["timeouts"]), ",.0f")
REPEATS = Measure(
    "repeats a packet", lambda sample: compute_packet_share(sample, "retransmitted"), ".3f"
)
SPURIOUS = Measure(
    "spurious repeats, %", lambda sample: 100 * compute_packet_share(sample, "spurious"), ".4f"
)
LONGEST_WAIT = Measure("longest wait for bytes, us", get_longest_wait, ",.1f")
TAIL_RATIO = Measure("p99 completion / ideal", compute_tail_ratio, ".3f")
RECOVERY = Measure("recovery, us", lambda sample: get_fault_time(sample, "recovery_ns"), ",.0f")
REUSE = Measure("reuse after repair, us", lambda sample: get_fault_time(sample, "reuse_ns"), ",.0f")
LOSS_RATIO = Measure("lost packets / oblivious", compute_loss_ratio, ".3f", needs_oblivious=True)
LOSS_REPAIR = Measure(
    "loss repair p99, us",
    lambda sample: convert_to_microseconds(sample.summary["loss_repair_ns"]["p99"] or 0),
    ",.1f",
)
DEPARTURE = Measure(
    "first loss to leaving the link, us",
    lambda sample: convert_to_microseconds(sample.summary["faults"][0]["departure_ns"]["max"] or 0),
    ",.1f",
)
FAULT_COST = Measure(
    "slowest write / without the fault",
    lambda sample: compute_reference_ratio(sample, get_slowest_time),
    ".3f",
)
STATE_SIZE = Measure("bytes a connection", lambda sample: get_state_size(sample.summary), ",.0f")
STATE_GROWTH = Measure(
    "bytes a connection, 64 MiB / 1 MiB",
    lambda sample: compute_reference_ratio(sample, get_state_size),
    ".3f",
)
LEAF_BYSTANDERS = Measure(
    "receiver's leaf keeps, %",
    lambda sample: compute_bystander_share(sample, is_receiver_leaf=True),
    ".1f",
    is_lower_better=False,
    needs_write_rows=True,
)
SENDER_BYSTANDERS = Measure(
    "senders' other connections keep, %",
    lambda sample: compute_bystander_share(sample, is_receiver_leaf=False),
    ".1f",
    is_lower_better=False,
    needs_write_rows=True,
)
