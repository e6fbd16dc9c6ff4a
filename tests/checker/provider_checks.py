"""Faults under the load of libfabric, MPI, NCCL and PyTorch, over UDP and over `spray serve`.

A failed peer stays failed for the life of a libfabric endpoint, so each fault that may cause an
error meets new processes.
"""

import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

import client_checks
from client_checks import LONG_TIMEOUT_MS, WORKER_COUNT, VariableSource
from nccl_load import NcclLoad
from provider_loads import FabricLoad, MpiLoad
from test_bed import Cluster, TestBed, Violation
from torch_load import TorchLoad

Load = FabricLoad | MpiLoad | NcclLoad | TorchLoad
Fault = Callable[[Load], None]

SHORT_TIMEOUT_MS = 1500
UNREACHED_TIMEOUT_MS = 900_000  # Beyond HANG_TIMEOUT_SECONDS.
BRIEF_FAULT_SECONDS = 0.3
LONG_FAULT_SECONDS = 1.5 * SHORT_TIMEOUT_MS / 1000


def run_load(bed: TestBed, load: Load, faults: dict[str, Fault], may_fail: bool) -> Counter[str]:
    try:
        load.wait_for_progress()
        for name in bed.random.sample(sorted(faults), len(faults)):
            bed.log_action(name)
            faults[name](load)
            load.wait_for_progress()
        return load.finish_load(may_fail) + Counter(faults=len(faults))
    finally:
        load.stop_processes()


def pause_process(send_signal: Callable[[int], None], seconds: float) -> None:
    send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(signal.SIGCONT)


def cut_address(bed: TestBed, address: str, seconds: float) -> None:
    bed.set_filter_rules(f"ip {bed.random.choice(('saddr', 'daddr'))} {address} drop")
    time.sleep(seconds)
    bed.set_filter_rules()


def list_client_faults(bed: TestBed, address: str, seconds: float) -> dict[str, Fault]:
    return {
        "pause a client": lambda load: pause_process(load.signal_client, seconds),
        "cut off a client": lambda _: cut_address(bed, address, seconds),
    }


def kill_client(load: Load) -> None:
    load.signal_client(signal.SIGKILL)


def check_udp_faults(load_type: type[Load], bed: TestBed) -> Counter[str]:
    def make_variables(timeout_ms: int) -> VariableSource:
        return client_checks.make_udp_variables(bed, timeout_ms)

    addresses = "{" + make_variables(0)(0)["SPRAY_ADDRESSES"] + "}"
    faults = list_client_faults(bed, addresses, BRIEF_FAULT_SECONDS)
    faults["dead plane"] = lambda _: bed.set_filter_rules("ip daddr 127.1.2.0/24 drop")
    faults["loss"] = lambda _: bed.set_filter_rules(
        "meta l4proto udp numgen random mod 100 < 5 drop"
    )
    counts = run_load(bed, load_type(bed, make_variables(LONG_TIMEOUT_MS)), faults, may_fail=False)

    faults = list_client_faults(bed, addresses, LONG_FAULT_SECONDS)
    faults["kill a client"] = kill_client
    for name, fault in faults.items():
        load = load_type(bed, make_variables(SHORT_TIMEOUT_MS))
        counts += run_load(bed, load, {name: fault}, may_fail=True)
    return counts


def check_ended_ranks(load_type: type[NcclLoad | TorchLoad], bed: TestBed) -> Counter[str]:
    """With 2% loss, the peers of an aborted or a killed rank must fail before the timeout."""
    bed.set_filter_rules("meta l4proto udp numgen random mod 100 < 2 drop")
    counts: Counter[str] = Counter()
    for signal_number in signal.SIGUSR1, signal.SIGKILL:
        bed.log_action(signal_number.name)
        load = load_type(bed, client_checks.make_udp_variables(bed, UNREACHED_TIMEOUT_MS))
        load.wait_for_progress()
        time.sleep(bed.random.uniform(0, 0.2))
        load.signal_client(signal_number)
        load.wait_for_progress()
        if isinstance(load, NcclLoad):
            load.check_other_communicator()
        counts += load.finish_load(may_fail=True) + Counter(faults=1)
    return counts


def list_cluster_faults(cluster: Cluster, seconds: float) -> dict[str, Fault]:
    return {
        **list_client_faults(cluster.bed, cluster.get_host(WORKER_COUNT), seconds),
        "pause a worker": lambda _: pause_process(cluster.workers[0].send_signal, seconds),
        "cut off a worker": lambda _: cut_address(cluster.bed, cluster.get_host(1), seconds),
        "pause the coordinator": lambda _: pause_process(cluster.coordinator.send_signal, seconds),
    }


def replace_worker(cluster: Cluster, index: int, _load: Load) -> None:
    cluster.workers[index].kill()
    cluster.workers[index].wait()
    shutil.rmtree(cluster.bed.directory / f"state{index}", ignore_errors=True)
    cluster.workers[index] = cluster.start_worker(index)


def list_fatal_cluster_faults(cluster: Cluster) -> dict[str, Fault]:
    return {
        **list_cluster_faults(cluster, LONG_FAULT_SECONDS),
        "kill a client": kill_client,
        "replace a worker": partial(replace_worker, cluster, 2),
        "kill the coordinator": lambda _: cluster.coordinator.kill(),
    }


def inject_fault(cluster: Cluster, fault: str, _load: Load) -> None:
    if cluster.start_injection(fault).wait() != 0:
        raise Violation(f"18: spray inject {fault} failed")


def check_serve_faults(load_type: type[Load], bed: TestBed) -> Counter[str]:
    """Successive seeds take the faults that may cause errors in turn."""
    cluster, get_variables = client_checks.start_serve_cluster(bed, LONG_TIMEOUT_MS)
    faults = list_cluster_faults(cluster, BRIEF_FAULT_SECONDS)
    for fault in client_checks.FABRIC_FAULTS:
        faults[fault] = partial(inject_fault, cluster, fault)
    counts = run_load(bed, load_type(bed, get_variables), faults, may_fail=False)

    bed.stop_processes()
    shutil.rmtree(bed.directory / "results")
    cluster, get_variables = client_checks.start_serve_cluster(bed, SHORT_TIMEOUT_MS)
    faults = list_fatal_cluster_faults(cluster)
    name = sorted(faults)[bed.seed % len(faults)]
    return counts + run_load(bed, load_type(bed, get_variables), {name: faults[name]}, True)


def check_rollbacks(bed: TestBed) -> Counter[str]:
    """With six clients, a rollback often fails a connection while its reverse one delivers."""
    cluster, get_variables = client_checks.start_serve_cluster(bed, LONG_TIMEOUT_MS)
    counts: Counter[str] = Counter()
    for index in range(WORKER_COUNT):
        faults: dict[str, Fault] = {"replace a worker": partial(replace_worker, cluster, index)}
        load = FabricLoad(bed, get_variables, len(client_checks.SLOT_NICS))
        counts += run_load(bed, load, faults, may_fail=True)
    return counts
