"""Judges P3 for one step from its CSV files, without spray, as docs/verdicts.md defines it.

Every NIC must be watched in bins of 1 us. The recovery time is that of one lasting `down` fault.
It is stricter than spray's in one respect: a sender is expected to give the capacity of its
finished connections to its unfinished ones.
"""

import functools
import itertools
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from pace_judge import measure_pace
from run_files import HEADER_SIZE, PROMISED_RECOVERY_US, WINDOW_US, parse_quantity, read_rows

REQUIRED_SHARE = 0.85


class Write(NamedTuple):
    source: int
    destination: int
    size: int
    post_time: float
    end_time: float


class Recovery(NamedTuple):
    duration: int
    judged_duration: int  # What `duration` would be if every window had failed.


class FailoverJudge:
    """Times are in microseconds, and capacities in links."""

    def __init__(self, directory: Path, control_directory: Path | None = None) -> None:
        """`control_directory` has a run of the same scenario without the fault. If given, that run
        is judged: the same receivers from the same time on, against the healthy capacity."""
        scenario = tomllib.loads((directory / "scenario.toml").read_text())
        self._has_fault = control_directory is None
        directory = control_directory or directory
        self._fabric = scenario["fabric"]
        [self._fault] = scenario["fault"]
        self._fault_time = round(parse_quantity(self._fault["at"]))
        self._mtu = mtu = int(scenario["transport"]["mtu"])
        self._link_goodput = parse_quantity(self._fabric["link_rate"]) * mtu / (mtu + HEADER_SIZE)
        self._incoming_writes: defaultdict[int, list[Write]] = defaultdict(list)
        self._outgoing_writes: defaultdict[int, list[Write]] = defaultdict(list)
        for row in read_rows(directory / "writes.csv"):
            times = [float(row[key] or "inf") / 1000 for key in ("posted_ns", "placed_ns")]
            write = Write(int(row["src"]), int(row["dst"]), int(row["bytes"]), *times)
            self._incoming_writes[write.destination].append(write)
            self._outgoing_writes[write.source].append(write)
        self._placed_sizes: defaultdict[int, dict[int, int]] = defaultdict(dict)
        for row in read_rows(directory / "throughput.csv"):
            if row["nic"] != "all":
                self._placed_sizes[int(row["nic"])][int(row["time_ns"]) // 1000] = int(row["bytes"])

    def _compute_access(self, nic: int, plane: int, is_remote: bool, has_failed: bool) -> float:
        leaf_size: int = self._fabric["nics_per_leaf"]
        uplink_count: int = self._fabric["spines"]
        coordinates = {"nic": nic, "plane": plane, "leaf": nic // leaf_size}
        if has_failed and all(self._fault.get(key, own) == own for key, own in coordinates.items()):
            if "spine" not in self._fault:
                return 0.0
            uplink_count -= 1
        return min(1.0, uplink_count / leaf_size) if is_remote else 1.0

    @functools.cache
    def _compute_capacity(self, sender: int, receiver: int, has_failed: bool) -> float:
        leaf_size = self._fabric["nics_per_leaf"]
        is_remote = sender // leaf_size != receiver // leaf_size
        ends = sender, receiver
        return sum(
            min(self._compute_access(nic, plane, is_remote, has_failed) for nic in ends)
            for plane in range(self._fabric["planes"])
        )

    @functools.cache
    def _count_open_connections(self, sender: int, time: int) -> int:
        writes = self._outgoing_writes[sender]
        return len({write.destination for write in writes if write.post_time <= time < write.end_time})

    def _list_posted_writes(self, receiver: int, time: int) -> list[Write]:
        return [write for write in self._incoming_writes[receiver] if write.post_time <= time]

    def _compute_required_size(self, receiver: int, start_time: int) -> float:
        """Requires a write that was posted by `start_time`."""
        writes = self._list_posted_writes(receiver, start_time)
        has_failed = self._has_fault and start_time >= self._fault_time
        capacities = {
            write.source: self._compute_capacity(write.source, receiver, has_failed)
            for write in writes
        }
        offered_capacity = sum(
            capacities[sender] / self._count_open_connections(sender, start_time)
            for sender in {
                write.source for write in writes if write.end_time >= start_time + WINDOW_US
            }
        )
        capacity = min(sum(capacities.values()) / len(capacities), offered_capacity)
        return REQUIRED_SHARE * capacity * self._link_goodput * WINDOW_US

    def _round_window_size(self, size: int) -> int:
        """Adds a partial packet only as far as `size` is within two packets of the full capacity."""
        max_size = int(REQUIRED_SHARE * (size + 2 * self._mtu))
        return max(size, min(size + self._mtu - 1, max_size)) if size != 0 else 0

    def _measure_receiver(self, receiver: int) -> Recovery | None:
        bins = self._placed_sizes[receiver]
        totals = [0, *itertools.accumulate(bins.get(time, 0) for time in range(max(bins) + 1))]

        def is_saturated(start_time: int, is_rounded: bool = False) -> bool:
            size = totals[start_time + WINDOW_US] - totals[start_time]
            size = self._round_window_size(size) if is_rounded else size
            return size >= self._compute_required_size(receiver, start_time)

        earlier_time = self._fault_time - WINDOW_US
        if (
            self._fault_time >= len(totals)
            or not self._list_posted_writes(receiver, earlier_time)
            or not is_saturated(earlier_time)
        ):
            return None
        one_way_delay = 4 * parse_quantity(self._fabric["link_delay"])
        tail_size = self._fabric["planes"] * self._link_goodput * (WINDOW_US + one_way_delay)
        recovery_time = judged_time = 0
        for start_time in range(self._fault_time, len(totals) - WINDOW_US):
            writes = self._list_posted_writes(receiver, start_time)
            if sum(write.size for write in writes) - totals[start_time] < tail_size:
                break
            judged_time = start_time + 1 - self._fault_time
            if not is_saturated(start_time, is_rounded=True):
                recovery_time = judged_time
        return Recovery(recovery_time, judged_time)

    def _is_affected(self, receiver: int) -> bool:
        """With at most one uplink for each NIC, a fault on any path lowers a capacity."""
        return any(
            self._compute_capacity(write.source, receiver, True)
            < self._compute_capacity(write.source, receiver, False)
            for write in self._incoming_writes[receiver]
        )

    def measure_recovery(self) -> Recovery | None:
        """The maxima over the affected receivers, or None if none was saturated before the fault."""
        results = map(self._measure_receiver, filter(self._is_affected, self._placed_sizes))
        recoveries = [recovery for recovery in results if recovery is not None]
        if not recoveries:
            return None
        return Recovery(
            max(recovery.duration for recovery in recoveries),
            max(recovery.judged_duration for recovery in recoveries),
        )


class TestResults(NamedTuple):
    """None if the test judged no window."""

    recovery_us: int | None
    pace_score: float | None
    is_recovery_tested: bool  # A window after the promised time was judged.

    def fails_recovery(self) -> bool:
        return self.recovery_us is not None and self.recovery_us > PROMISED_RECOVERY_US

    def get_score(self) -> float:
        return 1.0 if self.pace_score is None else self.pace_score


def run_tests(directory: Path, control_directory: Path | None = None) -> TestResults:
    """For a scenario with one fault. The parameters are those of FailoverJudge."""
    [fault] = tomllib.loads((directory / "scenario.toml").read_text())["fault"]
    is_down = fault["kind"] == "down"
    recovery = FailoverJudge(directory, control_directory).measure_recovery() if is_down else None
    return TestResults(
        None if recovery is None else recovery.duration,
        measure_pace(directory, control_directory)[0],
        recovery is not None and recovery.judged_duration > PROMISED_RECOVERY_US,
    )


def decide_verdict(run: TestResults, control: TestResults | None) -> str:
    """For a run in which no write failed."""
    if run.pace_score is None and not run.is_recovery_tested:
        return "not_tested"
    fails_pace = run.get_score() < REQUIRED_SHARE
    if control is None:
        return "inconclusive" if run.fails_recovery() or fails_pace else "held"
    if run.fails_recovery() and not control.fails_recovery():
        return "broken"
    if not fails_pace:
        return "inconclusive" if run.fails_recovery() and run.pace_score is None else "held"
    is_control_alike = run.get_score() / REQUIRED_SHARE >= control.get_score() < REQUIRED_SHARE
    return "inconclusive" if is_control_alike else "broken"
