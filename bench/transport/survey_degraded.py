#!/usr/bin/env python3
"""Times a ring of dependent rounds beside a degraded component, over the same with it dead."""

import random

import survey

TARGETS = ("fabric-link", "fabric-link", "nic-link", "nic-link", "spine", "leaf")


def draw_symptom(generator: random.Random, kind: str) -> str:
    choose = generator.choice
    if kind in ("drop", "corrupt"):
        return f"probability = {choose((0.001, 0.005, 0.02, 0.02, 0.1, 0.3))}\n"
    if kind == "degrade":
        return f'rate = "{choose((5, 10, 25, 40))}Gbps"\n'
    if kind == "delay":
        return f'extra_delay = "{choose((2, 5, 10, 30, 100))}us"\n'
    period_us = choose((40, 100, 300, 900))
    return f'period = "{period_us}us"\ndown_time = "{period_us // choose((2, 4, 10))}us"\n'


def run_seed(program: str, seed: int) -> survey.Trial:
    generator = random.Random(seed)
    choose = generator.choice
    fabric = survey.draw_fabric(generator, seed, oversubscription=1)
    target = choose(TARGETS)
    kind = choose((choose(("drop", "drop", "corrupt")), "degrade", "delay", "flap"))
    text = f"""{fabric.text}[[traffic]]
pattern = "ring"
size = {generator.randint(1_000_000, 4_000_000)}
placement = "random"
rounds = {choose((30, 62))}
[[fault]]
target = "{target}"
at = "{choose((0, generator.randint(20, 200)))}us"
silent = {choose(("true", "true", "false")) if kind == "flap" else "true"}
"""
    degraded_text = f'{text}kind = "{kind}"\n{draw_symptom(generator, kind)}'
    degraded_time, _ = survey.measure_step(program, degraded_text)
    dead_time, _ = survey.measure_step(program, f'{text}kind = "down"\n')
    tags = (*fabric.tags, f"kind {kind}", f"target {target}")
    return survey.Trial(seed, tags, degraded_text, survey.divide_times(degraded_time, dead_time))


def main() -> None:
    options = survey.parse_options(__doc__)
    trials = survey.run_seeds(options, run_seed)
    survey.print_distribution("degraded over dead (targets: 1.00, 1.10)", trials, 1.05)
    survey.keep_worst_trials(options, "degraded", trials)


if __name__ == "__main__":
    main()
