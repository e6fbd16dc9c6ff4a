"""Checks that every write succeeds on random, fully loaded fabrics with short faults.

Each fault ends long before the transport's timeout, so promises 19 and 29 allow no error.
"""

import argparse
import functools
import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from test_bed import HANG_TIMEOUT_SECONDS

FAULT_TARGETS = ("plane", "nic-link", "spine", "leaf", "leaf", "fabric-link", "nic")
FIRST_POD_SEED = 1000  # From here on, every third seed has two pods.


def draw_fault(generator: random.Random, has_pods: bool) -> str:
    choose = generator.choice
    kinds = (
        'kind = "down"',
        f'kind = "drop"\nprobability = {choose((0.03, 0.3))}',
        f'kind = "delay"\nextra_delay = "{choose((5, 25, 80))}us"',
        f'kind = "degrade"\nrate = "{choose((1, 5))}Gbps"',
        'kind = "flap"\nperiod = "60us"\ndown_time = "30us"',
    )
    return f"""
[[fault]]
target = "{choose(FAULT_TARGETS + ("core", "core-link") * 2 * has_pods)}"
{choose(kinds)}
at = "{choose((0, 30, 100))}us"
duration = "{choose((100, 100, 1000))}us"
silent = {choose(("true", "true", "false"))}
"""


def draw_scenario(seed: int) -> str:
    generator = random.Random(seed)
    choose = generator.choice
    plane_count = choose((1, 2, 2, 3, 4, 8))
    has_one_port = plane_count in (2, 4) and generator.random() < 0.15
    host_count, leaf_size = (12, 8) if has_one_port else (choose((4, 6, 8)), choose((8, 16)))
    rate_gbps, oversubscription = choose((25, 50)), choose((1, 2, 4, 8))
    port_size = rate_gbps * 125 * choose((100, 500)) // oversubscription  # For 100 or 500 us.
    patterns = (
        ('pattern = "all-to-all"', host_count - 1),
        ('pattern = "permutation"', 1),
        ('pattern = "ring"\nrounds = 8\nplacement = "random"', 8),
        ('pattern = "incast"\nsenders = 12', 3),
    )
    pattern, size_divisor = generator.choices(patterns, weights=(2, 1, 1, 1))[0]
    write_count = choose((1, 1, 4))
    size = port_size * (1 if has_one_port else plane_count) // size_divisor // write_count
    has_pods = seed >= FIRST_POD_SEED and seed % 3 == 0
    faults = "".join(draw_fault(generator, has_pods) for _ in range(choose((1, 1, 2, 4))))
    pod_keys = ""
    if has_pods:
        pod_keys = f'pods = 2\ncores = {choose((1, 2, 4))}\ncore_link_delay = "{choose((1, 5, 50))}us"'
    return f"""seed = {seed}

[fabric]
hosts = {host_count}
planes = {plane_count}
nics_per_leaf = {leaf_size}
spines = {leaf_size // oversubscription}
link_rate = "{rate_gbps}Gbps"
port_buffer = "{choose((16, 32, 128))}KiB"
trimming = {choose(("true", "false"))}
{'nic_ports = "one-plane"' if has_one_port else ""}
{pod_keys}
[transport]
path_label = "{choose(("source-route", "source-route", "entropy"))}"

[job]
steps = {choose((1, 2))}
step_period = "10us"

[[traffic]]
{pattern}
writes = {write_count}
size = {choose((size, [size // 2, size * 3 // 2]))}
{faults}"""


def find_violation(program: str, seed: int) -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "job.toml").write_text(draw_scenario(seed))
        command = [program, "run", f"{directory}/job.toml", f"--output={directory}", "--threads=1"]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=HANG_TIMEOUT_SECONDS
            )
        except subprocess.TimeoutExpired:
            return f"29: the run did not end within {HANG_TIMEOUT_SECONDS} s"
        if result.returncode != 0:
            return f"29: exit status {result.returncode}: {result.stderr}"
        failed_count = json.loads(Path(directory, "summary.json").read_text())["writes"]["failed"]
        return f"19: {failed_count} writes failed" if failed_count != 0 else None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1000)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    violation_count = 0
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        violations = executor.map(functools.partial(find_violation, options.program), seeds)
        for seed, violation in zip(seeds, violations):
            if violation is not None:
                violation_count += 1
                print(f"FAILED seed {seed}: {violation}\n{draw_scenario(seed)}", flush=True)
    print(f"{violation_count} violations in {len(seeds)} seeds")
    return 1 if violation_count != 0 else 0


if __name__ == "__main__":
    sys.exit(main())
