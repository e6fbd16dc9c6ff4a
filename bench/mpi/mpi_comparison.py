#!/usr/bin/env python3
"""Compares Open MPI on spray with Open MPI on libfabric's tcp;ofi_rxm, and prints Markdown.

Runs as root. Each rank has a network namespace with one link of MTU 1500, which both transports
use. With --rendezvous, each of several machines runs this program for one rank instead. Each cell
is the median and the range of the runs, which alternate between the transports.
"""

import argparse
import re
import statistics
import sys
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "udp"))

from host_pair import Host
from mpi_job import TCP_PROVIDER, Machine, create_hosts, start_job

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
OSU_PROGRAMS = dict(zip(TESTS, ("osu_latency", "osu_bw", "osu_alltoall", "osu_allreduce")))

# Takes the rank count, the provider, the build directory and the command, and returns the output.
JobRunner = Callable[[int, str, Path, Sequence[str]], str]


def run_local_job(
    hosts: list[Host], rank_count: int, provider: str, build: Path, command: Sequence[str]
) -> str:
    job = start_job(hosts[:rank_count], provider, build, command)
    output = job.communicate()[0]
    if job.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} on {provider} failed:\n{output}")
    return output


def make_osu_command(options: argparse.Namespace, test: str, size: int) -> list[str]:
    """OSU's default iteration counts would take hours with 64 MiB messages."""
    total_size = options.osu_mib << 20
    window_size = min(max(total_size // 4 // size, 2), 64)
    message_count = {"bandwidth": window_size, "all-to-all": options.ranks - 1}.get(test, 2)
    iteration_count = min(max(total_size // (message_count * size), 1), 500)
    arguments = f"-m {size}:{size} -i {iteration_count} -x {iteration_count // 10 + 1}"
    arguments += {"bandwidth": f" -W {window_size}", "all-reduce": " -T mpi_float"}.get(test, "")
    return [str(options.osu / OSU_PROGRAMS[test]), *arguments.split()]


def measure_times(
    options: argparse.Namespace, run_job: JobRunner, provider: str, test: str
) -> list[float]:
    """Returns the microseconds of one operation for each size. Only rank 0's machine has them."""
    rank_count = options.ranks if test.startswith("all-") else 2
    run_command = partial(run_job, rank_count, provider, options.build.resolve())
    if options.osu is None:
        program = str(options.build.resolve() / "bin" / "mpi_benchmark")
        output = run_command([program, test, *map(str, options.sizes)])
        return [float(time) for time in re.findall(r"bytes: (\S+) us", output)]
    times = []
    for size in options.sizes:
        output = run_command(make_osu_command(options, test, size))
        for value in map(float, re.findall(rf"^{size} +(\S+)", output, re.MULTILINE)):
            times.append(size / value if test == "bandwidth" else value)
    return times


def format_cell(test: str, size: int, times: list[float]) -> str:
    values = [size / time for time in times] if test == "bandwidth" else times
    median = statistics.median(values)
    spec = ",.1f" if median < 100 else ",.0f"
    return f"{median:{spec}} ({min(values):{spec}}-{max(values):{spec}})"


def print_table(options: argparse.Namespace, run_job: JobRunner, title: str) -> None:
    print(f"\n**{title}**\n\n| Test | Bytes | spray | {TCP_PROVIDER} | Speedup |")
    print("| --- " + "| ---: " * 4 + "|")
    for test in options.tests:
        runs = [measure_times(options, run_job, name, test) for name in PROVIDERS * options.runs]
        for size, *times in zip(options.sizes, *runs):
            spray_times, tcp_times = times[0::2], times[1::2]
            cells = " | ".join(format_cell(test, size, part) for part in (spray_times, tcp_times))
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
    parser.add_argument("--osu", type=Path, help="runs the OSU programs of this directory")
    parser.add_argument("--osu-mib", type=int, default=1024, help="that a rank sends in an OSU run")
    parser.add_argument("--rendezvous", metavar="HOST", help="an address of rank 0's machine")
    parser.add_argument("--port", type=int, default=7600, help="the first of the rendezvous")
    parser.add_argument("--rank", type=int, default=0, help="of this machine")
    parser.add_argument("--interface", default="eth0", help="of this machine")
    options = parser.parse_args()
    if options.rendezvous:
        machine = Machine(options.rank, options.interface, options.rendezvous, options.port)
        print_table(options, machine.run_rank, f"{options.ranks} machines")
        return
    for network in options.networks:
        has_offload, loss_percent = NETWORKS[network]
        with create_hosts(options.ranks, 1, has_offload) as hosts:
            for host in hosts if loss_percent else ():
                host.drop_packets(0, loss_percent)
            print_table(options, partial(run_local_job, hosts), network)


if __name__ == "__main__":
    main()
