"""The procedure for several machines, with three loopback addresses as the machines."""

import math
import os
import shutil
import signal
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from itertools import permutations, product
from pathlib import Path

from check_machines import MergedRecord
from client_checks import SHORT_TIMEOUT_MS
from fabric_record import FabricRecord, MessageStream
from machine_record import LOAD_LOG_NAME, FaultPeriods
from provider_loads import POLL_INTERVAL_SECONDS
from provider_machine_record import MergedJobs
from test_bed import TestBed, Violation, wait_until

LOAD_PROGRAM = Path(__file__).with_name("machine_load.py")
PROVIDER_LOAD_PROGRAM = Path(__file__).with_name("provider_machine_load.py")
MACHINE_COUNT = 3
STREAMS_BETWEEN_FAULTS = 10


def find_free_address(host: str) -> str:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind((host, 0))
        return f"{host}:{probe.getsockname()[1]}"


def judge_loads(
    loads: list[subprocess.Popen[bytes]],
    merge_records: Callable[[FaultPeriods], MergedRecord | MergedJobs],
) -> Counter[str]:
    for load in loads:
        load.terminate()
    if any(load.wait() for load in loads):
        raise Violation("16: a machine's load failed")

    merged_record = merge_records([(0, math.inf)])
    if violations := list(merged_record.find_violations()):
        raise Violation("\n".join(violations[:20]))
    if not any(merge_records([]).find_violations()):
        raise Violation("the checker accepted a killed client outside every fault period")
    return merged_record.count_outcomes()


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
    return judge_loads(loads, partial(MergedRecord, directories))


def check_libfabric_machine_records(bed: TestBed) -> Counter[str]:
    addresses = [find_free_address(f"127.3.0.{index + 1}") for index in range(MACHINE_COUNT)]
    directories = [bed.directory / f"record{index}" for index in range(MACHINE_COUNT)]
    job_directories = [directory / "job-0" for directory in directories]

    def start_load(index: int) -> subprocess.Popen[bytes]:
        """The job's end is never due: this check stops it, so that nothing depends on speed."""
        return bed.start_program(
            *(f"load{index}", str(shutil.which("setsid")), sys.executable, "-B"),
            *(str(PROVIDER_LOAD_PROGRAM), *addresses, f"--index={index}", f"--seed={bed.seed}"),
            *("--program=libfabric", "--start-time=0", "--job-seconds=1e12", "--jobs=1"),
            f"--record-directory={directories[index]}",
            f"--binary-directory={bed.binary_directory}",
            variables={"SPRAY_TIMEOUT_MS": str(SHORT_TIMEOUT_MS)},
        )

    def wait_for_streams(
        pairs: Iterable[tuple[int, ...]], condition: Callable[[MessageStream], object]
    ) -> None:
        pair_list = [(sender, receiver) for sender, receiver in pairs]

        def is_met() -> bool:
            streams = FabricRecord(job_directories).streams
            return all(condition(streams[pair]) for pair in pair_list)

        wait_until(is_met, f"23: one of the streams {pair_list} stalled", POLL_INTERVAL_SECONDS)

    def has_outcome(stream: MessageStream) -> bool:
        return bool(stream.received) or stream.has_failed()

    loads = [start_load(index) for index in range(MACHINE_COUNT)]
    try:
        wait_for_streams(permutations(range(MACHINE_COUNT), 2), has_outcome)
        loads[0].kill()
        os.killpg(loads[0].pid, signal.SIGKILL)  # Its clients.
        loads[0].wait()
        loads[0] = start_load(0)
        live_ids = range(1, MACHINE_COUNT + 1)
        wait_for_streams(permutations(live_ids, 2), has_outcome)
        for directory in job_directories:
            (directory / "stop").touch()
        wait_until(
            lambda: FabricRecord(job_directories).stopped_ids == set(live_ids),
            "23: a client did not stop",
            POLL_INTERVAL_SECONDS,
        )
        wait_for_streams(
            product(live_ids, range(MACHINE_COUNT + 1)),
            lambda stream: len(stream.completions) >= len(stream.posted),
        )
        wait_for_streams(
            permutations(live_ids, 2), lambda stream: not stream.lacks_successful_message()
        )
        return judge_loads(loads, partial(MergedJobs, directories))
    finally:
        for load in loads:
            load.terminate()  # Unlike SIGKILL, this ends its clients too.
            load.wait()
