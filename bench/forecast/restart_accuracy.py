#!/usr/bin/env python3
"""Compares `spray forecast` with whole jobs that are played with their restarts and lost work."""

import argparse
import json
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from accuracy import Comparison, print_comparisons, run_spray
from drawn_scenarios import Fabric, draw_log_uniform

STEP_COUNT = 1000
TIMEOUT_NS = 10**7


@dataclass(frozen=True)
class Job:
    text: str
    duration_ns: int
    period_ns: int
    has_compute_time: bool
    restart_ns: int
    checkpoint_ns: int


def draw_process(generator: random.Random, fabric: Fabric, period_ns: int, target: str) -> str:
    kinds = ['kind = "down"'] * 3 + ['kind = "drop"\nprobability = 0.02']
    keys = {"host": 'kind = "crash"', "nic": 'kind = "down"'}.get(target, generator.choice(kinds))
    is_fatal = target in ("host", "nic")
    count = draw_log_uniform(generator, 1, 6) if is_fatal else draw_log_uniform(generator, 5, 80)
    repair_steps = draw_log_uniform(generator, 0.3, 10 if is_fatal else 1000 / count)
    duration_ns = STEP_COUNT * period_ns
    per_hour = 3600e9 * count / (duration_ns * fabric.count_targets(target))
    repair_ns = repair_steps * period_ns
    return (
        f'[[fault_process]]\ntarget = "{target}"\n{keys}\nper_hour = {per_hour:.4g}\n'
        f'repair_time = ["{0.3 * repair_ns:.0f}ns", "{1.7 * repair_ns:.0f}ns"]\n'
        f'until = "{duration_ns}ns"\nsilent = {generator.choice(["true", "false"])}\n'
    )


def draw_job(seed: int) -> Job:
    generator = random.Random(seed)
    fabric = Fabric(generator.choice([8, 12]), 1, generator.choice([1, 2, 4]), 4, generator.choice([2, 4]))
    period_ns = generator.choice([100, 300]) * 10**6
    pace_key = generator.choice(["step_period", "compute_time"])
    restart_ns = generator.choice([0, 5, 5, 20, 20]) * period_ns
    checkpoint_ns = generator.choice([0, 10, 50]) * period_ns
    transport = generator.choice(
        [
            "",
            "",
            'path_selection = "ecmp"\ncongestion_control = "dcqcn"\n',
            'path_selection = "reps"\ncongestion_control = "nscc"\n',
        ]
    )
    traffic = generator.choice(
        [
            'pattern = "ring"\nsize = "256KiB"\nplacement = "random"',
            'pattern = "all-to-all"\nsize = "32KiB"',
            'pattern = "all-to-all"\nsize = "32KiB"\nskew = 1.0',
            'pattern = "all-reduce"\nalgorithm = "tree"\nsize = "128KiB"',
            'pattern = "ring"\nsize = "128KiB"\n'
            '[[traffic]]\npattern = "all-to-all"\nsize = "32KiB"\nevery = 20',
            'name = "first"\npattern = "all-to-all"\nsize = "16KiB"\n[[traffic]]\n'
            'pattern = "ring"\nsize = "64KiB"\nafter = "first"\ncompute = "60ms"',
        ]
    )
    targets = ["fabric-link", "fabric-link", "nic-link", "spine", "leaf", "nic", "host"]
    processes = [draw_process(generator, fabric, period_ns, target) for target in generator.sample(targets, generator.randint(1, 3))]
    restart_keys = "".join(f'{key} = "{time}ns"\n' for key, time in (("restart_time", restart_ns), ("checkpoint_period", checkpoint_ns)))
    text = f"""seed = {seed}
[fabric]
hosts = {fabric.host_count}
nics_per_host = 1
planes = {fabric.plane_count}
nics_per_leaf = {fabric.nics_per_leaf}
spines = {fabric.spine_count}
[transport]
timeout = "{TIMEOUT_NS}ns"
{transport}[job]
{pace_key} = "{period_ns}ns"
{restart_keys}[output]
writes = false
bin = "1s"
[[traffic]]
{traffic}
{"".join(processes)}"""
    return Job(text, STEP_COUNT * period_ns, period_ns, pace_key == "compute_time", restart_ns, checkpoint_ns)


