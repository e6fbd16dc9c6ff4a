"""torchrun jobs with one rank in each network namespace, which needs root."""

import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from host_pair import Host

MASTER_PORT = 29500


def start_ranks(
    hosts: Sequence[Host],
    python: str,
    build_directory: Path,
    command: Sequence[str],
    variables: Mapping[str, str] | None = None,
) -> list[subprocess.Popen[str]]:
    """`command` is a script and its arguments. Gloo takes the first plane."""
    return [
        host.start_program(
            *(python, "-m", "torch.distributed.run", f"--nnodes={len(hosts)}"),
            *(f"--node-rank={rank}", f"--master-addr={hosts[0].get_address()}"),
            *(f"--master-port={MASTER_PORT}", *command),
            variables={
                "PYTHONPATH": str(build_directory / "python"),
                "PYTHONUNBUFFERED": "1",
                "GLOO_SOCKET_IFNAME": "plane0",
                "OMP_NUM_THREADS": "1",
                "TORCH_CPP_LOG_LEVEL": "ERROR",
                **(variables or {}),
            },
        )
        for rank, host in enumerate(hosts)
    ]
