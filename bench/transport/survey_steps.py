#!/usr/bin/env python3
"""Compares two programs on several steps beside lossy, flapping, dead or repaired components."""

import argparse
import functools
import math
import random
import subprocess
import tempfile
from pathlib import Path

import survey
import survey_degraded

TRAFFIC = {
    "short permutation": 'pattern = "permutation"\nsize = {size}',
    "long permutation": 'pattern = "permutation"\nsize = {size}0',
    "ring": 'pattern = "ring"\nsize = {size}\nplacement = "random"\nrounds = 8',
    "all-to-all": 'pattern = "all-to-all"\nsize = {size}\ngroup_size = 8\nplacement = "random"',
    "incast": 'pattern = "incast"\nsenders = 20\nsize = {small_size}\nwrites = 4',
}


def draw_fault(generator: random.Random, plane_count: int, period_us: int) -> tuple[str, str]:
    """Returns a [[fault]] table and its tag."""
    choose = generator.choice
    kind = choose(("drop", "drop", "corrupt", "flap", "flap", "down", "degrade", "background"))
    if kind == "background":
        probability = choose((1e-5, 1e-4, 1e-3))
        return f'target = "plane"\ncount = {plane_count}\nkind = "drop"\nprobability = {probability}\n', kind
    target = choose((*survey_degraded.TARGETS, "plane"))
    text = f'target = "{target}"\nkind = "{kind}"\nat = "{generator.randint(0, 30)}us"\n'
    if target == "nic-link":
        text += "nic = 0\n"
    if target == "fabric-link":
        text += f"count = {choose((1, 1, 4))}\n"
    if kind == "flap":
        flap_period_us = generator.randint(10, choose((60, 300, 1000)))
        down_us = math.ceil(flap_period_us * generator.uniform(0.1, 0.8))
        text += f'period = "{flap_period_us}us"\ndown_time = "{down_us}us"\n'
    elif kind != "down":
        text += survey_degraded.draw_symptom(generator, kind)
    text += f"silent = {choose(('true', 'true', 'false')) if kind in ('flap', 'down') else 'true'}\n"
    if generator.random() < 0.25:
        return f'{text}duration = "{2 * period_us}us"\n', "repaired"
    return text, kind


def draw_scenario(seed: int) -> tuple[str, tuple[str, ...]]:
    generator = random.Random(seed)
    choose = generator.choice
    fabric = survey.draw_fabric(generator, seed, oversubscription=choose((1, 1, 1, 2)))
    plane_count = choose((8, 8, 8, 4, 2))
    period_us = choose((300_000, 300_000, 3000))
    name = choose(list(TRAFFIC))
    size = generator.randint(30_000, 250_000) * plane_count
    fault, kind = draw_fault(generator, plane_count, period_us)
    text = fabric.text.replace("[fabric]", f"[fabric]\nplanes = {plane_count}")
    text += f"""[job]
steps = {4 if name in ("long permutation", "ring", "all-to-all") else 10}
step_period = "{period_us}us"
[[traffic]]
{TRAFFIC[name].format(size=size, small_size=size // 100)}
[[fault]]
{fault}"""
    return text, (*fabric.tags, f"{plane_count} planes", name, f"kind {kind}")


def measure_job(program: str, text: str) -> float:
    """Returns the sum of the step times, or infinity if the run or a write failed."""
    with tempfile.TemporaryDirectory() as directory:
        try:
            summary = survey.run_scenario(program, text, Path(directory), "--set=output.writes=false")
        except (RuntimeError, subprocess.TimeoutExpired):
            return math.inf
    if summary["writes"]["failed"] != 0:
        return math.inf
    return float(sum(step["slowest_ns"] for step in summary["steps"]))


def run_seed(reference_program: str, program: str, seed: int) -> survey.Trial:
    text, tags = draw_scenario(seed)
    ratio = survey.divide_times(measure_job(program, text), measure_job(reference_program, text))
    return survey.Trial(seed, tags, text, ratio)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reference_program")
    options = survey.parse_options(__doc__, parser)
    trials = survey.run_seeds(options, functools.partial(run_seed, options.reference_program))
    survey.print_distribution("time over the reference's", trials, 1.05)
    survey.keep_worst_trials(options, "steps", trials)


if __name__ == "__main__":
    main()
