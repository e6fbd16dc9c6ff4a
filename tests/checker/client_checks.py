"""Faults under the load of recording clients, over UDP and over `spray serve`."""

import functools
import signal
from collections import Counter
from collections.abc import Callable

from client_load import Client, ClientLoad
from record_checker import count_outcomes, find_violations
from record_model import Stream
from stream_generator import LoadShape
from test_bed import Cluster, TestBed, Violation

Fault = Callable[[list[Stream]], None]
VariableSource = Callable[[int], dict[str, str]]  # The environment of the client in a slot.

WORKER_COUNT = 3
UDP_PLANE_COUNT = 4
SLOT_NICS = (0, 2, 4, 1, 3, 5)  # Different leaves first.
# A check that allows no error uses timeouts that a loaded machine does not reach.
LONG_TIMEOUT_MS = 150_000
SHORT_TIMEOUT_MS = 500

SERVE_SCENARIO = """
[fabric]
hosts = 6
nics_per_host = 1
nics_per_leaf = 2
spines = 2
planes = 4
port_buffer = "32KiB"
trimming = {trimming}
{pod_keys}

[transport]
timeout = "{timeout}"
path_label = "{path_label}"

[job]
steps = 100000
step_period = "50ms"

[[traffic]]
pattern = "permutation"
size = "32KiB"

[output]
writes = false
"""
POD_KEYS = 'pods = 3\ncores = 2\ncore_link_delay = "5us"'

# Together they leave plane 3 usable, so no write may fail.
FABRIC_FAULTS = (
    "target=plane plane=0 kind=down silent=true",
    "target=spine plane=1 spine=0 kind=flap period=40us down_time=15us silent=true",
    "target=fabric-link plane=1 leaf=1 spine=1 kind=drop probability=0.2",
    "target=plane plane=2 kind=corrupt probability=0.02",
    "target=plane plane=3 kind=duplicate probability=0.2 extra_delay=300us",
    "target=leaf plane=2 leaf=0 kind=delay extra_delay=80us",
)

HOST_FAULTS = "".join(
    f"""
[[fault_process]]
target = "{target}"
kind = "{kind}"
per_hour = {per_hour}
repair_time = ["10us", "{max_repair_time}"]
until = "10s"
"""
    for target, kind, per_hour, max_repair_time in (
        ("host", "crash", 2_000_000, "200us"),
        ("host", "pause", 400_000, "4ms"),
        ("nic", "down", 400_000, "4ms"),
    )
)


def judge_record(load: ClientLoad) -> Counter[str]:
    if violations := find_violations(load.close_clients()):
        raise Violation("\n".join(violations[:20]))
    return count_outcomes(load.record)


def make_udp_variables(bed: TestBed, timeout_ms: int) -> VariableSource:
    mtu = bed.random.choice((1024, 256, 4096, 16256))

    def get_variables(slot: int) -> dict[str, str]:
        addresses = (f"127.1.{plane}.{slot + 1}" for plane in range(UDP_PLANE_COUNT))
        return {
            "SPRAY_ADDRESSES": ",".join(addresses),
            "SPRAY_PLANES": str(UDP_PLANE_COUNT),
            "SPRAY_MTU": str(mtu),
            "SPRAY_TIMEOUT_MS": str(timeout_ms),
            # A restarted client gets its predecessor's ports, which are free in a new namespace.
            "SPRAY_PORT": "9000" if bed.has_filter else "0",
        }

    return get_variables


def start_udp_load(bed: TestBed, timeout_ms: int, shape: LoadShape | None = None) -> ClientLoad:
    return ClientLoad(bed, make_udp_variables(bed, timeout_ms), shape)


def start_serve_cluster(
    bed: TestBed, timeout_ms: int, faults: str = ""
) -> tuple[Cluster, VariableSource]:
    scenario = SERVE_SCENARIO.format(
        timeout="500us" if faults else "20ms",
        pod_keys=POD_KEYS if bed.seed % 5 in (2, 4) else "",
        trimming=bed.random.choice(("true", "false")),
        path_label=bed.random.choice(("source-route", "entropy")),
    )
    options = (f"--worker-timeout={timeout_ms}ms", f"--seed={bed.random.randrange(1 << 30)}")
    cluster = Cluster(bed, scenario + faults, WORKER_COUNT, "serve", *options)

    def get_variables(slot: int) -> dict[str, str]:
        address = f"{cluster.get_host(WORKER_COUNT + slot)}:{cluster.port}"
        return {"SPRAY_CLUSTER": address, "SPRAY_NIC": str(SLOT_NICS[slot])}

    return cluster, get_variables


def start_serve_load(bed: TestBed, timeout_ms: int, faults: str = "") -> tuple[Cluster, ClientLoad]:
    cluster, get_variables = start_serve_cluster(bed, timeout_ms, faults)
    return cluster, ClientLoad(bed, get_variables)


def hold_fault(load: ClientLoad, is_long: bool) -> None:
    load.record_for(SHORT_TIMEOUT_MS / 1000 * (1.6 if is_long else load.bed.random.random()))


def kill_client(load: ClientLoad, _streams: list[Stream]) -> None:
    load.bed.random.choice(load.slots).process.kill()


def close_client(load: ClientLoad, _streams: list[Stream]) -> None:
    client = load.bed.random.choice(load.slots)
    client.unsent_input += b"abandon\n"
    load.record_until(lambda: client.has_exited, "16: spray_close_endpoint did not return")


def pause_client(load: ClientLoad, is_long: bool, streams: list[Stream]) -> None:
    """A long pause lasts until the peers' writes have ended."""
    client: Client = load.bed.random.choice(load.slots)
    client.process.send_signal(signal.SIGSTOP)
    client.is_paused = True
    hold_fault(load, is_long)
    if is_long:
        load.wait_for_streams(streams)
    client.is_paused = False
    client.process.send_signal(signal.SIGCONT)


