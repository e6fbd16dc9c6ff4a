"""suspects.csv against the faults that a scenario has."""

import tomllib
from collections import defaultdict
from typing import Any

from cli_testing import CASE_DIRECTORY, CliTestCase

ALL_TO_ALL = """
[fabric]
hosts = 16
nics_per_host = 2
nics_per_leaf = 8
[[traffic]]
pattern = "all-to-all"
size = "3MB"
"""
LINK = "target='fabric-link', plane=3, leaf=1, spine=5"

OUTAGE_PROCESS = """
fabric = {hosts=16, nics_per_leaf=16}
job = {steps=200}
traffic = [{pattern="ring", size="256KiB"}]
[[fault_process]]
kind = "down"
silent = true
repair_time = ["50ms", "2s"]
"""
FIVE_BAD_LINKS = {
    "fabric-link,3,1,9,,lossy",
    "fabric-link,5,2,20,,lossy",
    "fabric-link,6,3,4,,slow",
    "nic-link,2,,,77,lossy",
    "nic-link,1,,,10,slow",
}


def format_component(entry: dict[str, Any]) -> str:
    """Of a fault, or of a row of suspects.csv."""
    return ",".join(str(entry.get(key, "")) for key in ("target", "plane", "leaf", "spine", "nic"))


class SuspectsTestCase(CliTestCase):
    def list_suspects(self, scenario: str, *options: str) -> list[str]:
        """Returns the first six columns of each row."""
        self.compute_digest(scenario, "--set=output.writes=false", *options)
        lines = self.read_file("last/suspects.csv").splitlines()
        self.assertTrue(lines[0].startswith("target,plane,leaf,spine,nic,symptom,"))
        return [",".join(line.split(",")[:6]) for line in lines[1:]]

    def list_statuses(self) -> list[str]:
        return [row["status"] for row in self.read_rows("last/suspects.csv")]

    def diagnose_dead_links(self, links: list[tuple[int, int, int]], size: str) -> list[str]:
        """Each of `links` has a plane, a leaf and a spine, of a fabric with eight leaves."""
        faults = ", ".join(
            f"{{target='fabric-link', kind='down', plane={plane}, leaf={leaf}, spine={spine}}}"
            for plane, leaf, spine in links
        )
        return self.diagnose_scenario(f"""
            fabric = {{hosts=16, nics_per_leaf=16}}
            traffic = [{{pattern="all-to-all", size="{size}"}}]
            fault = [{faults}]""")

    def diagnose_scenario(self, text: str, *options: str) -> list[str]:
        self.write_file("job.toml", text)
        return self.list_suspects("job.toml", *options)


