#!/usr/bin/env python3
"""Compares `spray forecast` with full runs of drawn scenarios, and prints each error."""

import argparse
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from drawn_scenarios import STEP_COUNT, draw_scenario

TIMEOUT_SECONDS = 1800


@dataclass(frozen=True)
class Comparison:
    seed: int
    expected_ns: int
    forecast: Any

    def get_scale(self) -> int:
        return max(abs(self.expected_ns), 1)

    def get_error(self) -> float:
        return float(self.forecast["lost_ns"]["estimate"] - self.expected_ns) / self.get_scale()

    def get_half_width(self) -> float:
        interval = self.forecast["lost_ns"]
        return float((interval["high"] - interval["low"]) / 2 / self.get_scale())

    def is_covered(self) -> bool:
        interval = self.forecast["lost_ns"]
        return bool(interval["low"] <= self.expected_ns <= interval["high"])


def run_spray(binary: Path, *arguments: str | Path) -> None:
    command = [binary, *arguments, "--overwrite", "--threads=1"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode not in (0, 1):
        raise RuntimeError(f"{command} ended with status {result.returncode}: {result.stderr}")


def read_full_run(options: argparse.Namespace, seed: int) -> Any:
    """The steps of the full run, which is kept for later calls."""
    directory = options.work_directory / str(seed)
    summary_path = directory / "full" / "summary.json"
    if not summary_path.exists() or json.loads(summary_path.read_text())["status"] != "finished":
        directory.mkdir(parents=True, exist_ok=True)
        scenario = directory / "job.toml"
        scenario.write_text(draw_scenario(seed).text)
        run_spray(options.binary, "run", scenario, "--control", "--output", directory / "full")
    return json.loads(summary_path.read_text())["steps"]


def compare_forecast(options: argparse.Namespace, seed: int) -> Comparison:
    steps = read_full_run(options, seed)
    directory = options.work_directory / str(seed)
    scenario = draw_scenario(seed)
    # The forecast ends between the last step's start and the next one's, with the run's faults.
    run_spray(
        options.binary,
        "forecast",
        directory / "job.toml",
        f"--duration={steps[-1]['start_ns'] + scenario.period_ns // 2}ns",
        f"--samples={options.samples}",
        f"--output={directory / 'forecast'}",
        *(
            f"--set=fault_process.{index}.until={STEP_COUNT * scenario.period_ns}ns"
            for index in range(scenario.process_count)
        ),
    )
    expected_ns = sum(step["slowest_ns"] - step["control_slowest_ns"] for step in steps)
    forecast = json.loads((directory / "forecast" / "forecast.json").read_text())
    return Comparison(seed, expected_ns, forecast)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("work_directory", type=Path, help="keeps the full runs of one transport")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--samples", type=int, default=STEP_COUNT // 20)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--full-runs-only", action="store_true")
    return parser.parse_args()


def print_comparisons(comparisons: list[Comparison]) -> None:
    print("seed  full run, us  ideal times    error  half-width  restarts  steps")
    for comparison in comparisons:
        forecast = comparison.forecast
        print(
            f"{comparison.seed:4}  {comparison.expected_ns / 1e3:12,.0f}"
            f"  {forecast['ideal_lost_ns'] / comparison.get_scale():11.0%}"
            f"  {comparison.get_error():+7.1%}  {comparison.get_half_width():10.1%}"
            f"  {forecast['restarts']['estimate']:8.1f}"
            f"  {forecast['simulated_step_count']:5}{'' if comparison.is_covered() else '  missed'}"
        )
    errors = sorted(abs(comparison.get_error()) for comparison in comparisons)
    half_width = statistics.median(comparison.get_half_width() for comparison in comparisons)
    print(
        f"median error {statistics.median(errors):.1%}, "
        f"90th percentile {errors[(9 * len(errors) - 1) // 10]:.1%}, "
        f"median half-width {half_width:.1%}, "
        f"covered {sum(map(Comparison.is_covered, comparisons))} of {len(comparisons)}"
    )


def main() -> None:
    options = parse_options()
    seeds = range(options.first_seed, options.first_seed + options.count)
    with ThreadPoolExecutor(options.jobs) as executor:
        if options.full_runs_only:
            list(executor.map(lambda seed: len(read_full_run(options, seed)), seeds))
            return
        comparisons = list(executor.map(lambda seed: compare_forecast(options, seed), seeds))
    print_comparisons(comparisons)


if __name__ == "__main__":
    main()
