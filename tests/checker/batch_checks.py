"""Process failures in a batch run, whose files must equal those of an undisturbed run."""

import contextlib
import json
import re
import shutil
import signal
import time
from collections import Counter
from pathlib import Path

from test_bed import Cluster, TestBed, Violation, wait_until

WORKER_COUNT = 4
RELAYING_WORKER_COUNT = 12  # The scenario has 6 leaves, so the others relay or are spares.
MAX_RUN_COUNT = 20
INTERRUPTED_STATUS = 3
WORKER_TIMEOUT_SECONDS = 0.5
CHECKPOINT_PATTERN = r"checkpoint \d+ at"
INJECTED_FAULT = "target=spine plane=1 spine=1 kind=drop probability=0.03"

SCENARIO = """
seed = {seed}

[fabric]
{layout}
nics_per_host = 2
nics_per_leaf = 4
spines = {spine_count}
planes = 3
port_buffer = "{port_buffer}"
trimming = {trimming}

[transport]
path_label = "{path_label}"
timeout = "300us"

[hardware]
preset = "{preset}"

[job]
steps = 150
step_period = "200us"
payload = "{payload}"

[[traffic]]
name = "dispatch"
pattern = "all-to-all"
size = ["1KiB", "64KiB"]
skew = 1.0
window = {window}

[[traffic]]
pattern = "{pattern}"
size = "12KiB"
group_size = 4
{dependency}
priority = "high"

# Connections with a backlog of several writes, which allocate windows and label tables.
[[traffic]]
pattern = "incast"
senders = 4
writes = 3
size = ["32KiB", "512KiB"]

[[fault_process]]
target = "fabric-link"
kind = "drop"
probability = 0.1
per_hour = 100000
repair_time = ["50us", "2ms"]

[[fault_process]]
target = "host"
kind = "crash"
per_hour = 100000
repair_time = ["50us", "500us"]
"""

DEPENDENCY = 'after = "dispatch"\ncompute = ["0us", "20us"]'
POD_LAYOUT = 'hosts = 12\npods = 3\ncores = {core_count}\ncore_link_delay = "3us"'
POD_FAULTS = """
[[fault_process]]
target = "core-link"
kind = "drop"
probability = 0.1
per_hour = 100000
repair_time = ["50us", "2ms"]

[[fault_process]]
target = "core"
kind = "down"
silent = true
per_hour = 100000
repair_time = ["50us", "2ms"]
"""


def uses_pipelining(bed: TestBed) -> bool:
    """Such a seed has direct routing, and no spare, pod or dependent traffic."""
    return bed.seed % 3 == 2


def draw_scenario(bed: TestBed) -> str:
    """Each choice enables transport state that a checkpoint must include."""
    choose = bed.random.choice
    has_pods = bed.seed % 3 == 0
    return (SCENARIO + POD_FAULTS * has_pods).format(
        layout=POD_LAYOUT.format(core_count=choose((1, 1, 2))) if has_pods else "hosts = 11",
        seed=bed.random.randrange(1 << 30),
        payload=choose(("synthetic", "bytes")),
        preset=choose(("ideal", "typical")),
        window=0 if uses_pipelining(bed) else choose((0, 4)),
        pattern="all-to-all" if uses_pipelining(bed) else choose(("all-to-all", "all-reduce")),
        dependency='start = "30us"' if uses_pipelining(bed) else DEPENDENCY,
        spine_count=choose((2, 4)),
        port_buffer=choose(("32KiB", "128KiB")),
        trimming=choose(("true", "false")),
        path_label=choose(("source-route", "entropy")),
    )


def count_pipelined_rounds(directory: Path) -> int:
    """Of the last epoch of the finished run in `directory`."""
    path = directory / ".cluster/status.txt"
    match = re.search(r"(\d+) pipelined", path.read_text()) if path.exists() else None
    return int(match[1]) if match else 0


