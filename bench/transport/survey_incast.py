#!/usr/bin/env python3
"""Counts the 512-to-1 incasts that miss promise 4, from writes.csv. The fair-share time is that of
the receiver's surviving ports, divided equally among all connections to it, plus a round trip."""

import argparse
import csv
import functools
import heapq
import math
import random
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import survey

FAMILIES = {
    "mixed": "16 B to 2 MB beside other traffic, half of them with one failure",
    "short": "up to 40 kB beside other traffic and the failure of a port of the receiver",
    "no-trimming": "as mixed, without trimming",
    "pods": "up to 40 kB between four pods, beside one failure",
}
MTU, HEADER_SIZE = 4096, 64
PORT_RATE = 12.5  # Bytes per nanosecond.
PORT_TARGETS = ("nic-link", "leaf", "plane")  # Their failure takes one port from the receiver.
MAX_TAIL_RATIO = 3
MIN_STALL_LIMIT_NS = 1_000_000


class Incast(NamedTuple):
    text: str
    tags: tuple[str, ...]
    receiver: int
    port_count: int
    round_trip_ns: int


class Write(NamedTuple):
    post_ns: int
    message: int
    source: int
    size: int
    duration_ns: int
    stall_ns: int
    block: int


def draw_incast(family: str, seed: int) -> Incast:
    generator = random.Random(seed)
    choose = generator.choice

    def draw_size(low: float, high: float) -> int:
        return int(math.exp(generator.uniform(math.log(low), math.log(high))))

    size = draw_size(16, 2e6) if generator.random() < 0.8 else [draw_size(16, 2e4), draw_size(2e4, 1e6)]
    if family in ("short", "pods"):
        size = draw_size(16, 4e4)
    start_us, receiver = choose((0, 0, generator.randint(0, 100))), generator.randrange(8)
    blocks = [
        f'pattern = "incast", size = {size}, receiver = {receiver}, hosts = "0-64", '
        f'start = "{start_us}us", jitter = "{choose((0, 0, 10, 30, 100, 300))}us"'
    ]
    backgrounds = {
        "long writes": f'pattern = "incast", receiver = {receiver}, size = {draw_size(1e6, 32e6)}, '
        f'senders = {choose((1, 2, 4, 8))}, hosts = "0,65"',
        "ring": f'pattern = "ring", size = {draw_size(1e6, 8e6)}, placement = "random"',
        "permutation": f'pattern = "permutation", size = {draw_size(1e6, 8e6)}',
        "all-to-all": f'pattern = "all-to-all", size = {draw_size(1e5, 1e6)}, '
        f'group_size = {choose((4, 8, 16))}, placement = "random"',
        "second incast": f'pattern = "incast", receiver = {8 + receiver}, '
        f'size = {draw_size(4e3, 1e6)}, jitter = "{choose((0, 30))}us"',
    }
    background = "alone" if family == "pods" else choose(("long writes", *backgrounds))
    blocks += [backgrounds[background]] if background in backgrounds else []
    target, fault = "no fault", ""
    if family in ("short", "pods") or generator.random() < 0.5:
        target = choose(PORT_TARGETS + (() if family == "short" else ("spine", "fabric-link")))
        coordinates = {"nic-link": f"nic = {receiver}, ", "leaf": "leaf = 0, ", "fabric-link": "leaf = 0, "}
        fault = (
            f'{{ target = "{target}", {coordinates.get(target, "")}kind = "down", '
            f'at = "{choose((0, generator.randint(0, start_us + 40)))}us", '
            f'silent = {choose(("true", "true", "false"))} }}'
        )
    preset = choose(("ideal", "ideal", "typical"))
    label = choose(("source-route", "source-route", "entropy"))
    round_trip_ns = 15_400 if preset == "typical" else 8000
    fabric = f"hosts = 66, trimming = {str(family != 'no-trimming').lower()}"
    if family == "pods":
        delay_us = choose((25, 125))
        fabric = f'hosts = 72, pods = 4, cores = 4, core_link_delay = "{delay_us}us"'
        round_trip_ns += 4000 * delay_us
    text = f"""seed = {seed}
fabric = {{ {fabric} }}
job = {{ steps = 2 }}
hardware = {{ preset = "{preset}" }}
transport = {{ path_label = "{label}" }}
traffic = [{", ".join(f"{{ {block} }}" for block in blocks)}]
fault = [{fault}]
"""
    port_count = 7 if target in PORT_TARGETS else 8
    return Incast(text, (background, target, preset, label), receiver, port_count, round_trip_ns)


