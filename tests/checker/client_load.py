"""Drives recording clients with random streams of writes, and collects their record."""

import contextlib
import itertools
import json
import math
import os
import selectors
import subprocess
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from record_model import Event, Record, Role, Status, Stream
from stream_generator import LOAD_SHAPES, LoadShape, draw_stream, format_command
from test_bed import TestBed, Violation, wait_until

LIBRARY_ERROR_STATUS = 10
SPRAY_ERROR_SYSTEM = 4


def list_client_arguments(seed: int, client_id: int) -> list[str]:
    return ["payload", *(["--defer-acknowledgements"] if (seed + client_id) % 2 == 0 else [])]


@dataclass(eq=False)
class Client:
    id: int
    process: subprocess.Popen[bytes]
    address: tuple[int, ...] = ()
    has_exited: bool = False
    is_paused: bool = False
    unparsed_output: bytes = b""
    unsent_input: bytearray = field(default_factory=bytearray)


class ClientLoad:
    """Keeps one client in each slot. `get_variables` gives a slot's options of libspray."""

    def __init__(
        self,
        bed: TestBed,
        get_variables: Callable[[int], Mapping[str, str]],
        shape: LoadShape | None = None,
    ) -> None:
        self.bed = bed
        self.shape = shape or LOAD_SHAPES[(bed.seed - 1) % len(LOAD_SHAPES)]
        self.record = Record(self.shape.draw_payload(bed.random))
        self.may_fail = False
        self.clients: list[Client] = []
        self._get_variables = get_variables
        self._selector = selectors.DefaultSelector()
        self._keys: dict[int, int] = {}
        self._statuses: dict[int, int] = {}
        self._delivered_ids: set[int] = set()
        self._write_ids = itertools.count(1)
        (bed.directory / "payload").write_bytes(self.record.payload)
        self.slots = [self._start_client(slot) for slot in range(self.shape.client_count)]

    def _start_client(self, slot: int) -> Client:
        process = self.bed.start_program(
            *(f"client{len(self.clients)}", "recording_client"),
            *list_client_arguments(self.bed.seed, len(self.clients)),
            variables=self._get_variables(slot),
            has_pipes=True,
        )
        assert process.stdin and process.stdout
        os.set_blocking(process.stdin.fileno(), False)
        client = Client(len(self.clients), process)
        self.clients.append(client)
        self._selector.register(process.stdout, selectors.EVENT_READ, client)
        self.record_until(lambda: client.address or client.has_exited, "16: no endpoint opened")
        return client

    def _transfer_lines(self) -> None:
        for client in self.clients:
            if client.unsent_input and client.process.stdin and not client.has_exited:
                with contextlib.suppress(BlockingIOError, BrokenPipeError):
                    size = os.write(client.process.stdin.fileno(), client.unsent_input)
                    del client.unsent_input[:size]
        for key, _ in self._selector.select(0.02):
            client = key.data
            output = os.read(key.fd, 1 << 16)
            if not output:
                self._selector.unregister(key.fileobj)
                client.has_exited = True
            *lines, client.unparsed_output = (client.unparsed_output + output).split(b"\n")
            for kind, *values in json.loads(b"[" + b",".join(lines) + b"]"):
                self._record_event(client, Event(client.id, kind, tuple(values)))

    def _record_event(self, client: Client, event: Event) -> None:
        self.record.events.append(event)
        if event.kind == "open":
            client.address = event.values
        elif event.kind == "register":
            self._keys[event.values[0]] = event.values[1]
        elif event.kind == "complete":
            self._statuses[event.values[0]] = event.values[1]
        elif event.kind == "deliver":
            self._delivered_ids.add(event.values[0])
        elif event.kind == "error" and not (
            self.may_fail and event.values[0] == SPRAY_ERROR_SYSTEM
        ):
            raise Violation(f"3: a call of client {client.id} returned {event.values[0]}")

    def record_until(self, condition: Callable[[], object], failure: str) -> None:
        def poll_condition() -> object:
            if not condition():
                self._transfer_lines()
            return condition()

        wait_until(poll_condition, failure, interval=0)

    def record_for(self, seconds: float) -> None:
        end_time = time.monotonic() + seconds
        self.record_until(lambda: time.monotonic() >= end_time, "the clock did not advance")

    def _send_command(self, client_id: int, command: str, stream: Stream, *arguments: int) -> None:
        region_file = stream.get_region_path(self.bed.directory).name
        line = format_command(command, stream, region_file, *arguments)
        self.clients[client_id].unsent_input += line

    def prepare_streams(self) -> list[Stream]:
        """Registers a region for each ordered pair of running clients."""
        streams = []
        running_clients = [client for client in self.slots if not client.has_exited]
        for sender, receiver in itertools.permutations(running_clients, 2):
            stream_id = len(self.record.streams)
            stream = draw_stream(self.bed.random, self.shape, stream_id, self._write_ids)
            stream.sender, stream.receiver, stream.may_fail = sender.id, receiver.id, self.may_fail
            self.record.streams.append(stream)
            streams.append(stream)
            stream.create_region(self.bed.directory)
            self._send_command(receiver.id, "receive", stream)
        self.record_until(
            lambda: all(s.id in self._keys or self.clients[s.receiver].has_exited for s in streams),
            "16: spray_register_memory did not return",
        )
        return [stream for stream in streams if stream.id in self._keys]

    def start_streams(self, streams: list[Stream]) -> None:
        """Returns after a random share of the first completions, with the rest in progress."""
        for stream in streams:
            address = self.clients[stream.receiver].address
            self._send_command(stream.sender, "send", stream, *address, self._keys[stream.id])
        self._transfer_lines()
        completion_count = len(self._statuses) + self.bed.random.randint(
            0, self.shape.stream_length
        )
        self.record_until(
            lambda: len(self._statuses) >= completion_count or self._have_ended(streams),
            "7: no write completed",
        )

    def _have_ended(self, streams: list[Stream]) -> bool:
        return all(
            stream.writes[-1].id in self._statuses
            or self.clients[stream.sender].has_exited
            or self.clients[stream.sender].is_paused
            for stream in streams
        )

    def wait_for_streams(self, streams: list[Stream]) -> None:
        """Ignores the streams of paused senders."""
        self.record_until(lambda: self._have_ended(streams), "7: some writes did not complete")

    def _wait_for_event(self, kind: str, stream: Stream) -> None:
        self.record_until(
            lambda: any(
                event.kind == kind and event.values[0] == stream.id for event in self.record.events
            ),
            f"16: the receiver of stream {stream.id} did not report {kind}",
        )

    def register_rejected_keys(self, streams: list[Stream]) -> int:
        """Makes the key of each write that ended as INVALID_KEY valid. Returns their count."""
        count = 0
        for stream in streams:
            for write in stream.writes:
                if self._statuses.get(write.id) == Status.INVALID_KEY:
                    key = self._keys[stream.id]
                    if write.role == Role.WRONG_KEY:
                        key ^= 0xFFFFFFFF
                    else:
                        self._wait_for_event("revoke", stream)
                    command = f"expose {stream.id} {key}\n"
                    self.clients[stream.receiver].unsent_input += command.encode()
                    self._wait_for_event("expose", stream)
                    count += 1
        return count

    def finish_streams(self, streams: list[Stream]) -> bool:
        """Revokes the regions of failed streams. Returns whether no peer or host was lost."""
        self.wait_for_streams(streams)
        statuses = set()
        for stream in streams:
            statuses |= {self._statuses.get(write.id) for write in stream.writes}
            if self._statuses.get(stream.writes[-1].id) != Status.OK:
                self.clients[stream.receiver].unsent_input += f"revoke {stream.id}\n".encode()
        return not statuses & {None, Status.TIMEOUT, Status.HOST_CRASHED}

    def run_round(self, fire_fault: Callable[[list[Stream]], object] = len) -> bool:
        """Calls `fire_fault` while the round's streams are in progress."""
        streams = self.prepare_streams()
        self.start_streams(streams)
        fire_fault(streams)
        return self.finish_streams(streams) and len(streams) == math.perm(len(self.slots), 2)

    def replace_clients(self) -> None:
        self.slots = [
            self._start_client(slot) if client.has_exited else client
            for slot, client in enumerate(self.slots)
        ]

    def wait_for_recovery(self) -> None:
        """Replaces the clients that exited, until a whole round has no network error."""

        def attempt_round() -> bool:
            self.replace_clients()
            return self.run_round()

        wait_until(attempt_round, "16: no round succeeded after the fault")

    def close_clients(self) -> Record:
        def are_delivered() -> bool:
            return all(
                write.id in self._delivered_ids
                for stream in self.record.streams
                if not self.clients[stream.receiver].has_exited
                for write in stream.writes
                if write.has_immediate and self._statuses.get(write.id) == Status.OK
            )

        self.record_until(are_delivered, "2: a successful write was not delivered")
        self.record_until(
            lambda: all(client.has_exited or not client.unsent_input for client in self.clients),
            "16: a client did not read its commands",
        )
        for client in self.clients:
            assert client.process.stdin
            client.process.stdin.close()
        self.record_until(lambda: not self._selector.get_map(), "16: a client did not close")
        for client in self.clients:
            # TestBed.check_exit_statuses judges a death by a signal.
            if (status := client.process.wait()) > 0 and status != LIBRARY_ERROR_STATUS:
                raise Violation(f"16: client {client.id} exited with status {status}")
        for stream in self.record.streams:
            memory = stream.get_region_path(self.bed.directory).read_bytes()
            stream.memory = stream.summarize_memory(memory)
        return self.record
