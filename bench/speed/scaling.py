#!/usr/bin/env python3
"""Prints how CPU time and peak memory grow with ten times the steps, faults, ranks and posts.

example:
  cmake --build build --target spray udp_large_post
  scaling.py build/bin/spray
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

SCALE_FACTOR = 10
START_TIMEOUT_SECONDS = 60

STEP_SCENARIO = """
fabric = {{ hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }}
job.steps = {count}
traffic = [{{ pattern = "all-to-all", size = "16KiB" }}]
fault_process = [{{ target = "fabric-link", kind = "down", per_hour = 200, repair_time = "10ms" }}]
"""
RING_SCENARIO = """
fabric.hosts = 1024
job = { steps = 200, step_period = "1ms" }
traffic = [{ pattern = "ring", hosts = "0-15", size = "1MiB" }]
"""


class Usage(NamedTuple):
    cpu_seconds: float
    peak_rss_kib: int  # Of the largest process.


def start_program(program: Path, *arguments: object) -> subprocess.Popen[bytes]:
    command = [str(argument) for argument in (program, *arguments)]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_for_usage(process: subprocess.Popen[bytes]) -> Usage:
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return Usage(usage.ru_utime + usage.ru_stime, usage.ru_maxrss)


def start_run(program: Path, scenario_text: str, *options: str) -> subprocess.Popen[bytes]:
    Path("job.toml").write_text(scenario_text)
    return start_program(program, "run", "job.toml", "--output=out", "--threads=1", *options)


def measure_steps(program: Path, count: int) -> Usage:
    return wait_for_usage(start_run(program, STEP_SCENARIO.format(count=count)))


def measure_faults(program: Path, count: int) -> Usage:
    faults = "".join(
        f'[[fault]]\ntarget = "fabric-link"\nkind = "down"\nduration = "100us"\n'
        f'at = "{index * 200_000_000 // count}ns"\n'
        for index in range(count)
    )
    return wait_for_usage(start_run(program, RING_SCENARIO + faults))


def measure_injected_faults(program: Path, count: int) -> Usage:
    run = start_run(program, RING_SCENARIO, "--workers=2")
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    fault = ["target=fabric-link", "kind=down", "at=150ms", "duration=1ms", f"count={count}"]
    while start_program(program, "inject", "out", *fault).wait() != 0:
        if run.poll() is not None or time.monotonic() > deadline:
            run.kill()
            raise RuntimeError(f"the run did not accept the injection of {count} faults")
        time.sleep(0.05)
    return wait_for_usage(run)


def measure_ranks(program: Path, count: int, is_gather: bool) -> Usage:
    """Imports and runs a ring in GOAL, with a scatter from rank 0 or a gather to it."""
    root_call, other_call = "send 8b to", "recv 8b from"
    if is_gather:
        root_call, other_call = other_call, root_call
    with open("ring.goal", "w", encoding="ascii") as file:
        file.write(f"num_ranks {count}\n")
        for rank in range(count):
            file.write(f"rank {rank} {{\n")
            file.write(f"l0: send 4096b to {(rank + 1) % count} tag 0\n")
            file.write(f"l1: recv 4096b from {(rank - 1) % count} tag 0\n")
            if rank == 0:
                file.writelines(f"l{peer + 1}: {root_call} {peer} tag 1\n" for peer in range(1, count))
            else:
                file.write(f"l2: {other_call} 0 tag 1\nl2 requires l1\n")
            file.write("}\n")
    usages = [
        wait_for_usage(start_program(program, *arguments))
        for arguments in (
            ("import", "goal", "ring.goal", "--output=ring.toml"),
            ("run", "ring.toml", "--output=out", "--threads=1"),
        )
    ]
    return Usage(
        sum(usage.cpu_seconds for usage in usages), max(usage.peak_rss_kib for usage in usages)
    )


def measure_posts(program: Path, count: int) -> Usage:
    return wait_for_usage(start_program(program.with_name("udp_large_post"), count))


CASES: list[tuple[str, Callable[[Path, int], Usage], int]] = [
    ("Steps beside a fault process", measure_steps, 1000),
    ("Faults in the scenario", measure_faults, 1000),
    ("Injected faults", measure_injected_faults, 5000),
    ("Ranks of a trace with a scatter", partial(measure_ranks, is_gather=False), 10_000),
    ("Ranks of a trace with a gather", partial(measure_ranks, is_gather=True), 10_000),
    ("Writes in one UDP post", measure_posts, 30_000),
]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=Path)
    program = parser.parse_args().program.resolve()
    print(f"| Case | Count | CPU seconds | At {SCALE_FACTOR} times | Peak MiB | At that count |")
    print("| --- | --: | --: | --: | --: | --: |")
    for name, measure_usage, count in CASES:
        usages = []
        for scaled_count in count, SCALE_FACTOR * count:
            with tempfile.TemporaryDirectory() as directory:
                os.chdir(directory)
                usages.append(measure_usage(program, scaled_count))
        cells = [f"{usage.cpu_seconds:.2f}" for usage in usages]
        cells += [f"{usage.peak_rss_kib / 1024:,.0f}" for usage in usages]
        print(f"| {name} | {count:,} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
