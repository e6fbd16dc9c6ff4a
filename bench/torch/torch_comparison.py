#!/usr/bin/env python3
"""Runs time_collectives.py between network namespaces, with the remaining options. Needs root."""

import argparse
import sys
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path += [str(BENCH_DIRECTORY / name) for name in ("mpi", "udp")]

from mpi_job import create_hosts
from torch_job import start_ranks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("python", help="an interpreter with PyTorch")
    default_directory = BENCH_DIRECTORY.parent / "build-torch"
    parser.add_argument("--build-directory", type=Path, default=default_directory)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--loss-percent", type=int, default=0)
    arguments, script_options = parser.parse_known_args()

    with create_hosts(arguments.ranks, 1, has_offload=arguments.loss_percent == 0) as hosts:
        for host in hosts if arguments.loss_percent != 0 else []:
            host.drop_packets(0, arguments.loss_percent)
        command = [str(BENCH_DIRECTORY / "torch/time_collectives.py"), *script_options]
        ranks = start_ranks(hosts, arguments.python, arguments.build_directory.resolve(), command)
        for process in ranks:
            assert process.stdout is not None
            for line in process.stdout:
                print(line, end="", flush=True)
        sys.exit(max(abs(process.wait()) for process in ranks))


if __name__ == "__main__":
    main()
