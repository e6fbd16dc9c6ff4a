"""The transport across pods: sharing the cores, near and far peers, and the promises."""

from typing import Any

from cli_testing import CliTestCase

# Two pods of 16 NICs, 10 km apart, whose cores are oversubscribed at 4:1.
FABRIC = """[fabric]
hosts = 32
nics_per_host = 1
nics_per_leaf = 4
planes = 4
pods = 2
cores = 1
core_link_delay = "25us"
"""
RING = '[[traffic]]\npattern = "ring"\nsize = "16MiB"\nplacement = "random"\n'
POD_ALL_TO_ALL = '[[traffic]]\npattern = "all-to-all"\nsize = "256KiB"\nscope = "pod"\n'
LIST = '[[traffic]]\npattern = "list"\nfile = "writes.csv"\n'


def make_fault(target: str, kind: str = "down", **keys: Any) -> str:
    lines = [f"{key} = {value}\n" for key, value in keys.items()]
    return f'[[fault]]\ntarget = "{target}"\nkind = "{kind}"\n' + "".join(lines)


def get_slowdown(summary: Any) -> float:
    step = summary["steps"][-1]
    return float(step["slowest_ns"] / step["ideal_ns"])


def get_retransmitted_share(summary: Any) -> float:
    return float(summary["packets"]["retransmitted"] / summary["packets"]["data"])


class PodTestCase(CliTestCase):
    def run_job(self, text: str, *assignments: str) -> Any:
        self.write_file("job.toml", FABRIC + text)
        options = [f"--set={assignment}" for assignment in assignments]
        self.run_spray("run", "job.toml", "--output=last", "--overwrite", "--threads=1", *options)
        return self.read_summary("last")

    def write_list(self, pairs: list[tuple[int, int]], size: int) -> None:
        rows = [f"{source},{destination},{size},0\n" for source, destination in pairs]
        self.write_file("writes.csv", "src,dst,bytes,start_ns\n" + "".join(rows))


class PodTransportTest(PodTestCase):
    def test_all_reduce_is_near_its_ideal_time_at_2_and_10_km(self) -> None:
        for delay in ("5us", "25us"):
            for placement in ("contiguous", "random"):
                with self.subTest(delay=delay, placement=placement):
                    summary = self.run_job(
                        '[[traffic]]\npattern = "all-reduce"\nsize = "16MiB"\n',
                        f"fabric.core_link_delay={delay}",
                        f"traffic.0.placement={placement}",
                    )
                    self.assertLess(get_slowdown(summary), 1.10)
                    self.assertLess(get_retransmitted_share(summary), 0.01)

    def test_senders_share_oversubscribed_cores_without_overflow(self) -> None:
        for assignments in (
            ["fabric.trimming=true"],
            ["transport.path_label=entropy"],
            ["fabric.trimming=false"],
            ["fabric.pods=4", "fabric.core_link_rate=50Gbps", "traffic.0.jitter=20us"],
            ["fabric.nics_per_leaf=8", "fabric.spines=4"],
            ["fabric.nic_ports=one-plane", "fabric.nics_per_host=4", "traffic.0.size=4MiB"],
        ):
            with self.subTest(assignments=assignments):
                summary = self.run_job(RING, *assignments)
                self.assertEqual(summary["steps"][0]["bottleneck"]["resource"][:3], "pod")
                self.assertIn("busy cores", self.read_file("last/report.html"))
                self.assertLess(get_slowdown(summary), 1.10)
                self.assertLess(get_retransmitted_share(summary), 0.01)

    def test_one_sender_gets_the_cores_that_the_others_leave(self) -> None:
        self.write_list([(5, 21)], 64 << 20)
        self.assertLess(get_slowdown(self.run_job(LIST)), 1.03)

    def test_far_writes_end_with_the_near_ones(self) -> None:
        summary = self.run_job(POD_ALL_TO_ALL + RING, "traffic.0.size=4MiB", "traffic.1.size=6MiB")
        self.assertLess(get_slowdown(summary), 1.04)

    def test_crashed_arbiters_are_replaced(self) -> None:
        self.write_list([(2, 21)], 256 << 20)
        summary = self.run_job(LIST + make_fault("host", "crash", host=0))
        self.assertLess(get_slowdown(summary), 1.10)

    def test_flow_with_a_tiny_first_share_does_not_stall(self) -> None:
        # Posts that are spread over time make the weights grow between a report and its reply.
        summary = self.run_job(
            '[[traffic]]\npattern = "all-to-all"\nsize = 39370\n',
            *("fabric.hosts=128", "fabric.nics_per_leaf=8", "fabric.planes=2", "fabric.pods=4"),
            *("fabric.core_link_delay=1us", "hardware.preset=typical", "seed=27"),
        )
        self.assertLess(get_slowdown(summary), 1.3)

    def test_source_pods_share_the_links_into_one_pod(self) -> None:
        self.write_list([(source, source % 8) for source in range(8, 32)], 16 << 20)
        summary = self.run_job(LIST, "fabric.pods=4", "fabric.core_link_delay=5us")
        self.assertLess(get_slowdown(summary), 1.06)
        self.assertLess(get_retransmitted_share(summary), 0.08)

    def test_peers_in_one_pod_do_not_wait_for_the_round_trip_between_pods(self) -> None:
        self.write_list([(source, 0) for source in range(1, 16)], 1 << 20)
        lossy_links = make_fault("fabric-link", "drop", probability=0.02, leaf=0, count=4)
        near_time, far_time = (
            self.run_job(LIST + lossy_links, f"fabric.core_link_delay={delay}")["job_ns"]
            for delay in ("1us", "125us")
        )
        self.assertLess(far_time, 1.10 * near_time)

    def test_failover_holds_for_every_tier(self) -> None:
        for target in ("core", "core-link", "spine", "fabric-link", "leaf", "plane"):
            for assignments in (["fabric.cores=2"], ["fabric.cores=4", "fabric.core_link_delay=5us"]):
                with self.subTest(target=target, assignments=assignments):
                    summary = self.run_job(
                        RING + make_fault(target, at='"150us"', silent="true"),
                        "traffic.0.size=40MiB",
                        *assignments,
                    )
                    self.assertEqual(summary["promises"][2]["verdict"], "held")

    def test_dead_core_is_avoided_without_its_spine(self) -> None:
        # Leaving one of two spines would halve the throughput.
        self.write_list([(source, source + 16) for source in range(16)], 8 << 20)
        summary = self.run_job(
            LIST + make_fault("core", silent="true"),
            *("fabric.planes=1", "fabric.nics_per_leaf=2", "fabric.cores=8"),
            "fabric.core_link_delay=1us",
        )
        self.assertLess(get_slowdown(summary), 1.10)
        # The core would otherwise lose a sixteenth of the packets.
        self.assertLess(get_retransmitted_share(summary), 0.03)

    def test_drains_lose_no_data(self) -> None:
        for target in ("spine", "core", "core-link"):
            for assignment in ("fabric.cores=1", "fabric.cores=2", "transport.path_label=entropy"):
                with self.subTest(target=target, assignment=assignment):
                    down, drain = (
                        self.run_job(
                            RING + make_fault(target, kind, at='"100us"', duration='"100us"'),
                            *("fabric.cores=2", "traffic.0.size=8MiB", assignment),
                        )["faults"][0]["lost_packets"]
                        for kind in ("down", "drain")
                    )
                    self.assertGreater(down, 0)
                    self.assertEqual(drain, 0)

    def test_incast_holds_up_to_50_km(self) -> None:
        for delay in ("5us", "25us", "125us"):
            summary = self.run_job(
                '[[traffic]]\npattern = "incast"\nsize = "128KiB"\n',
                *("fabric.hosts=528", "fabric.nics_per_leaf=24", "fabric.cores=3"),
                f"fabric.core_link_delay={delay}",
            )
            self.assertEqual(summary["promises"][3]["verdict"], "held", delay)


