#!/usr/bin/env python3
"""Prints the wall time of a run on local workers without checkpoints, with them, and with a loss.

The job is one all-to-all group of the main job: 16 leaves of full size, with one worker each, and
a spare. The variants alternate, and every run must give the same digest.
"""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios/meridian.toml"
WORKER_COUNT = 17
# The interval is 16 s, so the run repeats almost the most work that it can.
LOSS_DELAY_SECONDS = 14.0

VARIANTS: dict[str, tuple[list[str], signal.Signals | None]] = {
    "no checkpoints": (["--checkpoint-interval=0s"], None),
    "checkpoints": ([], None),
    "an owner is killed": ([], signal.SIGKILL),
    "an owner falls silent": ([], signal.SIGSTOP),
}


def measure_run(program: str, options: list[str], loss_signal: signal.Signals | None) -> str:
    """Prints the run's figures and returns its digest."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))

        def start_spray(*arguments: str) -> subprocess.Popen[str]:
            process = subprocess.Popen(
                [program, *arguments],
                cwd=directory,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        coordinator = start_spray(
            *("run", str(SCENARIO), "--output=out", "--set=fabric.hosts=512", *options),
            *("--listen=127.0.0.1:0", f"--expect-workers={WORKER_COUNT}"),
        )
        assert coordinator.stderr is not None
        log = ""
        workers = []
        for line in coordinator.stderr:
            log += line
            if match := re.search(r"listening at (\S+)", line):
                arguments = ("worker", f"--join={match[1]}", "--threads=1")
                workers = [start_spray(*arguments, f"--state-dir={n}") for n in range(WORKER_COUNT)]
            elif "checkpoint 1 at" in line and loss_signal:
                # The first worker to start joins before the last, which becomes the spare.
                threading.Timer(LOSS_DELAY_SECONDS, workers[0].send_signal, [loss_signal]).start()
        summary = json.loads((directory / "out/summary.json").read_text())
        if coordinator.wait() != 0 or summary["run"]["restarts"] != (1 if loss_signal else 0):
            raise RuntimeError(log)
    pauses = re.findall(r"paused for ([\d.]+) s", log)
    print(f"{summary['run']['wall_seconds']:.1f} s; pauses: {', '.join(pauses)}", flush=True)
    return str(summary["digest"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/spray"))
    parser.add_argument("--runs", type=int, default=3, help="runs of each variant")
    arguments = parser.parse_args()
    digests = set()
    for _ in range(arguments.runs):
        for name, (options, loss_signal) in VARIANTS.items():
            print(f"{name}: ", end="")
            digests.add(measure_run(str(arguments.program.resolve()), options, loss_signal))
    if len(digests) != 1:
        raise RuntimeError(f"the digests differ: {digests}")


if __name__ == "__main__":
    main()
