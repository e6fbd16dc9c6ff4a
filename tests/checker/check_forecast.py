"""Checks the files of `spray forecast` against their definitions, and against full runs.

An interval may miss the full run's figure in 5% of the seeds, so a miss is only printed.
"""

import argparse
import json
import math
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from check_writes import run_scenario
from lossy_scenarios import Table, format_scenario
from run_files import read_rows
from test_bed import HANG_TIMEOUT_SECONDS, Violation

STEP_COUNT = 600
SAMPLE_COUNT = 120
INTERRUPTION_COUNT = 5
INTERRUPTED_STATUS = 3
PROCESS_OPTIONS = (["--threads=3"], ["--threads=1"], ["--workers=2", "--threads=1"])
PART_KEYS = ("ideal_lost_ns", "transport_lost_ns", "restart_lost_ns")
GRAPH_PATTERNS: tuple[Table, ...] = (
    {"pattern": "all-reduce", "size": "512KiB", "algorithm": "tree"},
    {"pattern": "all-reduce", "size": "512KiB", "channels": 2},
    {"pattern": "broadcast", "size": "1MiB"},
)
# With the number of such targets, per NIC of the fabric.
FAULT_TYPES: tuple[tuple[Table, float], ...] = (
    ({"target": "nic-link", "kind": "down"}, 4),
    ({"target": "nic-link", "kind": "down", "silent": True}, 4),
    ({"target": "nic-link", "kind": "degrade", "rate": "10Gbps"}, 4),
    ({"target": "nic-link", "kind": "drop", "probability": 0.05}, 4),
    ({"target": "nic-link", "kind": "flap", "period": "70us", "down_time": "30us"}, 4),
    ({"target": "fabric-link", "kind": "down", "silent": True}, 4),
    ({"target": "fabric-link", "kind": "corrupt", "probability": 0.02}, 4),
    ({"target": "leaf", "kind": "drain", "notice": "20ms"}, 1),
    ({"target": "spine", "kind": "delay", "extra_delay": "40us"}, 1),
    ({"target": "plane", "kind": "down"}, 0.25),
    ({"target": "nic", "kind": "down"}, 1),
    ({"target": "host", "kind": "pause"}, 0.5),
    ({"target": "host", "kind": "crash"}, 0.5),
)


def draw_scenario(seed: int, period_ns: int) -> Table:
    generator = random.Random(seed)
    choose = generator.choice
    patterns: tuple[Table, ...] = (
        {"pattern": "all-to-all", "size": "96KiB"},
        {"pattern": "all-to-all", "size": ["8KiB", "256KiB"], "skew": 1.0},
        {"pattern": "ring", "size": "1MiB", "placement": "random"},
        {"pattern": "all-reduce", "size": "512KiB"},
        {"pattern": "incast", "size": "256KiB", "senders": 10},
    )
    first_patterns = GRAPH_PATTERNS if seed % 4 == 3 else patterns
    traffic = [{"name": "first", "jitter": choose(("0us", "20us")), **choose(first_patterns)}]
    if generator.random() < 0.4:
        schedules: tuple[Table, ...] = ({"after": "first"}, {"every": 7}, {})
        traffic.append(choose(patterns) | choose(schedules))
    hour_count = STEP_COUNT * period_ns / 3.6e12
    processes = []
    for fault_type, target_ratio in generator.sample(FAULT_TYPES, choose((1, 2, 4))):
        max_step_count = choose((0.5, 3) if fault_type["target"] in ("nic", "host") else (3, 40))
        processes.append(
            {
                **fault_type,
                "per_hour": choose((4, 12)) / (16 * target_ratio * hour_count),
                "repair_time": ["200us", f"{int(max_step_count * period_ns)}ns"],
                "until": f"{STEP_COUNT * period_ns}ns",
            }
        )
    return {
        "seed": seed,
        "fabric": {"hosts": 8, "nics_per_host": 2, "nics_per_leaf": 4, "planes": 4},
        "hardware": {"preset": choose(("ideal", "typical"))},
        "transport": {"timeout": choose(("2ms", "100ms"))},
        "job": {
            "steps": STEP_COUNT,
            choose(("step_period", "step_period", "compute_time")): f"{period_ns}ns",
        },
        "output": {"writes": False, "bin": "1ms"},
        "traffic": traffic,
        "fault_process": processes,
    }


def run_forecast(program: str, source: Path, directory: Path, options: list[str]) -> Table:
    command = [program, "forecast", str(source), f"--output={directory}", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=HANG_TIMEOUT_SECONDS)
    if result.returncode != 0:
        raise Violation(f"67: exit status {result.returncode} with {options}: {result.stderr}")
    forecast: Table = json.loads((directory / "forecast.json").read_text())
    return forecast


