#!/usr/bin/env python3
"""Checks a run of an imported GOAL or Chakra trace against the trace. It shares no code with spray.

    spray import goal t.goal --gpus-per-host 1 --node-map map.csv --output t.toml
    spray run t.toml --output out
    check_graph_run.py goal t.goal map.csv out

Requires one rank for each host, one step, one iteration, ring collectives and no wildcard receive.
"""

import argparse
import bisect
import csv
import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

# The bytes that a member of a group of n sends, for each byte of comm_size, by comm_type.
SENT_SHARES: dict[int, Callable[[int], float]] = {
    0: lambda n: 2 * (n - 1) / n,
    2: lambda n: n - 1,
    6: lambda n: (n - 1) / n,
    7: lambda n: (n - 1) / n,
}


@dataclass
class Node:
    kind: str = "compute"
    size: int = 0  # Of a collective: the bytes that this member sends.
    channel: tuple[int, ...] = ()  # Source, destination and tag; or the ranks of a collective.
    duration_ns: int = 0
    end_dependencies: list[str] = field(default_factory=list)
    start_dependencies: list[str] = field(default_factory=list)
    start_ns: int = -1
    end_ns: int = -1


Trace = dict[tuple[int, str], Node]  # By rank and label.


def read_goal(path: Path) -> Trace:
    trace: Trace = {}
    rank = 0
    for words in map(str.split, path.read_text().splitlines()):
        if len(words) < 3:
            continue
        if words[0] == "rank":
            rank = int(words[1])
        elif words[1] == "requires":
            trace[rank, words[0]].end_dependencies.append(words[2])
        elif words[1] == "irequires":
            trace[rank, words[0]].start_dependencies.append(words[2])
        elif words[1] == "calc":
            trace[rank, words[0][:-1]] = Node(duration_ns=int(words[2]))
        else:
            ends = (rank, int(words[4])) if words[1] == "send" else (int(words[4]), rank)
            tag = int(words[words.index("tag") + 1]) if "tag" in words else 0
            kind = "send" if words[1] == "send" else "receive"
            trace[rank, words[0][:-1]] = Node(kind, int(words[2][:-1]), (*ends, tag))
    return trace


def read_varint(data: Iterator[int]) -> int | None:
    value = 0
    for index, byte in enumerate(data):
        value |= (byte & 127) << 7 * index
        if byte < 128:
            return value
    return None


def decode_message(message: bytes) -> tuple[dict[int, int], dict[int, list[bytes]]]:
    """Returns the integer fields and the other fields, by number."""
    data = iter(message)
    integers: dict[int, int] = defaultdict(int)
    blobs: dict[int, list[bytes]] = defaultdict(list)
    while (key := read_varint(data)) is not None:
        if key % 8 == 0:
            integers[key >> 3] = read_varint(data) or 0
        else:
            size = {1: 8, 5: 4}.get(key % 8) or read_varint(data)
            blobs[key >> 3].append(bytes(itertools.islice(data, size)))
    return integers, blobs


def decode_chakra_node(
    message: bytes, rank: int, groups: dict[str, list[int]], element_size: int
) -> tuple[str, Node]:
    integers, blobs = decode_message(message)
    values: dict[bytes, int] = defaultdict(int)
    group: list[int] = []
    for attribute_integers, attribute_blobs in map(decode_message, blobs[10]):
        name = attribute_blobs[1][0]
        values[name] = sum(attribute_integers.values())
        group = groups[attribute_blobs[29][0].decode()] if name == b"pg_name" else group
    size = values[b"comm_size"] * element_size
    if integers[3] == 5:
        node = Node("send", size, (rank, values[b"comm_dst"], values[b"comm_tag"]))
    elif integers[3] == 6:
        node = Node("receive", size, (values[b"comm_src"], rank, values[b"comm_tag"]))
    elif integers[3] == 7:
        sent_size = round(size * SENT_SHARES[values[b"comm_type"]](len(group)))
        node = Node("collective", sent_size, tuple(group))
    else:
        node = Node(duration_ns=1000 * integers[7])
    for data in (iter(blob) for blob in blobs[5]):
        while (parent := read_varint(data)) is not None:
            node.end_dependencies.append(str(parent))
    return str(integers[1]), node