def compare_results(directory: Path, expected_directory: Path) -> None:
    names = ["writes.csv", "throughput.csv", "suspects.csv", "scenario.toml", "summary.json"]
    for name in names + [path.name for path in expected_directory.glob("links.csv")]:
        contents = [(path / name).read_bytes() for path in (directory, expected_directory)]
        if name == "summary.json":
            contents = [json.dumps(json.loads(text) | {"run": None}).encode() for text in contents]
        if contents[0] != contents[1]:
            raise Violation(f"5: {name} differs from that of an undisturbed run")


class BatchFaults:
    """Each public method is one fault. The run may finish during any of them."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._bed = cluster.bed
        self._worker_count = len(cluster.workers)
        self.is_fault_confirmed = False

    def _restart_worker(self, index: int, erases_disk: bool) -> None:
        self._cluster.workers[index].kill()
        self._cluster.workers[index].wait()
        if erases_disk:
            shutil.rmtree(self._bed.directory / f"state{index}", ignore_errors=True)
        self._cluster.workers[index] = self._cluster.start_worker(index)

    def _hold_fault(self) -> None:
        time.sleep(WORKER_TIMEOUT_SECONDS * self._bed.random.uniform(0.5, 2))

    def kill_worker(self) -> None:
        self._restart_worker(self._bed.random.randrange(self._worker_count), erases_disk=False)

    def erase_two_workers(self) -> None:
        for index in self._bed.random.sample(range(self._worker_count), 2):
            self._restart_worker(index, erases_disk=True)

    def restore_old_disk(self) -> None:
        index = self._bed.random.randrange(self._worker_count)
        worker = self._cluster.workers[index]
        disk, old_disk = (self._bed.directory / name for name in (f"state{index}", "old-state"))
        worker.send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):  # A file can vanish before the worker has stopped.
            shutil.copytree(disk, old_disk)
        worker.send_signal(signal.SIGCONT)
        checkpoint_count = self._bed.count_log_matches("spray", CHECKPOINT_PATTERN)
        self._cluster.wait_for_log(CHECKPOINT_PATTERN, checkpoint_count + 1)
        worker.kill()
        worker.wait()
        shutil.rmtree(disk, ignore_errors=True)
        old_disk.mkdir(exist_ok=True)
        old_disk.rename(disk)
        self._cluster.workers[index] = self._cluster.start_worker(index)

    def pause_process(self) -> None:
        process = self._bed.random.choice([self._cluster.coordinator, *self._cluster.workers])
        process.send_signal(signal.SIGSTOP)
        self._hold_fault()
        process.send_signal(signal.SIGCONT)

    def throttle_worker(self) -> None:
        worker = self._bed.random.choice(self._cluster.workers)
        for _ in range(30):
            worker.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            worker.send_signal(signal.SIGCONT)
            time.sleep(0.002)

    def cut_off_worker(self) -> None:
        host = self._cluster.get_host(self._bed.random.randrange(self._worker_count))
        self._bed.set_filter_rules(f"ip {self._bed.random.choice(('saddr', 'daddr'))} {host} drop")
        self._hold_fault()
        self._bed.set_filter_rules()

    def kill_coordinator(self) -> None:
        self._cluster.coordinator.kill()
        if self._cluster.coordinator.wait() == -signal.SIGKILL:
            for index, worker in enumerate(self._cluster.workers):
                if worker.poll() is not None:
                    self._restart_worker(index, erases_disk=False)
            self._cluster.start_coordinator("--resume")

    def interrupt_coordinator(self) -> None:
        self._cluster.coordinator.send_signal(signal.SIGINT)
        if self._cluster.coordinator.wait() == INTERRUPTED_STATUS:
            for index in range(self._worker_count):
                self._restart_worker(index, erases_disk=False)
            self._cluster.start_coordinator("--resume")

    def inject_fault_and_kill_coordinator(self) -> None:
        # After a rollback to time 0, the fault must still start after the finished steps.
        for index in range(self._bed.random.choice((0, 1, self._worker_count))):
            self._restart_worker(index, erases_disk=True)
        self.is_fault_confirmed = self._cluster.start_injection(INJECTED_FAULT).wait() == 0
        self.kill_coordinator()


def check_batch_run(bed: TestBed, has_relays: bool, fired_counts: Counter[str]) -> Counter[str]:
    """Fires the faults that `fired_counts` lacks, as far as the run lasts. Returns their counts."""
    worker_count = RELAYING_WORKER_COUNT if has_relays else WORKER_COUNT
    routings = ["dragonfly"] if has_relays else ["direct", "grid", "cube"]
    spare_counts = (2, 4) if has_relays else (0, 1)
    is_pipelined = uses_pipelining(bed) and not has_relays
    cluster = Cluster(
        *(bed, draw_scenario(bed), worker_count, "run", "--checkpoint-interval=50ms"),
        f"--worker-timeout={WORKER_TIMEOUT_SECONDS}s",
        f"--routing={'direct' if is_pipelined else bed.random.choice(routings)}",
        "--pipelining=on" if is_pipelined else f"--spares={bed.random.choice(spare_counts)}",
        *(["--use-all-workers"] if has_relays else []),
        f"--recovery={bed.random.choice(('replay', 'survivors', 'replicas', 'rollback'))}",
        has_host_names=has_relays,
    )
    faults = BatchFaults(cluster)
    actions = [faults.kill_worker, faults.erase_two_workers, faults.pause_process]
    actions += [faults.kill_coordinator, faults.inject_fault_and_kill_coordinator]
    actions += [faults.interrupt_coordinator, faults.restore_old_disk]
    actions += [faults.cut_off_worker] if bed.has_filter else []
    actions += [faults.throttle_worker] if has_relays else []
    actions = [action for action in actions if action.__name__ not in fired_counts]
    counts: Counter[str] = Counter()
    for action in bed.random.sample(actions, len(actions)):
        cluster.wait_for_log(CHECKPOINT_PATTERN, bed.count_log_matches("spray", CHECKPOINT_PATTERN))
        time.sleep(bed.random.uniform(0, 0.06))
        if cluster.coordinator.poll() is None:
            bed.log_action(action.__name__)
            action()
            counts[action.__name__] += 1
    wait_until(lambda: cluster.coordinator.poll() is not None, "17: the run did not finish")

    results = bed.directory / "results"
    if faults.is_fault_confirmed and "0.03\n" not in (results / "scenario.toml").read_text():
        raise Violation("18: scenario.toml lacks the injected fault")
    source = "results/scenario.toml" if counts["inject_fault_and_kill_coordinator"] else "job.toml"
    expected_status = bed.start_program(
        "undisturbed", "spray", "run", source, "--output=expected", "--threads=1"
    ).wait()
    if expected_status > 1 or cluster.coordinator.returncode != expected_status:
        raise Violation(f"17: exit status {cluster.coordinator.returncode}, not {expected_status}")
    compare_results(results, bed.directory / "expected")
    counts["missed_faults"] = len(actions) - counts.total()
    counts["pipelined_rounds"] = count_pipelined_rounds(results)
    return counts


def check_batch_process_faults(bed: TestBed, has_relays: bool = False) -> Counter[str]:
    """A run can finish before the last fault, so further runs take the remaining ones."""
    counts: Counter[str] = Counter()
    for _ in range(MAX_RUN_COUNT):
        run_counts = check_batch_run(bed, has_relays, counts)
        missed_count = run_counts.pop("missed_faults")
        counts.update(run_counts, runs=1)
        if missed_count == 0:
            return counts + Counter(
                handovers=bed.count_log_matches("spray", "has handed rank"),
                epochs_with_relays=bed.count_log_matches("spray", r"[1-9]\d* dedicated relays"),
            )
        bed.stop_processes()
        for name in "results", "expected":
            shutil.rmtree(bed.directory / name)
    raise Violation(f"{MAX_RUN_COUNT} runs finished too early for every fault to fire")
