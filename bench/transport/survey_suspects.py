#!/usr/bin/env python3
"""Compares suspects.csv with random faults. A seed's family in suspect_scenarios.py is its remainder.

A confirmed row is right if it names a fault, partial if it names only a link or switch inside a
faulty component, and otherwise healthy. A fault is listed if any row names it. One that loses
packets counts only if it destroyed at least 5 data packets; every slow or delayed one counts.
Seeds from 10^12 on have several pods. Modulo 10^12, those from 10^11 on have many steps or faults,
and those from 2 * 10^11 on have stopped hosts, short outages in long runs, or a worn fabric.
"""

import csv
import tempfile
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

import survey
from suspect_scenarios import Table, draw_scenario, get_family

MIN_LOST_PACKET_COUNT = 5
SYMPTOMS = {
    "down": "down",
    "pause": "down",
    "crash": "down",
    "flap": "flapping",
    "drop": "lossy",
    "corrupt": "lossy",
    "degrade": "slow",
    "delay": "delayed",
}

Component = tuple[tuple[str, str], ...]


class Outcome(NamedTuple):
    trial: survey.Trial  # Its value is the number of errors.
    counts: Counter[str]
    errors: list[str]


def get_component(entry: Table, scenario: Table) -> Component:
    """The coordinates of a fault, or of a row of suspects.csv, that routes can tell apart."""
    keys = ["target", "plane", "pod", "leaf", "nic", "host"]
    keys += ["spine"] if scenario["transport"]["path_label"] == "source-route" else []
    if entry["target"] == "host" and scenario["fabric"]["nics_per_host"] == 1:
        entry = {"target": "nic", "nic": entry["host"]}
    return tuple((key, str(entry[key])) for key in keys if entry.get(key, "") != "")


