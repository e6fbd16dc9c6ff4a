"""What the clients were told to write, what they reported, and what their memory holds."""

import enum
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

REUSED_BYTE = b"\xee"
GUARD_SIZE = 1 << 16


class Role(enum.IntEnum):
    """What happens to a write's target range."""

    KEPT = 0  # The sender reads it at its completion, and the receiver at the delivery.
    REUSED = 1  # The receiver reads it at the delivery, then fills it with REUSED_BYTE.
    OVERWRITTEN = 2  # The next write has the same range.
    WRONG_KEY = 3
    OUT_OF_BOUNDS = 4


class Status(enum.IntEnum):
    """spray_write_status."""

    OK = 0
    TIMEOUT = 1
    INVALID_KEY = 2
    OUT_OF_BOUNDS = 3
    FLUSHED = 4
    HOST_CRASHED = 5


class Write(NamedTuple):
    id: int  # Also the context and the immediate. Ids increase in each connection's posting order.
    offset: int
    size: int
    payload_offset: int
    has_immediate: bool
    role: Role


class MemorySummary(NamedTuple):
    """A region and the guard after it, once every process has exited. Checksums are CRC-32."""

    region_checksum: int
    range_checksums: list[int]  # Of each write's target range, in the stream's order.
    stray_byte_count: int  # Bytes other than zero outside the ranges of the valid writes.


@dataclass
class Stream:
    """Consecutive writes to one new region, after one call of spray_connect_peer."""

    id: int
    writes: list[Write]
    region_size: int
    revoking_write_id: int  # The receiver revokes the region on this delivery; 0 for none.
    sender: int = -1
    receiver: int = -1
    may_fail: bool = False  # A process failure or an outage of every path can affect it.
    memory: MemorySummary = MemorySummary(0, [], 0)

    def get_region_path(self, directory: Path) -> Path:
        return directory / f"region{self.id}"

    def create_region(self, directory: Path) -> None:
        with self.get_region_path(directory).open("xb") as region_file:
            region_file.truncate(self.region_size + GUARD_SIZE)

    def summarize_memory(self, memory: bytes) -> MemorySummary:
        remainder = bytearray(memory)
        for write in self.writes:
            if write.role < Role.WRONG_KEY:
                remainder[write.offset : write.offset + write.size] = bytes(write.size)
        return MemorySummary(
            zlib.crc32(memory[: self.region_size]),
            [zlib.crc32(memory[write.offset : write.offset + write.size]) for write in self.writes],
            len(remainder) - remainder.count(0),
        )


class Event(NamedTuple):
    client: int
    kind: str
    values: tuple[int, ...]


@dataclass
class Record:
    payload: bytes
    streams: list[Stream] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)  # In each client's own order.
