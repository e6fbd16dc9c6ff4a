#!/usr/bin/env python3
"""Prints where the time of a run with workers went, as Markdown.

Set SPRAY_TIMING_DIRECTORY for the coordinator and the workers of one run, collect the files, which
may be compressed with xz, and pass their directory. journal/where-the-time-goes.md has the method.
"""

import argparse
import lzma
import math
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

WINDOW_KIND = 1  # engine::RoundKind::kRunWindow.
MAX_CLOCK_SKEW_SECONDS = 0.25
MAX_TASK_GAP_SECONDS = 200e-6  # Between two tasks of one thread.
ALIGNMENT_ROUND_COUNT = 100  # The clocks drift, so each offset holds for this many rounds.
CPU_COUNTER_NAMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


class Span(NamedTuple):
    start: float  # Seconds, as are the next two.
    duration: float
    cpu: float
    text: str

    @property
    def end(self) -> float:
        return self.start + self.duration

    @property
    def middle(self) -> float:
        return self.start + self.duration / 2


Trace = dict[str, list[Span]]


@dataclass
class OwnerRound:
    """One owner's part in one round. A pipelined owner also runs tasks outside `leaves`."""

    machine: str
    epoch: int
    is_window: bool
    leaf_count: int
    thread_count: int
    packet_count: int
    packing_seconds: float  # Summed over the threads.
    sent_size: int
    pause_seconds: float  # For a checkpoint, since the previous round.
    leaves: Span
    tasks: list[Span]  # Those whose middle is between the ends of the last and this `leaves`.
    later_tasks: list[Span]  # The later ones that started before the next round's `leaves`.
    clock_offset: float = 0.0

    @property
    def start(self) -> float:
        return self.leaves.start - self.clock_offset

    @property
    def end(self) -> float:
        return self.leaves.end - self.clock_offset

    @cached_property
    def packing_share(self) -> float:
        return min(1.0, self.packing_seconds / (sum(task.duration for task in self.tasks) or 1.0))


@dataclass
class Round:
    """Lasts from the end of the last owner's computing in the previous round to that in this."""

    start: float
    end: float
    category: str
    owners: list[OwnerRound] = field(repr=False)


def read_trace(path: Path) -> Trace:
    data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
    trace: Trace = defaultdict(list)
    for line in data.decode(errors="replace").split("\n")[:-1]:
        fields = line.split("\t", 4)
        if len(fields) == 5 and all(map(str.isdigit, fields[1:4])):  # A crash can cut a line.
            start, duration, cpu = (int(value) / 1e6 for value in fields[1:4])
            trace[fields[0]].append(Span(start, duration, cpu, fields[4]))
    for spans in trace.values():
        spans.sort()
    return trace


def select_spans(spans: list[Span], start: float, end: float) -> list[Span]:
    return spans[bisect_left(spans, (start,)) : bisect_left(spans, (end,))]


def list_owner_rounds(machine: str, trace: Trace) -> dict[int, OwnerRound]:
    """Returns the machine's first execution of each round."""
    rounds: dict[int, OwnerRound] = {}
    last_packet_count = last_size = 0
    last_start = last_end = 0.0
    next_starts = [span.start for span in trace["leaves"][1:]] + [math.inf]
    for span, next_start in zip(trace["leaves"], next_starts):
        epoch, number, kind, leaf_count, thread_count, packet_count, packing, size = map(
            int, span.text.split()
        )
        pauses = select_spans(trace["checkpoint"], last_start, span.start)
        tasks = select_spans(trace["tasks"], last_start, next_start)
        owner_round = OwnerRound(
            machine,
            epoch,
            kind == WINDOW_KIND,
            leaf_count,
            thread_count,
            max(0, packet_count - last_packet_count),
            packing / 1e6 * min(leaf_count, thread_count),
            max(0, size - last_size),
            sum(pause.duration for pause in pauses),
            span,
            [task for task in tasks if last_end < task.middle <= span.end],
            [task for task in tasks if task.middle > span.end],
        )
        rounds.setdefault(number, owner_round)
        last_packet_count, last_size = packet_count, size
        last_start, last_end = span.start, span.end
    return rounds


