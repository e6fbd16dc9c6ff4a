#!/usr/bin/env python3
"""Times uet-htsim and spray alternately on one fabric and one connection matrix, on one thread."""

import argparse
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

NIC_COUNT = 1024
WRITE_SIZE = 4 << 20

# htsim's leaf_spine_1024.topo.
SCENARIO = f"""
[fabric]
hosts = {NIC_COUNT}
nics_per_host = 1
planes = 1
nics_per_leaf = 32
spines = 32
link_rate = "100Gbps"
link_delay = "1us"
switch_latency = "0ns"

[[traffic]]
pattern = "list"
file = "permutation.cm"
format = "htsim"
start_unit = "us"
"""


def format_permutation() -> str:
    nics = random.Random(1).sample(range(NIC_COUNT), NIC_COUNT)
    rows = (
        f"{nics[index - 1]}->{nics[index]} id {index + 1} start 0 size {WRITE_SIZE}\n"
        for index in range(NIC_COUNT)
    )
    return f"Nodes {NIC_COUNT}\nConnections {NIC_COUNT}\n{''.join(rows)}"


def time_command(command: list[str | Path], directory: str) -> tuple[float, str]:
    start_time = time.monotonic()
    output = subprocess.check_output(command, cwd=directory, text=True)
    return time.monotonic() - start_time, output


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("htsim", type=Path, help="the program htsim_uec")
    parser.add_argument("topology", type=Path, help="its topologies/leaf_spine_1024.topo")
    parser.add_argument("--program", type=Path, default=Path("build/bin/spray"))
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    htsim_command = [options.htsim.resolve(), "-topo", options.topology.resolve()]
    htsim_command += "-tm permutation.cm -linkspeed 100000 -mtu 4160 -end 2000".split()
    htsim_command += "-sender_cc_only -sender_cc_algo nscc".split()
    spray_command = [options.program.resolve()]
    spray_command += "run job.toml --threads=1 --output=results --overwrite".split()
    ratios = []
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "permutation.cm").write_text(format_permutation())
        Path(directory, "job.toml").write_text(SCENARIO)
        for _ in range(options.runs):
            htsim_time, output = time_command(htsim_command, directory)
            if output.count(" finished at ") != NIC_COUNT:
                raise SystemExit(f"htsim did not finish {NIC_COUNT} flows")
            spray_time, _ = time_command(spray_command, directory)
            ratios.append(htsim_time / spray_time)
            print(f"htsim {htsim_time:.1f} s, spray {spray_time:.2f} s", flush=True)
    print(f"ratio {statistics.median(ratios):.0f} ({min(ratios):.0f}-{max(ratios):.0f})")


if __name__ == "__main__":
    main()
