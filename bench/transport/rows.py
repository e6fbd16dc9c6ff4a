"""The scenarios of the comparison, and the target of each figure."""

from dataclasses import dataclass
from pathlib import Path

import measures
from measures import Measure

BENCH_DIRECTORY = Path(__file__).resolve().parent
SCENARIO_DIRECTORY = BENCH_DIRECTORY.parents[1] / "scenarios"
FAILOVER_TARGETS = ("fabric-link", "nic-link", "leaf", "spine", "plane")
MEBIBYTE = 1 << 20

Check = tuple[Measure, float | None]  # A figure without a target is only reported.


@dataclass(frozen=True)
class Case:
    scenario: Path
    overrides: tuple[str, ...] = ()
    is_fault_free: bool = False  # Runs the scenario without its faults.


@dataclass(frozen=True)
class Row:
    """Each figure is the worst over `cases` and the seeds."""

    name: str
    cases: list[Case]
    checks: list[Check]
    reference: Case | None = None
    is_state_only: bool = False  # Large, and not about policies: one seed, and no baselines.


def make_case(name: str, *overrides: str) -> Case:
    scenario = BENCH_DIRECTORY / f"{name}.toml"
    if not scenario.exists():
        scenario = SCENARIO_DIRECTORY / scenario.name
    return Case(scenario, overrides)


def make_healthy_row(name: str, case: Case, *checks: Check) -> Row:
    return Row(name, [case], [*checks, (measures.SPURIOUS, 0.01)])


def make_permutation_fault_row(name: str, limit: float, *overrides: str) -> Row:
    case = make_case("permutation-fault", *overrides)
    return Row(f"permutation/{name}", [case], [(measures.SLOWEST, limit)])


def make_failover_row(target: str) -> Row:
    checks: list[Check] = [
        (measures.FAILED, 0),
        (measures.RECOVERY, 50),
        (measures.SLOWDOWN, 1.05),
        (measures.TIMEOUTS, 0),
        (measures.LOSS_RATIO, 0.1),
        (measures.REUSE, 200),
    ]
    return Row(f"failover/{target}", [make_case(f"failover-{target}")], checks)


def make_one_sender_case(work_directory: Path, size: int) -> Case:
    list_path = work_directory / f"one-sender-{size}.csv"
    lines = (f"{nic % 8},{nic},{size},0\n" for nic in range(8, 512 * 8))
    list_path.write_text("src,dst,bytes,start_ns\n" + "".join(lines))
    return make_case("one-sender", f"traffic.0.file={list_path}")


def make_main_rows(work_directory: Path) -> list[Row]:
    failure_times = (0, 10, 100, 140, 155, 165, 172, 178)
    gray_ring = make_case("gray-ring")
    return [
        Row("step", [make_case("step")], [(measures.SLOWDOWN, 1.05)]),
        make_healthy_row(
            "random-placement", make_case("random-placement"), (measures.SLOWDOWN, 1.03)
        ),
        make_healthy_row("moe", make_case("moe"), (measures.SLOWDOWN, 1.08)),
        make_healthy_row("all-to-all", make_case("all-to-all"), (measures.SLOWEST, 1380)),
        make_healthy_row("permutation/16MiB", make_case("permutation"), (measures.SLOWEST, 186)),
        make_healthy_row(
            "permutation/1MiB",
            make_case("permutation", "traffic.0.size=1MiB"),
            (measures.SLOWEST, 23.5),
        ),
        make_permutation_fault_row(
            "gray-link", 198, "fault.0.kind=drop", "fault.0.probability=0.02"
        ),
        make_permutation_fault_row("link-down", 192),
        make_permutation_fault_row("spine-down", 192, "fault.0.target=spine"),
        make_permutation_fault_row("plane-down", 210, "fault.0.target=plane"),
        Row(
            "permutation/link-down-any-time",
            [make_case("permutation-fault", f"fault.0.at={time}us") for time in failure_times],
            [(measures.SLOWEST, 215)],
        ),
        make_healthy_row(
            "incast/1MiB",
            make_case("incast"),
            (measures.SLOWEST, 5515),
            (measures.REPEATS, 1),
            (measures.LONGEST_WAIT, 200),
        ),
        make_healthy_row(
            "incast/64KiB",
            make_case("incast", "traffic.0.size=64KiB"),
            (measures.SLOWEST, 370),
            (measures.REPEATS, None),
        ),
        make_healthy_row(
            "incast/no-trimming",
            make_case("incast", "fabric.trimming=false"),
            (measures.SLOWDOWN, 1.15),
        ),
        Row(
            "incast/bystanders",
            [
                make_case("incast-bystanders", f"traffic.1.start={start}")
                for start in ("0us", "1ms")
            ],
            [(measures.LEAF_BYSTANDERS, 90), (measures.SENDER_BYSTANDERS, 90)],
        ),
        *(make_failover_row(target) for target in FAILOVER_TARGETS),
        Row(
            "gray-ring",
            [gray_ring],
            [
                (measures.FAULT_COST, 1.08),
                (measures.LOSS_REPAIR, 30),
                (measures.TIMEOUTS, 0),
                (measures.DEPARTURE, 30),
                (measures.LOSS_RATIO, 0.25),
            ],
            reference=Case(gray_ring.scenario, is_fault_free=True),
        ),
        Row(
            "state/all-to-all",
            [make_case("connection-state")],
            [(measures.STATE_SIZE, 384)],
            is_state_only=True,
        ),
        Row(
            "state/one-sender",
            [make_one_sender_case(work_directory, 64 * MEBIBYTE)],
            [(measures.STATE_GROWTH, 1)],
            reference=make_one_sender_case(work_directory, MEBIBYTE),
            is_state_only=True,
        ),
    ]


