"""Scenarios in which suspects.csv missed a fault or named a healthy component, on most seeds."""

import re
import tomllib
from collections import defaultdict
from typing import Any

from cli_testing import CliTestCase

SEEDS = (1, 3, 4)


def format_component(entry: dict[str, Any]) -> str:
    """Of a fault, or of a row of suspects.csv."""
    keys = ("target", "plane", "leaf", "spine", "nic", "host")
    return " ".join(f"{key}={entry[key]}" for key in keys if entry.get(key, "") != "")


class DiagnosisTestCase(CliTestCase):
    def assert_exact_diagnosis(
        self,
        fabric: str,
        traffic: str,
        faults: list[str],
        expected_status: int = 0,
        other_tables: str = "",
        seeds: tuple[int, ...] = SEEDS,
    ) -> None:
        """For each of `seeds`, each fault has a row, and each group has a fault. A confirmed row is
        a group by itself."""
        tables = ", ".join(f"{{{fault}}}" for fault in faults)
        self.write_file(
            "job.toml",
            f"fabric = {{{fabric}}}\ntraffic = [{{{traffic}}}]\nfault = [{tables}]\n{other_tables}",
        )
        for seed in seeds:
            options = "--output=last", "--overwrite", "--threads=2", f"--seed={seed}"
            self.run_spray("run", "job.toml", *options, expected_status=expected_status)
            scenario = tomllib.loads(self.read_file("last/scenario.toml"))
            expected = set(map(format_component, scenario.get("fault", [])))
            groups: defaultdict[str, set[str]] = defaultdict(set)
            for row in self.read_rows("last/suspects.csv"):
                groups[row["group"]].add(format_component(row))
            missed = sorted(expected.difference(*groups.values()))
            healthy = [group for group in groups.values() if not group & expected]
            self.assertEqual((missed, healthy), ([], []), f"seed {seed}: missed, healthy suspects")