def align_clocks(rounds: list[list[OwnerRound]]) -> None:
    """Takes a machine's median lag at the start of a round for its clock's offset."""
    for first in range(0, len(rounds), ALIGNMENT_ROUND_COUNT):
        lags = defaultdict(list)
        for owners in rounds[max(0, first - 10) : first + ALIGNMENT_ROUND_COUNT]:
            start = median(owner.leaves.start for owner in owners)
            for owner in owners:
                lags[owner.machine].append(owner.leaves.start - start)
        offsets = {machine: median(values) for machine, values in lags.items()}
        for owners in rounds[first : first + ALIGNMENT_ROUND_COUNT]:
            for owner in owners:
                if abs(offsets[owner.machine]) < MAX_CLOCK_SKEW_SECONDS:
                    owner.clock_offset = offsets[owner.machine]


def list_rounds(traces: dict[str, Trace], run_start: float) -> list[Round]:
    by_number = defaultdict(list)
    for machine, trace in traces.items():
        for number, owner_round in list_owner_rounds(machine, trace).items():
            by_number[number].append(owner_round)
    groups = [by_number[number] for number in sorted(by_number)]
    # No owner starts a round after the others have started the next but one, except in a replay.
    for owners, later_owners in zip(groups, groups[2:]):
        deadline = median(owner.start for owner in later_owners) + MAX_CLOCK_SKEW_SECONDS
        owners[:] = [owner for owner in owners if owner.start < deadline] or owners
    align_clocks(groups)
    rounds: list[Round] = []
    last_roles: set[tuple[str, int]] = set()
    for owners in groups:
        roles = {(owner.machine, owner.epoch) for owner in owners}
        if not rounds:
            category = "start-up"
        elif roles != last_roles:
            category = "recovery or move"
        elif any(owner.pause_seconds for owner in owners):
            category = "checkpoint"
        else:
            category = "window" if owners[0].is_window else "step boundary"
        start = rounds[-1].end if rounds else run_start
        rounds.append(Round(start, max(start, *(owner.end for owner in owners)), category, owners))
        last_roles = roles
    return rounds


def compute_quantiles(values: Iterable[float]) -> list[float]:
    """Returns the values that 50%, 90% and all of `values` do not exceed."""
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1.0)]


def compute_mean_quantiles(groups: Iterable[Iterable[float]]) -> list[float]:
    return [fmean(column) for column in zip(*map(compute_quantiles, groups))]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print()
    for cells in (header, ["---"] + ["--:"] * (len(header) - 1), *rows):
        print(f"| {' | '.join(cells)} |")


def format_time(seconds: float) -> str:
    return f"{seconds:.2f} s" if abs(seconds) >= 1 else f"{seconds * 1e3:.1f} ms"


def print_totals(rounds: list[Round], worker_count: int, run_end: float) -> None:
    owners = [owner for round_ in rounds for owner in round_.owners]
    thread_count = owners[0].thread_count
    core_count = worker_count * thread_count
    cpu_seconds = sum(
        task.cpu * (1 - owner.packing_share) for owner in owners for task in owner.tasks
    )
    wall_seconds = run_end - rounds[0].start
    print(
        f"{wall_seconds:.1f} s on {worker_count} workers of {thread_count} threads, "
        f"{wall_seconds * core_count / cpu_seconds:.1f} times the limit of "
        f"{cpu_seconds / core_count:.1f} s: the leaves' {cpu_seconds:.0f} s of CPU time, without "
        f"packing, on all {core_count} cores. The owners sent "
        f"{sum(owner.sent_size for owner in owners) / 1e9:.1f} GB."
    )
    durations = defaultdict(list)
    for round_ in rounds:
        durations[round_.category].append(round_.end - round_.start)
    rows = [(name, str(len(times)), f"{sum(times):.1f} s") for name, times in durations.items()]
    rows.append(("results and output", "", f"{run_end - rounds[-1].end:.1f} s"))
    print_table(("Part", "Rounds", "Time"), rows)
    if stalls := sorted(durations.get("recovery or move", []), reverse=True):
        print(f"\nThe longest recoveries or moves: {', '.join(map(format_time, stalls[:5]))}.")