def interrupt_forecast(
    generator: random.Random, command: list[str], directory: Path, max_seconds: float
) -> None:
    """Kills or interrupts `command` at a random time, and may then remove one of its samples."""
    options = [f"--output={directory}", "--resume", *generator.choice(PROCESS_OPTIONS)]
    with subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        time.sleep(generator.uniform(0, max_seconds))
        signal_number = generator.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGINT))
        process.send_signal(signal_number)
        _, log = process.communicate(timeout=HANG_TIMEOUT_SECONDS)
    if process.returncode not in (0, INTERRUPTED_STATUS, -signal_number):
        raise Violation(f"67: exit status {process.returncode} with {options}: {log.decode()}")
    if (samples := sorted(directory.glob("run-*"))) and generator.random() < 0.3:
        shutil.rmtree(generator.choice(samples))


def check_definitions(forecast: Table, directory: Path) -> None:
    rows = read_rows(directory / "lost_time.csv")
    costs = [int(row["lost_ns"]) for row in rows]
    lost_ns = forecast["lost_ns"]["estimate"]
    summaries = [json.loads(path.read_text()) for path in directory.glob("run-*/summary.json")]
    simulated_count = sum(len(summary["steps"]) for summary in summaries)
    conditions = {
        "the rows add up to lost_ns": abs(sum(costs) - lost_ns) <= 3 * len(rows),
        "the parts add up to lost_ns": abs(sum(forecast[key] for key in PART_KEYS) - lost_ns) <= 3,
        "the costliest class is first": costs == sorted(costs, reverse=True),
        "the rows add up to fault_count": sum(int(row["fault_count"]) for row in rows)
        == forecast["fault_count"],
        "lost_share is of the duration": math.isclose(
            forecast["lost_share"]["estimate"] * forecast["duration_ns"], lost_ns, abs_tol=2
        ),
        "--samples bounds the simulated steps": simulated_count
        == forecast["simulated_step_count"]
        <= SAMPLE_COUNT,
        "each interval holds its estimate": all(
            forecast[key]["low"] <= forecast[key]["estimate"] <= forecast[key]["high"]
            for key in ("lost_ns", "lost_share", "restarts")
        ),
    }
    for text, holds in conditions.items():
        if not holds:
            raise Violation(f"67: expected that {text}")


def check_seed(program: str, seed: int, directory: Path) -> tuple[float, bool]:
    """Returns the estimate's relative error, and whether its interval holds the full run's figure."""
    period_ns = (10**6, 10**7, 3 * 10**8)[seed % 3]
    source = directory / "job.toml"
    source.write_text(format_scenario(draw_scenario(seed, period_ns)))
    summary = run_scenario(program, source, directory / "full", ["--control", "--threads=1"])
    steps = summary["steps"]
    options = [f"--duration={steps[-1]['start_ns'] + period_ns // 2}ns", f"--samples={SAMPLE_COUNT}"]
    start_time = time.monotonic()
    forecast = run_forecast(program, source, directory / "forecast", [*options, "--threads=1"])
    forecast_seconds = time.monotonic() - start_time
    check_definitions(forecast, directory / "forecast")
    fault_count = sum(fault["start_ns"] < forecast["duration_ns"] for fault in summary["faults"])
    if forecast["fault_count"] != fault_count:
        raise Violation(f"67: {forecast['fault_count']} faults, but the run has {fault_count}")
    generator = random.Random(seed)
    for _ in range(generator.randint(0, INTERRUPTION_COUNT)):
        command = [program, "forecast", str(source), *options]
        interrupt_forecast(generator, command, directory / "repeat", forecast_seconds / 3)
    options += ["--resume", ("--threads=3", "--workers=2")[seed % 2]]
    if run_forecast(program, source, directory / "repeat", options) != forecast:
        raise Violation(f"5: forecast.json differs with {options}")
    if read_rows(directory / "repeat/lost_time.csv") != read_rows(directory / "forecast/lost_time.csv"):
        raise Violation(f"5: lost_time.csv differs with {options}")

    expected_ns = sum(step["slowest_ns"] - step["control_slowest_ns"] for step in steps)
    interval = forecast["lost_ns"]
    is_covered = interval["low"] <= expected_ns <= interval["high"]
    if not is_covered:
        print(
            f"seed {seed}: the full run lost {expected_ns} ns with {summary['step_ns']['failed']}",
            f"failed steps; the forecast has {interval} with {forecast['restarts']}",
            flush=True,
        )
    return abs(interval["estimate"] - expected_ns) / max(abs(expected_ns), 1), is_covered


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=100)
    options = parser.parse_args()
    counts: Counter[str] = Counter()
    errors = []
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        directory = Path(tempfile.mkdtemp(prefix=f"spray-forecast-{seed}-"))
        try:
            error, is_covered = check_seed(options.program, seed, directory)
            errors.append(error)
            counts.update(passed_seeds=1, covering_intervals=int(is_covered))
            shutil.rmtree(directory)
        except Violation as violation:
            print(f"FAILED seed {seed}, files in {directory}:\n{violation}", flush=True)
    print(", ".join(f"{counts[key]} {key}" for key in sorted(counts)))
    if errors:
        print(f"relative error: median {statistics.median(errors):.1%}, worst {max(errors):.1%}")
    return 0 if counts["passed_seeds"] == options.seeds else 1


if __name__ == "__main__":
    sys.exit(main())
