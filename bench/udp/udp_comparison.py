#!/usr/bin/env python3
"""Compares spray on UDP with kernel TCP and with libfabric's udp;ofi_rxd, and prints Markdown.

Runs as root, between two network namespaces. The libfabric columns need fi_rma_bw, from fabtests,
in PATH. Each cell is the median of the runs, which alternate between the transports.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from host_pair import Host, create_host_pair

MEBIBYTE = 1 << 20
PLANE_COUNT = 4
PERF_PORT = 7471
FABTESTS_PORT = 3000
FABTESTS_TIMEOUT = 30


@dataclass(frozen=True)
class Network:
    title: str
    mtu: int
    has_offload: bool
    loss_percent: int
    sizes: tuple[int, ...]
    batch_size: int = 1  # Writes in a call, for spray perf and TCP. fi_rma_bw posts one.


ALL_SIZES = (64, 1024, 16_384, 262_144, MEBIBYTE, 8 * MEBIBYTE, 64 * MEBIBYTE)
LARGE_SIZES = (MEBIBYTE, 64 * MEBIBYTE)
NETWORKS = (
    Network("MTU 1500", 1500, True, 0, ALL_SIZES),
    Network("MTU 1500, 256 writes in a call", 1500, True, 0, ALL_SIZES[:3], 256),
    Network("MTU 9000", 9000, True, 0, LARGE_SIZES),
    Network("MTU 1500, no offload", 1500, False, 0, LARGE_SIZES),
    Network("MTU 1500, no offload, 2% loss on every link", 1500, False, 2, LARGE_SIZES),
)


def run_perf(client: Host, server: Host, build: Path, size: int, *arguments: str) -> list[float]:
    """Returns the row of `spray perf`."""
    program = str(build / "bin" / "spray")
    address = f"{server.get_address()}:{PERF_PORT}"
    server_process = server.start_program(program, "perf", "--listen", address)
    options = ("--connect", address, f"--size={size}", "--duration=500ms", "--tcp")
    process = client.start_program(program, "perf", *arguments, *options)
    output = process.communicate()[0]
    if process.returncode != 0 or server_process.wait() != 0:
        raise RuntimeError(output)
    return [float(field) for field in output.splitlines()[2].split()]


def run_fabtests(client: Host, server: Host, build: Path, provider: str, size: int) -> float:
    """Returns MiB/s, or 0 if the test does not finish. writedata is the test's one-way mode."""
    iteration_count = max(2, min(5000, 64 * MEBIBYTE // size))
    command = (
        f"fi_rma_bw -p {provider} -e rdm -o writedata -E={FABTESTS_PORT} -w 1"
        f" -S {size} -I {iteration_count} -s"
    ).split()
    variables = {"FI_PROVIDER_PATH": str(build / "lib")}
    server_process = server.start_program(*command, server.get_address(), variables=variables)
    while server_process.poll() is None and not server.is_listening(FABTESTS_PORT):
        time.sleep(0.05)
    process = client.start_program(
        *command, client.get_address(), server.get_address(), variables=variables
    )
    try:
        output = process.communicate(timeout=FABTESTS_TIMEOUT)[0]
    except subprocess.TimeoutExpired:
        return 0
    finally:
        for end in (process, server_process):
            end.kill()
            end.wait()
    if process.returncode != 0:
        return 0
    return float(output.splitlines()[-1].split()[4]) * 1e6 / MEBIBYTE


def format_cell(samples: list[float]) -> str:
    if not samples or statistics.median(samples) == 0:
        return "did not finish" if samples else "not run"
    return f"{statistics.median(samples):,.0f} ({min(samples):,.0f}-{max(samples):,.0f})"


def format_ratio(dividends: list[float], divisors: list[float]) -> str:
    divisor = statistics.median(divisors) if divisors else 0
    return f"{statistics.median(dividends) / divisor:.2f}" if divisor else "-"


def print_bandwidth_row(
    client: Host, server: Host, build: Path, size: int, batch_size: int, run_count: int
) -> None:
    rates: dict[str, list[float]] = defaultdict(list)
    runs_fabtests = batch_size == 1 and shutil.which("fi_rma_bw")
    for _ in range(run_count):
        row = run_perf(client, server, build, size, "bandwidth", f"--batch={batch_size}")
        rates["perf"].append(row[3])
        rates["tcp"].append(row[5])
        for provider in ("spray", "udp;ofi_rxd") if runs_fabtests else ():
            rates[provider].append(run_fabtests(client, server, build, provider, size))
    cells = [format_cell(rates[name]) for name in ("perf", "spray", "tcp", "udp;ofi_rxd")]
    cells += [format_ratio(rates["perf"], rates[name]) for name in ("tcp", "udp;ofi_rxd")]
    print(f"| {size:,} | {' | '.join(cells)} |", flush=True)


def print_network(network: Network, build: Path, run_count: int) -> None:
    print(f"\n**{network.title}**\n")
    print("| Bytes | `spray perf` | spray provider | TCP | rxd | perf / TCP | perf / rxd |")
    print("| ---: " * 7 + "|")
    with create_host_pair(PLANE_COUNT, network.mtu, network.has_offload) as (client, server):
        # Otherwise the scheduler sometimes moves both ends of a blocking transport to one core.
        cores = sorted(os.sched_getaffinity(0))[-4:]
        for host, host_cores in ((client, cores[::2]), (server, cores[1::2] or cores)):
            host.launcher = ("taskset", "--cpu-list", ",".join(map(str, host_cores)))
        for plane in range(PLANE_COUNT if network.loss_percent else 0):
            client.drop_packets(plane, network.loss_percent)
            server.drop_packets(plane, network.loss_percent)
        for size in network.sizes:
            print_bandwidth_row(client, server, build, size, network.batch_size, run_count)
        rows = [run_perf(client, server, build, 64, "latency") for _ in range(run_count)]
    median, p99, tcp_median, tcp_p99 = (
        statistics.median(row[column] for row in rows) for column in (4, 7, 9, 10)
    )
    print(
        f"\n64 B latency in us, median / p99: spray {median:,.1f} / {p99:,.1f};"
        f" TCP {tcp_median:,.1f} / {tcp_p99:,.1f}."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"), help="the build directory")
    parser.add_argument("--runs", type=int, default=3, help="runs for each cell")
    arguments = parser.parse_args()
    print("MiB/s: median (range).")
    for network in NETWORKS:
        print_network(network, arguments.build.resolve(), arguments.runs)


if __name__ == "__main__":
    main()