class DiagnosisTest(DiagnosisTestCase):
    def test_three_delayed_ports_do_not_name_their_leaf(self) -> None:
        fault = "target='nic-link', plane=1, kind='delay', extra_delay='6us'"
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='all-to-all', size='1MiB'",
            [f"{fault}, nic={nic}" for nic in (1, 10, 20)],
        )

    def test_outage_of_the_uplinks_of_a_nic_names_it(self) -> None:
        fault = "target='nic', kind='down', silent=true, direction='up'"
        self.assert_exact_diagnosis(
            "hosts=16", "pattern='ring', size='4MB'", [f"{fault}, at='20us', duration='100us'"]
        )

    def test_one_way_outage_of_a_nic_link_does_not_name_only_its_peer(self) -> None:
        # With seed 6, the peer also sends to NIC 0 and loses ACKs.
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='all-reduce', size='8MB'}, {pattern='incast', senders=8, size='4MB'",
            ["target='nic-link', nic=0, plane=3, kind='down', direction='up', silent=true"],
            seeds=(1, 6),
        )

    def test_lossy_nic_is_named_under_congestion(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='all-to-all', size='1MiB', skew=1",
            ["target='nic', kind='drop', probability=0.05"],
        )

    def test_paused_hosts_are_named_under_congestion(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32",
            "pattern='all-to-all', size='256KiB'",
            ["target='host', kind='pause', at='10us', duration='1ms', count=2"],
        )

    def test_two_crashed_hosts_of_one_leaf_are_named(self) -> None:
        fault = "target='host', kind='crash', at='10us', duration='1ms'"
        self.assert_exact_diagnosis(
            "hosts=8",
            "pattern='all-to-all', size='256KiB'",
            [f"{fault}, host={host}" for host in (4, 5)],
            expected_status=1,
        )

    def test_dead_spines_of_one_index_in_two_planes_are_named(self) -> None:
        fault = "target='spine', spine=7, kind='down', silent=true"
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='incast', senders=64, size='4MB'",
            [f"{fault}, plane={plane}" for plane in (1, 5)],
        )

    def test_small_writes_under_oversubscription_name_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, spines=8", "pattern='permutation', size='5kB', writes=200", []
        )

    def test_dead_spines_of_one_index_in_several_planes_are_named(self) -> None:
        fault = "target='spine', spine=7, kind='down', silent=true"
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='all-to-all', size='256KiB'",
            [f"{fault}, plane={plane}, at='20us'" for plane in range(8)],
        )

    def test_dead_leaves_of_one_index_in_several_planes_are_named(self) -> None:
        fault = "target='leaf', leaf=1, kind='down', silent=true, at='20us', duration='200us'"
        for plane_count in (4, 8):
            self.assert_exact_diagnosis(
                "hosts=16",
                "pattern='permutation', size='4MB'",
                [f"{fault}, plane={plane}" for plane in range(plane_count)],
            )

    def test_lossy_receiver_of_an_incast_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='incast', senders=32, receiver=0, size='4MB'",
            ["target='nic', nic=0, kind='drop', probability=0.05"],
        )

    def test_paused_host_is_named_without_trimming(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, trimming=false",
            "pattern='all-to-all', size='256KiB'",
            ["target='host', host=5, kind='pause', duration='1ms'"],
        )

    def test_incast_behind_small_buffers_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=65, nics_per_leaf=8, port_buffer='64KiB'",
            "pattern='incast', senders=512, size='128KiB'",
            [],
        )

    def test_outage_of_the_uplinks_of_a_nic_behind_deep_buffers_names_it(self) -> None:
        fault = "target='nic', nic=23, kind='down', silent=true, direction='up'"
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=4, spines=2, port_buffer='1MiB'",
            "pattern='ring', size='1536KiB'",
            [f"{fault}, at='10us', duration='200us'"],
        )

    def test_late_packets_behind_deep_buffers_name_no_lossy_nic(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=65, nics_per_host=1, link_rate='10Gbps', port_buffer='64MiB', trimming=false",
            "pattern='incast', senders=64, size=307692}, {pattern='permutation', size=769230",
            [],
            other_tables="transport = {congestion_control='nscc', path_label='entropy'}",
        )

    def test_uneven_queues_of_an_incast_name_no_delayed_leaf(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=65, nics_per_host=1, planes=2, nics_per_leaf=4, link_rate='1Gbps',"
            " port_buffer='1MiB'",
            "pattern='incast', senders=64, size=1538461",
            [],
            other_tables="transport = {congestion_control='nscc'}",
        )

    def test_paused_host_behind_deep_buffers_does_not_name_its_peer(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=8, nics_per_host=4, nics_per_leaf=8, spines=4, link_rate='25Gbps',"
            " port_buffer='4MiB'",
            "pattern='ring', size='3125kB'",
            ["target='host', host=6, kind='pause', at='10us', duration='500us'"],
            other_tables="transport = {congestion_control='nscc'}",
        )

    def test_dead_leaves_of_an_incast_receiver_are_candidates(self) -> None:
        fault = "target='leaf', leaf=0, kind='down', silent=true, duration='200us'"
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_leaf=8",
            "pattern='incast', senders=32, size='256KiB'",
            [f"{fault}, plane={plane}" for plane in range(8)],
        )

    def test_host_that_crashes_during_the_last_packets_names_no_leaves(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=8, nics_per_leaf=8",
            "pattern='ring', size='1MiB'",
            ["target='host', kind='crash', at='22us', duration='200us'"],
            expected_status=1,
            other_tables="hardware = {preset='typical'}",
        )

    def test_incast_without_trimming_on_typical_hardware_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, link_rate='25Gbps', trimming=false",
            "pattern='incast', senders=184, size='128KiB'",
            [],
            other_tables="transport = {mtu=1024}\nhardware = {preset='typical'}",
        )

    def test_nic_that_corrupts_in_one_direction_does_not_name_only_its_peer(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=1, nics_per_leaf=4",
            "pattern='all-reduce', size='8MB'",
            ["target='nic', nic=0, kind='corrupt', direction='up', probability=0.3"],
            seeds=tuple(range(1, 11)),
        )

    def test_dead_spine_of_four_does_not_name_its_plane(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=4",
            "pattern='all-to-all', size='2MB'",
            ["target='spine', plane=7, spine=3, kind='down'"],
        )


class SlowDiagnosisTest(DiagnosisTestCase):
    def test_run_of_many_steps_names_dead_spines_of_all_planes(self) -> None:
        """The run logs about one stripe in 40, and the outage loses few."""
        fault = "target='spine', spine=3, kind='down', silent=true, duration='100us'"
        self.assert_exact_diagnosis(
            "hosts=16, spines=4",
            "pattern='ring', size='256KiB'",
            [f"{fault}, plane={plane}" for plane in range(8)],
            other_tables="job = {steps=1300}",
        )


