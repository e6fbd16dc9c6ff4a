#!/usr/bin/env python3
"""Compares the memory estimate by which `spray run` admits a run with its peak, on drawn scenarios.

Seeds below 10^6 are all-to-alls in small groups, with several MTUs and real payloads. The others have
any pattern, hardware and fault. Every fifth runs on two local workers.
"""

import argparse
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAX_PACKET_COUNT = 12e6
FIRST_MIXED_SEED = 10**6
WORKER_SEED_INTERVAL = 5
POLL_SECONDS = 0.05
REFUSING_LIMIT = 100 << 20
MIN_ESTIMATE_SHARE = 0.6  # Of --min-size, below which a scenario is not run.
UNITS = {"KiB": 2**-10, "MiB": 1, "GiB": 2**10}


def draw_mixed_settings(generator: random.Random) -> list[str]:
    choose = generator.choice
    pattern = choose(["all-to-all", "all-to-all", "all-to-all", "ring", "permutation", "all-reduce"])
    host_count = choose([64, 128, 256] if pattern == "all-to-all" else [256, 1024, 4096])
    peer_count = host_count - 1 if pattern == "all-to-all" else 1
    size = int(MAX_PACKET_COUNT * 4096 / (8 * host_count * peer_count) / choose([1, 2, 8, 32]))
    sizes = [size, size if pattern == "all-reduce" else [size // 8, size]]
    keys = f"size={choose(sizes)}, jitter='{choose([0, 20, 100])}us'"
    keys += ", group_size=16" if pattern == "all-reduce" else ""
    keys += "" if pattern == "permutation" else ", placement='random'"
    faults = [
        "",
        "",
        "{target='plane', kind='down', at='20us', silent=true}",
        "{target='leaf', kind='down', at='20us', silent=true}",
        "{target='fabric-link', kind='down', count=40}",
        "{target='plane', kind='drop', probability=0.01, count=8, silent=true}",
    ]
    return [
        f"fabric={{hosts={host_count}, nics_per_leaf={choose([32, 64, 256])}}}",
        f"hardware.preset={choose(['ideal', 'typical'])}",
        f"transport.path_label={choose(['source-route', 'source-route', 'entropy'])}",
        f"traffic.0={{pattern='{pattern}', {keys}}}",
        f"fault=[{choose(faults)}]",
    ]


def draw_settings(seed: int) -> list[str]:
    generator = random.Random(seed)
    if seed >= FIRST_MIXED_SEED:
        return draw_mixed_settings(generator)
    mtu = generator.choice([4096, 4096, 9000, 16384, 65536])
    has_bytes = generator.random() < 0.5
    group_size = generator.choice([2, 8, 32, 64])
    size = generator.choice([16, 64, 256, 1024, 4096]) << 10
    packet_count = MAX_PACKET_COUNT * (2048 / mtu if has_bytes else 1)
    host_count = packet_count * min(mtu, size) / (8 * (group_size - 1) * size)
    host_count = min(max(int(host_count) // 64 * 64, 64), 4096)
    settings = [
        f"fabric={{hosts={host_count}, nics_per_leaf={generator.choice([32, 256])}}}",
        f"transport.mtu={mtu}",
        f"job.payload={'bytes' if has_bytes else 'synthetic'}",
        f"traffic.0={{pattern='all-to-all', placement='random', group_size={group_size}, "
        f"size={generator.choice([size, [size // 8, size]])}, "
        f"jitter='{generator.choice([0, 20])}us'}}",
    ]
    if target := generator.choice(["", "plane", "plane", "spine"]):
        settings.append(
            f"fault.0={{target='{target}', kind='down', at='{generator.choice([0, 20])}us', "
            f"silent={generator.choice(['true', 'false'])}}}"
        )
    return settings


def list_process_tree(process_id: int) -> list[int]:
    children = " ".join(path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/children"))
    return [process_id, *(entry for child in children.split() for entry in list_process_tree(int(child)))]


def read_tree_mebibytes(process_id: int) -> float:
    """The resident memory of a process and its descendants, with each shared page once."""
    try:
        text = "".join(Path(f"/proc/{entry}/smaps_rollup").read_text() for entry in list_process_tree(process_id))
    except OSError:  # One has just ended.
        return 0.0
    return sum(map(int, re.findall(r"^Pss: +(\d+)", text, re.MULTILINE))) / 1024


def measure_peak(command: list[str], has_workers: bool) -> float:
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    peak = 0.0
    while not (result := os.wait4(process.pid, os.WNOHANG if has_workers else 0))[0]:
        peak = max(peak, read_tree_mebibytes(process.pid))
        time.sleep(POLL_SECONDS)
    assert result[1] == 0, command
    return max(peak, float(result[2].ru_maxrss) / 1024)


def read_estimate(command: list[str]) -> float:
    """In MiB, from the refusal under a small limit."""
    result = subprocess.run(["prlimit", f"--as={REFUSING_LIMIT}", *command], capture_output=True, text=True)
    match = re.search(r"needs about ([\d.,]+) ([KMG]iB)", result.stderr)
    return float(match[1].replace(",", "")) * UNITS[match[2]] if match else 0.0


def measure_ratio(binary: Path, min_size: float, seed: int) -> float | None:
    """Returns the estimate over the peak, or None unless the peak exceeds `min_size` MiB."""
    settings = draw_settings(seed)
    has_workers = seed % WORKER_SEED_INTERVAL == 0
    options = ["--workers=2", "--threads=1"] if has_workers else ["--threads=2"]
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory) / "job.toml"
        scenario.touch()
        command = [str(binary), "run", str(scenario), *options, f"--output={directory}/results"]
        command += (f"--set={setting}" for setting in settings)
        estimate = read_estimate(command)
        if estimate < MIN_ESTIMATE_SHARE * min_size:
            return None
        peak = measure_peak(command, has_workers)
    print(f"{seed} {estimate:6.0f} {peak:6.0f} MiB {estimate / peak:5.2f}", *options, *settings, flush=True)
    return estimate / peak if peak > min_size else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--min-size", type=float, default=500, help="of a peak that counts, in MiB")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = executor.map(lambda seed: measure_ratio(options.binary.resolve(), options.min_size, seed), seeds)
        ratios = sorted(ratio for ratio in results if ratio is not None)
    print(
        f"estimate over peak: {ratios[0]:.2f} to {ratios[-1]:.2f}, "
        f"median {statistics.median(ratios):.2f}; "
        f"{sum(0.9 <= ratio <= 1.5 for ratio in ratios)} of {len(ratios)} within 0.9 to 1.5"
    )


if __name__ == "__main__":
    main()
