"""A run on a MachineNetwork, and every kind of failure that it must survive."""

import random
import re
import resource
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from cli_testing import PROGRAM, wait_until
from cluster_testing import SECRET, SprayProcess
from machine_network import MachineNetwork, get_address, match_packets

COORDINATOR = 0  # Every other machine runs a worker.
NEW_EPOCH = r"epoch \d+ starts"
CHECKPOINT = r"checkpoint (\d+) at"


class RunFinished(Exception):
    """The run ended before the event that a failure waits for."""


class MachineCluster:
    """Machine i has the state directory state<i>, and the coordinator writes to out."""

    command = "run"

    def __init__(
        self, network: MachineNetwork, directory: Path, worker_count: int, options: list[str]
    ) -> None:
        self.network = network
        self.directory = directory
        self.workers = range(1, worker_count + 1)
        self.processes: dict[int, SprayProcess] = {}
        self.earlier_log = ""  # Of the coordinators before the current one.
        self._options = [*options, f"--expect-workers={worker_count}"]

    def get_log(self) -> str:
        return self.earlier_log + self.processes[COORDINATOR].log

    def get_state_directory(self, machine: int) -> Path:
        return self.directory / f"state{machine}"

    def start_process(self, machine: int, *options: str) -> None:
        address = f"{get_address(COORDINATOR)}:7000"
        arguments = ["worker", f"--join={address}", f"--state-dir=state{machine}", "--threads=1"]
        if machine == COORDINATOR:
            arguments = [self.command, "job.toml", "--output=out", f"--listen={address}"]
            arguments += self._options
            self.earlier_log = self.get_log() if self.processes else ""
        ignore_file_size_signal = ("env", "--ignore-signal=XFSZ")
        launcher = (*self.network.get_launcher(machine), *ignore_file_size_signal)
        command = [*launcher, PROGRAM, *arguments, *options]
        self.processes[machine] = SprayProcess(command, self.directory, SECRET)

    def kill_processes(self, *machines: int) -> None:
        processes = [self.processes[machine] for machine in machines or self.processes]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait_for_exit()

    def restart_exited_processes(self) -> None:
        for machine, process in self.processes.items():
            if process.process.poll() is not None:
                process.wait_for_exit()
                self.start_process(machine, *(["--resume"] if machine == COORDINATOR else []))

    def list_run_directories(self) -> list[Path]:
        return [self.directory / "out"]

    def read_status(self) -> str:
        return "".join(map(self._read_run_status, self.list_run_directories()))

    def _read_run_status(self, directory: Path) -> str:
        command = [*self.network.get_launcher(COORDINATOR), PROGRAM, "status", str(directory)]
        status = SprayProcess(["sh", "-c", '"$@" >&2', "sh", *command], self.directory, SECRET)
        status.wait_for_exit()
        return status.log

    def list_owners(self) -> list[int]:
        addresses = re.findall(r" owner .* ([\d.]+):\d+, pid", self.read_status())
        return [machine for machine in self.workers if get_address(machine) in addresses]

    def wait_until(self, condition: Callable[[], object]) -> None:
        """Raises RunFinished if the coordinator exits first."""
        coordinator = self.processes[COORDINATOR].process
        wait_until(lambda: bool(condition()) or coordinator.poll() is not None)
        if not condition():
            raise RunFinished

    def wait_for_log(self, pattern: str, offset: int) -> re.Match[str]:
        expression = re.compile(pattern)
        self.wait_until(lambda: expression.search(self.get_log(), offset))
        return next(expression.finditer(self.get_log(), offset))

    def wait_for_checkpoint(self) -> int:
        """Returns the sequence number of the next one."""
        return int(self.wait_for_log(CHECKPOINT, len(self.get_log()))[1])


