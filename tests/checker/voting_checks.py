"""Consecutive jobs with one directory name and the same state directories, each with two supervised
coordinators, on old, empty, full and hung disks, beside a neighbor and a copy.

No run may finish without a confirmed fault or with a foreign one, and no two may differ.
"""

import json
import resource
import shutil
import signal
import subprocess
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from batch_checks import compare_results, draw_scenario
from takeover_checks import PORT, TakeoverCluster, TakeoverFaults
from test_bed import TestBed, Violation, wait_until
from virtual_machines import Machine

COMMAND = ["run", "job.toml", "--set=job.steps=100"]
JOB_COUNT = 2
ACTION_COUNT = 4


def read_run_id(directory: Path) -> str | None:
    path = directory / ".spray-run"
    return str(json.loads(path.read_text())["run_id"]) if path.exists() else None


def list_injected_probabilities(directory: Path) -> set[float]:
    faults = tomllib.loads((directory / "scenario.toml").read_text())["fault"]
    count = json.loads((directory / "summary.json").read_text())["run"].get("injected_faults", 0)
    return {fault["probability"] for fault in faults[len(faults) - count :]}


class SupervisedCluster(TakeoverCluster):
    """Once `has_standby` is set, both coordinators restart until one has finished."""

    has_standby = False
    first_injection_index = 0  # Of the current job.

    def supervise_processes(self) -> None:
        super().supervise_processes()
        for index in {0, 1} - set(self.coordinators):
            if self.has_standby and not self.finished_indices:
                self.start_coordinator(index)

    def get_results(self, index: int) -> Path:
        return self.machines[index].directory / "results"

    def wait_for_event(self, has_happened: Callable[[], object], description: str) -> None:
        def poll_event() -> bool:
            self.supervise_processes()
            return bool(self.finished_indices or has_happened())

        wait_until(poll_event, f"17: {description}", interval=0.02)

    def confirm_fault(self) -> None:
        """Repeats an injection until one succeeds, which shows that a coordinator has a majority."""
        first_index = len(self.injections)

        def try_injection() -> bool:
            statuses = [injection.process.poll() for injection in self.injections[first_index:]]
            if 0 not in statuses and statuses.count(None) < 2:
                self.inject_fault()
                time.sleep(0.1)
            return 0 in statuses

        self.wait_for_event(try_injection, "no fault was confirmed")

    def wait_for_all_voters(self) -> None:
        """The next fault then costs no more than a minority of them."""

        def has_all_workers(index: int) -> bool:
            self.machines[index].start_spray("status", "status", f"127.0.0.1:{PORT}").wait()
            path = self.bed.directory / "status.log"
            status = path.read_text()
            path.unlink()
            return "state: running" in status and f"workers: {self.worker_count}" in status

        self.wait_for_event(
            lambda: any(map(has_all_workers, self.coordinators)), "the workers did not return"
        )
        self.confirm_fault()

    def stop_all_processes(self) -> None:
        for process in [*self.coordinators.values(), *self.workers.values()]:
            process.kill()
            process.wait()
        self.supervise_processes()

    def restart_workers(self) -> None:
        for machine, process in self.workers.items():
            if process.poll() is not None:
                self.workers[machine] = self.start_worker(machine)


