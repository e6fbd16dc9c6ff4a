"""Random scenarios with real payloads, whose faults lose, corrupt, repeat and delay packets."""

import json
import random
from typing import Any

Table = dict[str, Any]
LINK_TARGETS = ("fabric-link", "nic-link", "nic")
NETWORK_TARGETS = (*LINK_TARGETS, "nic", "leaf", "spine", "plane", "plane")


def format_scenario(scenario: Table) -> str:
    lines = [f"seed = {scenario['seed']}"]
    for name, value in scenario.items():
        header = f"[[{name}]]" if isinstance(value, list) else f"[{name}]"
        for table in value if isinstance(value, list) else [value] if name != "seed" else []:
            lines += ["", header, *(f"{key} = {json.dumps(item)}" for key, item in table.items())]
    return "\n".join(lines) + "\n"


def draw_traffic(generator: random.Random, index: int, host_count: int, mtu: int) -> Table:
    """Sizes end just before, at and just after a packet's end."""
    choose = generator.choice
    pattern = choose(("all-to-all", "all-to-all", "ring", "permutation", "incast", "all-reduce"))
    packet_count = choose((0, 1, 2, 3, 7, 8, 9, 16, 31, 33, 64, 100, 300))
    if pattern == "all-to-all":
        packet_count = min(packet_count, 400 // host_count)
    size = max(packet_count * mtu + choose((-1, 0, 0, 1, mtu // 3)), 0)
    block: Table = {"name": f"block{index}", "pattern": pattern, "size": size}
    if pattern == "all-reduce":
        block["size"] = size * choose((1, host_count))
    else:
        block["size"] = choose((size, [1, size + 1], [size // 2 + 1, size + 1]))
        block["writes"] = choose((1, 1, 2, 3, 12 if packet_count < 10 else 1))
        block["overlap"] = block["writes"] > 1 and generator.random() < 0.4
    if pattern == "all-to-all":
        block["window"] = choose((0, 0, 1, 3))
    elif pattern == "ring":
        block["rounds"] = choose((1, 1, 4))
    elif pattern == "incast":
        block["senders"] = generator.randint(1, host_count - 1)
    if index != 0 and generator.random() < 0.5:
        block["after"] = f"block{index - 1}"
    return block | {
        "priority": choose(("normal", "normal", "normal", "high")),
        "start": choose(("0us", "0us", "3us", "40us")),
        "jitter": choose(("0us", "0us", "10us")),
    }


def draw_fault(generator: random.Random, has_host_faults: bool) -> Table:
    """Every outage of the network ends within 400 us."""
    choose = generator.choice
    kinds = ["drop", "drop", "corrupt", "corrupt", "duplicate", "down", "flap", "delay", "degrade"]
    kind = choose(kinds + ["crash", "crash", "pause"] * has_host_faults)
    fault: Table = {
        "target": "host" if kind in ("crash", "pause") else choose(NETWORK_TARGETS),
        "kind": kind,
        "at": f"{choose((0, 0, generator.randrange(30_000), generator.randrange(400_000)))}ns",
        "duration": choose(("2us", "15us", "100us", "400us")),
    }
    if kind in ("drop", "corrupt", "duplicate"):
        fault["probability"] = choose((0.001, 0.01, 0.03, 0.1, 0.2))
        fault["duration"] = choose((fault["duration"], "forever", "forever"))
    if kind in ("duplicate", "delay"):
        fault["extra_delay"] = choose(("1us", "12us", "60us", "300us"))
    if kind == "flap":
        fault |= {"period": "30us", "down_time": choose(("3us", "12us"))}
    if kind in ("down", "flap"):
        fault["silent"] = choose((True, False))
    if kind == "degrade":
        fault["rate"] = choose(("2Gbps", "10Gbps"))
    if fault["target"] in LINK_TARGETS:
        fault["direction"] = choose(("both", "up", "down"))
    return fault


def add_schedule(generator: random.Random, scenario: Table) -> None:
    """Moves the job and its faults to a late start, and adds drains and omitted blocks."""
    choose = generator.choice
    job, start_ns = scenario["job"], choose((0, 2**32, generator.randrange(29 * 86_400 * 10**9)))
    job |= {"start_time": f"{start_ns}ns", "first_step": choose((0, 1, 10**6))}
    if generator.random() < 0.5:
        job["compute_time"] = job.pop("step_period")
    for block in scenario["traffic"][1:]:
        block["every"] = choose((1, 2, 3))
    for fault in scenario["fault"]:
        offset_ns = int(fault["at"].removesuffix("ns")) + choose((0, 0, 300 * 10**6))
        fault["at"] = f"{start_ns + offset_ns}ns"
        if fault["target"] == "fabric-link" and generator.random() < 0.5:
            fault |= {"target": "transceiver", "lanes": 1 + (scenario["fabric"]["spines"] > 1)}
    targets = ["fabric-link", "nic-link", "leaf", "plane", "spine"]
    if "pods" in scenario["fabric"]:
        targets += ["core", "core-link"]
    for _ in range(choose((0, 1, 3))):
        drain = {
            "target": choose(targets),
            "kind": "drain",
            "notice": choose(("1ns", "5us", "100us", "1s")),
            "at": f"{start_ns + generator.randrange(200_000) + choose((0, 0, 300 * 10**6))}ns",
            "duration": choose(("15us", "400us")),
        }
        scenario["fault"].append(drain)


def add_trains(generator: random.Random, scenario: Table) -> None:
    """Trains need eight planes, and an all-to-all with 64 packets a write for each spine."""
    choose = generator.choice
    leaf_size, mtu = choose((2, 3, 4)), choose((256, 1024))
    scenario["fabric"] |= {"planes": 8, "nics_per_leaf": leaf_size, "spines": leaf_size}
    scenario["transport"] |= {"mtu": mtu, "train_length": choose((1, 2, 3, 4))}
    scenario["job"]["steps"] = choose((1, 2))
    size = 64 * mtu * leaf_size + choose((0, 1, generator.randrange(128 * mtu)))
    write_count = choose((1, 1, 2))
    scenario["traffic"][0] = {
        "name": "block0",
        "pattern": "all-to-all",
        "size": choose((size, [size, 2 * size])),
        "group_size": choose((3, 5, 6)),
        "placement": choose(("contiguous", "strided")),
        "writes": write_count,
        "overlap": write_count > 1 and generator.random() < 0.5,
    }
    for fault in scenario["fault"]:
        fault["at"] = f"{generator.randrange(30_000)}ns"


def add_pods(generator: random.Random, scenario: Table) -> None:
    choose = generator.choice
    fabric = scenario["fabric"]
    host_count = fabric["hosts"]
    fabric |= {
        "pods": choose([count for count in range(2, host_count + 1) if host_count % count == 0]),
        "cores": choose((1, 2, 4)),
        "core_link_delay": choose(("100ns", "1us", "5us", "50us")),
        "uplink_rate": choose((fabric["link_rate"], "50Gbps", "400Gbps")),
        "core_link_rate": choose((fabric["link_rate"], "50Gbps", "400Gbps")),
    }
    for fault in scenario["fault"]:
        if fault["target"] in ("spine", "fabric-link") and generator.random() < 0.6:
            fault["target"] = "core" if fault["target"] == "spine" else "core-link"


def draw_scenario(seed: int) -> Table:
    """Only a scenario with faults of hosts has a timeout that an outage can exceed."""
    generator = random.Random(seed)
    choose = generator.choice
    host_count, mtu = choose((2, 3, 5, 8, 12)), choose((256, 1500, 4096, 4096, 9000))
    leaf_size = choose((1, 2, 4, 4, 8))
    has_host_faults = generator.random() < 0.3
    scenario = {
        "seed": seed,
        "fabric": {
            "hosts": host_count,
            "nics_per_host": choose((1, 2)),
            "planes": choose((1, 2, 3, 4, 8, 8)),
            "nics_per_leaf": leaf_size,
            "spines": choose((leaf_size, leaf_size, 2, 16)),
            "link_rate": choose(("25Gbps", "100Gbps", "100Gbps", "400Gbps")),
            "link_delay": choose(("200ns", "1us", "1us", "3us")),
            "port_buffer": choose(("32KiB", "128KiB", "128KiB", "1MiB")),
            "trimming": choose((True, True, False)),
        },
        "hardware": {"preset": choose(("ideal", "ideal", "typical"))},
        "transport": {
            "mtu": mtu,
            "path_label": choose(("source-route", "source-route", "entropy")),
            "timeout": choose(("80us", "300us", "2ms")) if has_host_faults else "100ms",
            "initial_sequence": choose((0, 2**32 - generator.randint(1, 200))),
        },
        "job": {
            "steps": choose((1, 2, 4, 8)),
            "step_period": choose(("0us", "0us", "100us", "300ms")),
            "payload": "bytes",
        },
        "traffic": [
            draw_traffic(generator, index, host_count, mtu) for index in range(choose((1, 1, 2, 3)))
        ],
        "fault": [draw_fault(generator, has_host_faults) for _ in range(choose((0, 1, 2, 3, 5)))],
    }
    if seed % 7 < 2:
        add_trains(generator, scenario)
    if seed % 11 < 3:
        add_pods(generator, scenario)
    if seed % 5 < 2:
        add_schedule(generator, scenario)
    return scenario
