"""Runs one machine's processes of a sequence of libfabric or MPI jobs.

A failed peer stays failed for the life of an endpoint, so every machine starts a new process at
the same wall-clock times. The SPRAY_ variables of the environment select the back end. After a
power loss, repeat the command. An operation counts as a hang if it is outstanding at the end of
its job's drain, or at SIGTERM, which ends the load. check_machines.py judges the directories.
"""

import argparse
import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from machine_load import make_parser
from provider_loads import POLL_INTERVAL_SECONDS, make_mpi_variables
from provider_machine_record import SCHEDULE_NAME, Schedule
from test_bed import HANG_TIMEOUT_SECONDS


class Client(NamedTuple):
    id: int
    process: subprocess.Popen[bytes]


class ProviderMachineLoad:
    def __init__(self, options: argparse.Namespace) -> None:
        self.is_stopping = False
        self._options = options
        self._schedule = Schedule(
            options.program, options.start_time, options.job_seconds, options.jobs
        )
        self._clients: dict[int, Client] = {}  # By job index, until the status is recorded.
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(options.machines[options.index])
        self._socket.setblocking(False)
        options.record_directory.mkdir(parents=True, exist_ok=True)
        (options.record_directory / SCHEDULE_NAME).write_text(json.dumps(self._schedule))

    def _get_directory(self, job_index: int) -> Path:
        return Path(self._options.record_directory, f"job-{job_index}")

    def _start_client(self, job_index: int) -> None:
        options = self._options
        directory = self._get_directory(job_index)
        directory.mkdir(exist_ok=True)
        start_count = len(list(directory.glob("output-*")))
        client_id = start_count * len(options.machines) + options.index
        binary_directory = options.binary_directory.resolve()
        variables = make_mpi_variables(binary_directory, Path(tempfile.gettempdir()))
        if options.program == "libfabric":
            seed = abs(hash((options.seed, job_index, client_id)))
            command = [binary_directory / "fabric_client", directory, str(client_id), str(seed)]
        elif start_count:
            return  # A rank cannot join its job again.
        else:
            command = [binary_directory / "mpi_check", directory / "stop"]
            host, port = options.machines[0]
            variables |= {
                "FLUX_JOB_ID": str(port + job_index),
                "FLUX_PMI_LIBRARY_PATH": str(binary_directory.parent / "lib/libpmi_rendezvous.so"),
                "PMI_RANK": str(options.index),
                "PMI_SIZE": str(len(options.machines)),
                "PMI_HOST": host,
                "PMI_PORT": str(port + job_index),
            }
        with (directory / f"output-{client_id}").open("wb") as output:
            process = subprocess.Popen(
                command, env=os.environ | variables, stdout=output, stderr=output
            )
        self._clients[job_index] = Client(client_id, process)

    def _exchange_names(self, job_index: int) -> None:
        """Each machine repeats its client's libfabric name, so a lost datagram only delays it."""
        directory = self._get_directory(job_index)
        client_id = self._clients[job_index].id
        if (path := directory / f"name-{client_id}").exists():
            message = json.dumps([job_index, client_id, path.read_bytes().hex()]).encode()
            for address in self._options.machines:
                with contextlib.suppress(OSError):  # A partition can make the peer unreachable.
                    self._socket.sendto(message, address)
        with contextlib.suppress(BlockingIOError):
            while True:
                message, source = self._socket.recvfrom(1 << 12)
                if source not in self._options.machines:
                    continue
                peer_job_index, peer_id, name = json.loads(message)
                path = directory / f"name-{peer_id:d}"
                if peer_job_index == job_index and not path.exists():
                    (directory / "new-peer").write_bytes(bytes.fromhex(name))
                    (directory / "new-peer").rename(path)

    def _record_statuses(self, is_final: bool) -> None:
        for job_index, client in list(self._clients.items()):
            status = client.process.poll()
            end_time = self._schedule.get_start_time(job_index + 1) + self._options.drain_seconds
            if status is not None or is_final or time.time() >= end_time:
                directory = self._get_directory(job_index)
                path = directory / f"record-{client.id}"
                event_time = path.stat().st_mtime if path.exists() else time.time()
                (directory / f"status-{client.id}").write_text(json.dumps([status, event_time]))
                client.process.kill()
                client.process.wait(HANG_TIMEOUT_SECONDS)
                del self._clients[job_index]

    def run_jobs(self) -> None:
        schedule = self._schedule
        job_index = -1
        while not self.is_stopping:
            due_index = int((time.time() - schedule.start_time) // schedule.job_seconds)
            if due_index > job_index:
                if job_index in self._clients:
                    (self._get_directory(job_index) / "stop").touch()
                job_index = due_index
                if job_index < schedule.job_count:
                    self._start_client(job_index)
            if job_index in self._clients:
                self._exchange_names(job_index)
            self._record_statuses(is_final=False)
            time.sleep(POLL_INTERVAL_SECONDS)
        self._record_statuses(is_final=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument(
        "--program",
        choices=("libfabric", "mpi"),
        required=True,
        help="the ranks of MPI job N meet at the first machine's port + N, over TCP",
    )
    parser.add_argument("--start-time", type=float, required=True, help="Unix time of job 0")
    parser.add_argument("--job-seconds", type=float, default=20)
    parser.add_argument("--drain-seconds", type=float, default=30)
    parser.add_argument("--jobs", type=int, required=True)
    load = ProviderMachineLoad(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: setattr(load, "is_stopping", True))
    load.run_jobs()


if __name__ == "__main__":
    main()