class SlowCongestionDiagnosisTest(DiagnosisTestCase):
    def test_bursts_into_small_buffers_without_trimming_name_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=2, port_buffer='16KiB', trimming=false,"
            " cabling='rail-optimized'",
            "pattern='permutation', size='760KiB'",
            [],
            other_tables="transport = {congestion_control='nscc'}\nhardware = {preset='typical'}",
        )

    def test_ring_on_oversubscribed_leaves_without_trimming_names_nothing(self) -> None:
        self.write_file(
            "job.toml",
            """seed = 8400010
hardware = { preset = "typical" }
traffic = [{ pattern = "ring", size = "4MB", rounds = 14, placement = "random" }]
[fabric]
hosts = 24
nics_per_host = 1
nics_per_leaf = 8
spines = 4
link_delay = "1500ns"
port_buffer = "64KiB"
trimming = false
""",
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_rows("last/suspects.csv"), [])

    def test_brief_outage_of_a_trimmed_incasts_receiver_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=64, nics_per_host=1, planes=2, nics_per_leaf=16",
            "pattern='incast', senders=63, size='1MiB'",
            ["target='nic', nic=0, kind='down', silent=true, at='8us', duration='50us'"],
            other_tables="hardware = {preset='typical'}",
        )

    def test_incast_on_two_planes_without_trimming_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, planes=2, nics_per_leaf=32, spines=16, trimming=false,"
            " cabling='rail-optimized'",
            "pattern='incast', senders=248, size='256KiB'",
            [],
            other_tables="transport = {congestion_control='nscc'}\nhardware = {preset='typical'}",
        )

    def test_dead_link_of_a_ring_on_two_planes_names_no_slow_component(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=4, planes=2",
            "pattern='ring', size=16666666",
            ["target='nic-link', nic=2, plane=0, kind='down'"],
            other_tables="transport = {mtu=2048}",
            seeds=(1, 3),
        )

    def test_dead_leaf_names_no_port_of_its_peers(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=16, spines=8, port_buffer='64KiB',"
            " trimming=false",
            "pattern='all-to-all', size='8MB', group_size=8, placement='random', jitter='20us'",
            ["target='leaf', kind='down', silent=true"],
            other_tables="hardware = {preset='typical'}",
            seeds=(7100097,),
        )

    def test_lossy_link_is_named_beside_overflows_from_unequal_cables(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=8, spines=8, link_rate='200Gbps', "
            "link_delay='1000ns', port_buffer='64KiB', trimming=false",
            "pattern='all-to-all', jitter='0us', size='8MB', group_size=8, skew=0, "
            "placement='random'",
            [
                "target='fabric-link', kind='degrade', at='84us', silent=true, rate='25Gbps'",
                "target='nic-link', kind='delay', at='72us', silent=true, extra_delay='10us'",
                "target='fabric-link', kind='drop', at='175us', silent=true, probability=0.3",
            ],
            other_tables="hardware = {preset='typical'}",
            seeds=(8600185,),
        )

    def test_leaves_that_fail_during_the_last_packets_are_candidates(self) -> None:
        fault = "target='leaf', leaf=1, kind='down', silent=true, at='22.9us', duration='200us'"
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_leaf=8",
            "pattern='ring', size='1MiB'",
            [f"{fault}, plane={plane}" for plane in range(8)],
            other_tables="hardware = {preset='typical'}",
        )


