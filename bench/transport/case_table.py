#!/usr/bin/env python3
"""Measures the scenarios in cases/ against their targets, with the worst of several seeds."""

import argparse
import fnmatch
import math
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import survey
from measures import Summary, get_slowest_time

CASE_DIRECTORY = Path(__file__).resolve().parent / "cases"
TYPICAL = ("hardware.preset=typical",)
OBLIVIOUS = ("transport.path_selection=oblivious",)
REPS_NSCC = ("transport.path_selection=reps", "transport.congestion_control=nscc")
PLANE_DOWN = 'fault=[{target="plane", kind="down", at="3ms", silent=true}]'

PendingRun = Future[Summary | None]


def get_slowdown(summary: Summary) -> float:
    return float(summary["steps"][0]["slowdown"] or math.inf)


def get_trimmed_percent(summary: Summary) -> float:
    return float(100 * summary["packets"]["trimmed"] / summary["packets"]["data"])


def get_spurious_percent(summary: Summary) -> float:
    return float(100 * summary["packets"]["spurious"] / summary["packets"]["data"])


def get_block_time(summary: Summary) -> float:
    return float(summary["traffic"][0]["slowest_ns"] / 1000)


def get_longest_write_time(summary: Summary) -> float:
    return float(summary["traffic"][0]["writes"]["completion_ns"]["max"] / 1000)


def get_lost_packets(summary: Summary) -> float:
    return float(summary["packets"]["dropped_by_faults"])


def get_write_stall(summary: Summary) -> float:
    return float(summary["writes"]["max_gap_ns"] / 1000)


def get_connection_stall(summary: Summary) -> float:
    return float(summary["traffic"][0].get("max_stall_ns", math.nan) / 1000)


def get_departure_time(summary: Summary) -> float:
    return float((summary["faults"][0]["departure_ns"]["max"] or 0) / 1000)


def get_broken_promises(summary: Summary) -> float:
    """Also counts an inconclusive P3 that no control has settled."""
    verdicts = [promise["verdict"] for promise in summary["promises"]]
    has_control = summary["steps"][0].get("control_slowest_ns") is not None
    return verdicts.count("broken") + (0 if has_control else verdicts.count("inconclusive"))


class Row(NamedTuple):
    case: str
    measure: Callable[[Summary], float]  # Times are in microseconds.
    target: float
    overrides: tuple[str, ...] = ()
    reference_overrides: tuple[str, ...] | None = None  # Of the run that the figure is divided by.

    def format_label(self) -> str:
        words = [self.case, *self.overrides, self.measure.__name__.removeprefix("get_")]
        if self.reference_overrides:
            words += ["over", *(entry for entry in self.reference_overrides if entry[-1] != "=")]
        return re.sub(r"[\w.]+\.\w+=", "", " ".join(words).replace(PLANE_DOWN, "plane-down"))


def make_fault_dead(*removed_keys: str) -> tuple[str, ...]:
    return ("fault.0.kind=down", *(f"fault.0.{key}=" for key in removed_keys))


