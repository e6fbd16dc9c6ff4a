"""Judges a record against tests/README.md. Each violation starts with its promise's number."""

import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator

from record_model import REUSED_BYTE, Event, Record, Role, Status, Stream, Write

REJECTION_STATUSES = {Role.WRONG_KEY: Status.INVALID_KEY, Role.OUT_OF_BOUNDS: Status.OUT_OF_BOUNDS}


class RecordChecker:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.writes = {write.id: write for stream in record.streams for write in stream.writes}
        self.streams = {write.id: stream for stream in record.streams for write in stream.writes}
        self.events: defaultdict[str, list[Event]] = defaultdict(list)
        for event in record.events:
            self.events[event.kind].append(event)
        self.statuses = {values[0]: Status(values[1]) for _, _, values in self.events["complete"]}
        self.revoked_checksums = {values[0]: values[1] for _, _, values in self.events["revoke"]}
        self.closed_clients = {event.client for event in self.events["close"]}
        self.ids = {
            kind: {event.values[0] for event in self.events[kind]}
            for kind in ("post", "deliver", "reuse", "reused")
        }

    def find_violations(self) -> Iterator[str]:
        yield from self.check_send_order()
        yield from self.check_delivery_order()
        yield from self.check_reads()
        yield from self.check_error_state()
        yield from self.check_clocks()
        for stream in self.record.streams:
            yield from self.check_deliveries(stream)
            yield from self.check_first_error(stream)
            yield from self.check_memory(stream)

    def compute_payload_checksum(self, write: Write) -> int:
        return zlib.crc32(memoryview(self.record.payload)[write.payload_offset :][: write.size])

    def get_final_checksum(self, write: Write) -> int:
        stream = self.streams[write.id]
        return stream.memory.range_checksums[write.id - stream.writes[0].id]

    def is_range_changed(self, write: Write) -> bool:
        return self.get_final_checksum(write) != zlib.crc32(bytes(write.size))

    def check_send_order(self) -> Iterator[str]:
        outstanding_ids: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        for client, kind, values in self.record.events:
            if kind not in ("post", "complete"):
                continue
            write_id = values[0]
            stream = self.streams.get(write_id)
            queue = outstanding_ids[client, stream.receiver if stream else -1]
            if kind == "post":
                queue.append(write_id)
            elif write_id not in queue:
                yield f"7: write {write_id} completed without being outstanding"
            else:
                if queue[0] != write_id:
                    yield f"2: write {write_id} completed before write {queue[0]}"
                if values[2] != self.writes[write_id].size:
                    yield f"7: write {write_id} completed with size {values[2]}"
                queue.remove(write_id)
        for (client, _), queue in outstanding_ids.items():
            if queue and client in self.closed_clients:
                yield f"7: write {queue[0]} never completed"

    def check_delivery_order(self) -> Iterator[str]:
        last_ids: dict[tuple[int, int], int] = {}
        senders: dict[tuple[int, int], int] = {}
        for client, _, (write_id, size, peer) in self.events["deliver"]:
            if write_id not in self.ids["post"] or self.streams[write_id].receiver != client:
                yield f"8: client {client} got write {write_id}, which was not posted to it"
                continue
            write, sender = self.writes[write_id], self.streams[write_id].sender
            if size != write.size or not write.has_immediate:
                yield f"8: {write} was delivered with size {size}"
            if senders.setdefault((client, peer), sender) != sender:
                yield f"8: write {write_id} was delivered with the peer handle of another sender"
            if write_id <= (last_id := last_ids.get((sender, client), 0)):
                yield f"2: write {write_id} was delivered after write {last_id}"
            last_ids[sender, client] = write_id

    def check_deliveries(self, stream: Stream) -> Iterator[str]:
        missing_id = None
        for write in stream.writes:
            status = self.statuses.get(write.id)
            if write.id in self.ids["deliver"]:
                if missing_id is not None:
                    yield f"2: write {write.id} was delivered, but not write {missing_id}"
                if status in (Status.FLUSHED, Status.INVALID_KEY, Status.OUT_OF_BOUNDS):
                    yield f"12: write {write.id} was delivered, yet ended as {status.name}"
            elif write.has_immediate or write.role in REJECTION_STATUSES:
                missing_id = missing_id or write.id
                if status == Status.OK and stream.receiver in self.closed_clients:
                    yield f"2: write {write.id} succeeded, but was not delivered"

    def check_reads(self) -> Iterator[str]:
        for client, _, (write_id, checksum) in self.events["read"]:
            if checksum != self.compute_payload_checksum(self.writes[write_id]):
                if client == self.streams[write_id].sender:
                    yield f"1: write {write_id} succeeded before its bytes were in memory"
                else:
                    yield f"9: write {write_id} was not in memory at a delivery that covers it"

    def check_error_state(self) -> Iterator[str]:
        failed_stream_ids = set()
        late_ids = set()  # Posted after the sender saw a failure.
        for _, kind, values in self.record.events:
            if kind not in ("post", "complete") or values[0] not in self.streams:
                continue
            write_id, stream_id = values[0], self.streams[values[0]].id
            if kind == "post":
                if stream_id in failed_stream_ids:
                    late_ids.add(write_id)
            elif values[1] == Status.OK and stream_id in failed_stream_ids:
                yield f"12: write {write_id} succeeded in the error state"
            elif write_id in late_ids and values[1] not in (Status.FLUSHED, Status.HOST_CRASHED):
                yield f"12: write {write_id} was posted in the error state, but not flushed"
            elif values[1] != Status.OK:
                failed_stream_ids.add(stream_id)

    def check_first_error(self, stream: Stream) -> Iterator[str]:
        for write in stream.writes:
            status = self.statuses.get(write.id)
            expected_status = REJECTION_STATUSES.get(write.role, Status.OK)
            allowed_statuses = {expected_status, None}
            if 0 < stream.revoking_write_id < write.id:
                allowed_statuses.add(Status.INVALID_KEY)
            if stream.may_fail:
                allowed_statuses |= {Status.TIMEOUT, Status.INVALID_KEY, Status.HOST_CRASHED}
            if status is not None and status not in allowed_statuses:
                promise = 3 if expected_status == Status.OK else 13
                yield f"{promise}: {write} ended as {status.name}"
            if status == Status.INVALID_KEY:
                yield from self.check_untouched_range(stream, write)
            if status != Status.OK:
                return

    def check_untouched_range(self, stream: Stream, write: Write) -> Iterator[str]:
        """Only a revocation, which includes the receiver's exit, can reject a write halfway."""
        previous_write = self.writes.get(write.id - 1, write)
        if (
            not stream.revoking_write_id
            and stream.receiver in self.closed_clients
            and Role.OVERWRITTEN not in (write.role, previous_write.role)
            and self.is_range_changed(write)
        ):
            yield f"13: write {write.id} ended as INVALID_KEY, but changed bytes"

    def check_memory(self, stream: Stream) -> Iterator[str]:
        checksum = stream.memory.region_checksum
        if self.revoked_checksums.get(stream.id, checksum) != checksum:
            yield f"14: the region of stream {stream.id} changed after its revocation"
        if stream.memory.stray_byte_count:
            yield f"13: stream {stream.id} changed bytes outside its valid writes"
        posted_ranges = set()
        for write in stream.writes:
            if write.role in REJECTION_STATUSES:
                continue
            if write.id in self.ids["post"]:
                posted_ranges.add((write.offset, write.size))
            elif (write.offset, write.size) not in posted_ranges and self.is_range_changed(write):
                yield f"13: the range of write {write.id} changed, though it was not posted"
            if self.statuses.get(write.id) == Status.OK and write.role != Role.OVERWRITTEN:
                yield from self.check_final_bytes(write)

    def check_final_bytes(self, write: Write) -> Iterator[str]:
        checksum = self.get_final_checksum(write)
        if write.id in self.ids["reused"]:
            if checksum != zlib.crc32(REUSED_BYTE * write.size):
                yield f"11: the range of write {write.id} changed after the receiver reused it"
        elif write.id not in self.ids["reuse"] and checksum != self.compute_payload_checksum(write):
            previous_write = self.writes.get(write.id - 1)
            is_overlapping = previous_write and previous_write.role == Role.OVERWRITTEN
            yield f"{10 if is_overlapping else 1}: write {write.id} succeeded, but its bytes differ"

    def check_clocks(self) -> Iterator[str]:
        times: dict[int, int] = {}
        for client, _, (time_ns,) in self.events["time"]:
            if time_ns < times.get(client, 0):
                yield f"15: the clock of client {client} fell from {times[client]} to {time_ns} ns"
            times[client] = time_ns


def find_violations(record: Record) -> list[str]:
    return list(RecordChecker(record).find_violations())


def count_outcomes(record: Record) -> Counter[str]:
    counts: Counter[str] = Counter()
    for _, kind, values in record.events:
        if kind == "complete":
            counts[Status(values[1]).name.lower()] += 1
            counts["ok_bytes"] += values[2] if values[1] == Status.OK else 0
        elif kind == "close":
            counts.update(retransmitted=values[0], spurious=values[1])
    return counts
