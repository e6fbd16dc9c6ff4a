#!/usr/bin/env python3
"""Compares Open MPI on spray with Open MPI on libfabric's tcp;ofi_rxm, and prints Markdown.

Runs as root. Each rank has a network namespace with one link of MTU 1500, which both transports
use. Each cell is the median and the range of the runs, which alternate between the transports.
"""

import argparse
import re
import statistics
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "udp"))

from host_pair import Host
from mpi_job import TCP_PROVIDER, create_hosts, start_job

PROVIDERS = ("spray", TCP_PROVIDER)
TESTS = ("latency", "bandwidth", "all-to-all", "all-reduce")
SIZES = (8, 1024, 65_536, 1 << 20, 8 << 20, 64 << 20)
# Whether the links have segmentation offload, and their loss in percent. With offload, a loss takes
# all the packets of one send.
NETWORKS = {
    "offload": (True, 0),
    "burst-loss": (True, 1),
    "no-offload": (False, 0),
    "loss": (False, 1),
}


def measure_times(
    hosts: list[Host], provider: str, build: Path, test: str, sizes: list[int]
) -> list[float]:
    """Returns the microseconds of one operation for each size."""
    command = [str(build / "bin" / "mpi_benchmark"), test, *map(str, sizes)]
    job = start_job(hosts, provider, build, command)
    output = job.communicate()[0]
    if job.returncode != 0:
        raise RuntimeError(f"{test} on {provider} failed:\n{output}")
    return [float(time) for time in re.findall(r"bytes: (\S+) us", output)]


def format_cell(test: str, size: int, times: list[float]) -> str:
    values = [size / time for time in times] if test == "bandwidth" else times
    median = statistics.median(values)
    spec = ",.1f" if median < 100 else ",.0f"
    return f"{median:{spec}} ({min(values):{spec}}-{max(values):{spec}})"


def print_rows(hosts: list[Host], build: Path, test: str, sizes: list[int], run_count: int) -> None:
    runs = [
        {provider: measure_times(hosts, provider, build, test, sizes) for provider in PROVIDERS}
        for _ in range(run_count)
    ]
    for index, size in enumerate(sizes):
        spray_times, tcp_times = ([run[provider][index] for run in runs] for provider in PROVIDERS)
        cells = " | ".join(format_cell(test, size, times) for times in (spray_times, tcp_times))
        speedup = statistics.median(tcp_times) / statistics.median(spray_times)
        unit = "MB/s" if test == "bandwidth" else "us"
        print(f"| {test}, {unit} | {size:,} | {cells} | {speedup:.2f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--ranks", type=int, default=8, help="of the collectives")
    parser.add_argument("--networks", nargs="+", choices=NETWORKS, default=["offload", "loss"])
    parser.add_argument("--tests", nargs="+", choices=TESTS, default=TESTS)
    parser.add_argument("--sizes", nargs="+", type=int, default=SIZES, help="bytes of a message")
    arguments = parser.parse_args()
    for network in arguments.networks:
        has_offload, loss_percent = NETWORKS[network]
        print(f"\n**{network}**\n\n| Test | Bytes | spray | {TCP_PROVIDER} | Speedup |")
        print("| --- " + "| ---: " * 4 + "|")
        with create_hosts(arguments.ranks, 1, has_offload) as hosts:
            for host in hosts if loss_percent else ():
                host.drop_packets(0, loss_percent)
            for test in arguments.tests:
                members = hosts if test.startswith("all-") else hosts[:2]
                build = arguments.build.resolve()
                print_rows(members, build, test, arguments.sizes, arguments.runs)


if __name__ == "__main__":
    main()
