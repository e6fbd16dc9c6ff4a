"""Computes the pace scores of docs/verdicts.md from a run's CSV files, without spray.

It covers one step with `down` and `flap` faults, on sequentially cabled NICs that have a port in
every plane. Times are microseconds, sizes are wire bytes, and a series has one value for the start
of each microsecond. The files give a receiver's progress, but only the first and the last
placement of a write. In between, a write is assumed to keep a constant share of its receiver,
unless packet traces are used.
"""

import functools
import itertools
import math
import operator
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from packet_traces import PacketTraces
from run_files import HEADER_SIZE, PROMISED_RECOVERY_US, WINDOW_US, parse_quantity, read_rows

MIN_DRAIN_TIME_US = 20
MIN_OWED_PACKET_COUNT = 100

Series = list[float]
Table = dict[str, Any]


class Resource(NamedTuple):
    kind: str  # "nic" or "leaf".
    number: int
    is_outbound: bool
    excluded_plane: int | None = None


class Write(NamedTuple):
    source: int
    destination: int
    size: int
    post_time: float
    first_placement_time: float
    last_placement_time: float


def get_start(fault: Table) -> float:
    return parse_quantity(fault["at"])


def get_end(fault: Table) -> float:
    return get_start(fault) + parse_quantity(fault["duration"])