class SlowCoreArbiterTest(PodTestCase):
    def test_reports_cost_the_arbiters_little_while_the_cores_have_room(self) -> None:
        # Reports in every interval would take 2% of the first NIC's port.
        assignments = ["fabric.hosts=256", "fabric.nics_per_leaf=64", "fabric.planes=1"]
        assignments += ["fabric.core_link_delay=5us", "traffic.1.size=3MiB"]
        self.assertLess(get_slowdown(self.run_job(POD_ALL_TO_ALL + RING, *assignments)), 1.025)

        late_ring = RING.replace("16MiB", "24MiB") + 'start = "500us"\n'
        summary = self.run_job(POD_ALL_TO_ALL + RING + late_ring, *assignments)
        self.assertLess(get_retransmitted_share(summary), 0.01)


class StaleDemandTest(CliTestCase):
    def test_step_after_one_that_ends_with_retransmissions_is_not_slow(self) -> None:
        self.write_file(
            "job.toml",
            """job = { steps = 3 }
traffic = [{ pattern = "all-to-all", size = "250kB" }]
fault = [{ target = "host", host = 0, kind = "pause", at = "299990us", duration = "20us" }]
[fabric]
hosts = 16
nics_per_host = 2
nics_per_leaf = 4
spines = 2
pods = 4
cores = 3
core_link_delay = "100us"
trimming = false
""",
        )
        self.compute_digest("job.toml")
        first, _, last = self.read_summary("last")["steps"]
        self.assertLess(last["slowest_ns"], 1.1 * first["slowest_ns"])


class OversubscribedPodTest(PodTestCase):
    def test_a_run_ends_beside_dead_uplinks_and_core_links(self) -> None:
        traffic = '[[traffic]]\npattern = "all-to-all"\nsize = "256KiB"\n'
        faults = make_fault("fabric-link", count=6) + make_fault("core-link", count=6)
        fabric = ("hosts=12", "nics_per_host=2", "planes=3", "spines=2", "pods=3", "cores=2")
        links = ("uplink_rate=100Gbps", "core_link_delay=1us")
        assignments = [f"fabric.{item}" for item in (*fabric, *links)]
        for seed in 1, 4, 5:
            with self.subTest(seed=seed):
                summary = self.run_job(traffic + faults, *assignments, f"seed={seed}")
                self.assertEqual(summary["status"], "finished")