class BackgroundLossTest(DiagnosisTestCase):
    def list_suspects(self, scenario: str) -> set[str]:
        self.write_file("job.toml", scenario)
        self.run_spray("run", "job.toml", "--output=last", "--overwrite", "--threads=2", "--seed=1")
        return set(map(format_component, self.read_rows("last/suspects.csv")))

    def test_slight_loss_in_every_plane_hides_no_fault(self) -> None:
        for fault in ("kind='degrade', rate='10Gbps'", "kind='delay', extra_delay='20us'"):
            suspects = self.list_suspects(
                "fabric = {hosts=16}\ntraffic = [{pattern='permutation', size='4MiB'}]\n"
                f"fault = [{{target='fabric-link', plane=3, leaf=1, spine=5, {fault}}},"
                " {target='plane', kind='drop', probability=0.0003, silent=true, count=8}]"
            )
            self.assertIn("target=fabric-link plane=3 leaf=1 spine=5", suspects)

    def test_overflows_of_two_packet_buffers_name_no_plane(self) -> None:
        suspects = self.list_suspects(
            "fabric = {hosts=16, spines=8, trimming=false, port_buffer='8KiB'}\n"
            "traffic = [{pattern='all-to-all', size='128KiB'}]"
        )
        self.assertEqual([suspect for suspect in suspects if "target=plane" in suspect], [])

    def test_two_lossy_leaves_name_no_plane(self) -> None:
        fault = "target='leaf', kind='drop', probability=0.1, silent=true"
        self.assert_exact_diagnosis(
            "hosts=16, planes=2",
            "pattern='all-to-all', size='256KiB'",
            [f"{fault}, plane=0, leaf=1", f"{fault}, plane=1, leaf=2"],
            seeds=(1,),
        )

    def test_brief_outage_of_two_ports_is_not_background_loss(self) -> None:
        fault = "target='nic-link', nic=0, kind='down', silent=true, duration='10us'"
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8, planes=4, trimming=false,"
            " link_rate='400Gbps'",
            "pattern='permutation', size='1MiB'",
            [f"{fault}, plane={plane}" for plane in (1, 3)],
            other_tables="hardware = {preset='typical'}",
        )

    def test_brief_loss_on_one_leaf_index_is_not_background_loss(self) -> None:
        fault = "target='leaf', leaf=1, kind='drop', probability=0.2, silent=true"
        self.assert_exact_diagnosis(
            "hosts=8, link_rate='400Gbps'",
            "pattern='incast', senders=32, size='2MiB'",
            [f"{fault}, at='20us', duration='30us', plane={plane}" for plane in (3, 6, 4, 1)],
        )

    def test_corrupting_receiver_of_an_incast_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=1, nics_per_leaf=4",
            "pattern='incast', senders=8, size='4MB'",
            ["target='nic', nic=0, kind='corrupt', probability=0.1"],
        )

    def test_corrupting_receiver_of_many_senders_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=72",
            "pattern='incast', senders=512, size='256KiB'",
            ["target='nic', nic=0, kind='corrupt', probability=0.02"],
            seeds=(1,),
        )

    def test_dense_corruption_in_every_plane_names_the_planes(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16",
            "pattern='all-to-all', size='1MiB'",
            ["target='plane', count=8, kind='corrupt', probability=0.01"],
            seeds=(1,),
        )

    def test_loss_in_every_plane_names_the_planes(self) -> None:
        for probability in (0.01, 0.3):
            fault = f"target='plane', kind='drop', probability={probability}, silent=true"
            self.assert_exact_diagnosis(
                "hosts=16, nics_per_host=2, nics_per_leaf=8",
                "pattern='ring', size='1MiB'",
                [f"{fault}, plane={plane}" for plane in range(8)],
            )
            rows = self.read_rows("last/suspects.csv")
            self.assertEqual({row["symptom"] for row in rows}, {"lossy"})

    def test_lossy_spines_of_one_index_in_every_plane_are_named(self) -> None:
        fault = "target='spine', spine=1, kind='drop', probability=0.05, silent=true"
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='permutation', size='4MiB'",
            [f"{fault}, plane={plane}" for plane in range(8)],
        )

    def test_loss_in_every_plane_under_an_incast_names_the_planes(self) -> None:
        fault = "target='plane', kind='drop', probability=0.1, silent=true"
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=1, nics_per_leaf=8",
            "pattern='incast', senders=15, size='1MiB'",
            [f"{fault}, plane={plane}" for plane in range(8)],
        )

    def test_dead_nic_link_is_named_beside_loss_in_every_plane(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='permutation', size='4MiB'",
            [
                "target='plane', count=8, kind='drop', probability=0.05",
                "target='nic-link', kind='down', silent=true",
            ],
            seeds=(3,),
        )

    def test_brief_outage_of_every_plane_in_an_incast_names_no_healthy_leaf(self) -> None:
        rows = self.collect_suspects(
            "fabric = {hosts=16, nics_per_host=1, nics_per_leaf=8}\n"
            "hardware = {preset='typical'}\n"
            "traffic = [{pattern='incast', senders=15, size='64KiB'}]\n"
            "fault = [{target='plane', count=8, kind='down', silent=true, at='10us',"
            " duration='10us'}]\n"
        )
        plane_groups = {row["group"] for row in rows if row["target"] == "plane"}
        self.assertEqual({row["group"] for row in rows}, plane_groups)

    def test_few_corrupt_packets_on_many_nics_confirm_no_plane(self) -> None:
        rows = self.collect_suspects(
            "fabric = {hosts=32}\n"
            "traffic = [{pattern='permutation', size='64KiB'}]\n"
            "fault = [{target='nic', count=64, kind='corrupt', probability=0.02}]\n"
        )
        self.assertNotIn("plane", [row["target"] for row in rows if row["status"] == "confirmed"])

    def test_dead_plane_is_down_beside_corruption_in_every_plane(self) -> None:
        rows = self.collect_suspects(
            "fabric = {hosts=16, nics_per_host=2, nics_per_leaf=8}\n"
            "traffic = [{pattern='permutation', size='4MiB'}]\n"
            "fault = [{target='plane', count=8, kind='corrupt', probability=0.002},"
            " {target='plane', plane=3, kind='down', at='20us'}]\n"
        )
        symptoms = {format_component(row): row["symptom"] for row in rows}
        self.assertEqual(symptoms["target=plane plane=3"], "down")

    def collect_suspects(self, scenario: str) -> list[dict[str, str]]:
        """Runs `scenario`, and returns the rows of suspects.csv."""
        self.write_file("job.toml", scenario)
        self.run_spray("run", "job.toml", "--output=last", "--threads=2")
        return self.read_rows("last/suspects.csv")


