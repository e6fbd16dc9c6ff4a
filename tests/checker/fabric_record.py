"""The record files that the clients of fabric_client.cpp write."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

LOST_CLUSTER_STATUS = 4


@dataclass
class MessageStream:
    """The record of one client's messages to another. A message is (index, size, hash)."""

    posted: list[tuple[int, ...]] = field(default_factory=list)
    received: list[tuple[int, ...]] = field(default_factory=list)
    completions: list[tuple[int, ...]] = field(default_factory=list)  # (index, error)

    def has_failed(self) -> bool:
        return any(error for _, error in self.completions)

    def lacks_successful_message(self) -> bool:
        indexes = {message[0] for message in self.received}
        return any(index not in indexes for index, error in self.completions if not error)

    def find_violations(self, may_have_gaps: bool) -> Iterator[str]:
        indexes = [message[0] for message in self.received]
        if indexes != (sorted(set(indexes)) if may_have_gaps else list(range(len(indexes)))):
            yield "messages were received out of order, twice or with a gap"
        if unknown_messages := set(self.received) - set(self.posted):
            yield f"message {min(unknown_messages)} differs from the one posted"
        if len({index for index, _ in self.completions}) != len(self.completions):
            yield "a send completed twice"


class FabricRecord:
    def __init__(self, directories: Iterable[Path]) -> None:
        # The key is the sender and the receiver.
        self.streams: dict[tuple[int, int], MessageStream] = defaultdict(MessageStream)
        self.stopped_ids: set[int] = set()
        self._receive_error_counts: Counter[int] = Counter()
        for directory in directories:
            for path in directory.glob("record-*"):
                self._read_file(path)

    def _read_file(self, path: Path) -> None:
        client_id = int(path.name.removeprefix("record-"))
        for kind, *words in map(str.split, path.read_text().split("\n")[:-1]):
            values = tuple(map(int, words))
            if kind == "post":
                self.streams[client_id, values[0]].posted.append(values[1:])
            elif kind == "sent":
                self.streams[client_id, values[0]].completions.append(values[1:])
            elif kind == "received":
                self.streams[values[0], client_id].received.append(values[1:])
            elif kind == "receive_error":
                self._receive_error_counts[client_id] += 1
            else:
                self.stopped_ids.add(client_id)

    def find_violations(self) -> Iterator[str]:
        for (sender, receiver), stream in self.streams.items():
            for violation in stream.find_violations(self._receive_error_counts[receiver] > 0):
                yield f"client {sender} to {receiver}: {violation}"

    def count_outcomes(self) -> Counter[str]:
        counts = Counter(receive_errors=self._receive_error_counts.total())
        for stream in self.streams.values():
            counts.update(posted_messages=len(stream.posted), received=len(stream.received))
            counts.update("send_errors" if error else "ok" for _, error in stream.completions)
        return counts