class Capacity:
    """The rates that `faults` leave."""

    def __init__(self, fabric: Table, faults: list[Table]) -> None:
        self._fabric = fabric
        self._faults = faults
        self._link_rate = parse_quantity(fabric["link_rate"])

    def list_resources(self, source: int, destination: int) -> list[Resource]:
        resources = [Resource("nic", source, True), Resource("nic", destination, False)]
        leaves = [nic // self._fabric["nics_per_leaf"] for nic in (source, destination)]
        if leaves[0] != leaves[1]:
            resources += [Resource("leaf", leaves[0], True), Resource("leaf", leaves[1], False)]
        return resources

    @functools.cache
    def _count_links(self, kind: str, number: int, plane: int) -> int:
        if kind == "nic":
            links = [{"nic": number, "leaf": number // self._fabric["nics_per_leaf"], "spine": -1}]
        else:
            spines = range(self._fabric["spines"])
            links = [{"nic": -1, "leaf": number, "spine": spine} for spine in spines]
        faults = [fault for fault in self._faults if fault["plane"] == plane]
        return sum(
            all(any(fault.get(key, own) != own for key, own in link.items()) for fault in faults)
            for link in links
        )

    def compute_rate(self, resource: Resource) -> float:
        return self._link_rate * sum(
            self._count_links(resource.kind, resource.number, plane)
            for plane in range(self._fabric["planes"])
            if plane != resource.excluded_plane
        )

    @functools.cache
    def compute_plane_rates(self, source: int, destination: int) -> list[float]:
        """Of one connection, with one NIC's equal share of each leaf's links."""
        divisors = {"nic": 1, "leaf": self._fabric["nics_per_leaf"]}
        resources = self.list_resources(source, destination)
        return [
            min(
                self._link_rate * self._count_links(kind, number, plane) / divisors[kind]
                for kind, number, _, _ in resources
            )
            for plane in range(self._fabric["planes"])
        ]


def add_series(total: Series, start: int, values: Series) -> None:
    end = start + len(values)
    total[start:end] = map(operator.add, total[start:end], values)


class Progress:
    """How the bytes of one run were placed."""

    def __init__(self, directory: Path, mtu: int, traces: PacketTraces | None, start: float) -> None:
        """`traces` give the progress of the writes that share their receiver after `start`."""
        self.writes: list[Write] = []
        wire_sizes: defaultdict[int, int] = defaultdict(int)
        for row in read_rows(directory / "writes.csv"):
            size = int(row["bytes"]) + HEADER_SIZE * math.ceil(int(row["bytes"]) / mtu)
            times = [int(row[key]) / 1000 for key in ("posted_ns", "first_placed_ns", "placed_ns")]
            self.writes.append(Write(int(row["src"]), int(row["dst"]), size, *times))
            wire_sizes[int(row["dst"])] += size
        self.duration = int(max(write.last_placement_time for write in self.writes)) + WINDOW_US + 2
        bins = {nic: [0] * self.duration for nic in wire_sizes}
        for row in read_rows(directory / "throughput.csv"):
            if row["nic"] != "all":
                bins[int(row["nic"])][int(row["time_ns"]) // 1000 + 1] = int(row["bytes"])
        self.placed_sizes: dict[int, Series] = {}
        for nic, sizes in bins.items():
            wire_ratio = wire_sizes[nic] / sum(sizes)
            self.placed_sizes[nic] = [size * wire_ratio for size in itertools.accumulate(sizes)]
        self._estimates = {
            write: self._trace_write(write, traces, mtu)
            if traces and self._shares_receiver(write, start)
            else self._estimate_write(write)
            for write in self.writes
        }
        estimated_totals = {nic: [0.0] * self.duration for nic in bins}
        for write in self.writes:
            add_series(estimated_totals[write.destination], 0, self._estimates[write])
        # These make the estimates of one receiver add up to its known total.
        self._corrections = {
            nic: [
                (wire_sizes[nic] - placed_size) / max(total, 1)
                for placed_size, total in zip(self.placed_sizes[nic], totals)
            ]
            for nic, totals in estimated_totals.items()
        }

    def _shares_receiver(self, write: Write, start: float) -> bool:
        return write.last_placement_time > start and any(
            other is not write
            and other.destination == write.destination
            and other.first_placement_time < write.last_placement_time
            and write.first_placement_time < other.last_placement_time
            for other in self.writes
        )

    def _trace_write(self, write: Write, traces: PacketTraces, mtu: int) -> Series:
        last_time = write.last_placement_time
        placed_sizes = [0.0] * (int(last_time) + 1)
        times = traces.list_placement_times(write.source, write.destination, last_time)
        for index, time in enumerate(times):
            packet_size = mtu + HEADER_SIZE
            placed_sizes[int(time)] += min(packet_size, write.size - index * packet_size)
        return [write.size - size for size in itertools.accumulate(placed_sizes[:-1], initial=0.0)]

    def _estimate_write(self, write: Write) -> Series:
        placed_sizes = self.placed_sizes[write.destination]

        def interpolate_size(time: float) -> float:
            before, after = placed_sizes[int(time)], placed_sizes[int(time) + 1]
            return before + time % 1 * (after - before)

        final_size = interpolate_size(write.last_placement_time)
        share = write.size / max(final_size - interpolate_size(write.first_placement_time), 1)
        start, end = int(write.first_placement_time) + 1, int(write.last_placement_time) + 1
        remaining_sizes = [share * (final_size - size) for size in placed_sizes[start:end]]
        return [float(write.size)] * start + remaining_sizes

    def estimate_unplaced_sizes(self, write: Write, start: int, end: int) -> Series:
        """From `start` until `end`, or until the write is placed."""
        corrections = self._corrections[write.destination][start:end]
        return list(map(operator.mul, self._estimates[write][start:end], corrections))


class PaceJudge:
    def __init__(
        self, scenario: Table, directory: Path, has_faults: bool, traces: PacketTraces | None
    ) -> None:
        self._fabric = scenario["fabric"]
        self._faults: list[Table] = scenario["fault"]
        self._has_faults = has_faults
        mtu = int(scenario["transport"]["mtu"])
        self._packet_size = mtu + HEADER_SIZE
        self._min_owed_size = MIN_OWED_PACKET_COUNT * self._packet_size
        start = min(map(get_start, self._faults)) + PROMISED_RECOVERY_US
        self._progress = Progress(directory, mtu, traces, start)
        self._flaps_with_traffic = [
            fault for fault in self._faults if fault["kind"] == "flap" and self._has_traffic(fault)
        ]

    def _has_traffic(self, fault: Table) -> bool:
        healthy, faulty = Capacity(self._fabric, []), Capacity(self._fabric, [fault])
        return any(
            faulty.compute_rate(resource) < healthy.compute_rate(resource)
            for write in self._progress.writes
            for resource in healthy.list_resources(write.source, write.destination)
        )

    def _compute_max_capacity(self, start: float, end: float) -> Capacity:
        """What the faults leave that are down from `start` to `end`."""
        faults = [
            fault
            for fault in self._faults
            if fault["kind"] == "down" and get_start(fault) <= start and end <= get_end(fault)
        ]
        return Capacity(self._fabric, faults if self._has_faults else [])

    def _compute_drain_times(self, capacity: Capacity, planes: set[int], times: range) -> Series:
        """`planes` are those of the failures that are being judged."""
        backlogs: defaultdict[Resource, Series] = defaultdict(lambda: [0.0] * len(times))
        end_times: defaultdict[Resource, float] = defaultdict(float)
        for write in self._progress.writes:
            start = max(times.start, math.ceil(write.post_time))
            sizes = self._progress.estimate_unplaced_sizes(write, start, times.stop)
            rates = capacity.compute_plane_rates(write.source, write.destination)
            for plane in [None, *(plane for plane in planes if rates[plane] == 0)]:
                for resource in capacity.list_resources(write.source, write.destination):
                    resource = resource._replace(excluded_plane=plane)
                    add_series(backlogs[resource], start - times.start, sizes)
                    end_times[resource] = max(end_times[resource], write.last_placement_time)
        drain_times = [[float(MIN_DRAIN_TIME_US)] * len(times)]
        for resource, backlog in backlogs.items():
            # An estimate is too high if the resource cannot have carried it by the time it was done.
            rate, end = capacity.compute_rate(resource), end_times[resource]
            max_rate = self._compute_max_capacity(times.start, end).compute_rate(resource)
            drain_times.append(
                [min(size, max_rate * (end - time)) / rate for time, size in zip(times, backlog)]
            )
        return [max(values) for values in zip(*drain_times)]

    def _compute_owing_delay(self, write: Write) -> float:
        """The unloaded round trip, or the least time of the first packet if that is longer."""
        link_delay = parse_quantity(self._fabric["link_delay"])
        switch_latency = parse_quantity(self._fabric["switch_latency"])
        leaves = {nic // self._fabric["nics_per_leaf"] for nic in (write.source, write.destination)}
        link_count = 2 * len(leaves)
        serialization = min(write.size, self._packet_size) / parse_quantity(self._fabric["link_rate"])
        first_packet_time = link_count * (link_delay + serialization + switch_latency) - switch_latency
        return max(8 * link_delay + 6 * switch_latency, first_packet_time)

    def _compute_owed_sizes(self, planes: set[int], times: range) -> dict[int, Series]:
        """By receiver. No fault may start or end within `times`."""
        faults = [
            fault for fault in self._faults if get_start(fault) <= times.start < get_end(fault)
        ]
        capacity = Capacity(self._fabric, faults if self._has_faults else [])
        drain_times = self._compute_drain_times(capacity, planes, times)
        backlogs = {nic: [0.0] * len(times) for nic in self._progress.placed_sizes}
        weighted_rates = {nic: [0.0] * len(times) for nic in backlogs}
        for write in self._progress.writes:
            start = max(times.start, math.ceil(write.post_time + self._compute_owing_delay(write)))
            sizes = self._progress.estimate_unplaced_sizes(write, start, times.stop)
            rate = sum(capacity.compute_plane_rates(write.source, write.destination))
            offset = start - times.start
            add_series(backlogs[write.destination], offset, sizes)
            add_series(weighted_rates[write.destination], offset, [size * rate for size in sizes])
        return {
            nic: [
                min(size / drain_time, weighted_rate / size) if size > 0 else 0.0
                for size, weighted_rate, drain_time in zip(sizes, weighted_rates[nic], drain_times)
            ]
            for nic, sizes in backlogs.items()
        }

    def _is_judged(self, start: float, time: int) -> bool:
        """Whether the failures that start at `start` are judged at `time`."""
        started_faults = [fault for fault in self._faults if get_start(fault) <= time]
        for fault in started_faults:
            if get_start(fault) > start:
                return False
            if fault in self._flaps_with_traffic:
                period = parse_quantity(fault["period"])
                phase = (time - get_start(fault)) % period
                up_time = period - parse_quantity(fault["down_time"])
                if up_time >= PROMISED_RECOVERY_US > phase and time - phase < get_end(fault):
                    return False
        return any(get_start(fault) == start and time < get_end(fault) for fault in started_faults)

    def _score_windows(self, nic: int, start: int, owed_sizes: Series) -> Iterator[float]:
        placed_sizes = self._progress.placed_sizes[nic][start:]
        owed_totals = [0.0, *itertools.accumulate(owed_sizes)]
        end = 0
        for begin in itertools.compress(itertools.count(), owed_sizes):
            end = max(end, begin + WINDOW_US)
            required_total = owed_totals[begin] + self._min_owed_size
            while end < len(owed_sizes) and owed_totals[end] < required_total:
                end += 1
            if end >= len(owed_sizes):
                return
            placed_size = placed_sizes[end] - placed_sizes[begin]
            yield placed_size / (owed_totals[end] - owed_totals[begin])

    def measure_score(self, fault: Table) -> float | None:
        start = get_start(fault)
        planes = {other["plane"] for other in self._faults if get_start(other) == start}
        fault_ends = [get_end(other) for other in self._faults]
        all_times = range(math.ceil(start + PROMISED_RECOVERY_US), self._progress.duration)
        scores: list[float] = []
        is_time_judged = functools.partial(self._is_judged, start)
        for is_judged, group in itertools.groupby(all_times, is_time_judged):
            if not is_judged:
                continue
            times = list(group)
            changes = {math.ceil(end) for end in fault_ends if times[0] < end <= times[-1]}
            owed_sizes: defaultdict[int, Series] = defaultdict(list)
            for bounds in itertools.pairwise([times[0], *sorted(changes), times[-1] + 1]):
                for nic, sizes in self._compute_owed_sizes(planes, range(*bounds)).items():
                    owed_sizes[nic] += sizes
            for nic, sizes in owed_sizes.items():
                scores += self._score_windows(nic, times[0], sizes)
        return min(scores, default=None)


def measure_pace(
    directory: Path, control_directory: Path | None = None, trace_program: str | None = None
) -> list[float | None]:
    """The score of each fault of the run in `directory`; None if no window was judged. With a
    `control_directory`, that run is judged instead, against the healthy capacity. With a
    `trace_program`, its packet traces replace the estimates."""
    scenario = tomllib.loads((directory / "scenario.toml").read_text())
    judged_directory = control_directory or directory
    traces = PacketTraces(trace_program, judged_directory) if trace_program else None
    judge = PaceJudge(scenario, judged_directory, control_directory is None, traces)
    return [judge.measure_score(fault) for fault in scenario["fault"]]