class VotingFaults(TakeoverFaults):
    """Each public method is one fault."""

    def __init__(self, cluster: SupervisedCluster) -> None:
        super().__init__(cluster)
        self._supervised_cluster = cluster

    def _draw_worker(self) -> Machine:
        return self._random.choice(self._cluster.worker_machines)

    def _copy_directory(self, source: Path, target: Path) -> None:
        """Files may vanish during the copy, as during a backup."""
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], capture_output=True)

    def _run_side_job(self, name: str, output: Path, *options: str) -> None:
        """Its workers share the state directories, and have another --join."""
        cluster = self._cluster
        head = cluster.machines[0]
        workers = [
            machine.start_spray(
                *(f"{name}-worker", "worker", f"--join={head.address}:{PORT + 1}", "--threads=1"),
                f"--state-dir={machine.name}/state",
            )
            for machine in cluster.worker_machines
        ]
        coordinator = head.start_spray(
            *(name, *COMMAND, f"--output={output}", f"--listen=0.0.0.0:{PORT + 1}", *options),
            f"--expect-workers={cluster.worker_count}",
        )
        if coordinator.wait() not in (0, 1):
            raise Violation(f"17: the {name} exited with status {coordinator.returncode}")
        for worker in workers:
            worker.wait()

    def _pause_job(self, run_meanwhile: Callable[[], None]) -> None:
        processes = [*self._cluster.coordinators.values(), *self._cluster.workers.values()]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        run_meanwhile()
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def restore_worker_backup(self) -> None:
        machine = self._draw_worker()
        state, backup = machine.directory / "state", machine.directory / "backup"
        self._copy_directory(state, backup)
        self._supervised_cluster.confirm_fault()
        self._kill_worker(machine)
        self._copy_directory(backup, state)

    def restore_coordinator_backup(self) -> None:
        index = self._get_coordinator_index()
        results = self._supervised_cluster.get_results(index)
        process = self._cluster.coordinators[index]
        process.send_signal(signal.SIGSTOP)
        self._copy_directory(results, results.with_name("results-backup"))
        process.send_signal(signal.SIGCONT)
        self._supervised_cluster.confirm_fault()
        if index in self._cluster.coordinators:
            self._kill_coordinator(index)
        if not self._cluster.finished_indices:
            self._copy_directory(results.with_name("results-backup"), results)

    def fill_worker_disk(self) -> None:
        machine = self._draw_worker()
        if self._cluster.workers[machine].poll() is None:
            resource.prlimit(self._cluster.workers[machine].pid, resource.RLIMIT_FSIZE, (0, 0))
        self._supervised_cluster.confirm_fault()
        self._kill_worker(machine)

    def hang_worker_disk(self) -> None:
        machine = self._draw_worker()
        tracer = self._cluster.bed.start_program(
            *("strace", str(shutil.which("strace")), "-f", "-o", "/dev/null", "-e", "trace=fsync"),
            *("-e", "inject=fsync:delay_enter=1000s", "-p", str(self._cluster.workers[machine].pid)),
        )
        self._supervised_cluster.confirm_fault()
        self._cluster.workers[machine].kill()
        tracer.kill()
        self._kill_worker(machine)

    def run_neighbor(self) -> None:
        """It has the same scenario and directory name, and must get no fault."""
        cluster = self._cluster
        output = cluster.bed.directory / f"neighbor{len(cluster.bed.processes)}/results"
        self._supervised_cluster.confirm_fault()
        if not cluster.finished_indices:
            self._pause_job(lambda: self._run_side_job("neighbor", output, "--resume"))
            if probabilities := list_injected_probabilities(output):
                raise Violation(f"18: the neighbor has the foreign faults {probabilities}")

    def finish_copy(self) -> None:
        name = self._random.choice(("results", "variant"))
        output = self._cluster.bed.directory / f"copy{len(self._cluster.bed.processes)}" / name
        output.parent.mkdir()
        self._supervised_cluster.confirm_fault()
        if self._cluster.finished_indices:
            return

        def copy_and_finish() -> None:
            results = self._supervised_cluster.get_results(self._get_coordinator_index())
            if (results / "scenario.toml").exists():
                self._copy_directory(results, output)
                self._run_side_job("copy", output, "--resume")

        self._pause_job(copy_and_finish)


def split_machines(cluster: SupervisedCluster, side: list[Machine]) -> None:
    cluster.bed.log_action(f"{[machine.name for machine in side]} are cut off")
    for machine in cluster.machines:
        machine.drop_packets_from(
            peer for peer in cluster.machines if (peer in side) != (machine in side)
        )


