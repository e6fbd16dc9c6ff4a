"""Machines for a cluster test: a network namespace and a host name each, around one router."""

import contextlib
import os
import shutil
from collections.abc import Iterable

from cli_testing import run_program


def can_create_namespaces() -> bool:
    if os.geteuid() != 0 or not all(map(shutil.which, ("ip", "nft", "unshare"))):
        return False
    command = ["unshare", "--net", "--mount", "--uts", "nft", "list", "tables"]
    return run_program(command).returncode == 0


def run_script(command_line: str, *lines: str) -> None:
    run_program(command_line.split(), input="\n".join([*lines, ""]), stderr=None, check=True)


def get_address(machine: int, host_number: int = 2) -> str:
    """Host number 1 is the router's end of the machine's link."""
    return f"10.{machine // 256}.{machine % 256}.{host_number}"


def match_packets(sources: Iterable[int], destinations: Iterable[int]) -> str:
    """Returns an nftables match for two sets of machines."""
    source_set, destination_set = (", ".join(map(get_address, s)) for s in (sources, destinations))
    return f"ip saddr {{ {source_set} }} ip daddr {{ {destination_set} }}"


class MachineNetwork:
    """Machines are numbered from 0. None of them has a route out of this network."""

    def __init__(self, machine_count: int, cleanup: contextlib.ExitStack) -> None:
        self._router = f"spray-{os.getpid()}-router"
        self._namespaces = [f"spray-{os.getpid()}-{index}" for index in range(machine_count)]
        namespaces = [self._router, *self._namespaces]
        run_script("ip -batch -", *(f"netns add {name}" for name in namespaces))
        cleanup.callback(run_script, "ip -batch -", *(f"netns del {name}" for name in namespaces))
        run_script(f"ip netns exec {self._router} sh", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        for machine, namespace in enumerate(self._namespaces):
            run_script(
                f"ip -netns {self._router} -batch -",
                f"link add port{machine} type veth peer uplink netns {namespace}",
                f"address add {get_address(machine, 1)}/30 dev port{machine}",
                f"link set port{machine} up",
            )
            run_script(
                f"ip -netns {namespace} -batch -",
                f"address add {get_address(machine)}/30 dev uplink",
                "link set uplink up",
                "link set lo up",
                f"route add default via {get_address(machine, 1)}",
            )

    def get_launcher(self, machine: int) -> list[str]:
        """Returns the words that precede a command. Each program in them replaces itself."""
        script = f'hostname machine{machine} && exec "$@"'
        launcher = f"ip netns exec {self._namespaces[machine]} unshare --uts sh -c"
        return [*launcher.split(), script, "sh"]

    def set_filter_rules(self, *rules: str) -> None:
        """Replaces the router's nftables rules."""
        run_script(
            f"ip netns exec {self._router} nft -f -",
            *("flush ruleset", "table ip faults {", "chain forward {"),
            *("type filter hook forward priority 0;", *rules, "}", "}"),
        )
