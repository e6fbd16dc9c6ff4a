#!/usr/bin/env python3
"""Compares the transport with its baselines, and prints a Markdown table of the worst seeds.

examples:
  compare.py --update-docs
  compare.py --rows 'incast/*' gray-ring --policies adaptive --seeds 1 2 --verbose
"""

import argparse
import fnmatch
import math
import os
import re
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from measures import Measure, Sample, Summary
from rows import BENCH_DIRECTORY, Row, make_rows
from runner import DEFAULT_POLICY, POLICIES, Run, Runner, RunnerOptions

ROOT_DIRECTORY = BENCH_DIRECTORY.parents[1]
DOCS_PATH = BENCH_DIRECTORY / "comparison.md"
TABLE_START = "<!-- comparison: start -->"
TABLE_END = "<!-- comparison: end -->"
MAX_THREADS_PER_RUN = 8


@dataclass(frozen=True)
class SampleRuns:
    main: Run
    reference: Run | None
    oblivious: Run | None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("--rows", nargs="+", default=["*"], metavar="GLOB", help="rows to run")
    add_option("--skip", nargs="+", default=[], metavar="GLOB", help="rows to leave out")
    add_option("--list", action="store_true", help="print the names of the selected rows")
    add_option("--policies", nargs="+", default=list(POLICIES), choices=list(POLICIES))
    add_option("--seeds", nargs="+", type=int, default=[1, 2, 3, 4, 5])
    add_option("--baseline-seed-count", type=int, metavar="N", help="baselines use the first N")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="for every run")
    add_option("--binary", type=Path, default=ROOT_DIRECTORY / "build" / "bin" / "spray")
    add_option("--output", type=Path, default=ROOT_DIRECTORY / "build" / "compare", metavar="DIR")
    add_option("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="concurrent runs")
    add_option("--timeout", type=float, default=1800, metavar="SECONDS", help="of one run")
    add_option("--reuse-baselines", action="store_true", help="keep their results in --output")
    add_option("--verbose", action="store_true", help="add the default policy's worst run")
    add_option("--update-docs", action="store_true", help=f"rewrite the table in {DOCS_PATH.name}")
    return parser.parse_args()


def plan_runs(row: Row, policy: str, arguments: argparse.Namespace) -> Iterator[SampleRuns]:
    if row.is_state_only and policy != DEFAULT_POLICY:
        return
    keeps_write_rows = any(measure.needs_write_rows for measure, _ in row.checks)
    needs_oblivious = any(measure.needs_oblivious for measure, _ in row.checks)
    thread_count = min(arguments.jobs, MAX_THREADS_PER_RUN) if row.is_state_only else 1
    seed_count = None if policy == DEFAULT_POLICY else arguments.baseline_seed_count
    for case in row.cases:
        for seed in arguments.seeds[: 1 if row.is_state_only else seed_count]:
            run = Run(case, policy, seed, keeps_write_rows, thread_count)
            yield SampleRuns(
                run,
                replace(run, case=row.reference) if row.reference else None,
                replace(run, policy="oblivious") if needs_oblivious else None,
            )


def collect_sample(runner: Runner, runs: SampleRuns) -> Sample | Path:
    """Returns the output directory alone if the main run did not finish."""

    def wait_for_summary(run: Run | None) -> Summary | None:
        return runner.submit_run(run).result() if run else None

    summary = wait_for_summary(runs.main)
    output_directory = runner.get_output_directory(runs.main)
    if summary is None:
        return output_directory
    return Sample(
        summary,
        output_directory,
        wait_for_summary(runs.reference),
        wait_for_summary(runs.oblivious),
    )


def find_worst_value(measure: Measure, samples: list[Sample | Path]) -> tuple[float | None, Path]:
    """A run that did not finish gives NaN; one that did not measure the figure, None."""
    values = []
    for sample in samples:
        if isinstance(sample, Path):
            return math.nan, sample
        value = measure.compute(sample)
        if value is None:
            return None, sample.output_directory
        values.append((value, sample.output_directory))
    return max(values) if measure.is_lower_better else min(values)


def format_value(measure: Measure, value: float | None) -> str:
    if value is None:
        return "n/a"
    if math.isnan(value):
        return "no result"
    return "errors" if math.isinf(value) else format(value, measure.number_format)


def judge_value(measure: Measure, value: float | None, limit: float | None) -> str:
    if limit is None:
        return ""
    is_met = value is not None and (value <= limit if measure.is_lower_better else value >= limit)
    return "pass" if is_met else "**miss**"


def format_row(
    row: Row, samples: dict[str, list[Sample | Path]], is_verbose: bool
) -> Iterator[str]:
    for index, (measure, limit) in enumerate(row.checks):
        worst = {
            policy: find_worst_value(measure, runs) for policy, runs in samples.items() if runs
        }
        target = "" if limit is None else f"{'<=' if measure.is_lower_better else '>='} {limit:,g}"
        cells = [f"{row.name if index == 0 else '':31}", f"{measure.label:34}", f"{target:>8}"]
        cells += [
            f"{format_value(measure, worst[policy][0]) if policy in worst else '':>11}"
            for policy in samples
        ]
        if DEFAULT_POLICY in worst:
            value, output_directory = worst[DEFAULT_POLICY]
            cells.append(f"{judge_value(measure, value, limit):8}")
            cells += [output_directory.name] if is_verbose else []
        yield format_cells(cells)


def format_cells(cells: Iterable[str]) -> str:
    return f"| {' | '.join(cells)} |"


def generate_table(rows: list[Row], runner: Runner, arguments: argparse.Namespace) -> Iterator[str]:
    plans = [
        {policy: list(plan_runs(row, policy, arguments)) for policy in arguments.policies}
        for row in rows
    ]
    for runs in (runs for plan in plans for policy_runs in plan.values() for runs in policy_runs):
        for run in filter(None, (runs.main, runs.reference, runs.oblivious)):
            runner.submit_run(run)

    headings = [f"{'Scenario':31}", f"{'Figure':34}", f"{'Target':>8}"]
    headings += [f"{policy:>11}" for policy in arguments.policies] + [f"{'Result':8}"]
    yield format_cells(headings + ["Worst run"] * arguments.verbose)
    alignments = ["---", "---"] + ["---:"] * (1 + len(arguments.policies)) + ["---"]
    yield format_cells(alignments + ["---"] * arguments.verbose)
    for row, plan in zip(rows, plans):
        samples = {
            policy: [collect_sample(runner, runs) for runs in policy_runs]
            for policy, policy_runs in plan.items()
        }
        yield from format_row(row, samples, arguments.verbose)


def update_docs(lines: list[str]) -> None:
    table = "\n".join(
        [TABLE_START, "", *(re.sub(" +", " ", line) for line in lines), "", TABLE_END]
    )
    text = DOCS_PATH.read_text() if DOCS_PATH.exists() else "# Transport results\n"
    before, _, remainder = text.partition(TABLE_START)
    after = remainder.partition(TABLE_END)[2] or "\n"
    DOCS_PATH.write_text(f"{before.rstrip()}\n\n{table}{after}")


def matches_any(name: str, patterns: list[str]) -> bool:
    return any(fnmatch.fnmatch(name, pattern) for pattern in patterns)


def main() -> None:
    arguments = parse_arguments()
    work_directory = arguments.output.resolve()
    work_directory.mkdir(parents=True, exist_ok=True)
    rows = [
        row
        for row in make_rows(work_directory)
        if matches_any(row.name, arguments.rows) and not matches_any(row.name, arguments.skip)
    ]
    if not rows:
        sys.exit(f"no row matches --rows {' '.join(arguments.rows)}; --list prints the names")
    if arguments.list:
        print("\n".join(row.name for row in rows))
        return
    if not arguments.binary.is_file():
        sys.exit(f"--binary {arguments.binary} does not exist; `make build` builds it")

    runner = Runner(
        RunnerOptions(
            binary=arguments.binary.resolve(),
            work_directory=work_directory,
            overrides=tuple(arguments.set),
            job_count=arguments.jobs,
            timeout_seconds=arguments.timeout,
            reuses_baselines=arguments.reuse_baselines,
        )
    )
    lines = []
    try:
        for line in generate_table(rows, runner, arguments):
            print(line, flush=True)
            lines.append(line)
    finally:
        runner.cancel_runs()
    miss_count = sum("**miss**" in line for line in lines)
    target_count = miss_count + sum("| pass " in line for line in lines)
    seeds = ", ".join(map(str, arguments.seeds))
    if arguments.baseline_seed_count:
        seeds += f" (baselines: the first {arguments.baseline_seed_count})"
    lines += [
        "",
        f"Worst of seeds {seeds}; the state rows use one. "
        f"{target_count - miss_count} of {target_count} targets met.",
    ]
    print("\n".join(lines[-2:]))
    if arguments.update_docs:
        update_docs(lines)


if __name__ == "__main__":
    main()
