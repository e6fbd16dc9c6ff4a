"""Open MPI jobs on network namespaces, which needs root, or on separate machines."""

import contextlib
import os
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from host_pair import Host

LAUNCH_AGENT = Path(__file__).resolve().with_name("run-in-namespace")
TCP_PROVIDER = "tcp;ofi_rxm"


@contextlib.contextmanager
def create_hosts(host_count: int, plane_count: int, has_offload: bool) -> Iterator[list[Host]]:
    """Each plane is a bridge with MTU 1500. Without offload, a filter rule drops single packets."""
    with contextlib.ExitStack() as cleanup:
        switch, *hosts = (
            Host(f"spray-mpi-{os.getpid()}-{number}", number, plane_count, cleanup)
            for number in range(host_count + 1)
        )
        for host in (switch, *hosts):
            host.create_namespace()
        for plane in range(plane_count):
            switch.run_tool(f"ip link add bridge{plane} up type bridge")
            for host in hosts:
                port = f"port{plane}-{host.number}"
                switch.run_tool(
                    f"ip link add {port} up master bridge{plane} type veth"
                    f" peer plane{plane} netns {host.namespace}"
                )
                host.configure_link(plane, 1500, has_offload)
        yield hosts


def make_variables(provider: str, build_directory: Path, interfaces: list[str]) -> dict[str, str]:
    """Returns the environment in which a rank uses `provider`. TCP takes the first interface."""
    parameters = {
        "pml": "cm",
        "mtl": "ofi",
        "mtl_ofi_provider_include": provider,
        "btl": "self",
        "osc": "^ucx",
    }
    return {
        "FI_PROVIDER": provider.partition(";")[0],
        "FI_PROVIDER_PATH": str(build_directory / "lib"),
        "FI_TCP_IFACE": interfaces[0],
        "SPRAY_ADDRESSES": ",".join(interfaces),
        **{f"OMPI_MCA_{name}": value for name, value in parameters.items()},
    }


def start_job(
    hosts: Sequence[Host],
    provider: str,
    build_directory: Path,
    command: Sequence[str],
    variables: Mapping[str, str] | None = None,
) -> subprocess.Popen[str]:
    """Starts one rank on each host. `command` may begin with options of mpirun."""
    interfaces = [f"plane{plane}" for plane in range(hosts[0].plane_count)]
    exports = {**make_variables(provider, build_directory, interfaces), **(variables or {})}
    parameters = {
        "plm_rsh_agent": str(LAUNCH_AGENT),
        "if_base_do_not_resolve": "1",
        "oob_tcp_if_include": "plane0",
        # Debian's Open MPI otherwise maps shared memory at an address that may be in use.
        "rtc": "^hwloc",
    }
    return hosts[0].start_program(
        *("mpirun", "--allow-run-as-root", "--bind-to", "none"),
        *("--host", ",".join(host.namespace for host in hosts)),
        *(word for name, value in parameters.items() for word in ("--mca", name, value)),
        *(word for name, value in exports.items() for word in ("-x", f"{name}={value}")),
        *command,
    )


@dataclass
class Machine:
    """One of several machines that each start their own rank of the same sequence of jobs."""

    rank: int
    interface: str
    rendezvous_host: str  # An address of rank 0.
    rendezvous_port: int  # Of the next job. Each job takes a new one.

    def run_rank(
        self, rank_count: int, provider: str, build_directory: Path, command: Sequence[str]
    ) -> str:
        """Returns the rank's output. A job of `rank_count` ranks may not include this machine."""
        variables = {
            **os.environ,
            **make_variables(provider, build_directory, [self.interface]),
            # Open MPI's component for the Flux scheduler loads any PMI-1 library.
            "FLUX_JOB_ID": str(self.rendezvous_port),
            "FLUX_PMI_LIBRARY_PATH": str(build_directory / "lib/libpmi_rendezvous.so"),
            "PMI_RANK": str(self.rank),
            "PMI_SIZE": str(rank_count),
            "PMI_HOST": self.rendezvous_host,
            "PMI_PORT": str(self.rendezvous_port),
        }
        self.rendezvous_port += 1
        if self.rank >= rank_count:
            return ""
        return subprocess.check_output(command, env=variables, text=True)