def compute_fair_durations(writes: list[Write], rate: float) -> dict[Write, float]:
    """Processor sharing of `rate` wire bytes per nanosecond among the sources of `writes`."""
    pending = sorted(writes, reverse=True)
    finishes: list[tuple[float, Write]] = []
    last_finishes: dict[int, float] = {}
    open_counts: Counter[int] = Counter()
    durations = {}
    now = virtual_time = 0.0
    while pending or finishes:
        finish_ns = now + (finishes[0][0] - virtual_time) * len(open_counts) / rate if finishes else math.inf
        if pending and pending[-1].post_ns <= finish_ns:
            write = pending.pop()
            virtual_time += (write.post_ns - now) * rate / len(open_counts) if open_counts else 0
            now = write.post_ns
            wire_size = write.size + HEADER_SIZE * math.ceil(write.size / MTU)
            last_finishes[write.source] = max(last_finishes.get(write.source, 0), virtual_time) + wire_size
            heapq.heappush(finishes, (last_finishes[write.source], write))
            open_counts[write.source] += 1
        else:
            virtual_time, write = heapq.heappop(finishes)
            now = finish_ns
            durations[write] = now - write.post_ns
            open_counts -= Counter([write.source])
    return durations


def select_p99(values: list[float]) -> float:
    return sorted(values)[math.ceil(0.99 * len(values)) - 1]


def measure_tail_ratio(incast: Incast, rows: list[dict[str, str]]) -> float:
    """Of one step's `rows`. It is infinite if a write failed or stalled beyond the limit."""
    if any(row["status"] != "ok" for row in rows):
        return math.inf
    writes = [
        Write(
            post_ns=int(row["posted_ns"]),
            message=int(row["message"]),
            source=int(row["src"]),
            size=int(row["bytes"]),
            duration_ns=int(row["completed_ns"]) - int(row["posted_ns"]),
            stall_ns=max(int(row["first_placed_ns"]) - int(row["posted_ns"]), int(row["max_gap_ns"] or 0)),
            block=int(row["traffic"]),
        )
        for row in rows
        if int(row["dst"]) == incast.receiver
    ]
    # A write that waits for an earlier one of its connection is not stalled.
    first_writes = {write.source: write for write in sorted(writes, reverse=True)}
    if max(write.stall_ns for write in first_writes.values()) > max(MIN_STALL_LIMIT_NS, 4 * incast.round_trip_ns):
        return math.inf
    durations = compute_fair_durations(writes, incast.port_count * PORT_RATE)
    incast_writes = [write for write in writes if write.block == 0]
    fair_times = [
        durations[write] + incast.round_trip_ns + 4 * (min(write.size, MTU) + 2 * HEADER_SIZE) / PORT_RATE
        for write in incast_writes
    ]
    return select_p99([write.duration_ns for write in incast_writes]) / select_p99(fair_times)


def run_seed(family: str, program: str, seed: int) -> survey.Trial:
    incast = draw_incast(family, seed)
    with tempfile.TemporaryDirectory() as directory:
        survey.run_scenario(program, incast.text, Path(directory))
        with Path(directory, "writes.csv").open() as file:
            rows = list(csv.DictReader(file))
    ratio = max(measure_tail_ratio(incast, [row for row in rows if row["step"] == step]) for step in "01")
    return survey.Trial(seed, incast.tags, incast.text, ratio)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "family", choices=FAMILIES, help="; ".join(f"{name}: {text}" for name, text in FAMILIES.items())
    )
    options = survey.parse_options(__doc__, parser)
    trials = survey.run_seeds(options, functools.partial(run_seed, options.family))
    survey.print_distribution("p99 over the fair-share time", trials, MAX_TAIL_RATIO)
    survey.keep_worst_trials(options, f"incast-{options.family}", trials)


if __name__ == "__main__":
    main()