class SmallBufferFaultTest(DiagnosisTestCase):
    def test_flapping_link_is_not_attributed_to_cable_skew(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=8, nics_per_host=4, nics_per_leaf=8, planes=2, trimming=false,"
            " port_buffer='32KiB', link_rate='400Gbps'",
            "pattern='all-to-all', size='64KiB'",
            [
                "target='fabric-link', kind='flap', period='40us', down_time='15us', silent=true,"
                " duration='100us'"
            ],
            other_tables="hardware = {preset='typical'}",
        )

    def test_dead_spine_on_short_links_is_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=8, nics_per_host=4, nics_per_leaf=8, planes=4, trimming=false,"
            " port_buffer='32KiB', link_delay='200ns'",
            "pattern='all-to-all', size='256KiB'",
            ["target='spine', kind='down', silent=true, at='35us', duration='100us'"],
            other_tables="hardware = {preset='typical'}",
            seeds=(510367,),
        )

    def test_dead_spine_is_named_beside_overflows_of_four_packet_buffers(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8, trimming=false, port_buffer='16KiB'",
            "pattern='all-to-all', size='128KiB', skew=1",
            ["target='spine', kind='down', at='10us'"],
        )


class PacketCountTest(DiagnosisTestCase):
    def test_data_packets_include_the_lost_inbound_ones(self) -> None:
        fault = "target='nic-link', nic=1, plane=2, direction='down', silent=true"
        for kind in ("kind='down'", "kind='drop', probability=0.5"):
            self.assert_exact_diagnosis(
                "hosts=8, nics_per_host=1, nics_per_leaf=4, trimming=false, port_buffer='4MiB'",
                "pattern='incast', receiver=1, senders=7, size='1MiB'",
                [f"{fault}, {kind}"],
            )
            row = self.read_rows("last/suspects.csv")[0]
            [result] = self.read_summary("last")["faults"]
            share = int(row["lost_packets"]) / max(int(row["data_packets"]), 1)
            self.assertAlmostEqual(share, 1.0 if kind == "kind='down'" else 0.5, delta=0.1)
            self.assertAlmostEqual(int(row["lost_packets"]) / result["lost_packets"], 1, delta=0.2)


class SlowIncastDiagnosisTest(DiagnosisTestCase):
    def test_trimmed_incast_on_short_links_names_nothing(self) -> None:
        for fabric, traffic in (
            ("planes=2, nics_per_leaf=32", "senders=300, size='256kB'"),
            ("nics_per_leaf=16", "senders=200, size='1MB'"),
        ):
            self.assert_exact_diagnosis(
                f"hosts=64, link_rate='400Gbps', link_delay='200ns', {fabric}",
                f"pattern='incast', {traffic}",
                [],
                other_tables="transport = {path_label='entropy'}\nhardware = {preset='typical'}",
            )

    def test_overflow_of_one_senders_window_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_leaf=16, link_rate='400Gbps', link_delay='200ns'",
            "pattern='incast', senders=248, size='1MB'",
            [],
            other_tables="transport = {path_label='entropy'}\nhardware = {preset='typical'}",
            seeds=(8100247,),
        )

    def test_queries_of_a_staggered_incast_do_not_name_its_receiver(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=66, planes=2", "pattern='incast', size='512KiB', jitter='30us'", []
        )

    def test_briefly_silent_routes_of_an_incast_name_no_spine(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=66",
            "pattern='incast', size='512KiB'",
            [],
            other_tables="hardware = {preset='typical'}",
            seeds=(30, 41, 64),
        )

    def test_first_burst_of_an_incast_names_no_dead_links(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, planes=2, nics_per_leaf=64, link_rate='800Gbps', link_delay='200ns'",
            "pattern='incast', senders=120, size='512kB'",
            [],
            other_tables="transport = {path_label='entropy'}\nhardware = {preset='typical'}",
            seeds=(8600211,),
        )

    def test_incast_that_starves_a_leaf_behind_deep_buffers_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=16, spines=8, port_buffer='4MiB',"
            " trimming=false",
            "pattern='incast', senders=31, size='2MiB'",
            [],
            other_tables="transport = {congestion_control='nscc'}",
        )


