#!/usr/bin/env python3
"""Times the stalls after the loss of an owner without a spare, and after its replacement joins.

The job has the main job's traffic on leaves of full size. The workers are stopped at random, as by a
hypervisor, which lengthens every barrier. The programs alternate, and must give the same digest.
"""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from stall_cost import SCENARIO, stall_worker

HOSTS_PER_LEAF = 32


def measure_run(program: Path, options: argparse.Namespace, seed: int) -> str:
    """Prints the time of each catch-up, and returns the digest."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))

        def start_spray(*arguments: str, stderr: int | None) -> subprocess.Popen[str]:
            process = subprocess.Popen(
                [program, *arguments],
                cwd=directory,
                stdout=subprocess.DEVNULL,
                stderr=stderr,
                text=True,
            )
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        def start_worker(index: int, address: str) -> None:
            worker = start_spray(
                *("worker", f"--join={address}", "--threads=1", f"--state-dir={index}"),
                stderr=None if options.verbose else subprocess.DEVNULL,
            )
            workers.append((worker, has_ended := threading.Event()))
            cleanup.callback(has_ended.set)
            if options.share:
                arguments = (worker.pid, options.share, 1000 * seed + index, has_ended)
                threading.Thread(target=stall_worker, args=arguments).start()

        host_count = HOSTS_PER_LEAF * options.leaves
        coordinator = start_spray(
            *("run", str(SCENARIO), "--output=out", "--recovery=survivors"),
            *(f"--set=fabric.hosts={host_count}", f"--set=traffic.0.group_size={host_count}"),
            *("--listen=127.0.0.1:0", f"--expect-workers={options.workers}"),
            f"--checkpoint-interval={options.interval}s",
            stderr=subprocess.PIPE,
        )
        assert coordinator.stderr is not None
        workers: list[tuple[subprocess.Popen[str], threading.Event]] = []
        address = log = ""
        for line in coordinator.stderr:
            log += line
            if options.verbose:
                print(line, end="", flush=True)
            if match := re.search(r"listening at (\S+)", line):
                address = match[1]
                for index in range(options.workers):
                    start_worker(index, address)
            elif "checkpoint 1 at" in line:
                time.sleep(0.8 * options.interval)
                workers[1][0].send_signal(signal.SIGKILL)
            elif "caught up" in line and len(workers) == options.workers:
                start_worker(options.workers, address)
        if coordinator.wait() != 0:
            raise RuntimeError(log)
        summary = json.loads((directory / "out/summary.json").read_text())
    print(f"{program}: {'; '.join(re.findall(r'caught up after (.*)', log))}", flush=True)
    return str(summary["digest"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--workers", type=int, default=4, help="each has one thread")
    parser.add_argument("--leaves", type=int, default=12)
    parser.add_argument("--interval", type=float, default=4.0, help="seconds between checkpoints")
    parser.add_argument("--share", type=float, default=0.15, help="of a worker's time in stalls")
    parser.add_argument("--runs", type=int, default=3, help="runs of each program")
    parser.add_argument("--verbose", action="store_true", help="print the processes' logs")
    options = parser.parse_args()
    digests = {
        measure_run(program.resolve(), options, seed)
        for seed in range(options.runs)
        for program in options.programs
    }
    if len(digests) != 1:
        raise RuntimeError(f"the digests differ: {digests}")


if __name__ == "__main__":
    main()
