"""Draws random streams of writes, and formats them as commands of recording_client."""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from record_model import GUARD_SIZE, Role, Stream, Write

BOUNDARY_SIZES = (0, 1, 1023, 1024, 1025, 4095, 4096, 4097, 8192, 32768, 32769)
MAX_SMALL_WRITE_SIZE = 1500


class LoadShape(NamedTuple):
    client_count: int
    stream_length: int
    max_write_size: int
    min_write_size: int = 0
    small_write_share: float = 0

    def draw_payload(self, random: Random) -> bytes:
        return random.randbytes(2 * self.max_write_size + GUARD_SIZE)

    def draw_size(self, random: Random) -> int:
        if self.small_write_share and random.random() < self.small_write_share:
            return int(MAX_SMALL_WRITE_SIZE ** random.random()) - 1
        if self.min_write_size:
            size_ratio = self.max_write_size / self.min_write_size
            return int(self.min_write_size * size_ratio ** random.random())
        return random.choice(
            (random.choice(BOUNDARY_SIZES), int(self.max_write_size ** random.random()))
        )


LOAD_SHAPES = (LoadShape(3, 24, 1 << 19), LoadShape(6, 32, 1 << 14), LoadShape(2, 16, 1 << 23))
# A client keeps a quarter of a stream outstanding, so these writes share datagrams.
BURST_SHAPE = LoadShape(3, 1200, 1 << 21, small_write_share=0.98)


def draw_stream(
    random: Random, shape: LoadShape, stream_id: int, write_ids: Iterator[int]
) -> Stream:
    """The writes' sources lie inside a payload of `shape`, or of any shape with larger writes."""
    writes: list[Write] = []
    end_offset = 0
    for index in range(shape.stream_length):
        is_last = index == shape.stream_length - 1
        if writes and writes[-1].role == Role.OVERWRITTEN:
            offset, size = writes[-1].offset, writes[-1].size
        else:
            offset = end_offset + random.choice((0, 1, 64))
            size = shape.draw_size(random)
            end_offset = offset + size
        role = Role(random.choices(range(3), (2, 2, 0 if is_last else 1))[0])
        payload_offset = random.randint(0, 2 * shape.max_write_size + GUARD_SIZE - size)
        has_immediate = is_last or random.random() < 0.7
        writes.append(Write(next(write_ids), offset, size, payload_offset, has_immediate, role))
    revoking_write_id = 0
    index = random.randrange(shape.stream_length)
    [defect] = random.choices((None, Role.WRONG_KEY, Role.OUT_OF_BOUNDS, "revoke"), (9, 1, 1, 1))
    if isinstance(defect, Role):
        offset = end_offset + (GUARD_SIZE // 2 if defect == Role.OUT_OF_BOUNDS else 0)
        writes[index] = Write(writes[index].id, offset, GUARD_SIZE, 0, True, defect)
    elif defect == "revoke":
        revoking_write_id = writes[index].id
    return Stream(stream_id, writes, end_offset + GUARD_SIZE, revoking_write_id)


def format_command(command: str, stream: Stream, region_file: str, *arguments: int) -> bytes:
    values = [stream.region_size, stream.revoking_write_id, len(stream.writes)]
    values += [int(value) for write in stream.writes for value in write]
    text = " ".join(map(str, (*values, *arguments)))
    return f"{command} {stream.id} {region_file} {text}\n".encode()
