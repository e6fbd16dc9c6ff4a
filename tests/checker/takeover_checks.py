"""Two coordinators' machines and their workers fail, while a client injects faults through both.

Every coordinator that finishes must have the confirmed faults, and an undisturbed run's files.
"""

import contextlib
import shutil
import signal
import subprocess
import time
import tomllib
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from batch_checks import (
    CHECKPOINT_PATTERN,
    compare_results,
    count_pipelined_rounds,
    draw_scenario,
    uses_pipelining,
)
from test_bed import EPOCH_PATTERN, TestBed, Violation, wait_until
from virtual_machines import Machine

PORT = 7000
WORKER_TIMEOUT_SECONDS = 0.5
ACTION_COUNT = 8
PARTITION_PHASE_COUNT = 30
MAX_INJECTION_COUNT = 40
RETRY_STATUS = 3
COMMAND_OPTIONS = {
    "run": ["--set=job.steps=400"],
    "sweep": ["--set=job.steps=400", "--seeds=1-3"],
    "forecast": ["--duration=100ms", "--samples=800", "--set=output.writes=1.0"],
}
TABLE_NAMES: dict[str, tuple[str, ...]] = {"run": (), "sweep": ("sweep.csv",), "forecast": ("forecast.json", "lost_time.csv")}
REFUSAL_TEXT = "not injected"


@dataclass
class Injection:
    probability: float  # Identifies the fault.
    machine_index: int
    process: subprocess.Popen[bytes]
    log_path: Path


class TakeoverCluster:
    """Machines 0 and 1 coordinate, and may also have a worker."""

    def __init__(
        self,
        bed: TestBed,
        arguments: list[str],
        draws_recovery: bool = True,
        worker_count: int | None = None,
        max_injection_count: int = MAX_INJECTION_COUNT,
    ) -> None:
        choose = bed.random.choice
        self.bed = bed
        self.worker_count = worker_count or choose((2, 3, 3, 4, 5))
        self._max_injection_count = max_injection_count
        first_index = choose((2, 2, 1, 0)) if self.worker_count > 2 else 2
        self.machines = [Machine(bed, index) for index in range(first_index + self.worker_count)]
        self.worker_machines = self.machines[first_index:]
        self._zone_count = choose((0, 2, 3))
        self._arguments = [
            *(*arguments, "--resume", f"--listen=0.0.0.0:{PORT}", "--join-timeout=30s"),
            f"--expect-workers={self.worker_count}",
            f"--worker-timeout={WORKER_TIMEOUT_SECONDS}s",
            f"--checkpoint-interval={choose((50, 200))}ms",
            *(["--pipelining=on"] if uses_pipelining(bed) else []),
        ]
        if draws_recovery:
            self._arguments += [
                f"--recovery={choose(('replay', 'survivors', 'replicas', 'rollback'))}",
                *(["--spares=1"] if bed.random.random() < 0.3 else []),
            ]
        bed.log_action(f"{self._arguments}, workers from {first_index}, {self._zone_count} zones")
        self.workers = {machine: self.start_worker(machine) for machine in self.worker_machines}
        self.coordinators: dict[int, subprocess.Popen[bytes]] = {}
        self.active_index = 0
        self.finished_indices: set[int] = set()
        self.injections: list[Injection] = []
        # After an injection the default recovery rolls back too.
        self._injects_faults = arguments[0] == "run" and draws_recovery
        # A forecast's runs are too short for a checkpoint.
        self._progress_pattern = EPOCH_PATTERN if arguments[0] == "forecast" else CHECKPOINT_PATTERN
        self.counts: Counter[str] = Counter()
        self.start_coordinator(0)

    def start_worker(self, machine: Machine) -> subprocess.Popen[bytes]:
        addresses = ",".join(f"{peer.address}:{PORT}" for peer in self.machines[:2])
        index = self.machines.index(machine)
        return machine.start_spray(
            *(f"worker{index}", "worker", f"--join={addresses}", "--threads=1"),
            f"--state-dir={machine.name}/state",
            *([f"--zone=zone{index % self._zone_count}"] if self._zone_count else []),
        )

    def start_coordinator(self, index: int) -> None:
        self.bed.log_action(f"coordinator {index} starts")
        self.active_index = index
        self.coordinators[index] = self.machines[index].start_spray(
            f"coordinator{index}", *self._arguments, f"--output=machine{index}/results"
        )

    def supervise_processes(self) -> None:
        """Restarts the workers, and the latest coordinator if no other is left."""
        for index, process in list(self.coordinators.items()):
            if (status := process.poll()) is None:
                continue
            self.bed.log_action(f"coordinator {index} has status {status}")
            del self.coordinators[index]
            if status in (0, 1):
                self.finished_indices.add(index)
            elif status > 0 and status != RETRY_STATUS:
                raise Violation(f"17: coordinator {index} exited with status {status}")
        if self.finished_indices:
            return
        if not self.coordinators:
            self.start_coordinator(self.active_index)
        for machine, process in self.workers.items():
            if process.poll() not in (None, 0):
                self.workers[machine] = self.start_worker(machine)

    def inject_fault(self) -> None:
        number = len(self.injections)
        if not self._injects_faults or not self.coordinators or number == self._max_injection_count:
            return
        index = self.bed.random.choice(list(self.coordinators))
        probability = (2001 + number) / 100000
        self.bed.log_action(f"inject{number} through coordinator {index}: {probability}")
        process = self.machines[index].start_spray(
            *(f"inject{number}", "inject", f"127.0.0.1:{PORT}", "target=spine", "kind=drop"),
            *(f"probability={probability}", "duration=300us"),
        )
        log_path = self.bed.directory / f"inject{number}.log"
        self.injections.append(Injection(probability, index, process, log_path))

    def run_load(self, max_timeout_count: float) -> None:
        """Injects faults for a random time, of up to that many worker timeouts."""
        duration = WORKER_TIMEOUT_SECONDS * self.bed.random.uniform(0, max_timeout_count)
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline and not self.finished_indices:
            if self.bed.random.random() < 0.04:
                self.inject_fault()
            time.sleep(0.02)
            self.supervise_processes()

    def count_progress_events(self) -> int:
        names = [path.stem for path in self.bed.directory.glob("coordinator*.log")]
        return sum(self.bed.count_log_matches(name, self._progress_pattern) for name in names)

    def wait_for_progress(self, count: float) -> None:
        """Also returns once a coordinator has finished."""
        expected_count = self.count_progress_events() + count

        def has_progressed() -> bool:
            self.supervise_processes()
            return bool(self.finished_indices) or self.count_progress_events() >= expected_count

        wait_until(has_progressed, "17: the run made no progress", interval=0.02)


