"""The files that machine_load.py leaves on one machine, and the streams that their ids stand for.

A record directory has one `clientID.jsonl` for each start of recording_client, and `load.jsonl`.
The lines of the latter are lists; a time is in seconds since the Unix epoch.

    ["workload", SEED, WRITE_SIZES]
    ["request", STREAM_ID, TIME]      the sender asked for a region
    ["end", STREAM_ID, TIME]          the sender saw the last completion
    ["read", WRITE_ID, CHECKSUM]      the receiver's range, when it was told of the write's success
    ["exit", CLIENT_ID, STATUS, TIME]
    ["drained"]                       a last stream to every peer succeeded
    ["memory", STREAM_ID, SUMMARY]
"""

import itertools
import json
from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from record_model import Stream
from stream_generator import LOAD_SHAPES, LoadShape, draw_stream

FaultPeriods = Sequence[Sequence[float]]  # Pairs of times between which errors are allowed.

LOAD_LOG_NAME = "load.jsonl"
# A write's id is its 32-bit immediate, and contains its stream's id, which contains its sender's.
MAX_CLIENT_COUNT = 1 << 11
STREAM_IDS_PER_CLIENT = 1 << 15
WRITE_IDS_PER_STREAM = 1 << 6
# The shapes of streams and their weights, for each value of --write-sizes.
SHAPE_WEIGHTS = {
    "mixed": dict(zip(LOAD_SHAPES, (5, 14, 1))),
    "small": {LoadShape(0, 8, 1 << 14): 1},
    "large": {LoadShape(0, 4, 64_000_000, 1_000_000): 1},
}


class Workload(NamedTuple):
    seed: int
    write_sizes: str

    def generate_payload(self) -> bytes:
        shape = max(SHAPE_WEIGHTS[self.write_sizes], key=lambda shape: shape.max_write_size)
        return shape.draw_payload(Random(self.seed))

    def generate_stream(self, stream_id: int) -> Stream:
        """The sender, the receiver and the checker each compute the same stream."""
        random = Random(f"{self.seed} {stream_id}")
        weights = SHAPE_WEIGHTS[self.write_sizes]
        [shape] = random.choices(list(weights), list(weights.values()))
        write_ids = itertools.count(stream_id * WRITE_IDS_PER_STREAM + 1)
        stream = draw_stream(random, shape, stream_id, write_ids)
        stream.sender = stream_id // STREAM_IDS_PER_CLIENT
        return stream


def read_lines(path: Path) -> list[Any]:
    """Leaves out a last line that a kill cut short."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def overlaps_fault(fault_periods: FaultPeriods, start_time: float, end_time: float) -> bool:
    return any(start <= end_time and start_time <= end for start, end in fault_periods)
