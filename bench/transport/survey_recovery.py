#!/usr/bin/env python3
"""Counts the verdicts on P3 for one failure under uneven traffic, by spray and the outside judge.

The outside judge also gets each run with a delay of 20 ns in place of the failure. Any `broken`
there is a false alarm.
"""

import random
import statistics
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import survey

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "checker"))
from failover_judge import decide_verdict, run_tests  # noqa: E402

VERDICTS = ("not_tested", "held", "inconclusive", "broken")
JUDGES = ("summary.json", "outside judge", "harmless fault")


class Outcome(NamedTuple):
    trial: survey.Trial  # Its value is the index of spray's verdict, plus the pace's shortfall.
    verdicts: tuple[str, ...]  # By JUDGES.
    score_difference: float | None  # Between the first two judges.


def draw_traffic(generator: random.Random) -> tuple[str, tuple[str, ...]]:
    choose = generator.choice
    pattern = choose(("all-to-all", "all-to-all", "permutation", "ring"))
    write_count = choose((1, 1, 4, 16))
    size = 80_000_000 // write_count // (7 if pattern == "all-to-all" else 1)
    sizes = choose((size, [size * 3 // 4, size * 3 // 2], [size // 8, size * 3]))
    text = f'[[traffic]]\npattern = "{pattern}"\nsize = {sizes}\nwrites = {write_count}\n'
    text += f'jitter = "{choose((0, 0, 20))}us"\n'
    text += 'placement = "random"\n' if pattern != "permutation" else ""
    text += "group_size = 8\n" if pattern == "all-to-all" else ""
    return text, (pattern, "sizes equal" if sizes == size else "sizes uneven")


def draw_failure(generator: random.Random, kind: str) -> str:
    text = f'kind = "{kind}"\nsilent = {generator.choice(("true", "false"))}\n'
    if kind == "flap":
        period_us = generator.choice((40, 100, 500))
        text += f'period = "{period_us}us"\n'
        text += f'down_time = "{period_us // generator.choice((2, 4))}us"\n'
    return text


def run_seed(program: str, seed: int) -> Outcome:
    generator = random.Random(seed)
    fabric = survey.draw_fabric(generator, seed, generator.choice((1, 2)))
    traffic_text, traffic_tags = draw_traffic(generator)
    healthy_text = f'{fabric.text}{traffic_text}[output]\nbin = "1us"\nwatch_nics = "all"\n'
    target = generator.choice(("fabric-link", "nic-link", "leaf", "spine", "plane"))
    kind = generator.choice(("down", "down", "flap"))
    prefix = f'{healthy_text}[[fault]]\ntarget = "{target}"\n'
    prefix += f'at = "{generator.randint(60, 120)}us"\n'
    text = prefix + draw_failure(generator, kind)
    tags = (*fabric.tags, *traffic_tags, f"kind {kind}", f"target {target}")
    with tempfile.TemporaryDirectory() as parent:
        failed, control, harmless = (Path(parent, name) for name in ("fault", "control", "delay"))
        summary = survey.run_scenario(program, text, failed, "--control")
        if summary["writes"]["failed"]:
            trial = survey.Trial(seed, tags, text, len(VERDICTS))
            return Outcome(trial, ("broken", "broken", "not_tested"), None)
        survey.run_scenario(program, healthy_text, control)
        survey.run_scenario(program, f'{prefix}kind = "delay"\nextra_delay = "20ns"\n', harmless)
        tests, control_tests = run_tests(failed), run_tests(failed, control)
        verdicts = (
            next(entry["verdict"] for entry in summary["promises"] if entry["name"] == "P3"),
            decide_verdict(tests, control_tests),
            decide_verdict(run_tests(failed, harmless), control_tests),
        )
    pace = summary["faults"][0]["pace"]
    score = min(pace["score"], 1) if pace else 1
    return Outcome(
        survey.Trial(seed, tags, text, VERDICTS.index(verdicts[0]) + 1 - score),
        verdicts,
        abs(score - min(tests.get_score(), 1)) if pace else None,
    )


def main() -> None:
    options = survey.parse_options(__doc__)
    outcomes = survey.run_seeds(options, run_seed)
    print(f"{'/'.join(VERDICTS):36}", *(f"{judge:>16}" for judge in JUDGES))
    for tag in ["all", *sorted({tag for outcome in outcomes for tag in outcome.trial.tags})]:
        rows = [entry.verdicts for entry in outcomes if tag == "all" or tag in entry.trial.tags]
        cells = ["/".join(str(Counter(column)[name]) for name in VERDICTS) for column in zip(*rows)]
        print(f"  {tag:34}", *(f"{cell:>16}" for cell in cells))
    if differences := [value for _, _, value in outcomes if value is not None]:
        print(
            f"the two judges' pace scores differ by {statistics.median(differences):.3f} in the",
            f"median, and by at most {max(differences):.3f}",
        )
    print("the worst runs: 3 if broken, 2 if inconclusive and 1 if held, plus 1 - the pace score")
    survey.keep_worst_trials(options, "recovery", [outcome.trial for outcome in outcomes])


if __name__ == "__main__":
    main()