def print_phases(rounds: list[Round], traces: dict[str, Trace], run_end: float) -> None:
    phases = {"Start-up": compute_quantiles(o.end - rounds[0].start for o in rounds[0].owners)}
    windows = [round_ for round_ in rounds if round_.category == "window"]
    windows.sort(key=lambda round_: round_.end - round_.start)
    for name, selection in {
        "Mean round": windows,
        "Typical round": windows[len(windows) * 45 // 100 : len(windows) * 55 // 100 + 1],
        "Slowest 1% of rounds": windows[len(windows) * 99 // 100 :],
    }.items():
        phases[f"{name}: exchange"] = compute_mean_quantiles(
            [owner.start - round_.start for owner in round_.owners] for round_ in selection
        )
        phases[f"{name}: computing"] = compute_mean_quantiles(
            [owner.end - round_.start for owner in round_.owners] for round_ in selection
        )
    pauses, stores = defaultdict(list), defaultdict(list)
    for trace in traces.values():
        for pause, next_pause in zip(trace["checkpoint"], [*trace["checkpoint"][1:], None]):
            pauses[pause.text].append(pause.duration)
            deadline = next_pause.start if next_pause else math.inf
            for store in select_spans(trace["store"], pause.start, deadline):
                stores[pause.text].append(store.end - pause.start)
    if stores:
        phases["Mean checkpoint: pause"] = compute_mean_quantiles(pauses.values())
        phases["Mean checkpoint: both copies on disk"] = compute_mean_quantiles(stores.values())
    arrivals = sorted(span.start for trace in traces.values() for span in trace["result"])
    arrivals = arrivals[-len(rounds[-1].owners) :]
    phases["Results, from the last window"] = compute_quantiles(
        arrival - rounds[-2].end for arrival in arrivals
    )
    rows = [
        (name, *map(format_time, times), format_time(times[2] - times[1]))
        for name, times in phases.items()
    ]
    rows.append(("Output, on the coordinator", "", "", format_time(run_end - arrivals[-1]), ""))
    print_table(("Phase, finished by", "50%", "90%", "The last", "Long tail"), rows)


def sum_task_times(tasks: Iterable[Span], start: float, end: float) -> tuple[float, float]:
    """Returns the wall and CPU time of the parts of `tasks` between `start` and `end`."""
    wall_seconds = cpu_seconds = 0.0
    for task in tasks:
        overlap = min(end, task.start + task.duration) - max(start, task.start)
        if overlap > 0:
            wall_seconds += overlap
            cpu_seconds += task.cpu * overlap / task.duration
    return wall_seconds, cpu_seconds


def print_thread_shares(windows: list[Round]) -> None:
    """Divides the threads' time from each round's start until 90% of its owners have computed."""
    seconds: dict[str, float] = defaultdict(float)
    for round_ in windows:
        cutoff = max(round_.start, compute_quantiles(owner.end for owner in round_.owners)[1])
        for owner in round_.owners:
            start, end = (min(max(time, round_.start), cutoff) for time in (owner.start, owner.end))
            for name, (first, last) in {
                "Waiting for the exchange": (round_.start, start),
                "Waiting for the machine's other threads": (start, end),
                "Waiting for slower machines": (end, cutoff),
            }.items():
                busy, cpu = sum_task_times(
                    owner.tasks + owner.later_tasks,
                    first + owner.clock_offset,
                    last + owner.clock_offset,
                )
                seconds["Simulating"] += cpu * (1 - owner.packing_share)
                seconds["Packing and unpacking"] += cpu * owner.packing_share
                seconds["Descheduled in a leaf: steal time or preemption"] += busy - cpu
                seconds[name] += owner.thread_count * (last - first) - busy
    total = sum(seconds.values())
    print_table(
        ("The owners' threads, up to each round's 90%", "Share"),
        ((name, f"{value / total:.1%}") for name, value in seconds.items()),
    )


def measure_cpu_shares(trace: Trace, start: float, end: float) -> dict[str, float]:
    """Returns the shares of the machine's cores, from /proc/stat."""
    samples = select_spans(trace["machine"], start, end)
    if len(samples) < 2:
        return dict.fromkeys(CPU_COUNTER_NAMES, 0.0)
    first, last = ([int(text) for text in samples[index].text.split()[1:9]] for index in (0, -1))
    total = sum(last) - sum(first)
    return {name: (b - a) / total for name, a, b in zip(CPU_COUNTER_NAMES, first, last)}


def print_machine_shares(rounds: list[Round], traces: dict[str, Trace]) -> None:
    start, end = rounds[0].end, rounds[-1].end
    shares = defaultdict(list)
    thread_counts = {o.machine: o.thread_count for round_ in rounds for o in round_.owners}
    for machine, thread_count in thread_counts.items():
        trace = traces[machine]
        counters = measure_cpu_shares(trace, start, end)
        socket_seconds = [float(span.text) for span in trace["sockets"]] or [0.0]
        shares["Sending and receiving: the socket threads"].append(
            (socket_seconds[-1] - socket_seconds[0]) / (end - start) / thread_count
        )
        shares["The kernel, for all processes"].append(
            counters["system"] + counters["irq"] + counters["softirq"]
        )
        shares["Steal time"].append(counters["steal"])
        shares["Idle"].append(counters["idle"])
        shares["Waiting for the disk (iowait)"].append(counters["iowait"])
        shares["Writes and fsync, in the background"].append(
            sum(span.duration for span in trace["disk"]) / (end - start) / thread_count
        )
    print_table(
        ("Share of a machine's cores, over all rounds", "50%", "90%", "Highest"),
        (
            (name, *(f"{share:.1%}" for share in compute_quantiles(values)))
            for name, values in shares.items()
        ),
    )


def split_finishing_time(owner: OwnerRound) -> tuple[float, float, float, float]:
    """Returns the owner's start, and its last thread's CPU, descheduled and remaining time."""
    chain: list[Span] = []  # The last task, and those that ended just before each other's start.
    for task in sorted(owner.tasks, key=lambda span: -span.end):
        if task.duration > MAX_TASK_GAP_SECONDS and (
            not chain or 0 <= chain[-1].start - task.end < MAX_TASK_GAP_SECONDS
        ):
            chain.append(task)
    busy, cpu = sum_task_times(chain, owner.leaves.start, owner.leaves.end)
    return owner.start, cpu, busy - cpu, owner.leaves.duration - busy


def estimate_thread_work(owner: OwnerRound) -> float:
    """Returns the packets of the thread with the most leaves."""
    leaf_count = max(1, owner.leaf_count)
    return math.ceil(leaf_count / owner.thread_count) * owner.packet_count / leaf_count


def print_tail_causes(windows: list[Round], traces: dict[str, Trace]) -> None:
    seconds: dict[str, float] = defaultdict(float)
    last_counts: Counter[str] = Counter()
    for round_ in windows:
        last = max(round_.owners, key=lambda owner: owner.end)
        last_counts[last.machine] += 1
        means = [fmean(column) for column in zip(*map(split_finishing_time, round_.owners))]
        start, cpu, descheduled, rest = (a - b for a, b in zip(split_finishing_time(last), means))
        mean_work = fmean(map(estimate_thread_work, round_.owners))
        work = means[1] * (estimate_thread_work(last) / mean_work - 1) if mean_work else 0.0
        seconds["Its last thread was descheduled: steal time or preemption"] += descheduled
        seconds["That thread woke late, or the main thread did"] += rest
        seconds["More CPU time for a packet: a slower machine"] += cpu - work
        seconds["More work"] += work
        seconds["Its input came later"] += start
    print_table(
        ("Why the last owner was behind the mean one", "A round", "In all"),
        (
            (name, format_time(value / len(windows)), f"{value:.1f} s")
            for name, value in seconds.items()
        ),
    )
    descriptions = (
        f"{count / len(windows):.0%} "
        f"({measure_cpu_shares(traces[machine], windows[0].start, windows[-1].end)['steal']:.0%})"
        for machine, count in last_counts.most_common(5)
    )
    print(
        f"\n{len(last_counts)} machines were last at least once. The most frequent ones' shares of "
        f"the rounds, with their steal time: {', '.join(descriptions)}."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="searched recursively for the run's traces")
    directory = parser.parse_args().directory
    traces = {path.name: read_trace(path) for path in sorted(directory.rglob("*.tsv*"))}
    epoch_starts = [
        span
        for trace in traces.values()
        for span in trace["log"]
        if span.text.startswith("epoch 1 starts")
    ]
    summary_ends = [span.end for trace in traces.values() for span in trace["summary"]]
    rounds = list_rounds(traces, min(epoch_starts).start if epoch_starts else 0.0)
    windows = [round_ for round_ in rounds if round_.category == "window"]
    if not (epoch_starts and summary_ends and windows):
        parser.error(f"{directory} lacks the traces of a finished run's coordinator or workers")
    # The first epoch's line lists the owners, the relays and the spares.
    role_counts = re.findall(r"(\d+) (?:owner|dedicated relay|spare|replica)", min(epoch_starts).text)
    print_totals(rounds, sum(map(int, role_counts)), max(summary_ends))
    print_phases(rounds, traces, max(summary_ends))
    print_thread_shares(windows)
    print_machine_shares(rounds, traces)
    print_tail_causes(windows, traces)


if __name__ == "__main__":
    main()