def finish_other_coordinator(cluster: SupervisedCluster) -> None:
    """If its directory has the finished run, it gets all workers, and must finish too."""
    split_machines(cluster, [])
    cluster.stop_all_processes()
    other_index = 1 - min(cluster.finished_indices)
    run_ids = [read_run_id(cluster.get_results(index)) for index in (0, 1)]
    if other_index in cluster.finished_indices or run_ids[0] != run_ids[1]:
        return

    def has_finished() -> bool:
        cluster.supervise_processes()
        if other_index not in cluster.finished_indices | set(cluster.coordinators):
            cluster.start_coordinator(other_index)
        cluster.restart_workers()
        return other_index in cluster.finished_indices

    wait_until(has_finished, "17: the second coordinator did not finish", interval=0.05)
    cluster.stop_all_processes()


def check_finished_job(cluster: SupervisedCluster) -> None:
    injections = cluster.injections[cluster.first_injection_index :]
    confirmed = {entry.probability for entry in injections if entry.process.wait() == 0}
    directories = [cluster.get_results(index) for index in cluster.finished_indices]
    for directory in directories:
        probabilities = list_injected_probabilities(directory)
        if missing := confirmed - probabilities:
            raise Violation(f"18: {directory} lacks the confirmed faults {missing}")
        if foreign := probabilities - {entry.probability for entry in injections}:
            raise Violation(f"18: {directory} has the foreign faults {foreign}")
    expected = cluster.bed.directory / "expected"
    arguments = (str(directories[0] / "scenario.toml"), f"--output={expected}", "--overwrite")
    cluster.bed.start_program("expected", "spray", "run", *arguments, "--threads=1").wait()
    for directory in directories:
        compare_results(directory, expected)
    cluster.counts.update(
        jobs=1, confirmed_faults=len(confirmed), second_finishers=len(directories) - 1
    )


def start_next_job(cluster: SupervisedCluster) -> None:
    for index in 0, 1:
        for name in "results", "results.old":
            shutil.rmtree(cluster.machines[index].directory / name, ignore_errors=True)
    cluster.finished_indices.clear()
    cluster.first_injection_index = len(cluster.injections)
    cluster.has_standby = False
    cluster.supervise_processes()
    cluster.restart_workers()


def start_cluster(bed: TestBed, *options: str, worker_count: int | None = None) -> SupervisedCluster:
    (bed.directory / "job.toml").write_text(draw_scenario(bed))
    return SupervisedCluster(
        bed, [*COMMAND, *options], worker_count=worker_count, max_injection_count=10000
    )


def check_voting(bed: TestBed, action_count: int = ACTION_COUNT) -> Counter[str]:
    cluster = start_cluster(bed)
    faults = VotingFaults(cluster)
    names = [name for name in dir(VotingFaults) if not name.startswith("_")]
    for job_index in range(JOB_COUNT):
        if job_index != 0:
            start_next_job(cluster)
        for name in bed.random.choices(names, k=action_count):
            cluster.wait_for_all_voters()
            if cluster.finished_indices:
                break
            bed.log_action(name)
            getattr(faults, name)()
            cluster.counts[name] += 1
            cluster.has_standby = True
            cluster.run_load(1)
        cluster.wait_for_event(lambda: False, "the run did not finish")
        finish_other_coordinator(cluster)
        check_finished_job(cluster)
    return cluster.counts


def check_planted_defect(bed: TestBed) -> Counter[str]:
    """Both coordinators claim to be the only one, which turns the majority for finishing off. The
    check must report the one that finishes on a minority."""
    cluster = start_cluster(bed, "--single-coordinator", worker_count=5)
    cluster.confirm_fault()
    predecessor = cluster.coordinators.pop(0)
    predecessor.send_signal(signal.SIGSTOP)
    split_machines(cluster, [cluster.machines[0], cluster.machines[-1]])
    cluster.start_coordinator(1)
    cluster.confirm_fault()
    predecessor.send_signal(signal.SIGCONT)
    if predecessor.wait() in (0, 1):
        cluster.finished_indices.add(0)
    try:
        check_finished_job(cluster)
    except Violation as violation:
        if "lacks the confirmed faults" in str(violation):
            return Counter(caught_defects=1)
        raise
    raise Violation("the check has missed the planted defect")