class SuspectsTest(SuspectsTestCase):
    def diagnose_faults(self, faults: list[str], *options: str) -> list[str]:
        self.write_file("job.toml", ALL_TO_ALL)
        faults = [fault if " at=" in fault else f"{fault}, at='50us'" for fault in faults]
        tables = ", ".join(f"{{{fault}, silent=true}}" for fault in faults)
        return self.list_suspects("job.toml", f"--set=fault=[{tables}]", *options)

    def test_names_each_symptom_of_a_link(self) -> None:
        for kind, symptom in (
            ("'down'", "down"),
            ("'flap', period='150us', down_time='30us'", "flapping"),
            ("'drop', probability=0.1", "lossy"),
            ("'corrupt', probability=0.1", "lossy"),
            ("'degrade', rate='25Gbps'", "slow"),
            ("'delay', extra_delay='30us'", "delayed"),
            ("'delay', extra_delay='2us'", "delayed"),
        ):
            # A flapping link must be used again, and a short delay needs many sampled packets.
            size = "12MB" if "2us" in kind else "8MB" if symptom == "flapping" else "3MB"
            suspects = self.diagnose_faults([f"{LINK}, kind={kind}"], f"--set=traffic.size={size}")
            self.assertEqual(suspects, [f"fabric-link,3,1,5,,{symptom}"])
            [row] = self.read_rows("last/suspects.csv")
            self.assertIn(int(row["first_seen_ns"]), range(50_000, 150_000))
            self.assertEqual(row["status"], "confirmed")

    def test_late_packets_name_a_delay_in_one_direction(self) -> None:
        fault = "target='nic-link', nic=9, plane=3, kind='delay', extra_delay='10us'"
        suspects = self.diagnose_faults([f"{fault}, direction='up'"])
        self.assertEqual(suspects, ["nic-link,3,,,9,delayed"])

    def test_dead_switches_do_not_hide_a_gray_link_of_their_plane(self) -> None:
        faults = [
            f"{LINK}, kind='drop', probability=0.2",
            "target='spine', plane=3, spine=2, kind='down'",
            "target='leaf', plane=3, leaf=0, kind='down'",
        ]
        self.assertEqual(
            self.diagnose_faults(faults, "--set=fabric.hosts=24", "--set=traffic.size=1MB"),
            ["leaf,3,0,,,down", "spine,3,,2,,down", "fabric-link,3,1,5,,lossy"],
        )

    def test_dead_spine_does_not_absorb_its_earlier_gray_link(self) -> None:
        faults = [
            f"{LINK}, kind='drop', probability=0.3, at='0us'",
            "target='spine', plane=3, spine=5, kind='down', at='300us'",
        ]
        self.assertCountEqual(
            self.diagnose_faults(faults, "--set=fabric.hosts=64", "--set=traffic.size=600kB"),
            ["spine,3,,5,,down", "fabric-link,3,1,5,,lossy"],
        )
        rows = self.read_rows("last/suspects.csv")
        times = {row["target"]: int(row["first_seen_ns"]) for row in rows}
        self.assertIn(times["spine"], range(300_000, 330_000))
        self.assertLess(times["fabric-link"], 100_000)

    def test_late_senders_behind_a_dead_plane_name_no_link(self) -> None:
        fault = "target='plane', plane=4, kind='down', at='200us', duration='1ms'"
        traffic = "--set=traffic=[{pattern='permutation', size=['1MB', '16MB'], jitter='2ms'}]"
        self.assertEqual(
            self.diagnose_faults([fault], traffic, "--set=fabric.hosts=64"), ["plane,4,,,,down"]
        )

    def test_two_leaves_give_candidates(self) -> None:
        self.assertCountEqual(
            self.diagnose_faults([f"{LINK}, kind='down'"], "--set=fabric.hosts=8"),
            ["fabric-link,3,0,5,,down", "fabric-link,3,1,5,,down", "spine,3,,5,,down"],
        )
        rows = self.read_rows("last/suspects.csv")
        self.assertEqual({(row["group"], row["candidates"]) for row in rows}, {("0", "3")})
        self.assertEqual(self.list_statuses(), ["candidate"] * 3)

    def test_entropy_labels_name_no_spine(self) -> None:
        options = "--set=transport.path_label=entropy"
        [suspect] = self.diagnose_faults([f"{LINK}, kind='drop', probability=0.3"], options)
        self.assertEqual(suspect, "fabric-link,3,1,,,lossy")

    def test_estimates_the_loss_rate_of_a_gray_port(self) -> None:
        scenario = str(CASE_DIRECTORY / "gray-nic-link.toml")
        options = "--set=fabric.hosts=12", "--set=traffic.rounds=30"
        self.assertEqual(self.list_suspects(scenario, *options), ["nic-link,2,,,77,lossy"])
        [row] = self.read_rows("last/suspects.csv")
        self.assertAlmostEqual(float(row["loss_rate"]), 0.02, delta=0.01)

    def test_congestion_names_nothing(self) -> None:
        scenario = str(CASE_DIRECTORY / "healthy-no-trimming.toml")
        options = "--set=fabric.hosts=16", "--set=fabric.port_buffer=32KiB"
        self.assertEqual(self.list_suspects(scenario, *options), [])
        self.assertGreater(self.read_summary("last")["packets"]["dropped"], 100)
        self.assertEqual(self.list_suspects(str(CASE_DIRECTORY / "masked-incast.toml")), [])

    def test_incast_with_two_packet_buffers_names_nothing(self) -> None:
        scenario = """
            fabric = {hosts=65, port_buffer="9KiB"}
            traffic = [{pattern="incast", size="1MiB"}]"""
        self.assertEqual(self.diagnose_scenario(scenario), [])

    def test_incast_of_writes_with_a_short_last_packet_names_nothing(self) -> None:
        scenario = """
            fabric = {hosts=65, planes=4, link_rate="200Gbps"}
            job = {steps=3}
            traffic = [{pattern="incast", senders=64, size=5000}]"""
        self.assertEqual(self.diagnose_scenario(scenario), [])
        options = "--set=fabric.planes=2", "--set=fabric.trimming=false", "--set=traffic.writes=4"
        self.assertEqual(self.diagnose_scenario(scenario, *options, "--set=traffic.size=4097"), [])

    def test_incast_that_loses_whole_stripes_names_no_sender(self) -> None:
        scenario = """
            seed = 5000707
            hardware = {preset="typical"}
            transport = {mtu=1024, path_label="entropy"}
            [fabric]
            hosts = 12
            nics_per_host = 1
            nics_per_leaf = 8
            cabling = "rail-optimized"
            link_rate = "400Gbps"
            link_delay = "50ns"
            [[traffic]]
            pattern = "incast"
            size = "1MB"
            writes = 5
            senders = 10
            receiver = 4
            start = "3us"
            compute = ["0us", "200us"]"""
        self.assertEqual(self.diagnose_scenario(scenario), [])

    def test_overflow_of_one_connection_in_one_plane_names_nothing(self) -> None:
        scenario = """
            seed = 7100023
            [fabric]
            hosts = 48
            nics_per_host = 1
            nics_per_leaf = 16
            spines = 8
            link_delay = "1500ns"
            port_buffer = "64KiB"
            trimming = false
            [[traffic]]
            pattern = "all-to-all"
            jitter = "20us"
            size = "8MB"
            group_size = 8
            skew = 0.5
            placement = "random"
            [[traffic]]
            pattern = "ring"
            jitter = "20us"
            size = "4MB"
            rounds = 14
            placement = "random"
        """
        self.assertEqual(self.diagnose_scenario(scenario), [])

    def test_standing_queue_of_one_connection_names_nothing(self) -> None:
        scenario = """
            seed = 3000144
            traffic = [
                {pattern="permutation", size=["8MB", "64MB"], jitter="200us"},
                {pattern="all-to-all", size=["8kB", "512kB"]},
                {pattern="incast", senders=20, size=["256kB", "2MB"]},
            ]
            [fabric]
            hosts = 64
            nics_per_host = 1
            spines = 16
            link_rate = "50Gbps"
            link_delay = "500ns"
            trimming = false
        """
        self.assertEqual(self.diagnose_scenario(scenario), [])

    def test_brief_plane_outage_under_uneven_traffic_names_the_plane(self) -> None:
        scenario = """
            fabric = {hosts=32, nics_per_leaf=16, planes=4}
            hardware = {preset="typical"}
            traffic = [{pattern="ring", size=["64KiB", "16MiB"], jitter="500us"}]
            [[fault]]
            target = "plane"
            plane = 0
            kind = "down"
            silent = true
            at = "5us"
            duration = "300us"
        """
        self.assertEqual(self.diagnose_scenario(scenario), ["plane,0,,,,down"])

    def test_dead_leaf_with_few_active_nics_is_named(self) -> None:
        scenario = """
            fabric = {hosts=24}
            traffic = [{pattern="incast", size="1MiB", senders=32}]
            fault = [{target="leaf", plane=7, leaf=2, kind="down", at="10us"}]"""
        # Nothing tells the leaf from the links of its five senders.
        self.assertEqual(self.diagnose_scenario(scenario)[0], "leaf,7,2,,,down")
        rows = self.read_rows("last/suspects.csv")
        self.assertEqual({(row["group"], row["status"]) for row in rows}, {("0", "candidate")})

    def test_dead_leaf_of_one_plane_nics_is_named(self) -> None:
        scenario = """
            fabric = {hosts=32, nics_per_leaf=8, nic_ports="one-plane"}
            traffic = [{pattern="all-to-all", size="64KiB"}]
            fault = [{target="leaf", plane=1, leaf=2, kind="down", at="20us", duration="200us"}]"""
        self.assertEqual(self.diagnose_scenario(scenario), ["leaf,1,2,,,down"])

    def test_dead_ports_of_a_working_leaf_stay_separate(self) -> None:
        faults = [f"target='nic-link', plane=3, nic={nic}, kind='down'" for nic in (9, 10, 12)]
        expected = [f"nic-link,3,,,{nic},down" for nic in (9, 10, 12)]
        self.assertCountEqual(self.diagnose_faults(faults), expected)
        signals = [f"--set=fault.{index}.silent=false" for index in range(len(faults))]
        self.assertCountEqual(self.diagnose_faults(faults, *signals), expected)

    def test_reboots_of_one_leaf_index_in_four_planes_are_named(self) -> None:
        planes = (0, 2, 5, 7)
        faults = [
            f"{{target='leaf', leaf=1, plane={plane}, kind='down', at='{300 * step}ms',"
            " duration='100ms'}"
            for step, plane in enumerate(planes)
        ]
        scenario = f"""
            fabric = {{hosts=16}}
            job = {{steps=4}}
            traffic = [{{pattern="all-to-all", size="64KiB"}}]
            fault = [{", ".join(faults)}]"""
        self.assertCountEqual(
            self.diagnose_scenario(scenario), [f"leaf,{plane},1,,,down" for plane in planes]
        )

    def test_paused_host_is_named_and_its_links_are_not(self) -> None:
        scenario = """
            fabric = {hosts=16}
            traffic = [{pattern="all-to-all", size="256KiB"}]
            fault = [{target="host", host=5, kind="pause", duration="1ms"}]"""
        self.assertEqual(self.diagnose_scenario(scenario), ["host,,,,,down"])
        self.assertEqual(self.read_rows("last/suspects.csv")[0]["host"], "5")

    def test_nic_that_drops_packets_is_lossy(self) -> None:
        scenario = """
            fabric = {hosts=4}
            job = {steps=3}
            traffic = [{pattern="ring", size="4MiB"}]
            fault = [{target="nic", nic=9, kind="drop", probability=0.05}]"""
        for probability in (0.05, 0.2):
            suspects = self.diagnose_scenario(scenario, f"--set=fault.0.probability={probability}")
            self.assertEqual(suspects, ["nic,,,,9,lossy"])
        # One connection loses data, and the lost ACKs of the other show which end is the cause.
        self.assertEqual(
            self.diagnose_scenario(scenario, "--set=fault.0.direction=up", "--set=job.steps=1"),
            ["nic,,,,9,lossy"],
        )

    def test_late_acks_of_a_slow_plane_name_no_other_plane(self) -> None:
        scenario = """
            seed = 3
            fabric = {hosts=16}
            hardware = {preset="typical"}
            job = {steps=4}
            traffic = [{pattern="all-reduce", size="1MiB"}]
            fault = [{target="plane", plane=5, kind="degrade", rate="10Gbps"}]"""
        self.assertEqual(self.diagnose_scenario(scenario), ["plane,5,,,,slow"])

    def test_links_that_fail_at_different_times_do_not_name_their_spine(self) -> None:
        leaves = (0, 2, 4, 6)
        faults = [
            f"{{target='fabric-link', plane=3, leaf={leaf}, spine=5, kind='down', silent=true,"
            f" at='{1500 * leaf}ms', duration='700ms'}}"
            for leaf in leaves
        ]
        scenario = f"""
            fabric = {{hosts=32}}
            job = {{steps=40}}
            traffic = [{{pattern="ring", size="256KiB"}}]
            fault = [{", ".join(faults)}]"""
        self.assertCountEqual(
            [suspect.rsplit(",", 1)[0] for suspect in self.diagnose_scenario(scenario)],
            [f"fabric-link,3,{leaf},5," for leaf in leaves],
        )

    def test_dead_links_of_one_spine_or_in_three_planes_are_each_named(self) -> None:
        links = [(0, 3, 1), (0, 4, 1), (0, 7, 1), (4, 0, 6), (5, 0, 6), (6, 0, 6)]
        self.assertCountEqual(
            self.diagnose_dead_links(links, "256KiB"),
            [f"fabric-link,{plane},{leaf},{spine},,down" for plane, leaf, spine in links],
        )

    def test_most_links_of_a_spine_do_not_name_it(self) -> None:
        self.assertCountEqual(
            self.diagnose_dead_links([(0, leaf, 1) for leaf in range(6)], "256KiB"),
            [f"fabric-link,0,{leaf},1,,down" for leaf in range(6)],
        )

    def test_dead_link_with_few_losses_is_down(self) -> None:
        scenario = f"""
            fabric = {{hosts=32}}
            job = {{steps=4}}
            traffic = [{{pattern="ring", size="256KiB"}}]
            fault = [{{{LINK}, kind="down", silent=true}}]"""
        self.assertIn("fabric-link,3,1,5,,down", self.diagnose_scenario(scenario))


