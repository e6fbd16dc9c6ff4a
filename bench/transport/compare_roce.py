#!/usr/bin/env python3
"""Sweeps scenarios/transports.toml over five transports and three faults, and draws the medians."""

import argparse
import csv
import math
import statistics
import subprocess
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
BASELINE = 'path_label="entropy",tail_parity=false'
# The paper's 55 us are for 40 Gbit/s, and take about seven times as long here.
ROCE = f'path_selection="ecmp",congestion_control="dcqcn",dcqcn.increase_period="5us",{BASELINE}'
TRANSPORTS = {
    "spray": "{}",
    "Ultra Ethernet": f'{{path_selection="reps",congestion_control="nscc",{BASELINE}}}',
    "RoCE, 16 queue pairs": f"{{queue_pairs=16,{ROCE}}}",
    "RoCE, 4 queue pairs": f"{{queue_pairs=4,{ROCE}}}",
    "RoCE, 1 queue pair": f"{{queue_pairs=1,{ROCE}}}",
}
LINKS = 'target="fabric-link",count=4,at="50us"'
FAULTS = {
    "Healthy": "[]",
    "4 links drop 2%": f'[{{kind="drop",probability=0.02,{LINKS}}}]',
    "4 links down for 1 ms": f'[{{kind="down",duration="1ms",{LINKS}}}]',
}
LABEL_WIDTH, PANEL_WIDTH, BAR_WIDTH, ROW_HEIGHT, TOP = 150, 220, 165, 24, 52

Slowdowns = dict[tuple[str, str], float]  # By the values of TRANSPORTS and FAULTS.


def run_sweep(program: Path, output_directory: Path, thread_count: int) -> Slowdowns:
    command: list[str | Path] = [program, "sweep", ROOT_DIRECTORY / "scenarios/transports.toml"]
    command += [f"--output={output_directory}", "--overwrite", f"--threads={thread_count}"]
    command += ["--seeds=1-5", f"--set=transport={','.join(TRANSPORTS.values())}"]
    subprocess.run([*command, f"--set=fault={','.join(FAULTS.values())}"], check=True)
    groups: dict[tuple[str, str], list[float]] = {}
    with open(output_directory / "sweep.csv", encoding="utf-8") as file:
        for row in csv.DictReader(file):
            groups.setdefault((row["transport"], row["fault"]), []).append(float(row["slowdown"]))
    return {key: statistics.median(values) for key, values in groups.items()}


def format_chart(slowdowns: Slowdowns) -> str:
    scale = BAR_WIDTH / math.ceil(max(slowdowns.values()))
    elements = ['<text x="8" y="18" font-weight="bold">Slowest write over the ideal time</text>']
    for row, name in enumerate(TRANSPORTS):
        elements.append(f'<text x="8" y="{TOP + row * ROW_HEIGHT + 13}">{name}</text>')
    for column, (title, fault) in enumerate(FAULTS.items()):
        x = LABEL_WIDTH + column * PANEL_WIDTH
        elements.append(f'<text x="{x}" y="{TOP - 10}">{title}</text>')
        for row, transport in enumerate(TRANSPORTS.values()):
            y, slowdown = TOP + row * ROW_HEIGHT, slowdowns[transport, fault]
            width, color = round(slowdown * scale), "#2462cc" if row == 0 else "#98a2b3"
            elements.append(f'<rect x="{x}" y="{y}" width="{width}" height="17" fill="{color}"/>')
            elements.append(f'<text x="{x + width + 5}" y="{y + 13}">{slowdown:.2f}</text>')
    size = f'width="{LABEL_WIDTH + len(FAULTS) * PANEL_WIDTH}"'
    size += f' height="{TOP + len(TRANSPORTS) * ROW_HEIGHT + 4}"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif"'
    background = '<rect width="100%" height="100%" fill="white"/>'
    return "\n".join([f'{opening} font-size="12">', background, *elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT_DIRECTORY / "build/bin/spray")
    parser.add_argument("--output", type=Path, default=ROOT_DIRECTORY / "results/transports")
    parser.add_argument("--chart", type=Path, default=ROOT_DIRECTORY / "docs/transports.svg")
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    slowdowns = run_sweep(options.program, options.output, options.threads)
    options.chart.write_text(format_chart(slowdowns), encoding="utf-8")


if __name__ == "__main__":
    main()
