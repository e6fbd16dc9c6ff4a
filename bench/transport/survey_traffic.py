#!/usr/bin/env python3
"""Measures the slowdown of random traffic on random healthy fabrics, for one or more programs."""

import argparse
import functools
import json
import os
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CLASS_NAMES = ("incast", "all-to-all", "one peer", "mixed", "mixed with incast")
MAX_WRITES_PER_BLOCK = 200_000


class Scenario(NamedTuple):
    class_name: str
    text: str


def draw_block(generator: random.Random, pattern: str, host_count: int, nic_bytes: int) -> str:
    """Returns a traffic block that loads its busiest NIC with about `nic_bytes`."""
    choose = generator.choice
    lines = ["[[traffic]]", f'pattern = "{pattern}"']
    peer_count, connection_count = 1, 8 * host_count
    if pattern == "incast":
        peer_count = connection_count = min(choose((3, 14, 50, 120)), 8 * (host_count - 1))
        lines += [f"senders = {peer_count}", f"receiver = {generator.randrange(8 * host_count)}"]
    elif pattern == "all-to-all":
        peer_count = choose((4, 8, host_count)) - 1
        connection_count *= peer_count
        lines += [f"group_size = {peer_count + 1}", f"skew = {choose((0, 0, 0.3, 1))}"]
    if pattern in ("all-to-all", "ring"):
        lines.append(f'placement = "{choose(("contiguous", "random"))}"')
    write_count = min(choose((1, 1, 1, 4, 32, 256)), MAX_WRITES_PER_BLOCK // connection_count)
    size = max(nic_bytes // peer_count // write_count, 256)
    lines += [
        f"writes = {write_count}",
        f"size = {choose((size, [size // 4, size * 5 // 2]))}",
        f'jitter = "{choose((0, 0, 30))}us"',
    ]
    return "\n".join(lines) + "\n"


def draw_scenario(seed: int) -> Scenario:
    generator = random.Random(seed)
    choose = generator.choice
    class_name = CLASS_NAMES[seed % len(CLASS_NAMES)]
    host_count, plane_count = choose((8, 16)), choose((2, 4, 8, 8))
    leaf_size, rate_gbps = choose((16, 32)), choose((50, 100, 100, 200))
    text = f"""seed = {seed}
[fabric]
hosts = {host_count}
planes = {plane_count}
nics_per_leaf = {leaf_size}
spines = {leaf_size // choose((1, 1, 1, 2))}
link_rate = "{rate_gbps}Gbps"
port_buffer = "{choose((64, 128, 128, 256))}KiB"
trimming = {choose(("true", "true", "true", "false"))}
[transport]
path_label = "{choose(("source-route", "source-route", "source-route", "entropy"))}"
[output]
writes = false
"""
    one_peer = choose(("ring", "permutation"))
    patterns = {
        "incast": ["incast"],
        "all-to-all": ["all-to-all"],
        "one peer": [one_peer],
        "mixed": ["all-to-all", choose((one_peer, "all-to-all"))],
        "mixed with incast": ["incast", choose((one_peer, "all-to-all", "incast"))],
    }[class_name]
    for index, pattern in enumerate(patterns):
        busy_time_us = choose((200, 400)) if index == 0 else choose((50, 200, 400))
        nic_bytes = plane_count * rate_gbps * 125 * busy_time_us
        text += draw_block(generator, pattern, host_count, nic_bytes)
        text += f'start = "{choose((0, 0, 0, 60)) if len(patterns) > 1 else 0}us"\n'
    return Scenario(class_name, text)


def measure_slowdown(program: str, seed: int) -> float:
    """Returns infinity if a write failed."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "job.toml").write_text(draw_scenario(seed).text)
        command = [program, "run", f"{directory}/job.toml", f"--output={directory}", "--threads=1"]
        subprocess.run(command, capture_output=True)
        summary = json.loads(Path(directory, "summary.json").read_text())
    return summary["steps"][0]["slowdown"] or float("inf")


def print_distribution(title: str, slowdowns: dict[int, float]) -> None:
    values = sorted(slowdowns.values())
    print(
        f"  {title:18} geometric mean {statistics.geometric_mean(values):.3f},",
        f"median {statistics.median(values):.3f}, p90 {values[len(values) * 9 // 10]:.2f},",
        f"worst {values[-1]:.2f} (seed {max(slowdowns, key=slowdowns.__getitem__)})",
    )


def print_report(slowdowns: dict[int, float], reference: dict[int, float]) -> None:
    classes: dict[str, dict[int, float]] = {}
    for seed, slowdown in slowdowns.items():
        classes.setdefault(draw_scenario(seed).class_name, {})[seed] = slowdown
    for class_name in sorted(classes):
        print_distribution(class_name, classes[class_name])
    print_distribution("all", slowdowns)
    if reference:
        ratios = {seed: slowdowns[seed] / reference[seed] for seed in slowdowns}
        worst_seed = max(ratios, key=ratios.__getitem__)
        print(
            f"  against the first: {sum(ratio < 1 / 1.05 for ratio in ratios.values())} over 5%",
            f"faster, {sum(ratio > 1.05 for ratio in ratios.values())} over 5% slower,",
            f"at worst {ratios[worst_seed]:.2f} times (seed {worst_seed})",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", default=["build/bin/spray"])
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=500)
    parser.add_argument("--print-scenario", type=int, metavar="SEED")
    options = parser.parse_args()
    if options.print_scenario is not None:
        print(draw_scenario(options.print_scenario).text, end="")
        return
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    reference: dict[int, float] = {}
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for program in options.programs:
            results = executor.map(functools.partial(measure_slowdown, program), seeds)
            slowdowns = dict(zip(seeds, results, strict=True))
            print(program)
            print_report(slowdowns, reference)
            reference = reference or slowdowns


if __name__ == "__main__":
    main()