def run_steps(binary: Path, directory: Path, *assignments: str) -> Any:
    options = [f"--set={assignment}" for assignment in assignments]
    run_spray(binary, "run", directory / "job.toml", "--output", directory / "part", *options)
    return json.loads((directory / "part" / "summary.json").read_text())


def play_job(binary: Path, directory: Path, job: Job) -> int:
    """Returns the duration less the useful work, in ns. After a failure the NICs start afresh."""
    healthy_steps = run_steps(binary, directory, f"job.steps={STEP_COUNT}", "fault_process=[]")["steps"]
    faults = run_steps(binary, directory)["faults"]
    crash_times = [fault["start_ns"] for fault in faults if "crash" in fault["description"]]
    resume_ns = first_step = lost_ns = 0
    step_count = 1
    while resume_ns < job.duration_ns and first_step < STEP_COUNT:
        step_count = min(step_count, STEP_COUNT - first_step)
        steps = run_steps(binary, directory, f"job.start_time={resume_ns}ns", f"job.first_step={first_step}", f"job.steps={step_count}")["steps"]
        steps = [step for step in steps if step["start_ns"] < job.duration_ns]
        crash_ns = min((time for time in crash_times if time >= resume_ns), default=2**63)
        failed_index = next((index for index, step in enumerate(steps) if step["failed_writes"] or crash_ns < step["start_ns"] + step["slowest_ns"]), None)
        if failed_index is None and len(steps) == step_count < STEP_COUNT - first_step:
            step_count *= 8
            continue
        losses = [(step["start_ns"], step["slowest_ns"] - healthy["slowest_ns"]) for step, healthy in zip(steps[:failed_index], healthy_steps[first_step:])]
        if failed_index is None:
            return int(lost_ns + sum(loss for _, loss in losses))
        start_ns = steps[failed_index]["start_ns"]
        end_ns = start_ns + max(steps[failed_index]["slowest_ns"], TIMEOUT_NS)
        checkpoint_ns = start_ns - ((start_ns - resume_ns) % job.checkpoint_ns if job.checkpoint_ns else 0)
        next_ns = (end_ns if job.has_compute_time else start_ns) + job.period_ns
        resume_ns = max(next_ns, end_ns + job.restart_ns)
        lost_ns += sum(loss for time, loss in losses if time < checkpoint_ns)
        lost_ns += min(resume_ns, job.duration_ns) - checkpoint_ns
        first_step += failed_index + 1
        step_count = 1
    return lost_ns


def compare_forecast(options: argparse.Namespace, seed: int) -> Comparison:
    job = draw_job(seed)
    directory = options.work_directory / str(seed)
    reference_path = directory / "lost_ns"
    if not reference_path.exists():
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "job.toml").write_text(job.text)
        reference_path.write_text(str(play_job(options.binary, directory, job)))
    limit = [] if options.samples is None else [f"--samples={options.samples}"]
    run_spray(options.binary, "forecast", directory / "job.toml", f"--duration={job.duration_ns}ns", f"--output={directory / 'forecast'}", *limit)
    forecast = json.loads((directory / "forecast" / "forecast.json").read_text())
    return Comparison(seed, int(reference_path.read_text()), forecast)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("work_directory", type=Path, help="keeps the played jobs of one transport")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--samples", type=int, help="default: the forecast's own limits")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    with ThreadPoolExecutor(options.jobs) as executor:
        print_comparisons(list(executor.map(lambda seed: compare_forecast(options, seed), seeds)))


if __name__ == "__main__":
    main()
