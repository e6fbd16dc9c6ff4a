"""Judges P3 for one step from its CSV files, without spray, as docs/outputs.md defines it.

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
        mtu = int(scenario["transport"]["mtu"])
        self._link_goodput = parse_quantity(self._fabric["link_rate"]) * mtu / (mtu + HEADER_SIZE)
        self._posted_sizes: defaultdict[int, int] = defaultdict(int)
        self._incoming_end_times: defaultdict[int, dict[int, float]] = defaultdict(dict)
        self._outgoing_end_times: defaultdict[int, list[float]] = defaultdict(list)
        for row in read_rows(directory / "writes.csv"):
            end_time = float(row["placed_ns"] or "inf") / 1000
            self._posted_sizes[int(row["dst"])] += int(row["bytes"])
            self._incoming_end_times[int(row["dst"])][int(row["src"])] = end_time
            self._outgoing_end_times[int(row["src"])].append(end_time)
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

    def _compute_required_size(self, receiver: int, start_time: int) -> float:
        end_times = self._incoming_end_times[receiver]
        has_failed = self._has_fault and start_time >= self._fault_time
        capacities = {
            sender: self._compute_capacity(sender, receiver, has_failed) for sender in end_times
        }
        offered_capacity = sum(
            capacities[sender] / sum(time > start_time for time in self._outgoing_end_times[sender])
            for sender, end_time in end_times.items()
            if end_time >= start_time + WINDOW_US
        )
        capacity = min(sum(capacities.values()) / len(capacities), offered_capacity)
        return REQUIRED_SHARE * capacity * self._link_goodput * WINDOW_US

    def _measure_receiver(self, receiver: int) -> int | None:
        bins = self._placed_sizes[receiver]
        totals = [0, *itertools.accumulate(bins.get(time, 0) for time in range(max(bins) + 1))]

        def is_saturated(start_time: int) -> bool:
            size = totals[start_time + WINDOW_US] - totals[start_time]
            return size >= self._compute_required_size(receiver, start_time)

        if self._fault_time >= len(totals) or not is_saturated(self._fault_time - WINDOW_US):
            return None
        one_way_delay = 4 * parse_quantity(self._fabric["link_delay"])
        tail_size = self._fabric["planes"] * self._link_goodput * (WINDOW_US + one_way_delay)
        recovery_time = 0
        for start_time in range(self._fault_time, len(totals) - WINDOW_US):
            has_backlog = self._posted_sizes[receiver] - totals[start_time] >= tail_size
            if has_backlog and not is_saturated(start_time):
                recovery_time = start_time + 1 - self._fault_time
        return recovery_time

    def _is_affected(self, receiver: int) -> bool:
        """With at most one uplink for each NIC, a fault on any path lowers a capacity."""
        return any(
            self._compute_capacity(sender, receiver, True)
            < self._compute_capacity(sender, receiver, False)
            for sender in self._incoming_end_times[receiver]
        )

    def measure_recovery(self) -> int | None:
        """The worst affected receiver's time, or None if none was saturated before the fault."""
        times = map(self._measure_receiver, filter(self._is_affected, self._placed_sizes))
        return max((time for time in times if time is not None), default=None)


class TestResults(NamedTuple):
    """None if the test judged no window."""

    recovery_us: int | None
    pace_score: float | None

    def fails_recovery(self) -> bool:
        return self.recovery_us is not None and self.recovery_us > PROMISED_RECOVERY_US

    def get_score(self) -> float:
        return 1.0 if self.pace_score is None else self.pace_score


def run_tests(directory: Path, control_directory: Path | None = None) -> TestResults:
    """For a scenario with one fault. The parameters are those of FailoverJudge."""
    [fault] = tomllib.loads((directory / "scenario.toml").read_text())["fault"]
    is_down = fault["kind"] == "down"
    return TestResults(
        FailoverJudge(directory, control_directory).measure_recovery() if is_down else None,
        measure_pace(directory, control_directory)[0],
    )


def decide_verdict(run: TestResults, control: TestResults | None) -> str:
    """For a run in which no write failed."""
    if run == (None, None):
        return "not_tested"
    fails_pace = run.get_score() < REQUIRED_SHARE
    if control is None:
        return "inconclusive" if run.fails_recovery() or fails_pace else "held"
    if run.fails_recovery() and not control.fails_recovery():
        return "broken"
    if not fails_pace:
        return "held"
    is_control_alike = run.get_score() / REQUIRED_SHARE >= control.get_score() < REQUIRED_SHARE
    return "inconclusive" if is_control_alike else "broken"