# Each other fabric: its NIC rate relative to the default, and its overrides. The failover
# scenario's writes scale with that rate, so that they outlast the fault.
FABRIC_VARIANTS: dict[str, tuple[float, tuple[str, ...]]] = {
    "entropy": (1, ("transport.path_label=entropy",)),
    "no-trimming": (1, ("fabric.trimming=false",)),
    "25G": (0.25, ("fabric.link_rate=25Gbps",)),
    "400G": (4, ("fabric.link_rate=400Gbps",)),
    "800G": (8, ("fabric.link_rate=800Gbps",)),
    "delay-250ns": (1, ("fabric.link_delay=250ns",)),
    "delay-3us": (1, ("fabric.link_delay=3us",)),
    "mtu-1024": (1, ("transport.mtu=1024",)),
    "mtu-9000": (1, ("transport.mtu=9000",)),
    "buffer-32KiB": (1, ("fabric.port_buffer=32KiB",)),
    "buffer-1MiB": (1, ("fabric.port_buffer=1MiB",)),
    "2-planes": (0.25, ("fabric.planes=2",)),
    "16-planes": (2, ("fabric.planes=16",)),
    "oversubscribed": (0.5, ("fabric.nics_per_leaf=8", "fabric.spines=4")),
}

FAILOVER_CHECKS: list[Check] = [
    (measures.FAILED, 0),
    (measures.RECOVERY, 200),
    (measures.SLOWDOWN, None),
]


def make_variant_rows() -> list[Row]:
    rows = []
    for name, (rate, overrides) in FABRIC_VARIANTS.items():
        size = f"traffic.0.size={int(64 * MEBIBYTE * rate)}"
        failover_cases = [
            make_case("failover", *overrides, size, f"fault.0.target={target}")
            for target in FAILOVER_TARGETS
        ]
        rows.append(Row(f"other/{name}/failover", failover_cases, FAILOVER_CHECKS))
        rows.append(
            make_healthy_row(
                f"other/{name}/incast", make_case("incast", *overrides), (measures.TAIL_RATIO, 3)
            )
        )
    one_direction_cases = [
        make_case("failover", f"fault.0.target={target}", f"fault.0.direction={direction}")
        for target in ("fabric-link", "nic-link")
        for direction in ("up", "down")
    ]
    flap = ("fault.0.kind=flap", "fault.0.period=100us", "fault.0.down_time=30us")
    flap_cases = [
        make_case("failover", f"fault.0.target={target}", *flap) for target in FAILOVER_TARGETS
    ]
    return [
        *rows,
        Row("other/one-direction", one_direction_cases, FAILOVER_CHECKS),
        Row("other/overlapping", [make_case("overlapping-faults")], FAILOVER_CHECKS),
        # Each flap is a new failure, so the recovery time of the whole fault has no target.
        Row("other/flapping", flap_cases, [(measures.FAILED, 0), (measures.SLOWDOWN, None)]),
    ]


def make_rows(work_directory: Path) -> list[Row]:
    return make_main_rows(work_directory) + make_variant_rows()