ROWS = (
    Row("meridian", get_slowdown, 1.010),
    Row("meridian", get_slowdown, 1.02, TYPICAL),
    Row("meridian", get_slowdown, 1.03, (*TYPICAL, PLANE_DOWN)),
    Row("meridian", get_broken_promises, 0, (*TYPICAL, PLANE_DOWN)),
    Row("serial-posts", get_slowdown, 1.02),
    Row("uneven-all-to-all", get_slowdown, 1.03),
    Row("uneven-all-to-all", get_trimmed_percent, 2),
    Row("windowed-all-to-all", get_slowest_time, 0.7, (), REPS_NSCC),
    Row("short-beside-long", get_longest_write_time, 80),
    Row("short-beside-long", get_longest_write_time, 50, ("traffic.0.priority=high",)),
    Row("ring-beside-bulk", get_block_time, 450),
    Row("half-rate-link", get_slowest_time, 1.03, (), make_fault_dead("rate")),
    Row("flapping-incast", get_slowest_time, 1.03, (), make_fault_dead("period", "down_time")),
    Row("two-leaf-gray-link", get_lost_packets, 0.25, (), OBLIVIOUS),
    Row("tenth-of-links-down", get_slowdown, 1.10),
    Row("deep-buffers", get_slowdown, 1.25),
    Row("wrong-base-rtt", get_slowest_time, 735),
    Row("gray-nic-link", get_slowest_time, 1.00, (), make_fault_dead("probability")),
    Row("gray-nic-link", get_departure_time, 100),
    Row("uneven-incast", get_write_stall, 500),
    Row("uneven-incast", get_connection_stall, 500),
    Row("uneven-incast", get_broken_promises, 0),
    Row("uneven-incast", get_write_stall, 500, TYPICAL),
    Row("uneven-incast", get_connection_stall, 500, TYPICAL),
    Row("uneven-incast", get_broken_promises, 0, TYPICAL),
    Row("unequal-delays", get_spurious_percent, 0.01),
    Row("unequal-delays", get_spurious_percent, 0.01, (*TYPICAL, "fault=[]")),
)


def run_case(program: str, case: str, options: tuple[str, ...]) -> Summary | None:
    """Returns None if the run did not finish."""
    source = CASE_DIRECTORY.parents[2] / "scenarios" if case == "meridian" else CASE_DIRECTORY
    text = (source / f"{case}.toml").read_text()
    with tempfile.TemporaryDirectory() as directory:
        for list_file in CASE_DIRECTORY.glob("*.csv"):
            shutil.copy(list_file, directory)
        try:
            return survey.run_scenario(program, text, Path(directory), *options)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            print(f"{case}: {str(error).splitlines()[0]}")
            return None


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["*"], help="patterns of case names")
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--reference-program", help="runs the denominators (default: --program)")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=5, help="the number of seeds")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--main-job-hosts", type=int, help="also run meridian.toml, with one seed, at this size"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    executor = ThreadPoolExecutor(options.jobs)
    runs: dict[tuple[str, str, tuple[str, ...]], PendingRun] = {}

    def submit_runs(row: Row, program: str, overrides: tuple[str, ...]) -> list[PendingRun]:
        seed_count = options.seeds
        if row.case == "meridian":
            overrides, seed_count = (f"fabric.hosts={options.main_job_hosts}", *overrides), 1
        arguments = [f"--set={override}" for override in overrides]
        arguments += ["--control"] if PLANE_DOWN in overrides else []
        seeds = range(options.first_seed, options.first_seed + seed_count)
        keys = [(program, row.case, (f"--seed={seed}", *arguments)) for seed in seeds]
        runs.update({key: executor.submit(run_case, *key) for key in keys if key not in runs})
        return [runs[key] for key in keys]

    def measure_runs(row: Row, futures: list[PendingRun]) -> list[float]:
        summaries = [future.result() for future in futures]
        return [row.measure(summary) if summary else math.inf for summary in summaries]

    reference_program = options.reference_program or options.program
    submitted_rows = [
        (
            row,
            submit_runs(row, options.program, row.overrides),
            row.reference_overrides
            and submit_runs(row, reference_program, row.reference_overrides),
        )
        for row in ROWS
        if any(fnmatch.fnmatch(row.case, pattern) for pattern in options.cases)
        and (row.case != "meridian" or options.main_job_hosts)
    ]
    print(f"{'case and figure':58} {'best':>10} {'worst':>10} {'target':>8}")
    for row, futures, reference_futures in submitted_rows:
        values = measure_runs(row, futures)
        if reference_futures:
            values = list(map(survey.divide_times, values, measure_runs(row, reference_futures)))
        print(
            f"{row.format_label():58} {min(values):10.3f} {max(values):10.3f} {row.target:8g}",
            "" if max(values) <= row.target else "MISS",
            flush=True,
        )


if __name__ == "__main__":
    main()
