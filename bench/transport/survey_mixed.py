#!/usr/bin/env python3
"""Times mixed traffic of 1 to 64 MB, with skew, windows and dependencies, over two baselines."""

import random
import statistics
from typing import NamedTuple

import survey
from runner import POLICIES

BASELINES = ("oblivious", "reps+nscc")


class Outcome(NamedTuple):
    trial: survey.Trial  # Its value is the slowdown.
    baseline_slowdowns: dict[str, float]


def draw_block(generator: random.Random, index: int, host_count: int) -> str:
    choose = generator.choice
    pattern = choose(("all-to-all", "all-to-all", "all-to-all", "ring", "permutation", "incast"))
    lines = ["[[traffic]]", f'name = "block{index}"', f'pattern = "{pattern}"']
    max_size_mb = choose((4, 16, 64))
    if pattern == "all-to-all":
        group_size = choose((4, 8, 8, host_count))
        max_size_mb = max_size_mb if group_size <= 8 else 4
        lines += [f"group_size = {group_size}", f"skew = {choose((0, 0, 0.5, 1))}"]
        lines.append(f"window = {choose((0, 0, 1, 2, 4))}")
    elif pattern == "ring":
        lines.append(f"rounds = {choose((1, 128 // max_size_mb))}")
    elif pattern == "incast":
        lines += [f"senders = {choose((3, 7, 15))}", f"receiver = {choose(range(host_count))}"]
    else:
        lines.append(f"writes = {choose((1, 3))}")
    if pattern in ("all-to-all", "ring"):
        lines.append(f'placement = "{choose(("contiguous", "strided", "random"))}"')
    fixed_size = f'"{generator.randint(1, max_size_mb // 2)}MB"'
    size_range = f'["1MB", "{max_size_mb}MB"]'
    lines.append(f"size = {choose((fixed_size, size_range, size_range))}")
    if index > 0 and choose((True, False)):
        lines.append(f'after = "block{choose(range(index))}"')
        lines.append(f'compute = ["0us", "{choose((0, 50, 200))}us"]')
    else:
        lines.append(f'start = "{choose((0, 0, 100)) if index > 0 else 0}us"')
        lines.append(f'jitter = "{choose((0, 20))}us"')
    return "\n".join(lines) + "\n"


def measure_slowdown(program: str, text: str, policy: str) -> float:
    path_selection, congestion_control = POLICIES[policy]
    time, ideal_time = survey.measure_step(
        program,
        text,
        f"transport.path_selection={path_selection}",
        f"transport.congestion_control={congestion_control}",
    )
    return time / ideal_time


def run_seed(program: str, seed: int) -> Outcome:
    generator = random.Random(seed)
    fabric = survey.draw_fabric(generator, seed, generator.choice((1, 1, 1, 2)))
    block_count = generator.choice((1, 2, 2, 3))
    blocks = [draw_block(generator, index, fabric.host_count) for index in range(block_count)]
    text = fabric.text + "".join(blocks)
    tags = (*fabric.tags, f"blocks: {block_count}")
    return Outcome(
        survey.Trial(seed, tags, text, measure_slowdown(program, text, "adaptive")),
        {policy: measure_slowdown(program, text, policy) for policy in BASELINES},
    )


def main() -> None:
    options = survey.parse_options(__doc__)
    outcomes = survey.run_seeds(options, run_seed)
    survey.print_distribution("slowdown", [outcome.trial for outcome in outcomes], 1.10)
    ratios = [
        trial._replace(value=survey.divide_times(trial.value, min(slowdowns.values())))
        for trial, slowdowns in outcomes
    ]
    survey.print_distribution("over the faster baseline (target: 1.10)", ratios, 1.10)
    if ideal := [outcome for outcome in outcomes if "ideal" in outcome.trial.tags]:
        excess = statistics.fmean(trial.value - 1 for trial, _ in ideal)
        baseline_excess = statistics.fmean(slowdowns["reps+nscc"] - 1 for _, slowdowns in ideal)
        print(
            f"mean excess over the ideal time on ideal hardware: {excess:.3f},",
            f"{excess / baseline_excess:.2f} of reps+nscc's {baseline_excess:.3f} (target: 0.50)",
        )
    survey.keep_worst_trials(options, "mixed", ratios)


if __name__ == "__main__":
    main()
