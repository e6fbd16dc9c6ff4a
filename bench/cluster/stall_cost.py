#!/usr/bin/env python3
"""Times each --pipelining mode on local workers that are stopped at random, as by a hypervisor."""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios/meridian.toml"
MIN_STALL_SECONDS = 0.002
MAX_STALL_SECONDS = 0.030
MEAN_STALL_SECONDS = 0.0103  # Of the log-uniform distribution between those.


def stall_worker(process_id: int, share: float, seed: int, has_ended: threading.Event) -> None:
    generator = random.Random(seed)
    stall_rate = share / (1 - share) / MEAN_STALL_SECONDS
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(process_id), "rb") as process:
        while not has_ended.wait(generator.expovariate(stall_rate)):
            signal.pidfd_send_signal(process.fileno(), signal.SIGSTOP)
            ratio = (MAX_STALL_SECONDS / MIN_STALL_SECONDS) ** generator.random()
            time.sleep(MIN_STALL_SECONDS * ratio)
            signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)


def time_run(options: argparse.Namespace, mode: str, seed: int) -> tuple[float, str]:
    """Returns the wall time and the digest."""
    with tempfile.TemporaryDirectory() as directory:
        command = [options.program, "run", SCENARIO, f"--output={directory}/out"]
        command += [f"--workers={options.workers}", "--threads=1", "--recovery=survivors"]
        command += [f"--pipelining={mode}", f"--set=fabric.hosts={32 * options.workers}"]
        command += [f"--set=traffic.0.group_size={32 * options.workers}"]
        start_time = time.monotonic()
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        assert run.stderr is not None
        while "epoch 1 starts" not in (line := run.stderr.readline()) and line:
            pass
        worker_ids = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
        has_ended = threading.Event()
        for index, process_id in enumerate(worker_ids if options.share else []):
            arguments = (int(process_id), options.share, 1000 * seed + index, has_ended)
            threading.Thread(target=stall_worker, args=arguments).start()
        try:
            run.communicate()
        finally:
            has_ended.set()
        seconds = time.monotonic() - start_time
        return seconds, json.loads(Path(directory, "out/summary.json").read_text())["digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/spray")
    parser.add_argument("--workers", type=int, default=4, help="each has one leaf and one thread")
    parser.add_argument("--share", type=float, default=0.15, help="of a worker's time in stalls")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for seed in range(options.repeats):
        for mode in "off", "on", "auto":
            seconds, digest = time_run(options, mode, seed)
            print(f"{mode:4} {seconds:6.1f} s  {digest}", flush=True)


if __name__ == "__main__":
    main()
