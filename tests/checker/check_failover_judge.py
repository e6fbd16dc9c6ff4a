"""Checks the outside judge of P3 on planted defects, and spray's pace score against it."""

import argparse
import json
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from failover_judge import decide_verdict, run_tests
from pace_judge import measure_pace
from survey_failover import run_scenario

# With one sender for each receiver, or with short writes, the files give every connection's
# progress to within a few packets.
MAX_SCORE_DIFFERENCE = 0.02
NIC_COUNT = 16
PACKET_COUNT = 8000
PORT_PACKET_RATE = 12_500 / 4160

HEALTHY_SCENARIO = f"""
[fabric]
hosts = {NIC_COUNT}
nics_per_host = 1
nics_per_leaf = 4
planes = 4
[[traffic]]
pattern = "permutation"
size = {PACKET_COUNT * 4096}
[output]
bin = "1us"
watch_nics = "all"
"""
PLANE_FAILURE = '[[fault]]\ntarget = "plane"\nplane = 0\nkind = "down"\nat = "100us"\n'
SKEWED_TRAFFIC = "{pattern='all-to-all', size='256KiB', writes=40, skew=0.5, group_size=4}"
SEVERAL_FAILURES = """
[[fault]]
target = "fabric-link"
kind = "flap"
period = "60us"
down_time = "30us"
at = "20us"
[[fault]]
target = "leaf"
kind = "down"
at = "300us"
duration = "500us"
[[fault]]
target = "nic-link"
kind = "down"
at = "560us"
"""

# Each takes a receiver and a microsecond, and returns the share of the surviving ports in use.
# Without a defect, the last packet is placed after 854 us.
PLANTED_DEFECTS: dict[str, Callable[[int, int], float]] = {
    "no defect": lambda nic, time: 1,
    "late retirement": lambda nic, time: 0.5 if 100 <= time < 330 else 1,
    "stalled tail": lambda nic, time: 0 if 850 <= time < 1250 else 1,
    "one starved receiver": lambda nic, time: 0.5 if nic == 3 and time < 600 else 1,
}


def plant_run(
    directory: Path, get_port_count: Callable[[int, int], float], packet_count: int = PACKET_COUNT
) -> Path:
    """Writes the CSV files of a ring whose receivers follow `get_port_count`."""
    writes, bins = ["src,dst,bytes,posted_ns,first_placed_ns,placed_ns"], ["time_ns,nic,bytes"]
    for nic in range(NIC_COUNT):
        placed_count, time = 0.0, 0
        while placed_count < packet_count:
            count = min(placed_count + get_port_count(nic, time) * PORT_PACKET_RATE, packet_count)
            bins.append(f"{time * 1000},{nic},{(int(count) - int(placed_count)) * 4096}")
            placed_count, time = count, time + 1
        writes.append(f"{(nic + 4) % NIC_COUNT},{nic},{packet_count * 4096},0,0,{time * 1000 - 1}")
    directory.mkdir(exist_ok=True)
    (directory / "writes.csv").write_text("\n".join(writes))
    (directory / "throughput.csv").write_text("\n".join(bins))
    return directory


def check_planted_defects(program: str, parent: Path) -> Iterator[str]:
    directory = parent / "planted"
    run_scenario(program, HEALTHY_SCENARIO + PLANE_FAILURE, directory)
    control_tests = run_tests(directory, plant_run(parent / "control", lambda nic, time: 4))
    for name, get_share in PLANTED_DEFECTS.items():
        plant_run(directory, lambda nic, time: get_share(nic, time) * (4 if time < 100 else 3))
        verdict = decide_verdict(run_tests(directory), control_tests)
        if verdict != ("held" if name == "no defect" else "broken"):
            yield f"{name}: the verdict is {verdict}"
    # The window has 153 packets, and 153.2 are required.
    plant_run(directory, lambda nic, time: 4 if time < 100 else 2.544 if 400 <= time < 420 else 3)
    if not run_tests(directory).fails_recovery():
        yield "a window at 84.8% of 180 packets passes"


def check_slow_links(program: str, parent: Path) -> Iterator[str]:
    """The surviving port carries 3 packets in a recovery window, which may lack almost one.

    That test passes down to 67% of the capacity, so the pace must detect the loss.
    """
    rate_gbps, packet_count = 5, 400
    rate_ratio = rate_gbps / 100
    directory = parent / "slow-links"
    options = f"--set=fabric.link_rate={rate_gbps}Gbps", "--set=fabric.planes=2"
    size_option = f"--set=traffic.0.size={packet_count * 4096}"
    run_scenario(program, HEALTHY_SCENARIO + PLANE_FAILURE, directory, *options, size_option)
    control = plant_run(parent / "slow-control", lambda nic, time: 2 * rate_ratio, packet_count)
    control_tests = run_tests(directory, control)
    for share, expected_verdict in ((0.9, "held"), (0.8, "broken"), (0.7, "broken")):
        plant_run(
            directory, lambda nic, time: (2 if time < 100 else share) * rate_ratio, packet_count
        )
        verdict = decide_verdict(run_tests(directory), control_tests)
        if verdict != expected_verdict:
            yield f"{share:.0%} of a link of {rate_gbps} Gbit/s: the verdict is {verdict}"


def check_untested_times(program: str, parent: Path) -> Iterator[str]:
    """The time before a post is no dip, and a run that ends too soon shows nothing."""
    later_block = "--set=traffic.1={pattern='ring', size='8MB', start='2ms'}"
    for name, option, expected_verdict in (
        ("later block", later_block, "held"),
        ("short run", "--set=traffic.0.size=8MB", "not_tested"),
    ):
        directory = parent / name
        run_scenario(program, HEALTHY_SCENARIO + PLANE_FAILURE, directory, option)
        summary = json.loads((directory / "summary.json").read_text())
        verdicts = decide_verdict(run_tests(directory), None), summary["promises"][2]["verdict"]
        if verdicts != (expected_verdict, expected_verdict):
            yield f"{name}: the judge's and spray's verdicts are {verdicts}"


def check_agreement(program: str, parent: Path) -> Iterator[str]:
    variants = (
        (PLANE_FAILURE + "silent = true", "--set=transport.path_selection=oblivious"),
        (PLANE_FAILURE, "--set=fabric.spines=2", "--set=hardware.preset=typical"),
        (SEVERAL_FAILURES, "--set=traffic.0.writes=2"),
        (SEVERAL_FAILURES, f"--set=traffic.0={SKEWED_TRAFFIC}"),
        (SEVERAL_FAILURES, "--set=traffic.0.jitter=600us", "--set=transport.path_selection=reps"),
    )
    for index, (faults, *options) in enumerate(variants):
        directory = parent / f"variant-{index}"
        run_scenario(program, HEALTHY_SCENARIO + faults, directory, *options)
        summary = json.loads((directory / "summary.json").read_text())
        for fault, expected_score in zip(summary["faults"], measure_pace(directory), strict=True):
            score = fault["pace"] and fault["pace"]["score"]
            if score is None or expected_score is None:
                yield f"variant {index}: {fault['description']} was not judged"
            elif abs(score - expected_score) > MAX_SCORE_DIFFERENCE:
                yield f"variant {index}: spray's score is {score}, expected {expected_score}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    program = parser.parse_args().program
    with tempfile.TemporaryDirectory() as parent:
        checks = check_planted_defects, check_slow_links, check_untested_times, check_agreement
        violations = [line for check in checks for line in check(program, Path(parent))]
    sys.exit("\n".join(violations) or None)


if __name__ == "__main__":
    main()
