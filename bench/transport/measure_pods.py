#!/usr/bin/env python3
"""Prints a Markdown table of jobs across two pods: the step over its ideal time, and the
retransmitted share of the data packets, for each delay of the core links."""

import argparse
import tempfile
from pathlib import Path

import survey

CORE_LINK_DELAYS = ("5us", "25us")
RING = '{pattern="ring", size="32MiB", placement="random"}'
TIGHT_TITLE = "Of 32 MiB, on 16 hosts of 8 NICs"
# The title, the cores for each spine (4 do not oversubscribe it), the traffic and the faults.
JOBS = (
    ("All-reduce of 64 MiB in host order, 4:1", 1, '{pattern="all-reduce", size="64MiB"}', ""),
    ("The same in random order", 1, '{pattern="all-reduce", size="64MiB", placement="random"}', ""),
    (TIGHT_TITLE, 1, '{pattern="all-reduce", size="32MiB", placement="random"}', ""),
    ("Random ring of 32 MiB, 1:1", 4, RING, ""),
    ("The same with a dead core", 4, RING, '{target="core", kind="down", at="50us", silent=true}'),
    ("Random ring of 32 MiB, 4:1", 1, RING, ""),
    ("All-to-all of 512 KiB, 4:1", 1, '{pattern="all-to-all", size="512KiB"}', ""),
    (
        "All-to-all of 2 MiB in each pod, and a random ring of 8 MiB, 4:1",
        1,
        '{pattern="all-to-all", size="2MiB", scope="pod", jitter="20us"},'
        ' {pattern="ring", size="8MiB", placement="random", jitter="20us"}',
        "",
    ),
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    program = parser.parse_args().program
    print(f"| Job | {' | '.join(CORE_LINK_DELAYS)} |\n| --- |{' ---: |' * len(CORE_LINK_DELAYS)}")
    for title, core_count, traffic, faults in JOBS:
        cells = []
        shape = "hosts=64, nics_per_host=1, nics_per_leaf=8"
        if title == TIGHT_TITLE:
            shape = "hosts=16, nics_per_leaf=16"
        for delay in CORE_LINK_DELAYS:
            fabric = f"{shape}, pods=2, cores={core_count}"
            text = f'fabric = {{{fabric}, core_link_delay="{delay}"}}\n'
            text += f"traffic = [{traffic}]\nfault = [{faults}]\n"
            with tempfile.TemporaryDirectory() as directory:
                summary = survey.run_scenario(program, text, Path(directory))
            step, packets = summary["steps"][0], summary["packets"]
            ratio = step["slowest_ns"] / step["ideal_ns"]
            cells.append(f"{ratio:.3f}, {packets['retransmitted'] / packets['data']:.1%}")
        print(f"| {title} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