class FaultScopeTest(DiagnosisTestCase):
    """The suspects were wider or narrower than the faults, or their healthy peers."""

    def test_dead_links_of_both_neighbors_do_not_name_the_leaf(self) -> None:
        fault = "target='nic-link', plane=0, kind='down', silent=true"
        self.assert_exact_diagnosis(
            "hosts=9, nics_per_host=1, nics_per_leaf=3",
            "pattern='all-to-all', size='2MiB', window=1",
            [f"{fault}, nic={nic}" for nic in (1, 2, 3)],
        )

    def test_degraded_nic_with_a_short_timeout_is_the_only_suspect(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=4, planes=4, spines=2,"
            " link_rate='200Gbps', trimming=false",
            "pattern='all-to-all', size=16384",
            ["target='nic', nic=0, kind='degrade', rate='400Mbps'"],
            other_tables="transport = {timeout='2ms'}",
        )

    def test_brief_delay_of_a_fully_loaded_leaf_is_named(self) -> None:
        fault = "target='leaf', plane=1, leaf=1, kind='delay', extra_delay='3us'"
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=8, planes=2",
            "pattern='ring', size='16MB'",
            [f"{fault}, at='100us', duration='30us'"],
            other_tables="hardware = {preset='typical'}",
        )

    def test_first_slow_packet_of_a_degraded_nic_names_no_port(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=4, nics_per_leaf=4, planes=4, spines=2, link_rate='400Gbps',"
            " link_delay='200ns'",
            "pattern='all-to-all', size='16KiB'",
            ["target='nic', nic=1, kind='degrade', rate='400Mbps'"],
            other_tables="transport = {timeout='2ms'}",
            seeds=(331,),
        )

    def test_flapping_and_delayed_nic_is_one_suspect(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=2, nics_per_leaf=4, spines=2, link_delay='500ns'",
            "pattern='permutation', size='4MiB'",
            [
                "target='nic', nic=1, kind='flap', period='40us', down_time='15us', silent=true",
                "target='nic', nic=1, kind='delay', extra_delay='10us'",
            ],
            other_tables="transport = {timeout='2ms'}\nhardware = {preset='typical'}",
            seeds=(224,),
        )

    def test_retransmissions_of_three_dead_nics_name_no_plane(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8, link_rate='25Gbps', link_delay='500ns'",
            "pattern='all-to-all', size='16KiB'",
            ["target='nic', kind='down', silent=true, count=3, duration='1ms'"],
            seeds=(34,),
        )

    def test_dead_senders_of_an_incast_do_not_name_its_receiver(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=8, planes=4, spines=4, link_rate='25Gbps',"
            " link_delay='500ns'",
            "pattern='incast', senders=23, size='256KiB'",
            ["target='nic', kind='down', silent=true, count=3, duration='100us'"],
            seeds=(52,),
        )

    def test_queues_after_a_slow_fabric_link_name_no_nic_link(self) -> None:
        fault = "target='fabric-link', kind='degrade', rate='25Gbps'"
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=8, link_delay='500ns'",
            "pattern='permutation', jitter='20us', size='64MB'",
            [f"{fault}, at='33us', duration='30us'"],
            seeds=(9300548,),
        )

    def test_queue_after_the_outage_of_a_spine_names_no_leaf(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='permutation', size='16MiB'",
            ["target='spine', kind='down', at='20us'"],
            seeds=(1, 8),
        )

    def test_delayed_leaf_is_named_after_the_outage_of_a_spine(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='permutation', size='16MiB'",
            [
                "target='spine', plane=1, kind='down', at='20us'",
                "target='leaf', plane=1, kind='delay', extra_delay='2us', at='70us'",
            ],
            seeds=(95,),
        )

    def test_slow_link_is_named_after_the_fault_of_a_nic(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=1, nics_per_leaf=8",
            "pattern='permutation', size='4MiB'",
            [
                "target='nic', kind='corrupt', probability=0.1, at='10us', duration='300us'",
                "target='fabric-link', kind='degrade', rate='10Gbps', at='20us'",
            ],
            other_tables="hardware = {preset='typical'}",
            seeds=(11706,),
        )

    def test_port_signal_of_a_dead_plane_names_no_nic_without_data(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=8, nics_per_host=4, nics_per_leaf=8, link_rate='400Gbps'",
            "pattern='incast', senders=24, size='100kB'",
            ["target='plane', kind='down', at='10us'"],
            other_tables="hardware = {preset='typical'}",
            seeds=(3000595,),
        )


class UntrimmedCongestionTest(DiagnosisTestCase):
    def test_ring_into_buffers_of_four_packets_without_trimming_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=2, nics_per_leaf=16, port_buffer='16KiB', trimming=false",
            "pattern='ring', size='4MiB'",
            [],
            other_tables="hardware = {preset='typical'}",
        )

    def test_incast_into_buffers_of_two_packets_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=1, nics_per_leaf=16, planes=4, link_rate='200Gbps',"
            " port_buffer='8KiB', trimming=false",
            "pattern='incast', senders=23, size='2MiB'",
            [],
            other_tables="transport = {congestion_control='nscc'}\nhardware = {preset='typical'}",
            seeds=(50,),
        )

    def test_oversubscribed_leaves_with_late_marks_name_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=8, spines=2, link_rate='200Gbps',"
            " link_delay='200ns', port_buffer='32KiB', trimming=false, ecn=[0.8, 1.0]",
            "pattern='permutation', size='4MiB'",
            [],
            other_tables="transport = {congestion_control='nscc'}\nhardware = {preset='typical'}",
        )

    def test_late_packets_of_long_cables_name_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=4, nics_per_leaf=4, planes=2, link_rate='400Gbps',"
            " link_delay='200ns', port_buffer='32KiB', trimming=false",
            "pattern='all-reduce', size='4MB'",
            [],
            other_tables="hardware = {preset='typical'}",
            seeds=(327,),
        )


