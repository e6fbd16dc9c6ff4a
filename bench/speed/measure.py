#!/usr/bin/env python3
"""Times the simulator on large and on awkward scenarios, and prints a Markdown table.

examples:
  measure.py
  measure.py --cases 'step/*' meridian --repeats 3
  measure.py --baseline HEAD~1 --repeats 3
"""

import argparse
import fnmatch
import json
import os
import random
import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from baseline import build_baseline

BENCH_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = BENCH_DIRECTORY.parents[1]
CORE_COUNT = len(os.sched_getaffinity(0))
LIST_SCENARIO = "list.toml"
SIZE_UNITS = {"KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "TiB": 2**40}


@dataclass(frozen=True)
class Case:
    name: str
    scenario: str
    overrides: str = ""
    thread_count: int = 8
    is_default: bool = True  # False: runs only if --cases matches it.


@dataclass(frozen=True)
class Measurement:
    wall_seconds: float
    cpu_seconds: float
    data_packet_count: int
    peak_rss_size: int


FULL_FABRIC = "fabric.hosts=16384 fabric.nics_per_leaf=256"
SHORT_WRITES = "fabric.hosts=1024 traffic.0.size=16KiB traffic.1.size=16KiB"
CASES = [
    Case("step/1-thread", "step.toml", thread_count=1),
    Case("step/8-threads", "step.toml"),
    Case("step/16-threads", "step.toml", thread_count=16),
    Case("permutation/1-thread", "permutation.toml", thread_count=1),
    Case("corner/moe", "moe.toml"),
    Case("corner/incast", "incast.toml", "traffic.0.size=16MiB"),
    Case("corner/entropy", "step.toml", "transport.path_label=entropy"),
    Case("corner/typical-hardware", "step.toml", "hardware.preset=typical"),
    Case("corner/no-trimming", "step.toml", "fabric.trimming=false"),
    Case(
        "corner/10%-loss",
        "gray-ring.toml",
        "fault.0.target=plane fault.0.count=8 fault.0.plane= fault.0.leaf= fault.0.spine= "
        "fault.0.probability=0.026 traffic.0.rounds=32",
    ),
    Case("corner/bytes", "permutation.toml", "job.payload=bytes"),
    Case("corner/bytes-1-thread", "permutation.toml", "job.payload=bytes", thread_count=1),
    Case("corner/million-row-list", LIST_SCENARIO),
    Case(
        "corner/10-million-rows",
        "all-to-all.toml",
        "fabric.hosts=3163 fabric.nics_per_leaf=64 traffic.0.size=4096 output.writes=true",
    ),
    Case("corner/watch-all", "step.toml", "output.watch_nics=all"),
    Case("corner/4-threads-a-core", "step.toml", "fabric.nics_per_leaf=8", 4 * CORE_COUNT),
    Case("work/full-fabric-incast", "incast.toml", FULL_FABRIC, CORE_COUNT),
    Case("work/1-step", "all-to-all.toml"),
    Case("work/10-steps", "all-to-all.toml", "job.steps=10"),
    Case(
        "work/10-steps-flap",
        "all-to-all.toml",
        "job.steps=10 fault.0.target=nic-link fault.0.kind=flap fault.0.period=300us "
        "fault.0.down_time=80us",
    ),
    Case("work/100-steps", "all-to-all.toml", "job.steps=100"),
    Case(
        "work/many-faults",
        "all-to-all.toml",
        "fabric.hosts=8 fabric.nics_per_leaf=4 traffic.0.size=16KiB job.steps=10000 "
        "output.writes=false fault_process.0.target=fabric-link fault_process.0.kind=down "
        "fault_process.0.per_hour=200 fault_process.0.repair_time=10ms",
        thread_count=1,
    ),
    Case("work/no-outage", "failover-leaf.toml", "fault.0.duration=1ns"),
    Case(
        "work/90ms-outage",
        "failover-leaf.toml",
        "fault.0.target=nic fault.0.plane= fault.0.leaf= fault.0.duration=90ms",
    ),
    Case("scale/1024-nics", "permutation.toml", "traffic.0.size=1GiB", CORE_COUNT),
    Case("scale/131072-nics", "permutation.toml", FULL_FABRIC, CORE_COUNT),
    Case("main-job/512-hosts", "meridian.toml", "fabric.hosts=512", CORE_COUNT),
    Case("main-job/16KiB-writes", "meridian.toml", SHORT_WRITES, CORE_COUNT),
    Case("meridian", "meridian.toml", thread_count=CORE_COUNT, is_default=False),
    Case("meridian/typical", "meridian.toml", "hardware.preset=typical", CORE_COUNT, False),
]


def write_list_scenario(directory: Path) -> Path:
    """A million writes of up to 64 KiB in 1 ms; a few destinations are far busier than the rest."""
    generator = random.Random(1)
    nic_count = 1024
    weights = [(rank + 1) ** -0.3 for rank in range(nic_count)]
    with open(directory / "list.csv", "w", encoding="ascii") as file:
        file.write("src,dst,bytes,start_ns\n")
        for destination in generator.choices(range(nic_count), weights, k=1_000_000):
            source = (destination + generator.randrange(1, nic_count)) % nic_count
            size, start = generator.randrange(65536), generator.randrange(1_000_000)
            file.write(f"{source},{destination},{size},{start}\n")
    return Path(shutil.copy(BENCH_DIRECTORY / LIST_SCENARIO, directory))


def make_arguments(case: Case, directory: Path) -> list[str]:
    is_list = case.scenario == LIST_SCENARIO
    path = write_list_scenario(directory) if is_list else ROOT_DIRECTORY / "scenarios" / case.scenario
    overrides = [f"--set={override}" for override in case.overrides.split()]
    return [str(path), f"--threads={case.thread_count}", *overrides]


def get_predicted_size(binary: Path, arguments: list[str]) -> float:
    text = subprocess.check_output([binary, "check", *arguments], text=True)
    match = re.search(r"^memory +([0-9.]+) (\w+)", text, re.MULTILINE)
    assert match is not None, text
    return float(match[1]) * SIZE_UNITS[match[2]]


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_run(binary: Path, arguments: list[str], output_directory: Path) -> Measurement:
    """Times the whole process, set-up, output and exit included."""
    start_time, start_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
    subprocess.run(
        [binary, "run", *arguments, f"--output={output_directory}"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    wall_seconds = time.monotonic() - start_time
    summary = json.loads((output_directory / "summary.json").read_text())
    shutil.rmtree(output_directory)
    return Measurement(
        wall_seconds,
        get_child_cpu_seconds() - start_cpu_seconds,
        summary["packets"]["data"],
        summary["run"]["peak_rss_bytes"],
    )


def summarize_runs(measurements: list[Measurement]) -> Measurement:
    """The median times and the largest peak."""
    return Measurement(
        statistics.median(measurement.wall_seconds for measurement in measurements),
        statistics.median(measurement.cpu_seconds for measurement in measurements),
        measurements[0].data_packet_count,
        max(measurement.peak_rss_size for measurement in measurements),
    )


def format_wall_times(measurements: list[Measurement]) -> str:
    times = [measurement.wall_seconds for measurement in measurements]
    time_range = f" ({min(times):.2f}-{max(times):.2f})" if len(times) > 1 else ""
    return f"{statistics.median(times):.2f}{time_range}"


def format_cells(measurements: list[Measurement], predicted_size: float) -> list[str]:
    result = summarize_runs(measurements)
    return [
        format_wall_times(measurements),
        f"{result.data_packet_count / result.wall_seconds / 1e6:.1f}",
        f"{result.peak_rss_size / 2**20:,.0f}",
        f"{predicted_size / 2**20:,.0f}",
    ]


def format_baseline_cells(measurements: list[Measurement], others: list[Measurement]) -> list[str]:
    result, baseline = summarize_runs(measurements), summarize_runs(others)
    return [
        format_wall_times(others),
        f"{result.wall_seconds / baseline.wall_seconds:.2f}",
        f"{result.cpu_seconds / baseline.cpu_seconds:.2f}",
        f"{result.peak_rss_size / baseline.peak_rss_size:.2f}",
    ]


def measure_case(case: Case, binaries: list[Path], repeat_count: int) -> list[str]:
    """Returns a row of the table. A second binary is the baseline; the two take turns."""
    with tempfile.TemporaryDirectory() as directory:
        arguments = make_arguments(case, Path(directory))
        runs: list[list[Measurement]] = [[] for _ in binaries]
        for _ in range(repeat_count):
            for binary, measurements in zip(binaries, runs):
                measurements.append(measure_run(binary, arguments, Path(directory) / "output"))
        cells = format_cells(runs[0], get_predicted_size(binaries[0], arguments))
    if len(runs) > 1:
        cells += format_baseline_cells(runs[0], runs[1])
    return [case.name, str(case.thread_count), *cells]


def print_row(cells: list[str]) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cases", nargs="+", metavar="GLOB", help="default: all but meridian")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each case")
    parser.add_argument("--binary", type=Path, default=ROOT_DIRECTORY / "build" / "bin" / "spray")
    parser.add_argument(
        "--baseline", metavar="COMMIT|PROGRAM", help="runs in turns with it, and prints the ratios"
    )
    options = parser.parse_args()

    binaries = [options.binary]
    columns = ["Case", "Threads", "Seconds", "M data packets/s", "Peak MiB", "Predicted MiB"]
    if options.baseline:
        path = Path(options.baseline)
        binaries.append(path if path.is_file() else build_baseline(ROOT_DIRECTORY, options.baseline))
        columns += ["Baseline seconds", "Wall ratio", "CPU ratio", "Memory ratio"]
    print_row(columns)
    print_row(["---"] * len(columns))
    for case in CASES:
        globs = options.cases or (["*"] if case.is_default else [])
        if any(fnmatch.fnmatchcase(case.name, glob) for glob in globs):
            print_row(measure_case(case, binaries, options.repeats))


if __name__ == "__main__":
    main()
