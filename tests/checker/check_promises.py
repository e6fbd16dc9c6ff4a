"""Checks the promises of tests/README.md from outside, while networks and processes fail."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import batch_checks
import client_checks
import doctored_records
import late_packet_check
import machine_checks
import provider_checks
import takeover_checks
import voting_checks
from nccl_load import NcclLoad
from provider_loads import FabricLoad, MpiLoad
from stream_generator import BURST_SHAPE
from test_bed import TestBed, Violation
from torch_load import PYTHON_VARIABLE, TorchLoad

CHECKS: dict[str, Callable[[TestBed], Counter[str]]] = {
    "doctored_records": doctored_records.check_doctored_records,
    "udp_network_faults": client_checks.check_udp_network_faults,
    "udp_late_packets": late_packet_check.check_udp_late_packets,
    "udp_process_faults": client_checks.check_udp_process_faults,
    "udp_burst_network_faults": partial(client_checks.check_udp_network_faults, shape=BURST_SHAPE),
    "udp_burst_process_faults": partial(client_checks.check_udp_process_faults, shape=BURST_SHAPE),
    "serve_burst_faults": partial(client_checks.check_serve_fabric_faults, shape=BURST_SHAPE),
    "serve_fabric_faults": client_checks.check_serve_fabric_faults,
    "serve_host_faults": client_checks.check_serve_host_faults,
    "serve_process_faults": client_checks.check_serve_process_faults,
    "batch_process_faults": batch_checks.check_batch_process_faults,
    "batch_relay_faults": partial(batch_checks.check_batch_process_faults, has_relays=True),
    "takeover_run": partial(takeover_checks.check_takeover_faults, "run"),
    "takeover_short": partial(
        takeover_checks.check_takeover_faults,
        "run",
        fault_names=("destroy_coordinator", "partition_machines", "pause_coordinator"),
    ),
    "takeover_sweep": partial(takeover_checks.check_takeover_faults, "sweep"),
    "takeover_forecast": partial(takeover_checks.check_takeover_faults, "forecast"),
    "takeover_workers": takeover_checks.check_overlapping_faults,
    "takeover_survivors": partial(takeover_checks.check_overlapping_faults, draws_recovery=False),
    "takeover_quorums": takeover_checks.check_lasting_partition,
    "takeover_voting": voting_checks.check_voting,
    "takeover_voting_short": partial(voting_checks.check_voting, action_count=2),
    "takeover_planted_defect": voting_checks.check_planted_defect,
    "machine_records": machine_checks.check_machine_records,
    "libfabric_machine_records": machine_checks.check_libfabric_machine_records,
    "libfabric_udp": partial(provider_checks.check_udp_faults, FabricLoad),
    "libfabric_serve": partial(provider_checks.check_serve_faults, FabricLoad),
    "libfabric_rollbacks": provider_checks.check_rollbacks,
    "mpi_udp": partial(provider_checks.check_udp_faults, MpiLoad),
    "mpi_serve": partial(provider_checks.check_serve_faults, MpiLoad),
    "nccl_udp": partial(provider_checks.check_udp_faults, NcclLoad),
    "nccl_serve": partial(provider_checks.check_serve_faults, NcclLoad),
    "nccl_ended_ranks": partial(provider_checks.check_ended_ranks, NcclLoad),
    "torch_udp": partial(provider_checks.check_udp_faults, TorchLoad),
    "torch_serve": partial(provider_checks.check_serve_faults, TorchLoad),
    "torch_ended_ranks": partial(provider_checks.check_ended_ranks, TorchLoad),
}
FILTERING_CHECK_PREFIXES = (
    *("udp_network", "udp_late", "udp_burst", "takeover_"),
    *("libfabric_", "mpi_", "nccl_", "torch_"),
)
SKIP_STATUS = 77
NAMESPACE_VARIABLE = "CHECKER_HAS_OWN_NAMESPACE"
NAMESPACE_LAUNCHER = (
    *("unshare", "--map-root-user", "--net", "sh", "-c"),
    *('PATH=$PATH:/usr/sbin; ip link set lo up && nft add table ip faults && exec "$@"', "sh"),
)


def enter_namespace() -> bool:
    """Restarts this program in a new network namespace, if the system allows a filter in one."""
    if NAMESPACE_VARIABLE in os.environ:
        return True
    if subprocess.run([*NAMESPACE_LAUNCHER, "true"], capture_output=True).returncode != 0:
        return False
    command = [*NAMESPACE_LAUNCHER, *sys.orig_argv]
    os.execvpe(command[0], command, {**os.environ, NAMESPACE_VARIABLE: "1"})


def run_check(name: str, bed: TestBed) -> Counter[str]:
    try:
        counts = CHECKS[name](bed)
    finally:
        bed.stop_processes()
    bed.check_logs()
    bed.check_exit_statuses()
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("check", choices=[*CHECKS, "all"])
    parser.add_argument("--binary-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1, help="runs of each check")
    options = parser.parse_args()
    names = list(CHECKS) if options.check == "all" else [options.check]
    has_filter = enter_namespace()
    if not has_filter:
        print("no network namespace with nftables: no packet is filtered and no process cut off")
        names = [name for name in names if not name.startswith(FILTERING_CHECK_PREFIXES)]
    if PYTHON_VARIABLE not in os.environ and any(name.startswith("torch_") for name in names):
        print(f"{PYTHON_VARIABLE} is not set: the checks of PyTorch are skipped")
        names = [name for name in names if not name.startswith("torch_")]

    status = 0 if names else SKIP_STATUS
    for name in names:
        counts: Counter[str] = Counter()
        for seed in range(options.first_seed, options.first_seed + options.seeds):
            directory = Path(tempfile.mkdtemp(prefix=f"spray-{name}-{seed}-"))
            bed = TestBed(options.binary_directory.resolve(), directory, seed, has_filter)
            try:
                counts.update(run_check(name, bed), passed_seeds=1)
                shutil.rmtree(directory)
            except Violation as violation:
                print(f"FAILED {name}, seed {seed}, logs in {directory}:\n{violation}", flush=True)
                status = 1
        print(f"{name}:", ", ".join(f"{counts[key]} {key}" for key in sorted(counts)), flush=True)
    return status


if __name__ == "__main__":
    sys.exit(main())