class WeakEvidenceTest(DiagnosisTestCase):
    def test_leaves_that_corrupt_short_writes_in_every_plane_are_named(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=72",
            "pattern='all-to-all', group_size=16, size='32KiB'",
            ["target='leaf', leaf=1, count=8, kind='corrupt', probability=0.01"],
            seeds=(1,),
        )

    def test_delayed_leaf_is_named_beside_a_dead_spine(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='permutation', size='16MiB'",
            [
                "target='spine', plane=1, kind='down', at='20us'",
                "target='leaf', plane=1, kind='delay', extra_delay='5us', at='70us'",
            ],
            other_tables="hardware = {preset='typical'}",
            seeds=(5,),
        )

    def test_lossy_link_is_named_beside_overflows_of_four_packet_buffers(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=2, nics_per_leaf=8, planes=4, trimming=false,"
            " port_buffer='16KiB'",
            "pattern='permutation', size='4MiB'",
            ["target='nic-link', kind='drop', probability=0.5, silent=true"],
            other_tables="hardware = {preset='typical'}",
            seeds=(510332,),
        )

    def test_four_dead_nics_under_small_writes_name_no_plane(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=4, link_rate='200Gbps'",
            "pattern='all-to-all', size='16KiB'",
            ["target='nic', kind='down', silent=true, count=4, duration='1ms'"],
            seeds=(71,),
        )

    def test_incast_on_single_paths_into_buffers_of_two_packets_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=16, spines=8, link_rate='25Gbps',"
            " port_buffer='8KiB', trimming=false",
            "pattern='incast', senders=31, size='1MiB'",
            [],
            other_tables="transport = {congestion_control='nscc', path_selection='single-path'}\n"
            "hardware = {preset='typical'}",
            seeds=(140,),
        )

    def test_trimmed_incast_on_two_planes_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=24, nics_per_host=4, nics_per_leaf=8, planes=2, link_rate='400Gbps',"
            " link_delay='500ns', cabling='rail-optimized'",
            "pattern='incast', senders=24, size='500kB'",
            [],
            other_tables="transport = {timeout='5ms'}\nhardware = {preset='typical'}",
            seeds=(70138,),
        )

    def test_spurious_losses_under_variable_nic_latency_name_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=8, nics_per_host=4, nics_per_leaf=1, link_rate='800Gbps', port_buffer='64KiB'",
            "pattern='ring', size=33000, hosts='5-6', writes=2, rounds=2},"
            " {pattern='incast', size=4096, writes=5, senders=5, receiver=27, jitter='100us',"
            " compute='10us'},"
            " {pattern='all-to-all', size=100000, hosts='0-5', placement='random'",
            [],
            other_tables="transport = {mtu=1024}\n"
            "hardware = {preset='typical', nic_latency=['0ns', '2us']}",
            seeds=(70072,),
        )

    def test_queue_of_a_receiver_in_one_plane_names_nothing(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=64, nics_per_host=1, spines=16, link_delay='500ns', port_buffer='128KiB',"
            " trimming=false",
            "pattern='all-to-all', jitter='20us', size='8MB', group_size=8, skew=0.5,"
            " placement='random'}, {pattern='ring', size='4MB', rounds=14, placement='random'",
            [],
            seeds=(9500342,),
        )

    def test_delayed_plane_does_not_name_its_leaves(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=4, nics_per_leaf=8, link_rate='50Gbps',"
            " cabling='rail-optimized'",
            "pattern='all-to-all', size='100kB'",
            ["target='plane', kind='delay', extra_delay='20us'"],
            other_tables="transport = {mtu=9000, timeout='5ms'}",
            seeds=(70014,),
        )

    def test_brief_corruption_in_every_plane_names_no_healthy_leaf(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=1, nics_per_leaf=16",
            "pattern='incast', senders=31, size='64KiB'",
            ["target='plane', count=8, kind='corrupt', probability=0.1, at='10us', duration='30us'"],
            seeds=(1005004,),
        )

    def test_many_lossy_senders_of_an_incast_do_not_name_its_receiver(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32, nics_per_host=4, nics_per_leaf=4, planes=4",
            "pattern='incast', senders=124, size='1MiB'",
            ["target='nic', count=32, kind='drop', probability=0.1"],
            seeds=(1005121,),
        )

    def test_corruption_in_every_plane_at_full_load_names_no_healthy_link(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=16, nics_per_host=2, nics_per_leaf=8",
            "pattern='permutation', size='16MiB'",
            ["target='plane', count=8, kind='corrupt', probability=0.01"],
            other_tables="hardware = {preset='typical'}",
            seeds=(1,),
        )

    def test_corruption_in_every_plane_under_short_writes_names_the_planes(self) -> None:
        self.assert_exact_diagnosis(
            "hosts=32",
            "pattern='all-to-all', size='200KiB'",
            ["target='plane', count=8, kind='corrupt', probability=0.003"],
            seeds=(19,),
        )


