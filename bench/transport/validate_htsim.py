#!/usr/bin/env python3
"""Repeats uet-htsim's validation experiments on their three-tier fat trees.

Reads the connection matrices and the published results from a checkout of uet-htsim, and prints a
Markdown table of the slowest flow and the retransmissions over seeds 1 to 3.
"""

import argparse
import re
import tempfile
from pathlib import Path

import survey

# The experiment's title in uet-htsim's output, and the path selection that stands for its balancer.
EXPERIMENTS = (
    ("Single Connection", "reps"),
    ("Bidirectional Connection", "reps"),
    ("Small 16 node incast", "reps"),
    ("128 node incast", "reps"),
    ("1024 node incast", "reps"),
    ("3 to 1 incast with long running flow", "reps"),
    ("outcast incast", "reps"),
    ("Small permutation (16 nodes)", "reps"),
    ("Small permutation, single path.", "single-path"),
    ("Large permutation, REPS, 1SACK/packet (1024 nodes)", "reps"),
    ("Large permutation, oblivious (1024 nodes)", "oblivious"),
    ("Large permutation (1024 nodes), single path.", "single-path"),
)
OUTPUT_NAMES = ("validate_uec_sender.out", "validate_load_balancing_snd.out")
SEEDS = (1, 2, 3)

# Figure 4 of the REPS paper (arXiv 2407.21625): four flows leave one leaf of a fat tree, and one of
# its four uplinks runs at half rate. The balancer, and its published time in microseconds.
SLOW_UPLINK_TIMES = (("reps", 799.0), ("oblivious", 1400.0))
SLOW_UPLINK_TABLES = """fault = [{target="fabric-link", plane=0, leaf=0, spine=0, kind="degrade", rate="200Gbps"}]
"""
# DCTCP without its moving average stands for the paper's congestion control, MPRDMA.
SLOW_UPLINK_OPTIONS = (
    "--set=fabric.link_rate=400Gbps",
    "--set=fabric.port_buffer=416000",
    "--set=transport.congestion_control=dctcp",
    "--set=transport.dctcp.alpha_gain=1",
)


def format_scenario(matrix: Path, path_selection: str) -> str:
    """uet-htsim's defaults: a k-ary fat tree, and queues of one bandwidth-delay product."""
    node_count = int(matrix.read_text().split()[1])
    radix = round((4 * node_count) ** (1 / 3))
    return f"""[fabric]
hosts = {node_count}
nics_per_host = 1
planes = 1
pods = {radix}
nics_per_leaf = {radix // 2}
cores = {radix // 2}
port_buffer = {43 * 4150}
[transport]
mtu = 4086
path_label = "entropy"
path_selection = "{path_selection}"
congestion_control = "nscc"
[[traffic]]
pattern = "list"
format = "htsim"
start_unit = "us"
file = "{matrix}"
"""


def format_row(
    program: str, title: str, text: str, expected_time: float, expected_count: str, *options: str
) -> str:
    times, counts = [], []
    for seed in SEEDS:
        with tempfile.TemporaryDirectory() as directory:
            summary = survey.run_scenario(program, text, Path(directory), f"--seed={seed}", *options)
        times.append(summary["traffic"][0]["writes"]["completion_ns"]["max"] / 1000)
        counts.append(summary["packets"]["retransmitted"])
    difference = max((time / expected_time - 1 for time in times), key=abs)
    return (
        f"| {title.rstrip('.')} | {expected_time:,.1f} | {min(times):,.1f} to {max(times):,.1f} "
        f"| {difference:+.1%} | {expected_count} | {min(counts):,} to {max(counts):,} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("--program", default="build/bin/spray")
    options = parser.parse_args()
    root = options.checkout.resolve() / "htsim/sim/datacenter"
    outputs = "".join((root / "validate_outputs" / name).read_text() for name in OUTPUT_NAMES)
    print("| Experiment | uet-htsim, us | spray, us | Worst difference | Retransmissions: uet-htsim | spray |")
    print("| --- | ---: | ---: | ---: | ---: | ---: |")
    for title, path_selection in EXPERIMENTS:
        pattern = rf"Experiment: {re.escape(title)} \n.*?-tm (\S+).*?Tail FCT (\S+) us.*?Rtx: (\d+)"
        match = re.search(pattern, outputs, re.DOTALL)
        if match is None:
            raise SystemExit(f"{root} has no result of the experiment {title!r}")
        text = format_scenario(root / match[1], path_selection)
        print(format_row(options.program, title, text, float(match[2]), f"{int(match[3]):,}"))
    with tempfile.TemporaryDirectory() as directory:
        matrix = Path(directory, "slow-uplink.cm")
        flows = [f"{node}->{node + 64} id {node + 1} start 0 size {32 << 20}\n" for node in range(4)]
        matrix.write_text("Nodes 128\nConnections 4\n" + "".join(flows))
        for path_selection, time in SLOW_UPLINK_TIMES:
            text = SLOW_UPLINK_TABLES + format_scenario(matrix, path_selection)
            title = f"REPS figure 4, {path_selection}"
            print(format_row(options.program, title, text, time, "", *SLOW_UPLINK_OPTIONS))


if __name__ == "__main__":
    main()