def find_leaf(nic: int, fabric: Table) -> int:
    host_size: int = fabric["nics_per_host"]
    if fabric.get("pods", 1) > 1:
        pod_fabric = {**fabric, "hosts": fabric["hosts"] // fabric["pods"], "pods": 1}
        pod_size = pod_fabric["hosts"] * host_size
        leaf_count = find_leaf(pod_size - 1, pod_fabric) + 1
        return int(nic // pod_size * leaf_count + find_leaf(nic % pod_size, pod_fabric))
    if fabric["nic_ports"] == "one-plane":
        index = nic // fabric["planes"]
    elif fabric["cabling"] == "rail-optimized":
        index = nic % host_size * fabric["hosts"] + nic // host_size
    else:
        index = nic
    return int(index // fabric["nics_per_leaf"])


def is_inside(row: Component, fault: Component, fabric: Table) -> bool:
    coordinates = dict(row)
    if "nic" in coordinates:
        nic = int(coordinates["nic"])
        coordinates.update(leaf=str(find_leaf(nic, fabric)), host=str(nic // fabric["nics_per_host"]))
    if "leaf" in coordinates and "pods" in fabric:
        leaf_count = find_leaf(fabric["hosts"] * fabric["nics_per_host"] - 1, fabric) + 1
        coordinates["pod"] = str(int(coordinates["leaf"]) * fabric["pods"] // leaf_count)
    target = dict(fault)["target"]
    is_narrower = {
        "spine": coordinates["target"] in ("fabric-link", "core-link"),
        "core": coordinates["target"] == "core-link",
        "fabric-link": False,
        "core-link": False,
    }.get(target, True)
    return is_narrower and all(coordinates.get(key) == value for key, value in fault[1:])


def format_component(component: Component) -> str:
    return " ".join(value if key == "target" else f"{key}={value}" for key, value in component)


def score_rows(
    scenario: Table, results: list[dict[str, Any]], rows: list[dict[str, str]]
) -> tuple[Counter[str], list[str]]:
    """`results` are the faults of summary.json. Returns the counts and the errors."""
    faults = scenario.get("fault", [])
    components = [get_component(fault, scenario) for fault in faults]
    rows_by_component = {get_component(row, scenario): row for row in rows}
    counts = Counter(runs=1, healthy_runs=not faults, healthy_run_rows=0 if faults else len(rows))
    errors = []
    for component, row in rows_by_component.items():
        if row["status"] != "confirmed":
            continue
        is_partial = any(is_inside(component, fault, scenario["fabric"]) for fault in components)
        grade = "right" if component in components else "partial" if is_partial else "healthy"
        if grade == "right" and row["target"] in ("core", "core-link"):
            cores = {str(fault["core"]) for fault, other in zip(faults, components, strict=True) if other == component}
            counts.update(core_rows=1, named_cores=row["core"] in cores)
            grade = grade if row["core"] in {"", *cores} else "healthy"
        counts.update(["confirmed_rows", grade])
        if grade != "right":
            errors.append(f"{grade.upper()} {row['symptom']} {format_component(component)}")
    for group in {row["group"] for row in rows if row["status"] == "candidate"}:
        candidates = [get_component(row, scenario) for row in rows if row["group"] == group]
        counts["groups"] += 1
        if set(candidates).isdisjoint(components):
            counts["wrong_groups"] += 1
            errors.append(f"wrong candidate {format_component(candidates[0])}")
    for fault, component, result in zip(faults, components, results, strict=True):
        is_lossless = fault["kind"] in ("degrade", "delay")
        if not is_lossless and result["lost_packets"] < MIN_LOST_PACKET_COUNT:
            continue
        duration = "lasting" if fault.get("duration", "forever") == "forever" else "brief"
        match = rows_by_component.get(component)
        status = match["status"] if match else "missed"
        for scope in (duration, f"kind {fault['kind']}"):
            counts.update([scope, f"{scope} {status}"])
        if match:
            counts.update(listed=1, right_symptom=match["symptom"] == SYMPTOMS[fault["kind"]])
        if status != "confirmed":
            errors.append(f"{status} {result['description']}")
    return counts, errors


def run_seed(program: str, seed: int) -> Outcome:
    text = draw_scenario(seed)
    with tempfile.TemporaryDirectory() as directory:
        summary = survey.run_scenario(program, text, Path(directory))
        scenario = tomllib.loads(Path(directory, "scenario.toml").read_text())
        rows = list(csv.DictReader(Path(directory, "suspects.csv").read_text().splitlines()))
    counts, errors = score_rows(scenario, summary["faults"], rows)
    return Outcome(survey.Trial(seed, (get_family(seed)[0],), text, len(errors)), counts, errors)


def format_recall(counts: Counter[str], scope: str) -> str:
    count = max(counts[scope], 1)
    confirmed_share = counts[f"{scope} confirmed"] / count
    return f"{counts[scope]:7} {confirmed_share:9.3f} {1 - counts[f'{scope} missed'] / count:6.3f}"


def print_outcomes(outcomes: list[Outcome]) -> None:
    for trial, _, errors in outcomes:
        if errors:
            print(f"seed {trial.seed} ({trial.tags[0]}): {'; '.join(errors[:3])}")
    print(
        "family       runs confirmed healthy partial  groups wrong",
        "lasting confirmed listed   brief confirmed listed symptom",
    )
    for family in [*sorted({outcome.trial.tags[0] for outcome in outcomes}), "all"]:
        runs = [entry.counts for entry in outcomes if family in ("all", *entry.trial.tags)]
        counts = sum(runs, Counter[str]())
        print(
            f"{family:12} {counts['runs']:4} {counts['confirmed_rows']:9} {counts['healthy']:7}",
            f"{counts['partial']:7} {counts['groups']:7} {counts['wrong_groups']:5}",
            format_recall(counts, "lasting"),
            format_recall(counts, "brief"),
            f"{counts['right_symptom'] / max(counts['listed'], 1):7.3f}",
        )
    print("kind          faults confirmed listed")
    for kind in SYMPTOMS:
        print(f"{kind:12} {format_recall(counts, f'kind {kind}')}")
    print(f"{counts['named_cores']} of {counts['core_rows']} confirmed cores and core links name their core")
    print(f"{counts['healthy_runs']} healthy runs have {counts['healthy_run_rows']} rows")


def main() -> None:
    options = survey.parse_options(__doc__)
    outcomes = survey.run_seeds(options, run_seed)
    print_outcomes(outcomes)
    survey.keep_worst_trials(options, "suspects", [entry.trial for entry in outcomes if entry.errors])


if __name__ == "__main__":
    main()
