#!/usr/bin/env python3
"""Compares suspects.csv with random faults, under source routes. Each seed has three runs:

lasting      0 to 3 faults that never end.
brief        0 to 3 faults of 30 to 300 us, whole planes included, and often uneven traffic.
overlapping  A faulty switch or plane, and a fault of one of its links before or after that.

A fault counts as found if it is among the candidates of a suspect. A suspect counts as right if one
of its candidates is a fault. A lossy fault that destroyed fewer than 5 data packets may be missed.
"""

import argparse
import csv
import random
import tempfile
import tomllib
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import survey
from survey_degraded import draw_symptom

MIN_LOST_PACKET_COUNT = 5
TARGETS = ("fabric-link",) * 4 + ("nic-link",) * 3 + ("spine", "leaf")
# NICs start and finish at different times, and one has far more to receive than the rest.
UNEVEN_TRAFFIC = """[[traffic]]
pattern = "permutation"
size = ["8MB", "64MB"]
jitter = "200us"
[[traffic]]
pattern = "all-to-all"
size = ["8kB", "512kB"]
[[traffic]]
pattern = "incast"
senders = 20
size = ["256kB", "2MB"]
"""
SYMPTOMS = {
    "down": "down",
    "flap": "flapping",
    "drop": "lossy",
    "corrupt": "lossy",
    "degrade": "slow",
    "delay": "delayed",
}


class Outcome(NamedTuple):
    trial: survey.Trial  # Its value is the number of errors.
    counts: Counter[str]
    errors: list[str]


def draw_traffic(generator: random.Random) -> str:
    choose = generator.choice
    text = ""
    for pattern in choose((["all-to-all"], ["ring"], ["permutation"], ["all-to-all", "ring"])):
        text += f'[[traffic]]\npattern = "{pattern}"\njitter = "{choose((0, 20))}us"\n'
        text += {
            "all-to-all": f'size = "8MB"\ngroup_size = 8\nskew = {choose((0, 0.5))}\n',
            "ring": 'size = "4MB"\nrounds = 14\n',
            "permutation": 'size = "64MB"\n',
        }[pattern]
        text += 'placement = "random"\n' if pattern != "permutation" else ""
    return text


def draw_fault(generator: random.Random, targets: Sequence[str], start_range_us: range) -> str:
    choose = generator.choice
    kind = choose(list(SYMPTOMS))
    text = f'[[fault]]\ntarget = "{choose(targets)}"\nkind = "{kind}"\n'
    text += f'at = "{choose(start_range_us)}us"\n'
    text += f'silent = {choose(("true", "false")) if kind in ("down", "flap") else "true"}\n'
    return text + (draw_symptom(generator, kind) if kind != "down" else "")


def draw_overlapping_faults(generator: random.Random) -> list[str]:
    """Every fabric has 2 leaves of 8 NICs, and 4 spines, or more."""
    choose = generator.choice
    plane, spine = f"plane = {choose(range(8))}\n", f"spine = {choose(range(4))}\n"
    nic, leaf = f"nic = {choose(range(8))}\n", "leaf = 0\n"
    target, coordinates = choose((("plane", ""), ("leaf", leaf), ("spine", spine)))
    links = [("fabric-link", leaf + spine), ("nic-link", nic)]
    link_target, link_coordinates = links[0] if target == "spine" else choose(links)
    if choose((True, False)):
        start_range_us, link_start_range_us = range(250, 400), range(50)
        duration = choose(("100us", "forever"))
    else:
        start_range_us, link_start_range_us = range(50), range(200, 300)
        duration = choose(("30us", "100us"))
    fault = draw_fault(generator, [target], start_range_us) + f'duration = "{duration}"\n'
    link_fault = draw_fault(generator, [link_target], link_start_range_us)
    return [fault + plane + coordinates, link_fault + plane + link_coordinates]