class Failure:
    """Each public method is one failure. It returns once the coordinator has had to react.

    The caller then heals the network, wakes every process and restarts those that have exited.
    """

    def __init__(self, cluster: MachineCluster, generator: random.Random, timeout: float) -> None:
        self._cluster = cluster
        self._generator = generator
        self._timeout = timeout
        self._set_filter_rules = cluster.network.set_filter_rules
        cluster.wait_for_checkpoint()
        time.sleep(generator.uniform(0, 0.2))
        self._log_offset = len(cluster.get_log())
        self._owners = cluster.list_owners()
        if len(self._owners) < 2:
            raise RunFinished
        self._owner, self._second_owner = generator.sample(self._owners, 2)
        self._peers = [machine for machine in cluster.workers if machine != self._owner]

    def _wait_for_log(self, *patterns: str) -> None:
        for pattern in patterns:
            self._log_offset = self._cluster.wait_for_log(pattern, self._log_offset).end()

    def _wait_for_takeover(self, machine: int) -> None:
        self._wait_for_log(rf"\({get_address(machine)}:.* is (lost|quarantined)", NEW_EPOCH)

    def _isolate_machines(self, *machines: int) -> None:
        others = set(self._cluster.processes) - set(machines)
        self._set_filter_rules(
            f"{match_packets(machines, others)} drop", f"{match_packets(others, machines)} drop"
        )

    def _limit_file_size(self, machine: int, size: int) -> None:
        process_id = self._cluster.processes[machine].process.pid
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def _resume_after_power_loss(self, change_disk: Callable[[Path], object]) -> None:
        """The whole cluster stops, so that the changed disk is one that the run restores from."""
        self._cluster.kill_processes()
        change_disk(self._cluster.get_state_directory(self._owner))
        self._cluster.restart_exited_processes()
        self._wait_for_log(NEW_EPOCH)

    def kill_owner(self) -> None:
        self._cluster.kill_processes(self._owner)
        self._wait_for_takeover(self._owner)

    def pause_owner(self) -> None:
        self._cluster.processes[self._owner].send_signal(signal.SIGSTOP)
        self._wait_for_takeover(self._owner)

    def destroy_machine(self) -> None:
        self._isolate_machines(self._owner)
        self._cluster.kill_processes(self._owner)
        shutil.rmtree(self._cluster.get_state_directory(self._owner))
        self._wait_for_takeover(self._owner)

    def partition_network(self) -> None:
        self._isolate_machines(self._owner, *self._generator.sample(self._peers, 3))
        self._wait_for_takeover(self._owner)

    def drop_outbound_packets(self) -> None:
        self._set_filter_rules(f"{match_packets([self._owner], self._cluster.processes)} drop")
        self._wait_for_takeover(self._owner)

    def drop_inbound_packets(self) -> None:
        self._set_filter_rules(f"{match_packets(self._cluster.processes, [self._owner])} drop")
        self._wait_for_takeover(self._owner)

    def cut_owner_from_peers(self) -> None:
        self._set_filter_rules(f"{match_packets([self._owner], self._peers)} drop")
        self._wait_for_takeover(self._owner)

    def refuse_connections_in_recovery(self) -> None:
        """The workers that restore the lost leaves cannot reach the holders of their images."""
        workers = self._cluster.workers
        self._set_filter_rules(
            f"{match_packets(workers, workers)} tcp flags syn reject with tcp reset"
        )
        self.kill_owner()
        time.sleep(self._timeout / 2)

    def stall_links(self) -> None:
        """Shorter than a timeout: copies take detours, and their originals arrive late."""
        for _ in range(5):
            links = [self._generator.sample(self._owners, 2) for _ in range(4 * len(self._owners))]
            self._set_filter_rules(*(f"{match_packets([a], [b])} drop" for a, b in links))
            time.sleep(self._timeout / 8)
            self._set_filter_rules()
            self._cluster.wait_for_checkpoint()

    def kill_second_owner_in_recovery(self) -> None:
        self._cluster.processes[self._second_owner].send_signal(signal.SIGSTOP)
        self.kill_owner()
        self._cluster.kill_processes(self._second_owner)
        self._wait_for_log(NEW_EPOCH)

    def kill_owner_in_checkpoint(self) -> None:
        """Rounds continue on the open links, while the copies wait for new connections."""
        workers = self._cluster.workers
        self._set_filter_rules(f"{match_packets(workers, workers)} tcp flags syn drop")
        directory = self._cluster.get_state_directory(self._owner)

        def has_uncommitted_image() -> bool:
            sequences = [int(path.name.split("-")[1], 16) for path in directory.glob("*.leaf")]
            return max(sequences, default=0) > int(
                re.findall(CHECKPOINT, self._cluster.get_log())[-1]
            )

        self._cluster.wait_until(has_uncommitted_image)
        self._cluster.kill_processes(self._owner)
        self._set_filter_rules()
        self._wait_for_takeover(self._owner)

    def fill_owner_disk(self) -> None:
        process = self._cluster.processes[self._owner]
        offset = len(process.log)
        self._limit_file_size(self._owner, 0)
        self._cluster.wait_until(lambda: "cannot write a checkpoint" in process.log[offset:])
        self._cluster.wait_for_checkpoint()
        self.kill_owner()

    def return_with_empty_disk(self) -> None:
        self._resume_after_power_loss(shutil.rmtree)

    def return_with_stale_disk(self) -> None:
        images = {}
        for path in self._cluster.get_state_directory(self._owner).glob("*.leaf"):
            try:
                images[path] = path.read_bytes()
            except FileNotFoundError:
                pass  # A newer checkpoint has replaced it.

        def restore_images(directory: Path) -> None:
            for path in directory.iterdir():
                path.unlink()
            for path, contents in images.items():
                path.write_bytes(contents)

        for _ in range(2):
            self._cluster.wait_for_checkpoint()
        self._resume_after_power_loss(restore_images)

    def return_with_corrupt_disk(self) -> None:
        def corrupt_images(directory: Path) -> None:
            for path in directory.glob("*.leaf"):
                contents = bytearray(path.read_bytes())
                contents[self._generator.randrange(len(contents))] ^= 1
                path.write_bytes(contents)

        self._resume_after_power_loss(corrupt_images)

    def kill_coordinator(self) -> None:
        self._cluster.kill_processes(COORDINATOR)
        self._cluster.restart_exited_processes()
        self._wait_for_log(NEW_EPOCH)

    def cut_off_coordinator(self) -> None:
        self._isolate_machines(COORDINATOR)
        self._wait_for_log("is lost")

    def fill_coordinator_disk(self) -> None:
        self._limit_file_size(COORDINATOR, 0)
        if self._cluster.processes[COORDINATOR].wait_for_exit() != 3:
            raise RunFinished
        self._cluster.kill_processes()
        self._cluster.restart_exited_processes()
        self._wait_for_log("File too large", NEW_EPOCH)


FAILURE_NAMES = [name for name in vars(Failure) if not name.startswith("_")]
