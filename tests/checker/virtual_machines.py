"""Network namespaces on one bridge, each with its own address and host name."""

import os
import shutil
import subprocess
from collections.abc import Iterable

from test_bed import HANG_TIMEOUT_SECONDS, TestBed, wait_until

BRIDGE_NAME = "machines"


def run_script(script: str, *launcher: str) -> None:
    subprocess.run([*launcher, "sh", "-ec", script], check=True, timeout=HANG_TIMEOUT_SECONDS)


class Machine:
    """Its namespaces last until `bed` stops its processes."""

    def __init__(self, bed: TestBed, index: int) -> None:
        self._bed = bed
        self.name = f"machine{index}"
        self.address = f"10.9.0.{index + 1}"
        self.directory = bed.directory / self.name
        self.directory.mkdir()
        holder = bed.start_program(
            self.name, str(shutil.which("unshare")), "--net", "--uts", "sleep", "infinity"
        )
        wait_until(
            lambda: os.readlink(f"/proc/{holder.pid}/exe").endswith("sleep"),
            f"the namespaces of {self.name} were not created",
        )
        self._launcher = (str(shutil.which("nsenter")), f"--target={holder.pid}", "--net", "--uts")
        port_name = f"port{holder.pid}"
        run_script(
            f"""ip link show {BRIDGE_NAME} >/dev/null 2>&1 || ip link add {BRIDGE_NAME} up type bridge
            ip link add {port_name} up master {BRIDGE_NAME} type veth peer eth0 netns {holder.pid}"""
        )
        run_script(
            f"""hostname {self.name}; ip link set lo up; ip link set eth0 up
            ip address add {self.address}/24 dev eth0
            nft add table ip faults
            nft 'add chain ip faults input {{ type filter hook input priority 0; }}'""",
            *self._launcher,
        )

    def start_spray(self, log_name: str, *arguments: str) -> subprocess.Popen[bytes]:
        program = str(self._bed.binary_directory / "spray")
        return self._bed.start_program(log_name, *self._launcher, program, *arguments)

    def drop_packets_from(self, sources: Iterable["Machine"]) -> None:
        """Replaces the earlier `sources`."""
        rules = [f"nft add rule ip faults input ip saddr {peer.address} drop" for peer in sources]
        run_script("\n".join(["nft flush chain ip faults input", *rules]), *self._launcher)
