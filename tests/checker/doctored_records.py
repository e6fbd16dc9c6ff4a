"""Shows that the checker accepts a real record, and rejects each falsified copy of it."""

import copy
import dataclasses
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from client_checks import LONG_TIMEOUT_MS, judge_record, start_udp_load
from record_checker import find_violations
from record_model import Event, Record, Role, Status, Stream, Write
from test_bed import TestBed, Violation


class RecordEditor:
    """Each editing method returns a changed copy of the record."""

    def __init__(self, record: Record, region_directory: Path) -> None:
        self.record = record
        self._region_directory = region_directory

    def find_event(self, kind: str, identifier: int, client: int | None = None) -> Event:
        return next(
            event
            for event in self.record.events
            if (event.kind, event.values[0]) == (kind, identifier)
            and client in (None, event.client)
        )

    def replace_events(self, replacements: dict[Event, list[Event]]) -> Record:
        events = [new for old in self.record.events for new in replacements.get(old, [old])]
        return dataclasses.replace(self.record, events=events)

    def set_value(self, event: Event, index: int, value: int) -> Record:
        values = (*event.values[:index], value, *event.values[index + 1 :])
        return self.replace_events({event: [event._replace(values=values)]})

    def flip_bit(self, stream: Stream, offset: int) -> Record:
        memory = bytearray(stream.get_region_path(self._region_directory).read_bytes())
        memory[offset] ^= 1
        streams = copy.copy(self.record.streams)
        summary = stream.summarize_memory(bytes(memory))
        streams[stream.id] = dataclasses.replace(stream, memory=summary)
        return dataclasses.replace(self.record, streams=streams)


def falsify_success(editor: RecordEditor, stream: Stream) -> Iterator[tuple[str, Record]]:
    """`stream` had no error. Yields the broken promise's number with each record."""
    for previous_write, write in zip(stream.writes, stream.writes[1:]):
        if write.size and write.role == Role.REUSED:
            yield "11 late duplicate", editor.flip_bit(stream, write.offset)
        elif write.size and write.role == Role.KEPT:
            is_overlapping = previous_write.role == Role.OVERWRITTEN
            name = "10 wrong overlap order" if is_overlapping else "1 wrong byte"
            yield name, editor.flip_bit(stream, write.offset + write.size - 1)
            for name, client in ("1 early success", stream.sender), ("9 early", stream.receiver):
                yield name, editor.set_value(editor.find_event("read", write.id, client), 1, 0)
    writes = [write for write in stream.writes if write.has_immediate]
    for kind, promise in ("complete", 7), ("deliver", 2):
        first, second = (editor.find_event(kind, write.id) for write in writes[:2])
        yield f"2 reordered {kind}", editor.replace_events({first: [second], second: [first]})
        yield f"{promise} repeated {kind}", editor.replace_events({first: [first, first]})
        yield f"{promise} missing {kind}", editor.replace_events({first: []})
    yield "8 wrong size", editor.set_value(first, 1, writes[0].size + 1)
    yield "8 wrong receiver", editor.replace_events({first: [first._replace(client=stream.sender)]})
    completion = editor.find_event("complete", writes[0].id)
    yield "3 error without a cause", editor.set_value(completion, 1, Status.TIMEOUT)
    yield "12 success after an error", editor.set_value(completion, 1, Status.TIMEOUT)
    yield "13 write past the region", editor.flip_bit(stream, stream.region_size)


def falsify_rejection(
    editor: RecordEditor, stream: Stream, write: Write
) -> Iterator[tuple[str, Record]]:
    completion = editor.find_event("complete", write.id)
    delivery = Event(stream.receiver, "deliver", (write.id, write.size, 0))
    yield "13 accepted invalid write", editor.set_value(completion, 1, Status.OK)
    yield "13 placed invalid write", editor.flip_bit(stream, write.offset)
    yield "12 delivered invalid write", editor.replace_events({completion: [completion, delivery]})
    yield "14 write after the revocation", editor.flip_bit(stream, 0)


def falsify_record(record: Record, region_directory: Path) -> Iterator[tuple[str, Record]]:
    editor = RecordEditor(record, region_directory)
    for stream in record.streams:
        invalid_writes = [write for write in stream.writes if write.role >= Role.WRONG_KEY]
        if invalid_writes:
            yield from falsify_rejection(editor, stream, invalid_writes[0])
        elif not stream.revoking_write_id:
            yield from falsify_success(editor, stream)
    last_reading = [event for event in record.events if event.kind == "time"][-1]
    yield "15 clock", editor.set_value(last_reading, 0, 0)


def check_doctored_records(bed: TestBed) -> Counter[str]:
    load = start_udp_load(bed, LONG_TIMEOUT_MS)
    while not any(w.role >= Role.WRONG_KEY for s in load.record.streams for w in s.writes):
        load.run_round()
    load.run_round()
    judge_record(load)
    rejected_names = set()
    for name, record in falsify_record(load.record, bed.directory):
        if name not in rejected_names:
            if not any(text.startswith(f"{name.split()[0]}:") for text in find_violations(record)):
                raise Violation(f"the checker accepted the doctored record {name!r}")
            rejected_names.add(name)
    return Counter(rejected=len(rejected_names))
