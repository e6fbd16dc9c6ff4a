"""Judges the rows of random lossy scenarios by promises 1, 2, 19 and 49.

Each scenario then runs in another way that must give the same results: promises 5 and 54.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from batch_checks import compare_results
from lossy_scenarios import Table, draw_scenario, format_scenario
from run_files import parse_quantity, read_rows
from test_bed import HANG_TIMEOUT_SECONDS, Violation

Row = dict[str, str]
TIME_COLUMNS = ("posted_ns", "first_placed_ns", "placed_ns", "delivered_ns", "completed_ns")
PROCESS_VARIANTS = (["--threads=3"], ["--workers=2", "--threads=1"], ["--workers=3", "--threads=1"])
SCENARIO_VARIANTS = (
    ["--set=job.payload=synthetic"],
    ["--set=output={bin='333ns', watch_nics='all', watch_links=20, writes=false}"],
)


def run_scenario(program: str, source: Path, output_directory: Path, options: list[str]) -> Table:
    """Returns the summary."""
    command = [program, "run", str(source), f"--output={output_directory}", *options]
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=HANG_TIMEOUT_SECONDS
        )
    except subprocess.TimeoutExpired:
        raise Violation(f"29: {options} did not end within {HANG_TIMEOUT_SECONDS} s") from None
    if result.returncode not in (0, 1):
        raise Violation(f"48: exit status {result.returncode} with {options}: {result.stderr}")
    summary: Table = json.loads((output_directory / "summary.json").read_text())
    return summary


def check_successes(rows: list[Row], scenario: Table) -> None:
    crash_times = defaultdict(list)
    for fault in scenario.get("fault", []):
        if fault["kind"] == "crash":
            crash_times[fault["host"]].append(1000 * parse_quantity(fault["at"]))
    for row in rows:
        if row["status"] != "ok":
            continue
        times = [int(row[column]) for column in TIME_COLUMNS if row[column]]
        if len(times) != len(TIME_COLUMNS) or times != sorted(times):
            raise Violation(f"1: a success precedes its placement or delivery: {row}")
        host = int(row["dst"]) // scenario["fabric"]["nics_per_host"]
        if any(int(row["first_placed_ns"]) < time < int(row["placed_ns"]) for time in crash_times[host]):
            raise Violation(f"1: a success lost bytes in the receiver's crash: {row}")


def check_order(rows: list[Row]) -> None:
    connections = defaultdict(list)
    for row in rows:
        connections[row["connection"]].append(row)
    for writes in connections.values():
        writes.sort(key=lambda row: int(row["message"]))
        for previous, row in pairwise(writes):
            if int(row["message"]) != int(previous["message"]) + 1:
                raise Violation(f"2: a duplicate or a gap between {previous} and {row}")
            if row["step"] != previous["step"]:
                continue
            if row["status"] == previous["status"] == "ok" and any(
                int(row[column]) < int(previous[column])
                for column in ("posted_ns", "delivered_ns", "completed_ns")
            ):
                raise Violation(f"2: {row} overtook {previous}")


def check_totals(rows: list[Row], summary: Table, scenario: Table, directory: Path) -> None:
    statuses = Counter(row["status"] for row in rows)
    if (len(rows), statuses["ok"]) != (summary["writes"]["posted"], summary["writes"]["ok"]):
        raise Violation(f"49: summary.json disagrees with the rows' {statuses}")
    if statuses["ok"] != len(rows):
        if scenario["transport"]["timeout"] == "100ms":
            raise Violation(f"19: {statuses} although every outage is short")
        return
    size = sum(int(row["bytes"]) for row in rows)
    placed_size = sum(int(row["bytes"]) for row in read_rows(directory / "throughput.csv"))
    if placed_size != size:
        raise Violation(f"1: {placed_size} bytes were placed for successes of {size} bytes")


def check_seed(program: str, seed: int, directory: Path) -> Counter[str]:
    source, results, repeat = (directory / name for name in ("job.toml", "results", "repeat"))
    source.write_text(format_scenario(draw_scenario(seed)))
    summary = run_scenario(program, source, results, ["--threads=1"])
    scenario = tomllib.loads((results / "scenario.toml").read_text())
    rows = read_rows(results / "writes.csv")
    check_successes(rows, scenario)
    check_order(rows)
    check_totals(rows, summary, scenario, results)

    variants = (*PROCESS_VARIANTS, *SCENARIO_VARIANTS, SCENARIO_VARIANTS[0])
    variant = variants[seed % len(variants)]
    if variant in PROCESS_VARIANTS:
        run_scenario(program, results / "scenario.toml", repeat, variant)
        compare_results(repeat, results)
    else:
        other_summary = run_scenario(program, source, repeat, [*variant, "--threads=1"])
        if any(other_summary[key] != summary[key] for key in ("digest", "packets")):
            raise Violation(f"54: {variant} changes the results")
    counts = Counter({f"{key}_packets": int(count) for key, count in summary["packets"].items()})
    return counts + Counter(row["status"] for row in rows) + Counter(passed_seeds=1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1000)
    options = parser.parse_args()
    counts: Counter[str] = Counter()
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        directory = Path(tempfile.mkdtemp(prefix=f"spray-writes-{seed}-"))
        try:
            counts += check_seed(options.program, seed, directory)
            shutil.rmtree(directory)
        except Violation as violation:
            print(f"FAILED seed {seed}, files in {directory}:\n{violation}", flush=True)
    print(", ".join(f"{counts[key]} {key}" for key in sorted(counts)))
    return 0 if counts["passed_seeds"] == options.seeds else 1


if __name__ == "__main__":
    sys.exit(main())
