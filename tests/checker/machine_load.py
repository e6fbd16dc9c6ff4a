"""Runs one machine's recording client, which writes to the clients of all other machines.

The SPRAY_ variables of the environment select the back end. After a crash or a power loss, repeat
the command. To end the load, send every machine's process SIGUSR1, wait until each has printed
"drained", then send SIGTERM. check_machines.py judges the record directories.
"""

import argparse
import contextlib
import json
import os
import random
import select
import signal
import socket
import subprocess
import time
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import machine_record
from client_load import list_client_arguments
from machine_record import MAX_CLIENT_COUNT, STREAM_IDS_PER_CLIENT, WRITE_IDS_PER_STREAM
from record_model import Role, Status, Stream
from stream_generator import format_command
from test_bed import wait_until

POLL_INTERVAL_SECONDS = 0.002
REQUEST_TIMEOUT_SECONDS = 2.0
RESTART_DELAY_SECONDS = 1.0


@dataclass
class Peer:
    """Another machine, and the one stream to it that is requested or in progress."""

    socket_address: tuple[str, int]
    stream: Stream | None = None
    request_deadline: float | None = None  # None once the region is granted.
    next_request_time: float = 0
    is_last_stream: bool = False
    is_drained: bool = False


class ClientProcess:
    """The client prints straight to a file, so its record is whole when this program is killed."""

    def __init__(self, options: argparse.Namespace) -> None:
        start_count = len(list(options.record_directory.glob("client*.jsonl")))
        self.id: int = start_count * len(options.machines) + options.index
        if self.id >= MAX_CLIENT_COUNT:
            raise RuntimeError(f"client id {self.id} is not below {MAX_CLIENT_COUNT}")
        path = options.record_directory / f"client{self.id}.jsonl"
        arguments = list_client_arguments(options.seed, self.id)
        with path.open("ab") as record_file:
            self.process = subprocess.Popen(
                [options.binary_directory.resolve() / "recording_client", *arguments],
                cwd=options.region_directory,
                stdin=subprocess.PIPE,
                stdout=record_file,
                bufsize=0,
            )
        (options.record_directory / "client.pid").write_text(f"{self.process.pid}\n")
        assert self.process.stdin
        self.input = self.process.stdin
        os.set_blocking(self.input.fileno(), False)
        first_stream_id = self.id * STREAM_IDS_PER_CLIENT
        self.stream_ids = iter(range(first_stream_id, first_stream_id + STREAM_IDS_PER_CLIENT))
        self.address: list[int] = []
        self.unsent_input = bytearray()
        self.incoming_streams: dict[int, tuple[Stream, tuple[str, int]]] = {}
        self.succeeded_ids: set[int] = set()  # Of incoming writes with immediate.
        self.delivered_ids: set[int] = set()
        self._record_file = path.open("rb", buffering=0)
        self._unparsed_output = b""

    def transfer_lines(self) -> list[Any]:
        """Sends pending commands, and returns the new events."""
        with contextlib.suppress(BlockingIOError, BrokenPipeError):
            del self.unsent_input[: os.write(self.input.fileno(), self.unsent_input)]
        *lines, self._unparsed_output = (self._unparsed_output + self._record_file.read()).split(
            b"\n"
        )
        return [json.loads(line) for line in lines]


