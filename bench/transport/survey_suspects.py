#!/usr/bin/env python3
"""Compares suspects.csv with 0 to 3 random faults, under source routes.

A fault counts as found if it is among the candidates of a suspect. A suspect counts as right if one
of its candidates is a fault. A lossy fault that destroyed fewer than 5 data packets may be missed.
"""

import csv
import random
import tempfile
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

import survey
from survey_degraded import draw_symptom

MIN_LOST_PACKET_COUNT = 5
TARGETS = ("fabric-link",) * 4 + ("nic-link",) * 3 + ("spine", "leaf")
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


def draw_scenario(seed: int) -> tuple[str, tuple[str, ...]]:
    generator = random.Random(seed)
    choose = generator.choice
    fabric = survey.draw_fabric(generator, seed, choose((1, 1, 2)))
    text = fabric.text.replace('"entropy"', '"source-route"') + "[output]\nwrites = false\n"
    for pattern in choose((["all-to-all"], ["ring"], ["permutation"], ["all-to-all", "ring"])):
        text += f'[[traffic]]\npattern = "{pattern}"\njitter = "{choose((0, 20))}us"\n'
        text += {
            "all-to-all": f'size = "8MB"\ngroup_size = 8\nskew = {choose((0, 0.5))}\n',
            "ring": 'size = "4MB"\nrounds = 14\n',
            "permutation": 'size = "64MB"\n',
        }[pattern]
        text += 'placement = "random"\n' if pattern != "permutation" else ""
    fault_count = generator.randint(0, 3)
    for _ in range(fault_count):
        kind = choose(list(SYMPTOMS))
        text += f'[[fault]]\ntarget = "{choose(TARGETS)}"\nkind = "{kind}"\n'
        text += f'at = "{generator.randint(0, 200)}us"\n'
        text += f'silent = {choose(("true", "false")) if kind in ("down", "flap") else "true"}\n'
        text += draw_symptom(generator, kind) if kind != "down" else ""
    return text, (*fabric.tags[1:], "healthy" if fault_count == 0 else "faulty")


def get_component(entry: dict[str, Any]) -> tuple[str, ...]:
    """Of a fault, or of a row of suspects.csv."""
    return tuple(str(entry.get(key, "")) for key in ("target", "plane", "leaf", "spine", "nic"))


def run_seed(program: str, seed: int) -> Outcome:
    text, tags = draw_scenario(seed)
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


def main() -> None:
    options = survey.parse_options(__doc__)
    outcomes = survey.run_seeds(options, run_seed)
    print(f"{'':12} runs suspects precision faults recall  of those: alone, right symptom")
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
    survey.keep_worst_trials(options, "suspects", [outcome.trial for outcome in failures])


if __name__ == "__main__":
    main()
