"""The procedure for several machines, with three loopback addresses as the machines."""

import math
import os
import signal
import socket
import subprocess
import sys
from collections import Counter
from pathlib import Path

from check_machines import MergedRecord
from client_checks import SHORT_TIMEOUT_MS
from machine_record import LOAD_LOG_NAME
from test_bed import TestBed, Violation, wait_until

LOAD_PROGRAM = Path(__file__).with_name("machine_load.py")
MACHINE_COUNT = 3
STREAMS_BETWEEN_FAULTS = 10


def find_free_address(host: str) -> str:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind((host, 0))
        return f"{host}:{probe.getsockname()[1]}"


def check_machine_records(bed: TestBed) -> Counter[str]:
    addresses = [find_free_address(f"127.3.0.{index + 1}") for index in range(MACHINE_COUNT)]
    directories = [bed.directory / f"record{index}" for index in range(MACHINE_COUNT)]

    def start_load(index: int) -> subprocess.Popen[bytes]:
        return bed.start_program(
            *(f"load{index}", sys.executable, "-B", str(LOAD_PROGRAM)),
            *(*addresses, f"--index={index}", f"--seed={bed.seed}"),
            *(f"--record-directory={directories[index]}", f"--region-directory=regions{index}"),
            f"--binary-directory={bed.binary_directory}",
            variables={"SPRAY_TIMEOUT_MS": str(SHORT_TIMEOUT_MS)},
        )

    def count_events(index: int, kind: str) -> int:
        path = directories[index] / LOAD_LOG_NAME
        return path.read_text().count(f'["{kind}"') if path.exists() else 0

    def wait_for_streams(index: int) -> None:
        stream_count = count_events(index, "end") + STREAMS_BETWEEN_FAULTS
        wait_until(lambda: count_events(index, "end") >= stream_count, "16: no stream ended")

    def kill_client(index: int) -> None:
        os.kill(int((directories[index] / "client.pid").read_text()), signal.SIGKILL)

    loads = [start_load(index) for index in range(MACHINE_COUNT)]
    wait_for_streams(0)
    kill_client(0)
    wait_for_streams(1)
    loads[1].send_signal(signal.SIGSTOP)  # It must not start another client.
    kill_client(1)
    loads[1].kill()
    loads[1].wait()
    loads[1] = start_load(1)
    for index, load in enumerate(loads):
        wait_for_streams(index)
        load.send_signal(signal.SIGUSR1)
    wait_until(
        lambda: all(count_events(index, "drained") for index in range(MACHINE_COUNT)),
        "16: no stream succeeded after the faults",
    )
    for load in loads:
        load.terminate()
    if any(load.wait() for load in loads):
        raise Violation("16: machine_load.py failed")

    merged_record = MergedRecord(directories, [(0, math.inf)])
    if violations := list(merged_record.find_violations()):
        raise Violation("\n".join(violations[:20]))
    if not any(MergedRecord(directories, []).find_violations()):
        raise Violation("the checker accepted a killed client outside every fault period")
    return merged_record.count_outcomes()
