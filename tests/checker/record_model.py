"""What the clients were told to write, what they reported, and what their memory holds."""

import enum
from dataclasses import dataclass, field
from typing import NamedTuple

REUSED_BYTE = b"\xee"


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


@dataclass
class Stream:
    """Consecutive writes to one new region, after one call of spray_connect_peer."""

    id: int
    sender: int
    receiver: int
    writes: list[Write]
    region_size: int
    revoking_write_id: int  # The receiver revokes the region on this delivery; 0 for none.
    may_fail: bool  # A process failure or an outage of every path can affect it.
    memory: bytes = b""  # The region and a guard after it, once every process has exited.


class Event(NamedTuple):
    client: int
    kind: str
    values: tuple[int, ...]


@dataclass
class Record:
    payload: bytes
    streams: list[Stream] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)  # In each client's own order.
