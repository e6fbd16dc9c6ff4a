#!/usr/bin/env python3
"""Counts the misses of promise 3 for one failure in all-to-alls and rings on the default fabric.

A run misses if a write fails or a limit is exceeded, whatever a control run would show. The other
runs that are not held had no window to judge, or exceed a limit only by an estimate.
"""

import argparse
import functools
import math
import random
import statistics
import tempfile
from pathlib import Path
from typing import NamedTuple

import survey

TARGETS = ("nic-link", "fabric-link", "leaf", "spine", "plane")
SMALL_KINDS = ("ring", "rounds", "equal", "uneven", "skewed", "pairwise", "window", "mixed")
LARGE_KINDS = ("large-equal", "large-uneven")
NIC_BYTES_PER_US = 100_000
MEGABYTE = 1_000_000


class Outcome(NamedTuple):
    seed: int
    kind: str
    text: str
    is_held: bool
    is_missed: bool
    failed_write_count: int
    recovery_us: float
    pace: float
    slowdown: float


def draw_size(generator: random.Random, min_size: float, max_size: float) -> int:
    return round(math.exp(generator.uniform(math.log(min_size), math.log(max_size))))


def draw_traffic(generator: random.Random, kind: str, host_count: int) -> tuple[list[str], int]:
    """Returns the keys of each traffic block, and about the bytes that a NIC sends."""
    choose = generator.choice
    nic_size = generator.randint(55, 100) * MEGABYTE
    if kind == "ring":
        size = generator.randint(40, 64) * MEGABYTE
        return [f'pattern = "ring", size = {size}'], size
    if kind == "rounds":
        size = draw_size(generator, MEGABYTE, 24 * MEGABYTE)
        return [f'pattern = "ring", size = {size}, rounds = {nic_size // size}'], nic_size
    is_whole = kind in (*LARGE_KINDS, "pairwise")
    group_size = host_count if is_whole else choose((8, 16, 32, host_count))
    group_size = min(group_size, host_count)
    size = max(nic_size // (group_size - 1), MEGABYTE)
    # The mean of a log-uniform draw is `size`.
    ratio = choose((1.2, 2, 8) if kind in LARGE_KINDS else (1.2, 2, 8, 64))
    min_size = round(size * math.log(ratio) / (ratio - 1))
    sizes = f"[{min_size}, {min(round(min_size * ratio), 64 * MEGABYTE)}]"
    window = choose((1, 2, 4, 8))
    keys = {
        "uneven": f"size = {sizes}",
        "large-uneven": f"size = {sizes}",
        "skewed": f"size = {size}, skew = {choose((0.2, 0.5))}",
        "pairwise": f"size = {size}, window = {min(window, 4)}",
        "window": f"size = {choose((size, sizes))}, window = {window}",
    }.get(kind, f"size = {size}")
    blocks = [f'pattern = "all-to-all", group_size = {group_size}, {keys}']
    if kind == "mixed":
        blocks.append(f'pattern = "ring", size = {draw_size(generator, MEGABYTE, 64 * MEGABYTE)}')
    return blocks, size * (group_size - 1)


def draw_scenario(seed: int, kind: str, options: argparse.Namespace) -> str:
    generator = random.Random(seed)
    choose = generator.choice
    host_count = choose((128, 192, 256) if kind in LARGE_KINDS else (32, 32, 48, 64))
    leaf_size = choose((32, 64) if kind in LARGE_KINDS else (8, 16))
    blocks, nic_size = draw_traffic(generator, kind, host_count)
    common_keys = (
        f'placement = "{choose(("contiguous", "random"))}", jitter = "{choose((0, 20))}us"'
    )
    traffic = ", ".join(f"{{ {block}, {common_keys} }}" for block in blocks)
    fault_time = generator.randint(0, nic_size // NIC_BYTES_PER_US - 280)
    is_silent = choose(("true", "true", "false"))
    return f"""seed = {seed}
fabric = {{ hosts = {host_count}, nics_per_host = 1, nics_per_leaf = {leaf_size} }}
hardware = {{ preset = "{options.preset}" }}
traffic = [{traffic}]
fault = [{{ target = "{choose(options.targets)}", kind = "down", at = "{fault_time}us", silent = {is_silent} }}]
"""


def run_seed(options: argparse.Namespace, program: str, seed: int) -> Outcome:
    kind = options.kinds[seed % len(options.kinds)]
    text = draw_scenario(seed, kind, options)
    with tempfile.TemporaryDirectory() as directory:
        summary = survey.run_scenario(program, text, Path(directory))
    promise = summary["promises"][2]
    failed_write_count = summary["writes"]["failed"]
    [fault] = summary["faults"]
    return Outcome(
        seed,
        kind,
        text,
        promise["verdict"] == "held",
        bool(promise["limit_exceeded"] or failed_write_count),
        failed_write_count,
        (fault["recovery_ns"] or 0) / 1000,
        fault["pace"]["score"] if fault["pace"] else math.nan,
        summary["steps"][0]["slowdown"] or math.inf,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--kinds",
        nargs="+",
        choices=SMALL_KINDS + LARGE_KINDS,
        default=SMALL_KINDS,
        help="the kinds of traffic, which the seeds take in turn",
    )
    parser.add_argument("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    parser.add_argument("--preset", choices=("ideal", "typical"), default="ideal")
    options = survey.parse_options(__doc__, parser)
    outcomes = survey.run_seeds(options, functools.partial(run_seed, options))
    options.output_directory.mkdir(parents=True, exist_ok=True)
    for outcome in sorted(outcomes, key=lambda outcome: outcome.kind):
        if outcome.is_missed:
            path = options.output_directory / f"{outcome.kind}-{outcome.seed}.toml"
            path.write_text(outcome.text)
            print(
                f"{path}: recovery {outcome.recovery_us:.0f} us, pace {outcome.pace:.2f},",
                f"slowdown {outcome.slowdown:.3f}",
            )
    print("kind           runs   held missed  failed writes  mean slowdown")
    for kind in [*options.kinds, "all"]:
        rows = [outcome for outcome in outcomes if kind in (outcome.kind, "all")]
        print(
            f"{kind:14} {len(rows):4} {sum(row.is_held for row in rows):6}",
            f"{sum(row.is_missed for row in rows):6}",
            f"{sum(row.failed_write_count for row in rows):14}",
            f"{statistics.fmean(row.slowdown for row in rows):14.4f}",
        )


if __name__ == "__main__":
    main()