class TakeoverFaults:
    """Each public method is one fault. It loses at most one worker's disk."""

    def __init__(self, cluster: TakeoverCluster) -> None:
        self._cluster = cluster
        self._random = cluster.bed.random

    def _get_coordinator_index(self) -> int:
        return self._random.choice(list(self._cluster.coordinators))

    def _start_successor(self, index: int) -> None:
        if 1 - index not in self._cluster.coordinators and not self._cluster.finished_indices:
            self._cluster.start_coordinator(1 - index)

    def _kill_coordinator(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        """A coordinator that finishes before the signal is left for the supervisor."""
        process = self._cluster.coordinators[index]
        process.send_signal(signal_number)
        if process.wait() not in (0, 1):
            del self._cluster.coordinators[index]
        else:
            self._cluster.finished_indices.add(index)

    def _kill_worker(self, machine: Machine) -> None:
        self._cluster.workers[machine].kill()
        self._cluster.workers[machine].wait()

    def _replace_disk(self, directory: Path) -> None:
        """Exchanges `directory` with its contents at the last call, which at first are empty."""
        backup, temporary = directory.with_suffix(".old"), directory.with_suffix(".new")
        with contextlib.suppress(FileNotFoundError):
            directory.rename(temporary)
        with contextlib.suppress(FileNotFoundError):
            backup.rename(directory)
        with contextlib.suppress(FileNotFoundError):
            temporary.rename(backup)

    def replace_worker_disk(self) -> None:
        machine = self._random.choice(self._cluster.worker_machines)
        self._kill_worker(machine)
        self._replace_disk(machine.directory / "state")

    def pause_workers(self) -> None:
        count = self._random.randint(1, self._cluster.worker_count)
        processes = self._random.sample(list(self._cluster.workers.values()), count)
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        self._cluster.run_load(5)
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def destroy_coordinator(self) -> None:
        index = self._get_coordinator_index()
        self._kill_coordinator(index)
        if self._cluster.finished_indices:
            return
        machine = self._cluster.machines[index]
        if machine in self._cluster.workers:
            self._kill_worker(machine)
        elif self._cluster.worker_count > 2 and self._random.random() < 0.5:
            self.replace_worker_disk()
        for name in "results", "state":
            shutil.rmtree(machine.directory / name, ignore_errors=True)
        self._start_successor(index)

    def replace_coordinator_disk(self) -> None:
        index = self._get_coordinator_index()
        self._kill_coordinator(index, self._random.choice((signal.SIGKILL, signal.SIGTERM)))
        if not self._cluster.finished_indices:
            self._replace_disk(self._cluster.machines[index].directory / "results")

    def cut_power(self) -> None:
        for index in list(self._cluster.coordinators):
            self._kill_coordinator(index)
        for machine in self._cluster.worker_machines:
            self._kill_worker(machine)
        self._cluster.active_index = self._random.randrange(2)

    def pause_coordinator(self) -> None:
        index = self._get_coordinator_index()
        process = self._cluster.coordinators[index]
        process.send_signal(signal.SIGSTOP)
        self._start_successor(index)
        self._cluster.run_load(8)
        process.send_signal(signal.SIGCONT)

    def partition_machines(self) -> None:
        """The coordinators' machines are on different sides, and both have a live coordinator."""
        machines = self._cluster.machines
        side = [machines[0], *(peer for peer in machines[2:] if self._random.random() < 0.5)]
        sides = self._random.sample([side, [peer for peer in machines if peer not in side]], 2)
        directions = [sides, sides[::-1]][: self._random.choice((1, 2, 2))]
        for receivers, senders in directions:
            self._cluster.bed.log_action(f"{[peer.name for peer in receivers]} hear only each other")
            for machine in receivers:
                machine.drop_packets_from(senders)
        self._start_successor(self._get_coordinator_index())
        self._cluster.run_load(12)
        for machine in machines:
            machine.drop_packets_from([])


def run_faults(cluster: TakeoverCluster, fault_names: tuple[str, ...]) -> None:
    """Draws ACTION_COUNT faults if `fault_names` is empty."""
    faults = TakeoverFaults(cluster)
    names = [name for name in vars(TakeoverFaults) if not name.startswith("_")]
    for name in fault_names or cluster.bed.random.choices(names, k=ACTION_COUNT):
        cluster.wait_for_progress(2)
        cluster.inject_fault()
        cluster.run_load(0.3)
        if cluster.finished_indices:
            break
        cluster.bed.log_action(name)
        getattr(faults, name)()
        cluster.counts[name] += 1
        cluster.run_load(1)
    cluster.wait_for_progress(float("inf"))


def check_injections(cluster: TakeoverCluster, index: int, results: Path) -> None:
    faults = tomllib.loads((results / "scenario.toml").read_text())["fault"]
    fault_counts = Counter(fault.get("probability") for fault in faults)
    finish_time = (results / "summary.json").stat().st_mtime
    for injection in cluster.injections:
        count = fault_counts[injection.probability]
        is_confirmed = injection.process.poll() == 0
        is_refused = REFUSAL_TEXT in injection.log_path.read_text()
        is_hidden = finish_time < injection.log_path.stat().st_mtime
        if is_confirmed and count == 0 and is_hidden and injection.machine_index != index:
            cluster.counts["faults_of_other_side"] += 1
            continue
        if not is_confirmed <= count <= (not is_refused):
            name = injection.log_path.stem
            raise Violation(f"18: machine {index} has {count} copies of the fault of {name}")
        outcome = "confirmed" if is_confirmed else "refused" if is_refused else "unconfirmed"
        cluster.counts[f"{outcome}_injections"] += 1


def check_results(cluster: TakeoverCluster, command: list[str]) -> Counter[str]:
    bed, command_name = cluster.bed, command[0]
    for index in cluster.finished_indices:
        results = cluster.machines[index].directory / "results"
        expected = bed.directory / f"expected{index}"
        if command_name == "run":
            check_injections(cluster, index, results)
            cluster.counts["pipelined_rounds"] += count_pipelined_rounds(results)
            command = ["run", str(results / "scenario.toml")]
        bed.start_program("expected", "spray", *command, f"--output={expected}", "--threads=1").wait()
        for path in [*expected.glob("summary.json"), *expected.glob("run-*/summary.json")]:
            compare_results(results / path.parent.relative_to(expected), path.parent)
            cluster.counts["equal_runs"] += 1
        for name in TABLE_NAMES[command_name]:
            if (results / name).read_bytes() != (expected / name).read_bytes():
                raise Violation(f"5: {name} differs from that of an undisturbed {command_name}")
    return cluster.counts


def check_takeover_faults(
    command_name: str, bed: TestBed, fault_names: tuple[str, ...] = ()
) -> Counter[str]:
    (bed.directory / "job.toml").write_text(draw_scenario(bed))
    command = [command_name, "job.toml", *COMMAND_OPTIONS[command_name]]
    cluster = TakeoverCluster(bed, command)
    run_faults(cluster, fault_names)
    return check_results(cluster, command)


def check_overlapping_faults(bed: TestBed, draws_recovery: bool = True) -> Counter[str]:
    """Each failure of a worker or of a link between two can hit the previous one's recovery."""
    (bed.directory / "job.toml").write_text(draw_scenario(bed))
    cluster = TakeoverCluster(bed, ["run", "job.toml", *COMMAND_OPTIONS["run"]], draws_recovery)
    faults = TakeoverFaults(cluster)
    for _ in range(ACTION_COUNT):
        cluster.wait_for_progress(1)
        for _ in range(bed.random.randint(1, 3)):
            first, second = bed.random.sample(cluster.worker_machines, 2)
            name = bed.random.choice(("kill", "kill", "replace_disk", "pause", "cut_link", "inject"))
            if cluster.finished_indices:
                break
            bed.log_action(f"{name} {first.name}")
            cluster.counts[name] += 1
            if name == "kill":
                cluster.workers[first].kill()
            elif name == "replace_disk":
                faults.replace_worker_disk()
            elif name == "pause":
                faults.pause_workers()
            elif name == "cut_link":
                first.drop_packets_from([second])
                cluster.run_load(4)
                first.drop_packets_from([])
            else:
                cluster.inject_fault()
            cluster.run_load(bed.random.choice((0.05, 0.3, 2)))
    cluster.wait_for_progress(float("inf"))
    replay_count = bed.count_log_matches("coordinator0", "the owners keep")
    return check_results(cluster, ["run"]) + Counter(replays_by_survivors=replay_count)


def check_lasting_partition(bed: TestBed) -> Counter[str]:
    """Both sides have a coordinator, and the partition outlasts the run. A minority of the workers
    must not finish, and neither side may ever confirm a fault that a finished run lacks."""
    (bed.directory / "job.toml").write_text(draw_scenario(bed))
    cluster = TakeoverCluster(bed, ["run", "job.toml", "--set=job.steps=60"])
    cluster.wait_for_progress(2)
    cluster.inject_fault()
    cluster.run_load(1)
    machines = cluster.machines
    workers = [machine for machine in cluster.worker_machines if machine not in machines[:2]]
    count = bed.random.choice((len(workers) // 2, bed.random.randint(0, len(workers))))
    side = [machines[0], *bed.random.sample(workers, count)]
    bed.log_action(f"{[machine.name for machine in side]} are cut off")
    for machine in machines:
        machine.drop_packets_from(peer for peer in machines if (peer in side) != (machine in side))
    cluster.start_coordinator(1)
    for _ in range(PARTITION_PHASE_COUNT):
        cluster.run_load(3)
        if not cluster.finished_indices and bed.random.random() < 0.05:
            bed.log_action("a worker restarts")
            bed.random.choice(list(cluster.workers.values())).kill()
    if not cluster.finished_indices:
        bed.log_action("the partition heals")
        cluster.counts["healed_partitions"] += 1
        for machine in machines:
            machine.drop_packets_from([])
        cluster.wait_for_progress(float("inf"))
        return check_results(cluster, ["run"])
    cluster.inject_fault()
    time.sleep(8 * WORKER_TIMEOUT_SECONDS)
    cluster.supervise_processes()
    counts = check_results(cluster, ["run"])
    if counts["faults_of_other_side"]:
        raise Violation("18: one side has confirmed a fault after the other had finished")
    side_size = sum(machine in side for machine in cluster.worker_machines)
    for index in cluster.finished_indices:
        if 2 * (side_size, cluster.worker_count - side_size)[index] < cluster.worker_count:
            raise Violation(f"18: coordinator {index} has finished with a minority of the workers")
    return counts + Counter(f"finished_by_coordinator_{index}" for index in cluster.finished_indices)