class SlowSuspectsTest(SuspectsTestCase):
    def test_names_the_outages_of_a_fault_process(self) -> None:
        for target, rate in (("fabric-link", 5), ("leaf", 60)):
            self.diagnose_scenario(f"{OUTAGE_PROCESS}target = '{target}'\nper_hour = {rate}\n")
            faults = tomllib.loads(self.read_file("last/scenario.toml"))["fault"]
            results = self.read_summary("last")["faults"]
            groups: defaultdict[str, set[str]] = defaultdict(set)
            for row in self.read_rows("last/suspects.csv"):
                groups[row["group"]].add(format_component(row))
            components = set(map(format_component, faults))
            self.assertEqual([group for group in groups.values() if not group & components], [])
            expected = {
                format_component(fault)
                for fault, result in zip(faults, results, strict=True)
                if result["lost_packets"] >= 5
            }
            self.assertGreater(len(expected), 20)
            self.assertEqual(expected.difference(*groups.values()), set())

    def test_dead_links_that_senders_meet_at_different_times_are_not_flapping(self) -> None:
        rows = self.diagnose_scenario("""
            fabric = {hosts=128, nics_per_leaf=64}
            fault = [{target="fabric-link", kind="down", count=40}]
            [[traffic]]
            pattern = "all-to-all"
            size = "256KiB"
            group_size = 64
            placement = "random"
            jitter = "300us"
            """)
        self.assertEqual([row.split(",")[-1] for row in rows], 40 * ["down"])

    def test_one_stripe_whose_headers_overflow_confirms_no_nic(self) -> None:
        self.diagnose_scenario("""
            seed = 41000529
            transport = {path_label="entropy", congestion_control="nscc"}
            traffic = [{pattern="incast", size="2MB", senders=142}]
            [fabric]
            hosts = 72
            nics_per_host = 2
            nics_per_leaf = 4
            link_delay = "50ns"
            port_buffer = "16KiB"
            control_buffer = "4KiB"
            """)
        self.assertNotIn("confirmed", self.list_statuses())

    def test_names_exactly_the_five_bad_links(self) -> None:
        # In 20 steps the 0.1% link can corrupt under ten packets, which fit its spine too.
        self.compute_digest(str(CASE_DIRECTORY / "five-bad-links.toml"), "--set=job.steps=40")
        self.assertCountEqual(
            [",".join(list(row.values())[:6]) for row in self.read_rows("last/suspects.csv")], FIVE_BAD_LINKS
        )

    def test_twenty_steps_list_the_five_bad_links_and_confirm_nothing_else(self) -> None:
        self.compute_digest(str(CASE_DIRECTORY / "five-bad-links.toml"))
        statuses = {",".join(list(row.values())[:6]): row["status"] for row in self.read_rows("last/suspects.csv")}
        self.assertLessEqual(FIVE_BAD_LINKS, set(statuses))
        self.assertLessEqual({name for name, status in statuses.items() if status == "confirmed"}, FIVE_BAD_LINKS)
