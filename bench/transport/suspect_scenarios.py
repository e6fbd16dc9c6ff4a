"""The random scenarios of survey_suspects.py: one function for each family of faults."""

import json
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

Table = dict[str, Any]

KINDS = ("down", "flap", "drop", "corrupt", "degrade", "delay")
TARGETS = ("fabric-link",) * 4 + ("nic-link",) * 3 + ("spine", "leaf")
FIRST_POD_SEED = 10**12
FAMILY_SET_SEED_COUNT = 10**11  # Each of FAMILY_SETS has this many seeds, modulo FIRST_POD_SEED.
# The NICs of a fabric and of one of its leaves.
SHAPES = ((24, 8), (32, 8), (32, 8), (32, 16), (24, 4), (48, 8), (48, 16), (64, 16))


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key}={format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


@dataclass
class Scenario:
    generator: random.Random
    fabric: Table = field(default_factory=dict)
    hardware: Table = field(default_factory=dict)
    transport: Table = field(default_factory=dict)
    job: Table = field(default_factory=dict)
    traffic: list[Table] = field(default_factory=list)
    fault: list[Table] = field(default_factory=list)

    def __post_init__(self) -> None:
        choose = self.generator.choice
        nic_count, leaf_size = choose(SHAPES)
        host_size = choose((1, 1, 2, 4))
        self.fabric = {
            "hosts": nic_count // host_size,
            "nics_per_host": host_size,
            "nics_per_leaf": leaf_size,
            "spines": leaf_size // choose((1, 1, 2)),
            "planes": choose((8, 8, 8, 4, 2)),
            "cabling": choose(("sequential", "sequential", "rail-optimized")),
            "link_rate": f"{choose((50, 100, 100, 100, 200, 400))}Gbps",
            "link_delay": f"{choose((500, 1000, 1000, 1500))}ns",
            "port_buffer": f"{choose((64, 128, 128, 256))}KiB",
            "trimming": choose((True, True, False)),
        }
        self.hardware = {"preset": choose(("ideal", "typical"))}
        self.transport = {"path_label": choose(("source-route",) * 5 + ("entropy",))}

    def get_nic_count(self) -> int:
        return int(self.fabric["hosts"] * self.fabric["nics_per_host"])

    def compute_size(self, duration_us: float) -> int:
        """The bytes that a NIC sends in `duration_us`, but at most 24 MB."""
        gigabits = int(self.fabric["link_rate"].removesuffix("Gbps")) * self.fabric["planes"]
        return min(int(duration_us * gigabits * 125), 24_000_000)

    def estimate_duration_us(self, duration_us: float) -> int:
        """Of traffic whose size is compute_size(`duration_us`)."""
        return self.compute_size(duration_us) // self.compute_size(1)

    def add_even_traffic(self, duration_us: float) -> None:
        choose = self.generator.choice
        patterns = choose((["all-to-all"], ["ring"], ["permutation"], ["all-to-all", "ring"]))
        size = self.compute_size(duration_us) // len(patterns)
        for pattern in patterns:
            block: Table = {"pattern": pattern, "size": size, "jitter": f"{choose((0, 20))}us"}
            if pattern == "all-to-all":
                group_size = min(choose((8, 64)), self.fabric["hosts"])
                block.update(size=size // (group_size - 1), skew=choose((0, 0.5)))
                block.update(group_size=group_size, placement="random")
            elif pattern == "ring":
                block.update(size=size // 6, rounds=6, placement="random")
            self.traffic.append(block)

    def add_incast(self) -> None:
        choose = self.generator.choice
        sender_count = self.get_nic_count() - self.fabric["nics_per_host"]
        self.traffic.append(
            {
                "pattern": "incast",
                "senders": sender_count // choose((1, 1, 2)),
                "size": choose((5000, "64KiB", "256KiB", "1MiB", "2MB")),
                "jitter": f"{choose((0, 0, 30))}us",
            }
        )

    def add_uneven_traffic(self) -> None:
        """NICs start and finish at different times, and one has far more to receive."""
        size = self.compute_size(250)
        self.traffic.append({"pattern": "permutation", "size": [size // 8, size], "jitter": "100us"})
        self.traffic.append({"pattern": "all-to-all", "size": ["8kB", "256kB"]})
        self.add_incast()

    def add_short_writes(self) -> None:
        size = self.generator.choice(("16KiB", "32KiB", "100kB", "200KiB"))
        self.traffic.append({"pattern": "all-to-all", "size": size})

    def add_any_traffic(self) -> None:
        choice = self.generator.randrange(6)
        if choice < 3:
            self.add_even_traffic(self.generator.choice((40, 150)))
        else:
            (self.add_incast, self.add_short_writes, self.add_uneven_traffic)[choice - 3]()

    def draw_fault(self, target: str, kinds: Sequence[str], start_us: int, **keys: Any) -> Table:
        choose = self.generator.choice
        kind = choose(kinds)
        fault: Table = {"target": target, "kind": kind, "at": f"{start_us}us"}
        if target != "host":
            fault["silent"] = choose((True, False)) if kind in ("down", "flap") else True
        if kind in ("drop", "corrupt"):
            fault["probability"] = choose((0.001, 0.005, 0.02, 0.02, 0.1, 0.3))
        elif kind == "degrade":
            fault["rate"] = f"{choose((5, 10, 25, 40))}Gbps"
        elif kind == "delay":
            fault["extra_delay"] = f"{choose((2, 5, 10, 30, 100))}us"
        elif kind == "flap":
            period_us = choose((40, 100, 300))
            fault.update(period=f"{period_us}us", down_time=f"{period_us // choose((2, 4, 10))}us")
        return {**fault, **keys}

    def add_lasting_faults(self, count: int, duration_us: int) -> None:
        for _ in range(count):
            start_us = self.generator.randrange(self.estimate_duration_us(duration_us) // 3)
            self.fault.append(self.draw_fault(self.generator.choice(TARGETS), KINDS, start_us))

    def shrink_buffers(self) -> None:
        choose = self.generator.choice
        self.fabric.update(port_buffer=f"{choose((16, 16, 32, 64))}KiB", trimming=False)
        self.fabric["link_delay"] = f"{choose((200, 500, 1000))}ns"

    def format_text(self, seed: int) -> str:
        names = ("fabric", "hardware", "transport", "job", "traffic", "fault")
        lines = [f"{name} = {format_value(getattr(self, name))}\n" for name in names]
        return f"seed = {seed}\noutput = {{writes=false}}\n" + "".join(lines)


def draw_lasting_faults(scenario: Scenario) -> None:
    """0 to 3 faults that never end."""
    scenario.add_even_traffic(300)
    scenario.add_lasting_faults(scenario.generator.choice((0, 1, 1, 2, 2, 3)), 300)


def draw_sampled_run(scenario: Scenario) -> None:
    """The same in a run that is too long for complete logs."""
    scenario.add_even_traffic(300)
    step_size = scenario.compute_size(300) * scenario.get_nic_count()
    scenario.job["steps"] = scenario.generator.choice((5, 10, 20)) * 10**9 // step_size + 1
    scenario.add_lasting_faults(scenario.generator.choice((0, 1, 2, 3)), 300)


def draw_brief_faults(scenario: Scenario) -> None:
    """1 to 3 faults of 30 to 300 us, often under uneven traffic."""
    choose = scenario.generator.choice
    if choose((True, False)):
        scenario.add_uneven_traffic()
    else:
        scenario.add_even_traffic(250)
    for _ in range(choose((1, 2, 3))):
        start_us = choose(range(scenario.estimate_duration_us(250) * 2 // 3))
        duration = f"{choose((30, 100, 300))}us"
        target = choose((*TARGETS, "plane"))
        scenario.fault.append(scenario.draw_fault(target, KINDS, start_us, duration=duration))


def draw_overlapping_faults(scenario: Scenario) -> None:
    """A faulty switch or plane, and a fault of one of its links before or after."""
    choose = scenario.generator.choice
    scenario.fabric["cabling"] = "sequential"
    scenario.add_even_traffic(300)
    plane, spine = choose(range(scenario.fabric["planes"])), choose(range(2))
    switches: list[tuple[str, Table]] = [("plane", {}), ("leaf", {"leaf": 0})]
    target, coordinates = choose([*switches, ("spine", {"spine": spine})])
    links: list[tuple[str, Table]] = [("fabric-link", {"leaf": 0, "spine": spine})]
    links += [] if target == "spine" else [("nic-link", {"nic": choose(range(4))})]
    link_target, link_coordinates = choose(links)
    late_us = scenario.estimate_duration_us(300) * 3 // 5
    if choose((True, False)):
        start_us, link_start_us, duration = late_us, choose(range(10)), choose(("100us", "forever"))
    else:
        start_us, link_start_us, duration = choose(range(10)), late_us, f"{late_us // 3}us"
    scenario.fault += [
        scenario.draw_fault(target, KINDS, start_us, plane=plane, duration=duration, **coordinates),
        scenario.draw_fault(link_target, KINDS, link_start_us, plane=plane, **link_coordinates),
    ]


def draw_congestion(scenario: Scenario) -> None:
    """No fault: tiny or deep buffers, late marks, oversubscription and baseline policies."""
    choose = scenario.generator.choice
    fabric, transport = scenario.fabric, scenario.transport
    fabric["port_buffer"] = choose(("9KiB", "16KiB", "16KiB", "32KiB", "64KiB", "128KiB", "4MiB"))
    fabric["trimming"] = choose((True, False, False))
    fabric["link_delay"] = f"{choose((50, 200, 500, 1000))}ns"
    fabric["spines"] = max(fabric["nics_per_leaf"] // choose((1, 1, 2, 4, 8)), 1)
    fabric["ecn"] = choose(([0.2, 0.8], [0.2, 0.8], [0.8, 1.0]))
    fabric["control_buffer"] = choose(("128KiB", "128KiB", "128KiB", "4KiB"))
    transport["mtu"] = choose((1024, 4096, 4096, 9000 if fabric["port_buffer"] != "9KiB" else 4096))
    transport["path_label"] = choose(("source-route", "entropy"))
    if choose(range(3)) == 2:
        transport["congestion_control"] = "nscc"
    if choose(range(4)) == 3:
        transport["path_selection"] = "single-path"
    if choose(range(3)) == 2:
        scenario.hardware["nic_latency"] = ["0ns", "2us"]
    if choose(range(4)) == 0:
        fabric["hosts"] *= 6
        scenario.add_incast()
    else:
        scenario.add_any_traffic()


def draw_fault_among_overflows(scenario: Scenario) -> None:
    """A lossy or dead component among the overflows of small buffers without trimming."""
    choose = scenario.generator.choice
    scenario.shrink_buffers()
    scenario.add_even_traffic(100)
    kinds = ("down", "flap", "drop", "drop")
    scenario.fault.append(scenario.draw_fault(choose(TARGETS), kinds, choose(range(10))))


def draw_endpoint_faults(scenario: Scenario) -> None:
    """Several faulty NICs or stopped hosts, a NIC that fails in one direction, or many lossy ones."""
    choose = scenario.generator.choice
    choose((scenario.add_any_traffic, scenario.add_any_traffic, scenario.add_short_writes))()
    scenario.transport["timeout"] = "2ms"
    start_us, count = choose(range(15)), choose((1, 1, 2, 3, 4))
    duration = choose(("50us", "200us", "1ms"))
    direction = choose(("up", "down"))
    lossy_kinds = ("drop", "corrupt")
    draw_fault = scenario.draw_fault
    faults = (
        draw_fault("host", ("pause", "crash"), start_us, count=count, duration=duration),
        draw_fault("nic", ("down",), start_us, count=count, duration=duration),
        draw_fault("nic", ("down",), start_us, direction=direction, duration=duration),
        draw_fault("nic", (*lossy_kinds, "degrade", "delay"), start_us, duration="1ms"),
        draw_fault(choose(("nic", "nic-link")), lossy_kinds, start_us, direction=direction),
        draw_fault("nic", lossy_kinds, start_us, count=scenario.get_nic_count() // 4),
    )
    fault = choose(faults)
    if scenario.traffic[0]["pattern"] == "incast" and fault.get("count", 1) == 1:
        fault["host" if fault["target"] == "host" else "nic"] = 0
    scenario.fault.append(fault)


def draw_switch_set(scenario: Scenario) -> tuple[str, Table]:
    target = scenario.generator.choice(("plane", "plane", "leaf", "spine"))
    return target, {} if target == "plane" else {target: 1}


def draw_loss_in_every_plane(scenario: Scenario) -> None:
    """Lasting loss or corruption in every plane, or in one switch of each, often with a link fault."""
    choose = scenario.generator.choice
    scenario.add_any_traffic()
    target, coordinates = draw_switch_set(scenario)
    fault = scenario.draw_fault(target, ("drop", "corrupt"), 0, **coordinates)
    probability = choose((0.0003, 0.003, 0.01, 0.01, 0.05, 0.1))
    scenario.fault.append({**fault, "probability": probability, "count": scenario.fabric["planes"]})
    if "placement" in scenario.traffic[0] and choose((True, False)):
        kinds = ("down", "degrade", "delay")
        scenario.fault.append(scenario.draw_fault(choose(("fabric-link", "nic-link")), kinds, 0))


def draw_brief_fault_in_most_planes(scenario: Scenario) -> None:
    """An outage or loss of 10 to 200 us in most planes, or in one switch of each."""
    choose = scenario.generator.choice
    scenario.add_any_traffic()
    target, coordinates = draw_switch_set(scenario)
    kinds = ("down", "down", "drop", "corrupt")
    fault = scenario.draw_fault(target, kinds, choose(range(20)), **coordinates)
    fault.update({} if fault["kind"] == "down" else {"probability": choose((0.1, 0.2))})
    fault["duration"] = f"{choose((10, 10, 30, 30, 200))}us"
    plane_count = scenario.fabric["planes"]
    scenario.fault.append({**fault, "count": choose(range(plane_count // 2, plane_count + 1))})


def draw_delays(scenario: Scenario) -> None:
    """A delayed plane, several delayed ports, or a delayed leaf beside a dead spine."""
    choose = scenario.generator.choice
    choice = choose(range(3))
    if choice == 0 and choose((True, False)):
        scenario.add_short_writes()
    else:
        scenario.add_even_traffic(200)
    target, count = (("plane", 1), ("nic-link", 3), ("leaf", 1))[choice]
    start_us = scenario.estimate_duration_us(200) // 3 if choice == 2 else 0
    delay = f"{choose((3, 5, 5, 20))}us"
    scenario.fault.append(
        scenario.draw_fault(target, ("delay",), start_us, plane=1, count=count, extra_delay=delay)
    )
    if choice == 2:
        scenario.fault.append(scenario.draw_fault("spine", ("down",), 10, plane=1))


def draw_many_dead_links(scenario: Scenario) -> None:
    """Dead links that share a spine, a leaf or a plane, or NICs with one port under a dead leaf."""
    choose = scenario.generator.choice
    scenario.fabric["hosts"] *= 2
    scenario.transport["timeout"] = "2ms"
    if choose(range(5)) == 0:
        scenario.fabric.update(nic_ports="one-plane", planes=2, nics_per_host=2, hosts=32)
        scenario.add_short_writes()
        scenario.fault.append(scenario.draw_fault("leaf", ("down",), 10, duration="200us"))
        return
    scenario.add_even_traffic(60)
    leaf_count = scenario.get_nic_count() // scenario.fabric["nics_per_leaf"]
    choices: list[tuple[str, Table]] = [
        ("fabric-link", {"plane": 0, "spine": 1, "count": 2}),
        ("fabric-link", {"plane": 0, "spine": 1, "count": leaf_count - 2}),
        ("fabric-link", {"count": 8}),
        ("nic-link", {"plane": 0, "count": 6}),
    ]
    target, keys = choose(choices)
    scenario.fault.append(scenario.draw_fault(target, ("down",), choose(range(8)), **keys))


def draw_steps_with_incasts(scenario: Scenario) -> None:
    """Many steps that end with an incast, and 0 to 3 faults that start in a later step."""
    choose = scenario.generator.choice
    scenario.add_even_traffic(60)
    scenario.add_incast()
    duration_us = scenario.estimate_duration_us(60)
    scenario.traffic[-1].update(size=choose(("64KiB", "256KiB")), start=f"{choose((1, 3)) * duration_us}us")
    scenario.fabric["control_buffer"] = choose(("128KiB", "128KiB", "8KiB"))
    step_size = scenario.compute_size(60) * scenario.get_nic_count()
    step_count = min(choose((5, 10, 20)) * 10**9 // step_size + 1, 300)
    scenario.job.update(steps=step_count, step_period="10ms")
    for _ in range(choose((0, 1, 2, 3))):
        start_us = 10_000 * choose(range(step_count * 4 // 5)) + choose(range(duration_us // 2))
        duration = choose(("forever", "forever", "100us"))
        scenario.fault.append(scenario.draw_fault(choose(TARGETS), KINDS, start_us, duration=duration))


def draw_dead_link_share(scenario: Scenario) -> None:
    """0.5% to 8% of the links of 256 to 1,024 NICs are dead, sometimes beside a lossy plane."""
    choose = scenario.generator.choice
    nic_count, leaf_size = choose(((256, 16), (512, 32), (512, 64), (1024, 32), (1024, 128)))
    fabric = scenario.fabric
    fabric.update(hosts=nic_count // fabric["nics_per_host"], nics_per_leaf=leaf_size, spines=leaf_size)
    scenario.transport["path_label"] = "source-route"
    size = choose((2, 4)) * 2**30 // nic_count // 32
    scenario.traffic.append(
        {"pattern": "all-to-all", "size": size, "group_size": 32, "placement": "random", "jitter": "20us"}
    )
    count = int(choose((0.005, 0.02, 0.05, 0.08)) * nic_count * fabric["planes"])
    target = choose(("fabric-link", "fabric-link", "fabric-link", "nic-link"))
    if target == "nic-link":  # In one plane, so that each NIC keeps a port.
        scenario.fault.append(scenario.draw_fault(target, ("down",), 0, plane=0, count=count // fabric["planes"]))
    else:
        scenario.fault.append(scenario.draw_fault(target, ("down",), 0, count=count))
    if choose(range(4)) == 0:
        scenario.fault.append(scenario.draw_fault("plane", ("drop",), 0, plane=1, probability=0.01))


def draw_stopped_hosts(scenario: Scenario) -> None:
    """A quarter to all but one of the hosts pause or crash together."""
    choose = scenario.generator.choice
    choose((scenario.add_any_traffic, scenario.add_any_traffic, scenario.add_short_writes))()
    scenario.transport["timeout"] = "2ms"
    host_count = scenario.fabric["hosts"]
    keys = {"count": choose(range(host_count // 4, host_count)), "duration": choose(("50us", "200us", "1ms"))}
    scenario.fault.append(scenario.draw_fault("host", ("pause", "crash"), choose(range(15)), **keys))


def draw_sampled_outage(scenario: Scenario) -> None:
    """An outage or loss of 2 to 100 us in 1 to 3 switches or planes, in a run with sampled logs."""
    choose = scenario.generator.choice
    scenario.add_even_traffic(60)
    step_count = choose((3, 6)) * 10**9 // (scenario.compute_size(60) * scenario.get_nic_count()) + 1
    scenario.job.update(steps=step_count, step_period="10ms")
    start_us = 10_000 * choose(range(step_count)) + 5 + choose(range(scenario.estimate_duration_us(60) // 2))
    keys = {"count": min(choose((1, 1, 2, 3)), scenario.fabric["planes"] - 1), "duration": f"{choose((2, 5, 20, 100))}us"}
    scenario.fault.append(scenario.draw_fault(choose(("plane", "leaf", "spine")), ("down", "down", "drop"), start_us, **keys))


def draw_field_faults(scenario: Scenario) -> None:
    """As meridian-field.toml on 512 NICs: 0.5% to 16% of the links are dead, beside other faults."""
    choose = scenario.generator.choice
    leaf_size = choose((16, 32, 64))
    fabric = scenario.fabric
    fabric.update(hosts=512 // fabric["nics_per_host"], nics_per_leaf=leaf_size, spines=leaf_size)
    scenario.transport["path_label"] = "source-route"
    scenario.traffic += [
        {"pattern": "all-to-all", "size": choose(("64KiB", "128KiB")), "group_size": 64, "placement": "random", "jitter": "20us"},
        {"pattern": "ring", "size": "2MiB", "placement": "random", "jitter": "20us"},
    ]
    count = int(choose((0.005, 0.02, 0.08, 0.16)) * 512 * fabric["planes"])
    scenario.fault.append(scenario.draw_fault("fabric-link", ("down",), 0, count=count))
    scenario.fault.append(scenario.draw_fault("fabric-link", ("drop",), 0, count=4, probability=0.02))
    scenario.add_lasting_faults(choose(range(4)), 100)


Family = tuple[str, Callable[[Scenario], None]]

LARGE_FAMILIES: Sequence[Family] = (
    *[("incast-steps", draw_steps_with_incasts)] * 3,
    ("dead-share", draw_dead_link_share),
)
FAMILIES: Sequence[Family] = (
    *[("lasting", draw_lasting_faults)] * 4,
    ("sampled", draw_sampled_run),
    *[("brief", draw_brief_faults)] * 2,
    ("overlapping", draw_overlapping_faults),
    *[("congestion", draw_congestion)] * 3,
    ("overflows", draw_fault_among_overflows),
    *[("endpoints", draw_endpoint_faults)] * 2,
    *[("every-plane", draw_loss_in_every_plane)] * 2,
    *[("most-planes", draw_brief_fault_in_most_planes)] * 2,
    ("delays", draw_delays),
    ("many-links", draw_many_dead_links),
)
COMMON_FAULT_FAMILIES: Sequence[Family] = (
    *[("stopped", draw_stopped_hosts)] * 5,
    *[("short-outage", draw_sampled_outage)] * 2,
    ("field", draw_field_faults),
)
FAMILY_SETS = (FAMILIES, LARGE_FAMILIES, COMMON_FAULT_FAMILIES)


def add_pods(scenario: Scenario) -> None:
    """Splits the fabric into pods, gives its tiers their own rates, and moves some faults to the cores."""
    choose = scenario.generator.choice
    fabric = scenario.fabric
    rate = int(fabric["link_rate"].removesuffix("Gbps"))
    fabric.update(uplink_rate=f"{rate * choose((1, 1, 2))}Gbps", cores=choose((1, 2, 4)))
    fabric["pods"] = choose([count for count in (2, 3, 4) if fabric["hosts"] % count == 0])
    fabric["core_link_delay"] = f"{choose((1, 5, 10))}us"
    for fault in scenario.fault:
        is_drawn = "plane" not in fault and "count" not in fault
        if fault["target"] in ("fabric-link", "spine") and is_drawn and choose((True, False)):
            fault["target"] = "core" if fault["target"] == "spine" else "core-link"
        elif fault["target"] == "spine" and "count" in fault:
            fault["pod"] = 0


def get_family(seed: int) -> Family:
    families = FAMILY_SETS[min(seed % FIRST_POD_SEED // FAMILY_SET_SEED_COUNT, len(FAMILY_SETS) - 1)]
    return families[seed % len(families)]


def draw_scenario(seed: int) -> str:
    scenario = Scenario(random.Random(seed))
    get_family(seed)[1](scenario)
    if seed >= FIRST_POD_SEED:
        add_pods(scenario)
    return scenario.format_text(seed)