def read_chakra(prefix: Path, element_size: int) -> Trace:
    groups = json.loads(Path(f"{prefix}.json").read_text())
    trace: Trace = {}
    for path in prefix.parent.glob(f"{prefix.name}.*.et"):
        rank = int(re.findall(r"\d+", path.name)[-1])
        data = iter(path.read_bytes())
        messages = []
        while (size := read_varint(data)) is not None:
            messages.append(bytes(itertools.islice(data, size)))
        for message in messages[1:]:
            label, node = decode_chakra_node(message, rank, groups, element_size)
            trace[rank, label] = node
    return trace


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def add_times(trace: Trace, node_map: Path, output_directory: Path) -> None:
    labels = {(row["rank"], row["node"]): row["source"] for row in read_rows(node_map)}
    for row in read_rows(output_directory / "nodes.csv"):
        node = trace.get((int(row["rank"]), labels[row["rank"], row["node"]]))
        if node is not None and row["end_ns"]:
            node.start_ns, node.end_ns = int(row["start_ns"]), int(row["end_ns"])


def check_nodes(trace: Trace) -> Iterator[str]:
    for (rank, label), node in trace.items():
        if node.start_ns < 0 or node.end_ns < node.start_ns + node.duration_ns:
            yield f"rank {rank}: node {label} did not run for its duration"
        times = [trace[rank, other].end_ns for other in node.end_dependencies]
        times += [trace[rank, other].start_ns for other in node.start_dependencies]
        if node.start_ns < max(times, default=0):
            yield f"rank {rank}: node {label} started before a predecessor"


def check_channels(trace: Trace) -> Iterator[str]:
    """The k-th end on a channel follows the k-th start of each rank that sends on it."""
    starts: dict[tuple[bool, tuple[int, ...]], dict[int, list[int]]] = defaultdict(dict)
    ends: dict[tuple[bool, tuple[int, ...]], dict[int, list[int]]] = defaultdict(dict)
    for (rank, _), node in trace.items():
        key = (node.kind == "collective", node.channel)
        if node.kind in ("send", "collective"):
            starts[key].setdefault(rank, []).append(node.start_ns)
        if node.kind in ("receive", "collective"):
            ends[key].setdefault(rank, []).append(node.end_ns)
    for key, rank_ends in ends.items():
        for start_times, end_times in itertools.product(starts[key].values(), rank_ends.values()):
            if any(end <= start for start, end in zip(sorted(start_times), sorted(end_times))):
                yield f"channel {key[1]}: a node ended before its peer had started"


def check_writes(trace: Trace, output_directory: Path) -> Iterator[str]:
    """Each send is one write with its times, and each other write is inside a collective."""
    sends = Counter(
        (*node.channel[:2], node.size, node.start_ns, node.end_ns)
        for node in trace.values()
        if node.kind == "send"
    )
    collectives: dict[tuple[int, int], list[tuple[int, int]]] = defaultdict(list)
    missing_sizes: Counter[int] = Counter()
    for (rank, _), node in trace.items():
        if node.kind == "collective":
            missing_sizes[rank] += node.size
            for peer in node.channel:
                bisect.insort(collectives[rank, peer], (node.start_ns, node.end_ns))
    for row in read_rows(output_directory / "writes.csv"):
        write = tuple(int(row[key]) for key in ("src", "dst", "bytes", "posted_ns", "completed_ns"))
        source, destination, size, post_ns, completion_ns = write
        if sends[write] > 0:
            sends[write] -= 1
            continue
        missing_sizes[source] -= size
        intervals = collectives[source, destination]
        if not any(start <= post_ns and completion_ns <= end for start, end in intervals):
            yield f"no node accounts for the write {write}"
    yield from (f"no write for the send {send}" for send in +sends)
    for rank, size in missing_sizes.items():
        if size != 0:
            yield f"rank {rank}: its collectives sent {size} bytes too few"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("format", choices=("goal", "chakra"))
    for name in ("trace", "node_map", "output_directory"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--bytes-per-element", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.format == "goal":
        trace = read_goal(arguments.trace)
    else:
        trace = read_chakra(arguments.trace, arguments.bytes_per_element)
    add_times(trace, arguments.node_map, arguments.output_directory)
    violations = [
        *check_nodes(trace),
        *check_channels(trace),
        *check_writes(trace, arguments.output_directory),
    ]
    size = sum(node.size for node in trace.values() if node.kind != "receive")
    print(*violations[:20], sep="\n", end="\n" if violations else "")
    print(f"{len(trace)} nodes, {size} bytes sent, {len(violations)} violations")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
