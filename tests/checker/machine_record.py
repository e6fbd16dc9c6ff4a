"""The files that machine_load.py leaves on one machine, and the streams that their ids stand for.

A record directory has one `clientID.jsonl` for each start of recording_client, and `load.jsonl`.
The lines of the latter are lists; a time is in seconds since the Unix epoch.

    ["seed", SEED]
    ["request", STREAM_ID, TIME]      the sender asked for a region
    ["end", STREAM_ID, TIME]          the sender saw the last completion
    ["read", WRITE_ID, CHECKSUM]      the receiver's range, when it was told of the write's success
    ["exit", CLIENT_ID, STATUS, TIME]
    ["drained"]                       a last stream to every peer succeeded
    ["memory", STREAM_ID, SUMMARY]
"""

import itertools
from random import Random

from record_model import Stream
from stream_generator import LOAD_SHAPES, draw_stream

LOAD_LOG_NAME = "load.jsonl"
# A write's id is its 32-bit immediate, and contains its stream's id, which contains its sender's.
MAX_CLIENT_COUNT = 1 << 11
STREAM_IDS_PER_CLIENT = 1 << 15
WRITE_IDS_PER_STREAM = 1 << 6
SHAPE_WEIGHTS = (5, 14, 1)


def generate_payload(seed: int) -> bytes:
    return max(LOAD_SHAPES, key=lambda shape: shape.max_write_size).draw_payload(Random(seed))


def generate_stream(seed: int, stream_id: int) -> Stream:
    """The sender, the receiver and the checker each compute the same stream."""
    random = Random(f"{seed} {stream_id}")
    [shape] = random.choices(LOAD_SHAPES, SHAPE_WEIGHTS)
    write_ids = itertools.count(stream_id * WRITE_IDS_PER_STREAM + 1)
    stream = draw_stream(random, shape, stream_id, write_ids)
    stream.sender = stream_id // STREAM_IDS_PER_CLIENT
    return stream