def draw_scenario(family: str, seed: int) -> tuple[str, tuple[str, ...]]:
    generator = random.Random(seed if family == "lasting" else f"{family} {seed}")
    choose = generator.choice
    fabric = survey.draw_fabric(generator, seed, choose((1, 1, 2)))
    text = fabric.text.replace('"entropy"', '"source-route"') + "[output]\nwrites = false\n"
    is_uneven = family == "brief" and choose((True, False))
    text += UNEVEN_TRAFFIC if is_uneven else draw_traffic(generator)
    if family == "overlapping":
        faults = draw_overlapping_faults(generator)
    elif family == "lasting":
        faults = [draw_fault(generator, TARGETS, range(201)) for _ in range(choose(range(4)))]
    else:
        faults = [
            draw_fault(generator, (*TARGETS, "plane"), range(300))
            + f'duration = "{choose((30, 100, 300))}us"\n'
            for _ in range(choose(range(4)))
        ]
    return text + "".join(faults), (*fabric.tags[1:], "faulty" if faults else "healthy")


def get_component(entry: dict[str, Any]) -> tuple[str, ...]:
    """Of a fault, or of a row of suspects.csv."""
    return tuple(str(entry.get(key, "")) for key in ("target", "plane", "leaf", "spine", "nic"))


def run_seed(family: str, program: str, seed: int) -> Outcome:
    text, tags = draw_scenario(family, seed)
    suspects: defaultdict[str, list[dict[str, str]]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        summary = survey.run_scenario(program, text, Path(directory))
        faults = tomllib.loads(Path(directory, "scenario.toml").read_text()).get("fault", [])
        for row in csv.DictReader(Path(directory, "suspects.csv").read_text().splitlines()):
            suspects[row["group"]].append(row)
    rows = {get_component(row): row for group in suspects.values() for row in group}
    counts, errors = Counter(suspects=len(suspects)), []
    for group in suspects.values():
        if set(map(get_component, group)) & set(map(get_component, faults)):
            counts["right"] += 1
        else:
            errors.append(f"wrong: {group[0]['symptom']} {get_component(group[0])}")
    for fault, result in zip(faults, summary["faults"], strict=True):
        kind = f"{fault['kind']} {fault.get('extra_delay', '')}".strip()
        if match := rows.get(get_component(fault)):
            counts.update(faults=1, found=1, alone=match["candidates"] == "1")
            counts.update([f"found {kind}", f"kind {kind}"])
            counts["symptom"] += match["symptom"] == SYMPTOMS[fault["kind"]]
        elif (
            fault["kind"] in ("degrade", "delay") or result["lost_packets"] >= MIN_LOST_PACKET_COUNT
        ):
            counts.update(["faults", f"kind {kind}"])
            errors.append(f"missed: {result['description']}")
    return Outcome(survey.Trial(seed, tags, text, len(errors)), counts, errors)


def print_outcomes(options: argparse.Namespace, family: str, outcomes: list[Outcome]) -> None:
    print(f"{family:12} runs suspects precision faults recall  of those: alone, right symptom")
    for tag in ["all", *sorted({tag for outcome in outcomes for tag in outcome.trial.tags})]:
        runs = [entry.counts for entry in outcomes if tag == "all" or tag in entry.trial.tags]
        counts = sum(runs, Counter[str]())
        found_count = max(counts["found"], 1)
        print(
            f"{tag:12} {len(runs):4} {counts['suspects']:8}",
            f"{counts['right'] / max(counts['suspects'], 1):9.3f} {counts['faults']:6}",
            f"{counts['found'] / max(counts['faults'], 1):6.3f}",
            f"{counts['alone'] / found_count:16.3f} {counts['symptom'] / found_count:14.3f}",
        )
    total = sum((outcome.counts for outcome in outcomes), Counter[str]())
    for kind in sorted(key.removeprefix("kind ") for key in total if key.startswith("kind ")):
        print(f"{kind}: found {total[f'found {kind}']} of {total[f'kind {kind}']}")
    failures = [outcome for outcome in outcomes if outcome.errors]
    for trial, _, errors in failures:
        print(f"seed {trial.seed} ({', '.join(trial.tags)}): {'; '.join(errors[:3])}")
    survey.keep_worst_trials(options, f"suspects-{family}", [entry.trial for entry in failures])


def main() -> None:
    options = survey.parse_options(__doc__)
    for family in ("lasting", "brief", "overlapping"):
        print_outcomes(options, family, survey.run_seeds(options, partial(run_seed, family)))


if __name__ == "__main__":
    main()