def cut_addresses(load: ClientLoad, addresses: str, is_long: bool, _streams: list[Stream]) -> None:
    directions = load.bed.random.choice((["saddr"], ["daddr"], ["saddr", "daddr"]))
    load.bed.set_filter_rules(*(f"ip {direction} {addresses} drop" for direction in directions))
    hold_fault(load, is_long)
    load.bed.set_filter_rules()


def list_client_faults(load: ClientLoad) -> dict[str, Fault]:
    return {
        "kill a client": functools.partial(kill_client, load),
        "close a client": functools.partial(close_client, load),
        "pause a client briefly": functools.partial(pause_client, load, False),
        "pause a client": functools.partial(pause_client, load, True),
    }


def run_process_faults(load: ClientLoad, faults: dict[str, Fault]) -> None:
    """Fires each fault alone, then pairs whose second fault hits the first one's recovery."""

    def fire_faults(names: list[str], streams: list[Stream]) -> None:
        for name in names:
            load.bed.log_action(name)
            faults[name](streams)

    schedule = [[name] for name in load.bed.random.sample(sorted(faults), len(faults))]
    schedule += [load.bed.random.sample(sorted(faults), 2) for _ in range(len(faults) // 3)]
    for names in schedule:
        load.run_round(functools.partial(fire_faults, names))
        load.wait_for_recovery()


def check_udp_network_faults(bed: TestBed, shape: LoadShape | None = None) -> Counter[str]:
    load = start_udp_load(bed, LONG_TIMEOUT_MS, shape)
    plane = f"127.1.{bed.random.randrange(UDP_PLANE_COUNT)}.0/24"
    for rule in (
        f"ip daddr {plane} drop",
        "numgen random mod 100 < 5 drop",
        f"ip saddr {plane} numgen random mod 100 < 30 drop",
        "udp length < 200 numgen random mod 100 < 40 drop",  # Acknowledgements and small writes.
    ):
        bed.log_action(rule)
        load.run_round(lambda _streams: bed.set_filter_rules(rule))
        load.run_round()
    bed.set_filter_rules()
    return judge_record(load)


def check_udp_process_faults(bed: TestBed, shape: LoadShape | None = None) -> Counter[str]:
    load = start_udp_load(bed, SHORT_TIMEOUT_MS, shape)
    load.may_fail = True
    faults = list_client_faults(load)
    if bed.has_filter:
        slot_number = bed.random.randint(1, len(load.slots))
        addresses = ",".join(f"127.1.{plane}.{slot_number}" for plane in range(UDP_PLANE_COUNT))
        faults["cut off a client"] = functools.partial(
            cut_addresses, load, f"{{{addresses}}}", True
        )
    run_process_faults(load, faults)

    # The successor must take none of the writes to its predecessor.
    streams = load.prepare_streams()
    load.slots[0].process.kill()
    load.record_until(lambda: load.slots[0].has_exited, "a killed client did not exit")
    load.replace_clients()
    load.start_streams(streams)
    load.finish_streams(streams)
    return judge_record(load)


def check_serve_fabric_faults(bed: TestBed, shape: LoadShape | None = None) -> Counter[str]:
    cluster, get_variables = start_serve_cluster(bed, LONG_TIMEOUT_MS)
    load = ClientLoad(bed, get_variables, shape)
    for fault in bed.random.sample(FABRIC_FAULTS, len(FABRIC_FAULTS)):
        injection = cluster.start_injection(fault)
        load.run_round()
        if injection.wait() != 0:
            raise Violation(f"18: spray inject {fault} failed")
    for _ in range(3):
        load.run_round()
    return judge_record(load)


def check_serve_host_faults(bed: TestBed) -> Counter[str]:
    _, load = start_serve_load(bed, LONG_TIMEOUT_MS, HOST_FAULTS)
    load.may_fail = True
    for _ in range(12):
        load.run_round()
    return judge_record(load)


def check_serve_process_faults(bed: TestBed) -> Counter[str]:
    cluster, load = start_serve_load(bed, SHORT_TIMEOUT_MS)
    load.may_fail = True

    def kill_worker(_streams: list[Stream]) -> None:
        index = bed.random.randrange(WORKER_COUNT)
        cluster.workers[index].kill()
        cluster.workers[index] = cluster.start_worker(index)

    def pause_process(is_coordinator: bool, is_long: bool, _streams: list[Stream]) -> None:
        process = cluster.coordinator if is_coordinator else bed.random.choice(cluster.workers)
        process.send_signal(signal.SIGSTOP)
        hold_fault(load, is_long)
        process.send_signal(signal.SIGCONT)

    def kill_coordinator(streams: list[Stream]) -> None:
        cluster.coordinator.kill()
        cluster.coordinator.wait()
        load.wait_for_streams(streams)
        cluster.start_coordinator("--overwrite")

    faults: dict[str, Fault] = {
        **list_client_faults(load),
        "kill a worker": kill_worker,
        "pause a worker briefly": functools.partial(pause_process, False, False),
        "pause a worker": functools.partial(pause_process, False, True),
        "pause the coordinator": functools.partial(pause_process, True, True),
        "kill the coordinator": kill_coordinator,
    }
    if bed.has_filter:
        worker_host = cluster.get_host(bed.random.randrange(WORKER_COUNT))
        client_host = cluster.get_host(WORKER_COUNT + bed.random.randrange(len(load.slots)))
        faults["cut off a worker"] = functools.partial(cut_addresses, load, worker_host, True)
        faults["cut off a client"] = functools.partial(cut_addresses, load, client_host, True)
    run_process_faults(load, faults)
    return judge_record(load)