class MachineLoad:
    """Machines exchange stream ids, addresses and keys in datagrams. A lost one costs a stream."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.is_draining = False
        self.is_stopping = False
        self._options = options
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(options.machines[options.index])
        self._peers = [Peer(address) for address in options.machines]
        del self._peers[options.index]
        for directory in options.record_directory, options.region_directory:
            directory.mkdir(parents=True, exist_ok=True)
        self._workload = machine_record.Workload(options.seed, options.write_sizes)
        (options.region_directory / "payload").write_bytes(self._workload.generate_payload())
        self._log = (options.record_directory / machine_record.LOAD_LOG_NAME).open("a", buffering=1)
        self._log_event("workload", *self._workload)
        self._client = ClientProcess(options)

    def _log_event(self, *values: object) -> None:
        self._log.write(json.dumps(values, separators=(",", ":")) + "\n")

    def _send_message(self, address: tuple[str, int], *values: object) -> None:
        with contextlib.suppress(OSError):  # A partition can make the peer unreachable.
            self._socket.sendto(json.dumps(values).encode(), address)

    def _find_peer(self, stream_id: int) -> Peer | None:
        return next((p for p in self._peers if p.stream and p.stream.id == stream_id), None)

    def _request_regions(self) -> None:
        now = time.monotonic()
        for peer in self._peers:
            is_expired = peer.request_deadline and peer.request_deadline < now
            is_early = now < peer.next_request_time and not self.is_draining
            if peer.is_drained or is_early or (peer.stream and not is_expired):
                continue
            peer.next_request_time = now + random.uniform(0, 2 * self._options.stream_interval)
            stream_id = next(self._client.stream_ids)
            peer.stream = self._workload.generate_stream(stream_id)
            peer.request_deadline = now + REQUEST_TIMEOUT_SECONDS
            peer.is_last_stream = self.is_draining
            self._log_event("request", stream_id, round(time.time(), 3))
            self._send_message(peer.socket_address, "request", stream_id)

    def _handle_message(self, source: tuple[str, int], kind: str, values: list[int]) -> None:
        client = self._client
        if kind == "request" and client.address:
            stream = self._workload.generate_stream(values[0])
            with contextlib.suppress(FileExistsError):  # The network duplicated the request.
                stream.create_region(self._options.region_directory)
                client.incoming_streams[stream.id] = stream, source
                region_file = stream.get_region_path(self._options.region_directory).name
                client.unsent_input += format_command("receive", stream, region_file)
        elif kind == "grant" and (peer := self._find_peer(values[0])) and peer.request_deadline:
            assert peer.stream
            peer.request_deadline = None
            client.unsent_input += format_command("send", peer.stream, "-", *values[1:])
        elif kind == "success" and values[0] // WRITE_IDS_PER_STREAM in client.incoming_streams:
            self._read_range(values[0])
        elif kind == "failure" and values[0] in client.incoming_streams:
            client.unsent_input += f"revoke {values[0]}\n".encode()

    def _read_range(self, write_id: int) -> None:
        stream, _ = self._client.incoming_streams[write_id // WRITE_IDS_PER_STREAM]
        write = stream.writes[write_id - stream.writes[0].id]
        if write.has_immediate:
            self._client.succeeded_ids.add(write_id)
        if write.role == Role.KEPT:
            with stream.get_region_path(self._options.region_directory).open("rb") as region_file:
                region_file.seek(write.offset)
                self._log_event("read", write_id, zlib.crc32(region_file.read(write.size)))

    def _handle_event(self, kind: str, values: list[int]) -> None:
        if kind == "open":
            self._client.address = values
        elif kind == "register":
            stream_id, key = values
            _, source = self._client.incoming_streams[stream_id]
            self._send_message(source, "grant", stream_id, *self._client.address, key)
        elif kind == "deliver":
            self._client.delivered_ids.add(values[0])
        elif kind == "complete" and (peer := self._find_peer(values[0] // WRITE_IDS_PER_STREAM)):
            self._handle_completion(peer, values[0], values[1] == Status.OK)

    def _handle_completion(self, peer: Peer, write_id: int, is_success: bool) -> None:
        assert peer.stream
        if is_success:
            self._send_message(peer.socket_address, "success", write_id)
        if write_id != peer.stream.writes[-1].id:
            return
        if not is_success:
            self._send_message(peer.socket_address, "failure", peer.stream.id)
        self._log_event("end", peer.stream.id, round(time.time(), 3))
        peer.stream = None
        peer.is_drained = is_success and peer.is_last_stream
        if all(other.is_drained for other in self._peers):
            self._log_event("drained")
            print("drained", flush=True)

    def _poll_inputs(self) -> None:
        select.select([self._socket], [], [], POLL_INTERVAL_SECONDS)
        with contextlib.suppress(BlockingIOError):
            while True:
                message, source = self._socket.recvfrom(1 << 12, socket.MSG_DONTWAIT)
                if source in self._options.machines:
                    kind, *values = json.loads(message)
                    self._handle_message(source, kind, values)
        for kind, *values in self._client.transfer_lines():
            self._handle_event(kind, values)

    def _log_exit(self) -> None:
        self._client.input.close()
        self._log_event("exit", self._client.id, self._client.process.wait(), time.time())

    def run_load(self) -> None:
        while not self.is_stopping:
            self._poll_inputs()
            if self._client.process.poll() is not None:
                self._log_exit()
                time.sleep(RESTART_DELAY_SECONDS)
                self._client = ClientProcess(self._options)
                for peer in self._peers:
                    peer.stream = None
            elif self._client.address:
                self._request_regions()

    def close_client(self) -> None:
        def are_delivered() -> bool:
            self._poll_inputs()
            client = self._client
            return client.succeeded_ids <= client.delivered_ids and not client.unsent_input

        wait_until(are_delivered, "2: a successful write was not delivered")
        self._log_exit()

    def summarize_regions(self) -> None:
        for path in self._options.region_directory.glob("region*"):
            stream_id = int(path.name.removeprefix("region"))
            stream = self._workload.generate_stream(stream_id)
            self._log_event("memory", stream_id, stream.summarize_memory(path.read_bytes()))


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return socket.gethostbyname(host), int(port)


def make_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument(
        "machines", nargs="+", type=parse_address, help="UDP HOST:PORT of every machine's load"
    )
    parser.add_argument("--index", type=int, required=True, help="this machine's, in the list")
    parser.add_argument("--seed", type=int, required=True, help="the same on every machine")
    parser.add_argument("--record-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=Path("build/bin"))
    return parser


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--region-directory", type=Path, required=True)
    parser.add_argument(
        "--write-sizes",
        choices=machine_record.SHAPE_WEIGHTS,
        default="mixed",
        help="up to 8 MiB, up to 32 KiB, or 1 to 64 MB; the same on every machine",
    )
    parser.add_argument(
        "--stream-interval",
        type=float,
        default=0,
        help="mean seconds between streams to a peer, which bounds the regions' disk space",
    )
    load = MachineLoad(parser.parse_args())
    signal.signal(signal.SIGUSR1, lambda *_: setattr(load, "is_draining", True))
    signal.signal(signal.SIGTERM, lambda *_: setattr(load, "is_stopping", True))
    load.run_load()
    load.close_client()
    load.summarize_regions()


if __name__ == "__main__":
    main()
