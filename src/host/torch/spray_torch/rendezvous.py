"""How the ranks of a new process group find each other, through its store."""

import datetime
import ipaddress
import os
import secrets
import socket
import time
from typing import Any

POLL_PERIOD = 0.005
DISCARD_PORT = 9
MAX_DEFAULT_THREAD_COUNT = 4
MAX_THREAD_COUNT = 16


class Rendezvous:
    """A store outlives a destroyed group or a restarted job, so the keys have a fresh prefix."""

    def __init__(self, store: Any, rank: int, rank_count: int, timeout: datetime.timedelta) -> None:
        self._store, self._rank, self._rank_count = store, rank, rank_count
        self._timeout = timeout
        self._exchange_count = 0
        # A reply under a random key cannot be stale. A request can, so rank 0 reads it again.
        self._prefix = nonce = secrets.token_hex(8)
        if rank == 0:
            self._answer_requests()
        else:
            store.set(f"spray/request/{rank}", nonce)
            self._prefix = self._get_values([f"spray/reply/{nonce}"])[0].decode()
            store.set(f"spray/{self._prefix}/joined/{rank}", "")

    def _answer_requests(self) -> None:
        deadline = time.monotonic() + self._timeout.total_seconds()
        ranks = list(range(1, self._rank_count))
        while ranks:
            if time.monotonic() > deadline:
                raise TimeoutError(f"spray: ranks {ranks} have not joined in {self._timeout}")
            for nonce in self._get_values([f"spray/request/{rank}" for rank in ranks]):
                self._store.set(f"spray/reply/{nonce.decode()}", self._prefix)
            time.sleep(POLL_PERIOD)
            key = f"spray/{self._prefix}/joined"
            ranks = [rank for rank in ranks if not self._store.check([f"{key}/{rank}"])]

    def _get_values(self, keys: list[str]) -> list[bytes]:
        self._store.wait(keys, self._timeout)
        return list(self._store.multi_get(keys))

    def gather_values(self, value: bytes) -> list[bytes]:
        """Returns each rank's `value`."""
        self._exchange_count += 1
        key = f"spray/{self._prefix}/{self._exchange_count}"
        self._store.set(f"{key}/{self._rank}", value)
        return self._get_values([f"{key}/{rank}" for rank in range(self._rank_count)])


def select_thread_count(rendezvous: Rendezvous) -> int:
    """Returns the least of the ranks' SPRAY_TORCH_THREADS. Each thread has an endpoint."""
    core_count = len(os.sched_getaffinity(0)) // int(os.environ.get("LOCAL_WORLD_SIZE", 1))
    default_count = min(max(core_count // 2, 1), MAX_DEFAULT_THREAD_COUNT)
    # A simulated NIC or a fixed port takes one endpoint.
    if any(map(os.environ.get, ("SPRAY_CLUSTER", "SPRAY_PORT"))):
        default_count = 1
    text = os.environ.get("SPRAY_TORCH_THREADS") or str(default_count)
    if not text.isdecimal() or not 1 <= int(text) <= MAX_THREAD_COUNT:
        raise ValueError(f"SPRAY_TORCH_THREADS is {text!r}; expected 1 to {MAX_THREAD_COUNT}")
    return min(map(int, rendezvous.gather_values(text.encode())))


def find_source_address(host: str) -> str:
    """Returns the local address of the route to `host`. It sends nothing."""
    candidates = socket.getaddrinfo(host, DISCARD_PORT, type=socket.SOCK_DGRAM)
    family, kind, _, _, address = min(candidates, key=lambda candidate: candidate[0])  # IPv4 first.
    with socket.socket(family, kind) as probe:
        probe.connect(address)
        return str(probe.getsockname()[0])


def find_default_address(host_name: str) -> str:
    """Without a master's address, a host whose own name does not resolve has only its loopback."""
    if master_address := os.environ.get("MASTER_ADDR"):
        return find_source_address(master_address)
    try:
        return find_source_address(host_name)
    except OSError:
        return "127.0.0.1"


def select_addresses(rendezvous: Rendezvous) -> str:
    """Returns the default of SPRAY_ADDRESSES: Gloo's interfaces, or the route to the master."""
    names = ("SPRAY_CLUSTER", "SPRAY_ADDRESSES", "GLOO_SOCKET_IFNAME")
    is_configured = any(map(os.environ.get, names))
    host_name = socket.gethostname()
    address = "" if is_configured else find_default_address(host_name)
    values = rendezvous.gather_values(f"{address} {host_name}".encode())
    if is_configured:
        return os.environ.get("GLOO_SOCKET_IFNAME", "")
    if not ipaddress.ip_address(address).is_loopback:
        return address
    # The master may resolve its own name to a loopback address.
    peers = [value.decode().split(" ", 1) for value in values]
    for peer_address, _ in peers:
        if peer_address and not ipaddress.ip_address(peer_address).is_loopback:
            return find_source_address(peer_address)
    if any(peer_name != host_name for _, peer_name in peers):
        raise ValueError(
            f"spray: {host_name} has found only the address {address}, but the group has other"
            " hosts; set SPRAY_ADDRESSES to its interface"
        )
    return address
