#!/usr/bin/env python3
"""Prints where the time of a run in one process went, as Markdown.

Set SPRAY_TIMING_DIRECTORY for the run, and pass the file that it writes there.
"""

import argparse
import math
from pathlib import Path
from statistics import fmean, mode
from typing import NamedTuple

from time_table import WINDOW_KIND, Span, read_trace, select_spans

SHARES = (0.5, 0.9, 1.0)


class Window(NamedTuple):
    span: Span
    tasks: list[Span]

    def get_finish_time(self, share: float) -> float:
        """Seconds from the window's start until `share` of the threads have run out of leaves."""
        ends = sorted(task.end for task in self.tasks)
        return ends[math.ceil(share * len(ends)) - 1] - self.span.start


def print_finish_times(name: str, windows: list[Window]) -> None:
    times = (fmean(window.get_finish_time(share) for window in windows) for share in SHARES)
    print(f"| {name} |", " | ".join(f"{time * 1e3:.1f} ms" for time in times), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    trace = read_trace(parser.parse_args().file)
    rounds = trace["local_round"]
    windows = [
        Window(span, tasks)
        for span in rounds
        if int(span.text) == WINDOW_KIND
        and (tasks := select_spans(trace["tasks"], span.start, span.end))
    ]
    if not windows:
        parser.error("the file has no window of a run without workers")
    # A thread that wakes late adds an empty span to the next window.
    thread_count = mode(len(window.tasks) for window in windows)
    start, end = trace["machine"][0].start, trace["machine"][-1].start
    window_seconds = sum(window.span.duration for window in windows)
    first_start, last_end = windows[0].span.start, windows[-1].span.end
    print("| Part | Seconds |\n| --- | --: |")
    print(f"| Set-up | {first_start - start:.1f} |")
    print(f"| {len(windows)} windows | {window_seconds:.1f} |")
    print(f"| Between the windows | {last_end - first_start - window_seconds:.1f} |")
    print(f"| The last step's end | {rounds[-1].end - last_end:.1f} |")
    print(f"| Results and output | {end - rounds[-1].end:.1f} |")

    windows.sort(key=lambda window: window.span.duration)
    percentile_size = max(1, len(windows) // 100)
    print("\n| Window, finished by | 50% of the threads | 90% | The last |\n| --- | --: | --: | --: |")
    print_finish_times("Mean", windows)
    print_finish_times("Typical", windows[len(windows) // 2 :][:percentile_size])
    print_finish_times("Slowest 1%", windows[-percentile_size:])

    tasks = [task for window in windows for task in window.tasks]
    cpu_seconds = sum(task.cpu for task in tasks)
    task_seconds = sum(task.duration for task in tasks)
    thread_seconds = thread_count * window_seconds
    print(f"\n| The {thread_count} threads, in the windows | Share |\n| --- | --: |")
    print(f"| Computing, {cpu_seconds:.0f} s | {cpu_seconds / thread_seconds:.1%} |")
    print(f"| Descheduled | {(task_seconds - cpu_seconds) / thread_seconds:.1%} |")
    print(f"| Waiting for other threads | {1 - task_seconds / thread_seconds:.1%} |")


if __name__ == "__main__":
    main()
