#!/usr/bin/env python3
"""Counts the verdicts on promise 3 for one silent failure in a random fabric with pods."""

import random
import tempfile
from collections import Counter
from pathlib import Path

import survey

TARGETS = ("core", "core-link", "spine", "fabric-link", "nic-link", "leaf", "plane")


def run_seed(program: str, seed: int) -> tuple[str, tuple[str, ...]]:
    """Returns the verdict and the scenario's tags."""
    choose = random.Random(seed).choice
    pod_count, label, delay = choose((2, 4)), choose(("source-route", "entropy")), choose((5, 25))
    pattern, target = choose(("ring", "all-to-all")), choose(TARGETS)
    core_count = choose((1, 2, 4))
    plane_count = choose((2, 4, 8))
    size = 12_000_000 * plane_count // (1 if pattern == "ring" else 16 * pod_count)
    text = f"""seed = {seed}
hardware = {{preset = "{choose(("ideal", "typical"))}"}}
transport = {{path_label = "{label}"}}
traffic = [{{pattern = "{pattern}", size = {size}, placement = "random"}}]
fault = [{{target = "{target}", kind = "down", at = "{choose((150, 250))}us", silent = true}}]
[fabric]
hosts = {16 * pod_count}
nics_per_host = 1
nics_per_leaf = 4
planes = {plane_count}
pods = {pod_count}
cores = {core_count}
core_link_delay = "{delay}us"
"""
    with tempfile.TemporaryDirectory() as directory:
        summary = survey.run_scenario(program, text, Path(directory), "--control")
    return summary["promises"][2]["verdict"], (pattern, label, target, f"{4 // core_count}:1")


def main() -> None:
    results = survey.run_seeds(survey.parse_options(__doc__), run_seed)
    for tag in ["all", *sorted({tag for _, tags in results for tag in tags})]:
        counts = Counter(verdict for verdict, tags in results if tag == "all" or tag in tags)
        print(f"{tag:14}", ", ".join(f"{count} {name}" for name, count in sorted(counts.items())))


if __name__ == "__main__":
    main()
