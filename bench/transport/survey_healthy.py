#!/usr/bin/env python3
"""Compares two programs on healthy jobs: uneven all-to-alls on long links, chains of dependent
writes beside other traffic, or near and far peers across pods."""

import argparse
import functools
import random

import survey
import survey_steps


def draw_long_link_job(generator: random.Random, seed: int) -> tuple[str, str]:
    """Returns the scenario and its tag."""
    choose = generator.choice
    size = int(100_000 * 25 ** generator.random())
    all_to_all = f'pattern = "all-to-all", group_size = {choose((8, 16))}, placement = "random"'
    skew = f"skew = {choose((0.3, 0.5, 0.8, 1.2))}"
    size_range = f"size = [{size // choose((4, 16, 64))}, {2 * size}]"
    permutation = f'{{pattern = "permutation", size = {size * choose((2, 8, 16))}}}'
    jobs = {
        "skew": f"{{{all_to_all}, size = {size}, {skew}}}",
        "skew, jitter": f'{{{all_to_all}, size = {size}, {skew}, jitter = "{choose((20, 200))}us"}}',
        "skew, permutation": f"{{{all_to_all}, size = {size}, {skew}}}, {permutation}",
        "random sizes": f"{{{all_to_all}, {size_range}}}",
        "random sizes, permutation": f"{{{all_to_all}, {size_range}}}, {permutation}",
        "incast": f'{{pattern = "incast", senders = {choose((4, 8, 15))}, size = {2 * size}}}',
        "window": f"{{{all_to_all}, {size_range}, window = {choose((2, 4))}}}",
    }
    name = choose(list(jobs))
    text = f"""seed = {seed}
hardware = {{preset = "{choose(("ideal", "typical"))}"}}
job = {{steps = 2}}
traffic = [{jobs[name]}]
[fabric]
hosts = {choose((16, 32))}
nics_per_host = 1
nics_per_leaf = {choose((4, 8))}
link_delay = "{choose((5, 10, 25, 50, 100))}us"
"""
    return text, name


def draw_chain_job(generator: random.Random, seed: int) -> tuple[str, str]:
    """Returns the scenario and its tag."""
    choose = generator.choice
    fabric = survey.draw_fabric(generator, seed, oversubscription=choose((1, 1, 2, 4)))

    def draw_ring() -> tuple[str, int]:
        size, round_count = int(60_000 * 60 ** generator.random()), choose((4, 8, 16))
        text = f'pattern = "ring"\nsize = {size}\nrounds = {round_count}\nplacement = "random"\n'
        return text, size * round_count

    ring, total_size = draw_ring()
    size = int(total_size * 0.25 * 8 ** generator.random())
    all_to_all = f'pattern = "all-to-all"\nsize = {size // 7}\ngroup_size = 8\nplacement = "random"\n'
    permutation = f'pattern = "permutation"\nsize = {size}\n'
    jobs: dict[str, list[str]] = {
        "ring": [],
        "ring, all-to-all": [all_to_all],
        "ring, permutation": [permutation],
        "two rings": [draw_ring()[0]],
        "ring, dependent blocks": [f'name = "first"\n{permutation}', f'after = "first"\n{all_to_all}'],
    }
    name = choose(list(jobs))
    return fabric.text + "".join(f"[[traffic]]\n{block}" for block in (ring, *jobs[name])), name


def draw_pod_job(generator: random.Random, seed: int) -> tuple[str, str]:
    """Returns the scenario and its tag."""
    choose = generator.choice
    pod_count, pod_host_count = choose(((2, 16), (2, 32), (4, 16)))
    total_size = int(8_000_000 * 8 ** generator.random())
    far_size = int(total_size * 0.03 * 16 ** generator.random())
    jitter = f'jitter = "{choose((0, 20))}us"'
    near = f'{{pattern = "all-to-all", size = {total_size // pod_host_count}, scope = "pod", {jitter}}}'
    size = total_size // pod_host_count // pod_count
    all_reduce = f'pattern = "all-reduce", group_size = {choose((8, 16))}, placement = "random"'
    jobs = {
        "all-to-all, ring": f'{near}, {{pattern = "ring", size = {far_size}, placement = "random", {jitter}}}',
        "all-to-all, all-reduce": f"{near}, {{{all_reduce}, size = {far_size}}}",
        "two permutations": ", ".join(f'{{pattern = "permutation", size = {n}}}' for n in (total_size // 2, far_size)),
        "random sizes": f'{{pattern = "all-to-all", size = [{size // 8}, {size}]}}',
        "incast": f'{{pattern = "incast", senders = {choose((4, 12, 24))}, size = {far_size}}}',
        "all-reduce": f"{{{all_reduce}, size = {total_size}}}",
    }
    name = choose(list(jobs))
    text = f"""seed = {seed}
hardware = {{preset = "{choose(("ideal", "typical"))}"}}
traffic = [{jobs[name]}]
[fabric]
hosts = {pod_count * pod_host_count}
nics_per_host = 1
nics_per_leaf = 4
pods = {pod_count}
cores = {pod_host_count // choose((4, 8, 16, 16))}
core_link_delay = "{choose((5, 5, 25, 25, 125))}us"
"""
    return text, name


JOB_FAMILIES = {"long-links": draw_long_link_job, "chains": draw_chain_job, "pods": draw_pod_job}


def run_seed(reference_program: str, family: str, program: str, seed: int) -> survey.Trial:
    text, tag = JOB_FAMILIES[family](random.Random(seed), seed)
    times = [survey_steps.measure_job(path, text) for path in (program, reference_program)]
    return survey.Trial(seed, (tag,), text, survey.divide_times(*times))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reference_program")
    parser.add_argument("family", choices=JOB_FAMILIES)
    options = survey.parse_options(__doc__, parser)
    trials = survey.run_seeds(
        options, functools.partial(run_seed, options.reference_program, options.family)
    )
    survey.print_distribution("time over the reference's", trials, 1.01)
    survey.keep_worst_trials(options, options.family, trials)


if __name__ == "__main__":
    main()
