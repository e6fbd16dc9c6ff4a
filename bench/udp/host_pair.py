"""Two network namespaces that are joined by one veth pair for each plane. Needs root."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import dataclass


def can_create_namespaces() -> bool:
    if os.geteuid() != 0 or not all(map(shutil.which, ("ethtool", "ip", "nft", "unshare"))):
        return False
    command = ["unshare", "--net", "--mount", "nft", "list", "tables"]
    return subprocess.run(command, check=False).returncode == 0


@dataclass
class Host:
    namespace: str
    number: int
    plane_count: int
    cleanup: contextlib.ExitStack
    launcher: tuple[str, ...] = ()  # Precedes the command of each program.

    def get_address(self, plane: int = 0) -> str:
        return f"10.0.{plane}.{self.number}"

    def run_tool(self, command_line: str) -> str:
        command = ["ip", "netns", "exec", self.namespace, *command_line.split()]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def create_namespace(self) -> None:
        subprocess.check_call(["ip", "netns", "add", self.namespace])
        self.cleanup.callback(subprocess.check_call, ["ip", "netns", "delete", self.namespace])
        self.run_tool("ip link set lo up")

    def configure_link(self, plane: int, mtu: int, has_offload: bool) -> None:
        link = f"plane{plane}"
        self.run_tool(f"ip address add {self.get_address(plane)}/24 dev {link}")
        self.run_tool(f"ip link set {link} mtu {mtu} up")
        if not has_offload:
            self.run_tool(f"ethtool -K {link} tso off tx-udp-segmentation off")

    def start_program(
        self, *command: str, variables: Mapping[str, str] | None = None
    ) -> subprocess.Popen[str]:
        """libspray uses every plane. Standard error is merged into standard output."""
        addresses = ",".join(map(self.get_address, range(self.plane_count)))
        process = subprocess.Popen(
            ["ip", "netns", "exec", self.namespace, *self.launcher, *command],
            env={**os.environ, "SPRAY_ADDRESSES": addresses, **(variables or {})},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def add_filter_rule(self, rule: str) -> None:
        """`rule` is in the syntax of nftables, and applies to what this host receives."""
        self.run_tool("nft add table ip faults")
        self.run_tool("nft add chain ip faults input { type filter hook input priority 0 ; }")
        self.run_tool(f"nft add rule ip faults input {rule}")

    def drop_packets(self, plane: int, percent: int) -> None:
        self.add_filter_rule(f"iifname plane{plane} numgen random mod 100 <= {percent - 1} drop")

    def is_listening(self, port: int) -> bool:
        return bool(self.run_tool(f"ss -Hltn sport = :{port}"))


@contextlib.contextmanager
def create_host_pair(
    plane_count: int, mtu: int = 1500, has_offload: bool = True
) -> Iterator[tuple[Host, Host]]:
    """Without offload, the links carry single packets, so a filter rule drops single packets."""
    with contextlib.ExitStack() as cleanup:
        first, second = hosts = tuple(
            Host(f"spray-{os.getpid()}-{number}", number, plane_count, cleanup) for number in (1, 2)
        )
        for host in hosts:
            host.create_namespace()
        for plane in range(plane_count):
            link = f"plane{plane}"
            first.run_tool(f"ip link add {link} type veth peer {link} netns {second.namespace}")
            for host in hosts:
                host.configure_link(plane, mtu, has_offload)
        yield first, second