class ConfirmationTest(CliTestCase):
    """Runs that confirmed a healthy component."""

    def run_job(self, text: str) -> tuple[set[str], set[str]]:
        """Asserts that each confirmed row is a fault. Returns those rows and the faults."""
        self.write_file("job.toml", text)
        self.run_spray("run", "job.toml", "--output=last", "--threads=2")
        faults = set(map(format_component, tomllib.loads(self.read_file("last/scenario.toml"))["fault"]))
        rows = self.read_rows("last/suspects.csv")
        confirmed = {format_component(row) for row in rows if row["status"] == "confirmed"}
        # With entropy labels, a row has no spine.
        pools = {re.sub(r" spine=\d+", "", fault) for fault in faults}
        self.assertLessEqual(confirmed, faults | pools)
        self.assertTrue(rows)
        return confirmed, faults

    def test_dead_links_of_a_spine_are_confirmed_if_its_other_two_carry_packets(self) -> None:
        confirmed, faults = self.run_job("""seed = 9501019
fabric = {hosts=12, nics_per_host=4, nics_per_leaf=4, link_rate="50Gbps", link_delay="500ns"}
traffic = [{pattern="all-to-all", size=272727, skew=0.5}]
fault = [{target="fabric-link", kind="down", at="5us", plane=0, spine=1, count=10}]""")
        self.assertEqual(confirmed, faults)

    def test_spine_is_not_confirmed_if_two_of_its_links_share_no_packet(self) -> None:
        self.run_job("""seed = 11000939
fabric = {hosts=24, nics_per_host=4, nics_per_leaf=8, spines=4}
traffic = [{pattern="permutation", size="2MB"}]
fault = [{target="fabric-link", kind="down", silent=true, plane=0, spine=1, count=10}]""")

    def test_peer_of_a_corrupting_link_is_not_confirmed_from_reports(self) -> None:
        confirmed, faults = self.run_job("""seed = 9501384
fabric = {hosts=24, nics_per_host=1, nics_per_leaf=4, planes=4, trimming=false}
hardware = {preset="typical"}
job = {steps=28}
traffic = [{pattern="permutation", size="15MB"}]
fault = [{target="nic-link", kind="corrupt", at="80us", silent=true, probability=0.1}]""")
        self.assertEqual(confirmed, faults)

    def test_entropy_labels_confirm_no_nic_link_behind_a_dead_uplink(self) -> None:
        self.run_job("""seed = 9501587
fabric = {hosts=24, nics_per_host=1, nics_per_leaf=4, planes=4, link_rate="400Gbps"}
transport = {path_label="entropy"}
traffic = [{pattern="ring", size="4MB", rounds=6, placement="random"}]
fault = [
  {target="spine", kind="degrade", at="72us", rate="25Gbps", plane=2, spine=0},
  {target="fabric-link", kind="down", at="1us", silent=true, plane=2, leaf=0, spine=0},
]""")

    def test_fit_whose_intervals_are_all_rejected_does_not_crash(self) -> None:
        self.run_job("""seed = 30203
fabric = {hosts=8, nics_per_host=2, planes=2, nics_per_leaf=8, link_delay="3us", port_buffer="32KiB"}
transport = {mtu=1500, timeout="100ms"}
job = {steps=8}
traffic = [{pattern="all-reduce", size=12008}]
fault = [
  {target="plane", kind="drop", at="257327ns", duration="400us", probability=0.2},
  {target="nic-link", kind="corrupt", probability=0.1},
  {target="fabric-link", kind="down", at="19473ns", duration="400us", silent=true, direction="down"},
  {target="fabric-link", kind="delay", duration="15us", extra_delay="60us", direction="up"},
  {target="leaf", kind="drop", probability=0.2},
]""")

    def test_nic_between_two_dead_peers_is_not_confirmed(self) -> None:
        self.run_job("""seed = 11000853
fabric = {hosts=12, nics_per_host=2, nics_per_leaf=4, cabling="rail-optimized", port_buffer="256KiB"}
traffic = [{pattern="permutation", size="4MB"}]
fault = [{target="nic", kind="down", silent=true, count=3, duration="200us"}]""")
