"""What the surveys share: their options, the random fabric and the parallel runs."""

import argparse
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

from measures import Summary, get_slowest_time

RUN_TIMEOUT_SECONDS = 600

Result = TypeVar("Result")


class Fabric(NamedTuple):
    text: str  # Every table of a scenario but its traffic, faults and output.
    tags: tuple[str, ...]
    host_count: int  # Each has one NIC.


class Trial(NamedTuple):
    """One seed's figure; a larger `value` is worse."""

    seed: int
    tags: tuple[str, ...]
    text: str
    value: float


def parse_options(
    description: str | None, parser: argparse.ArgumentParser | None = None
) -> argparse.Namespace:
    """`parser` may have further arguments."""
    parser = parser or argparse.ArgumentParser(description=description)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=200, help="the number of seeds")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--worst", type=int, default=8, help="the number of worst runs to keep")
    parser.add_argument("--output-directory", type=Path, default=Path("build/survey"))
    return parser.parse_args()


def draw_fabric(generator: random.Random, seed: int, oversubscription: int) -> Fabric:
    choose = generator.choice
    host_count, leaf_size = choose(((24, 8), (32, 8), (32, 16), (48, 16), (64, 16), (64, 32)))
    path_label = choose(("source-route", "source-route", "entropy"))
    has_trimming = choose((True, True, False))
    preset = choose(("ideal", "typical"))
    text = f"""seed = {seed}
[fabric]
hosts = {host_count}
nics_per_host = 1
nics_per_leaf = {leaf_size}
spines = {leaf_size // oversubscription}
link_rate = "{choose((50, 100, 100, 100, 200))}Gbps"
link_delay = "{choose((500, 1000, 1000, 1500))}ns"
port_buffer = "{choose((64, 128, 128, 256))}KiB"
trimming = {str(has_trimming).lower()}
[hardware]
preset = "{preset}"
[transport]
path_label = "{path_label}"
"""
    trimming_tag = "trimming" if has_trimming else "no trimming"
    return Fabric(text, (path_label, trimming_tag, preset, f"{oversubscription}:1"), host_count)


def run_scenario(program: str, text: str, directory: Path, *options: str) -> Summary:
    """Raises an exception that holds `text` if the run did not finish."""
    directory.mkdir(exist_ok=True)
    (directory / "job.toml").write_text(text)
    command = [program, "run", f"{directory}/job.toml", f"--output={directory}", "--threads=1"]
    process = subprocess.run(
        [*command, *options], capture_output=True, text=True, timeout=RUN_TIMEOUT_SECONDS
    )
    if process.returncode not in (0, 1):
        raise RuntimeError(f"status {process.returncode} with {options}: {process.stderr}\n{text}")
    summary: Summary = json.loads((directory / "summary.json").read_text())
    return summary


def measure_step(program: str, text: str, *overrides: str) -> tuple[float, float]:
    """Returns the step's time and its ideal time in microseconds. The first is infinite if the run
    or a write failed."""
    options = [f"--set={override}" for override in ("output.writes=false", *overrides)]
    with tempfile.TemporaryDirectory() as directory:
        try:
            summary = run_scenario(program, text, Path(directory), *options)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            print(f"{text.splitlines()[0]}: {str(error).splitlines()[0]}")
            return math.inf, 1.0
    return get_slowest_time(summary), summary["steps"][0]["ideal_ns"] / 1000


def divide_times(time: float, reference_time: float) -> float:
    """Infinite if either run failed, so that the seed is listed among the worst."""
    return time / reference_time if reference_time < math.inf else math.inf


def run_seeds(options: argparse.Namespace, run_seed: Callable[[str, int], Result]) -> list[Result]:
    """`run_seed` takes the program and a seed."""
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as executor:
        return list(executor.map(run_seed, [options.program] * len(seeds), seeds))


def print_distribution(title: str, trials: Sequence[Trial], limit: float) -> None:
    print(f"{title:44} runs    mean   worst  above {limit:.2f}")
    for tag in ["all", *sorted({tag for trial in trials for tag in trial.tags})]:
        values = [trial.value for trial in trials if tag == "all" or tag in trial.tags]
        print(
            f"  {tag:42} {len(values):4} {statistics.fmean(values):7.3f} {max(values):7.3f}",
            f"{sum(value > limit for value in values):11}",
        )


def keep_worst_trials(options: argparse.Namespace, name: str, trials: Sequence[Trial]) -> None:
    """Writes their scenarios to the subdirectory `name` of the output directory."""
    directory = options.output_directory / name
    directory.mkdir(parents=True, exist_ok=True)
    for trial in sorted(trials, key=lambda trial: -trial.value)[: options.worst]:
        path = directory / f"{trial.seed}.toml"
        path.write_text(trial.text)
        print(f"{trial.value:7.3f}  {path}  {', '.join(trial.tags)}")
