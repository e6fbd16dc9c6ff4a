"""Counts the verdicts on P3 for one failure in random 64-NIC fabrics. A measurement, not a test."""

import argparse
import json
import random
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

BUSY_TIME_US = 500


def draw_scenario(seed: int) -> tuple[str, str]:
    """Returns the scenario's class and its text."""
    generator = random.Random(seed)
    choose = generator.choice
    leaf_size, plane_count = choose((8, 16, 32)), choose((2, 4, 8))
    rate_gbps, oversubscription = choose((50, 100, 200, 400)), choose((1, 1, 2))
    path_label = choose(("source-route", "entropy"))
    pattern = choose(("permutation", "ring", "all-to-all"))
    peer_count = 7 if pattern == "all-to-all" else 1
    text = f"""
        seed = {seed}
        [fabric]
        hosts = 8
        planes = {plane_count}
        nics_per_leaf = {leaf_size}
        spines = {leaf_size // oversubscription}
        link_rate = "{rate_gbps}Gbps"
        link_delay = "{choose((500, 1000, 1500))}ns"
        port_buffer = "{choose((64, 128, 256))}KiB"
        trimming = {choose(("true", "true", "false"))}
        [transport]
        path_label = "{path_label}"
        [[traffic]]
        pattern = "{pattern}"
        size = {plane_count * rate_gbps * 125 * BUSY_TIME_US // peer_count}
        [[fault]]
        target = "{choose(("fabric-link", "nic-link", "leaf", "spine", "plane"))}"
        kind = "down"
        at = "{generator.randint(60, 120)}us"
        silent = {choose(("true", "false"))}
    """
    return f"{path_label}, {oversubscription}:1, peers: {peer_count}", text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=240)
    options = parser.parse_args()
    verdicts: dict[str, Counter[str]] = {}
    failed_write_count = 0
    slowdowns = []
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        class_name, text = draw_scenario(seed)
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "job.toml").write_text(text)
            command = ["run", f"{directory}/job.toml", f"--output={directory}", "--threads=1"]
            subprocess.run([options.program, *command], capture_output=True)
            summary = json.loads(Path(directory, "summary.json").read_text())
        verdict = next(entry["verdict"] for entry in summary["promises"] if entry["name"] == "P3")
        verdicts.setdefault(class_name, Counter())[verdict] += 1
        failed_write_count += summary["writes"]["failed"]
        slowdowns.append(summary["steps"][0]["slowdown"] or float("inf"))
    for class_name, counts in sorted(verdicts.items()):
        print(f"{class_name}: {dict(sorted(counts.items()))}")
    slowdowns.sort()
    print(f"failed writes: {failed_write_count}")
    print(f"slowdown: median {slowdowns[len(slowdowns) // 2]:.2f}, worst {slowdowns[-1]:.2f}")


if __name__ == "__main__":
    main()
