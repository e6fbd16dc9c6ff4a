"""Counts the verdicts on P3 for one failure in random 64-NIC fabrics. A measurement, not a test.

The control runs each scenario without its failure, and applies the same judge.
"""

import argparse
import functools
import json
import os
import random
import statistics
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from failover_judge import TestResults, decide_verdict, run_tests
from run_files import PROMISED_RECOVERY_US

BUSY_TIME_US = 500


class Scenario(NamedTuple):
    class_name: str
    healthy_text: str
    fault_text: str


def draw_scenario(seed: int) -> Scenario:
    generator = random.Random(seed)
    choose = generator.choice
    leaf_size, plane_count = choose((8, 16, 32)), choose((2, 4, 8))
    rate_gbps, oversubscription = choose((50, 100, 200, 400)), choose((1, 1, 2))
    path_label = choose(("source-route", "entropy"))
    pattern = choose(("permutation", "ring", "all-to-all"))
    peer_count = 7 if pattern == "all-to-all" else 1
    healthy_text = f"""
        seed = {seed}
        [fabric]
        hosts = 8
        planes = {plane_count}
        nics_per_leaf = {leaf_size}
        spines = {leaf_size // oversubscription}
        link_rate = "{rate_gbps}Gbps"
        link_delay = "{choose((500, 1000, 1500))}ns"
        port_buffer = "{choose((64, 128, 256))}KiB"
        trimming = {choose(("true", "true", "false"))}
        [transport]
        path_label = "{path_label}"
        [[traffic]]
        pattern = "{pattern}"
        size = {plane_count * rate_gbps * 125 * BUSY_TIME_US // peer_count}
        [output]
        bin = "1us"
        watch_nics = "all"
    """
    fault_text = f"""
        [[fault]]
        target = "{choose(("fabric-link", "nic-link", "leaf", "spine", "plane"))}"
        kind = "down"
        at = "{generator.randint(60, 120)}us"
        silent = {choose(("true", "false"))}
    """
    class_name = f"{path_label}, {oversubscription}:1, peers: {peer_count}"
    return Scenario(class_name, healthy_text, fault_text)


class Outcome(NamedTuple):
    seed: int
    class_name: str
    verdict: str  # Of summary.json.
    tests: TestResults  # From the CSV files.
    control_tests: TestResults  # The same without the failure.
    failed_write_count: int
    slowdown: float


def run_scenario(program: str, text: str, directory: Path, *options: str) -> None:
    directory.mkdir()
    (directory / "job.toml").write_text(text)
    command = ["run", f"{directory}/job.toml", f"--output={directory}", "--threads=1"]
    subprocess.run([program, *command, *options], capture_output=True)


def run_seed(program: str, seed: int) -> Outcome:
    scenario = draw_scenario(seed)
    with tempfile.TemporaryDirectory() as parent:
        directory, control_directory = Path(parent, "fault"), Path(parent, "control")
        run_scenario(program, scenario.healthy_text + scenario.fault_text, directory, "--control")
        run_scenario(program, scenario.healthy_text, control_directory)
        summary = json.loads((directory / "summary.json").read_text())
        return Outcome(
            seed,
            scenario.class_name,
            next(entry["verdict"] for entry in summary["promises"] if entry["name"] == "P3"),
            run_tests(directory),
            run_tests(directory, control_directory),
            summary["writes"]["failed"],
            summary["steps"][0]["slowdown"] or float("inf"),
        )


def format_misses(recovery_times_us: list[int | None]) -> str:
    times = [time for time in recovery_times_us if time is not None]
    return f"{sum(time > PROMISED_RECOVERY_US for time in times)} of {len(times)}"


def format_verdicts(verdicts: list[str]) -> str:
    return ", ".join(f"{count} {name}" for name, count in sorted(Counter(verdicts).items()))


def print_misses(title: str, outcomes: list[Outcome]) -> None:
    verdicts = [decide_verdict(outcome.tests, outcome.control_tests) for outcome in outcomes]
    print(
        f"{title}: the recovery time is missed",
        f"in {format_misses([outcome.tests.recovery_us for outcome in outcomes])} runs and",
        f"in {format_misses([outcome.control_tests.recovery_us for outcome in outcomes])} controls",
        f"\n  by summary.json:  {format_verdicts([outcome.verdict for outcome in outcomes])}",
        f"\n  by the CSV files: {format_verdicts(verdicts)}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=240)
    parser.add_argument("--verbose", action="store_true", help="print every seed's outcome")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        outcomes = list(executor.map(functools.partial(run_seed, options.program), seeds))
    if options.verbose:
        print(*outcomes, sep="\n")
    for class_name in sorted({outcome.class_name for outcome in outcomes}):
        print_misses(class_name, [entry for entry in outcomes if entry.class_name == class_name])
    print_misses("all", outcomes)
    print(f"failed writes: {sum(outcome.failed_write_count for outcome in outcomes)}")
    slowdowns = [outcome.slowdown for outcome in outcomes]
    print(f"slowdown: median {statistics.median(slowdowns):.2f}, worst {max(slowdowns):.2f}")


if __name__ == "__main__":
    main()
