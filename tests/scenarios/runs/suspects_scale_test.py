"""suspects.csv in runs with many steps or many faults."""

import tomllib

from cli_testing import CliTestCase
from suspects_test import format_component


class SuspectsScaleTestCase(CliTestCase):
    def run_scenario(self, text: str) -> tuple[set[str], set[str], set[str]]:
        """Returns the faulty, the listed and the confirmed components."""
        self.write_file("job.toml", text)
        self.compute_digest("job.toml", "--set=output.writes=false")
        faults = tomllib.loads(self.read_file("last/scenario.toml")).get("fault", [])
        rows = self.read_rows("last/suspects.csv")
        return (
            {format_component(fault) for fault in faults},
            {format_component(row) for row in rows},
            {format_component(row) for row in rows if row["status"] == "confirmed"},
        )


class SuspectsScaleTest(SuspectsScaleTestCase):
    def test_expedited_data_makes_no_healthy_nic_slow(self) -> None:
        self.write_file("job.toml", """
            fabric = {hosts=64, nics_per_host=1, nics_per_leaf=16, planes=2}
            job = {steps=3}
            traffic = [{pattern="all-to-all", size="32KiB", skew=1}]""")
        for seed in range(1, 6):
            self.compute_digest("job.toml", f"--seed={seed}")
            statuses = [row["status"] for row in self.read_rows("last/suspects.csv")]
            self.assertNotIn("confirmed", statuses, seed)

    def test_incast_in_each_step_hides_no_gray_link(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=8, nics_per_leaf=16, port_buffer="32KiB"}
            job = {steps=200}
            traffic = [{pattern="all-to-all", size="32KiB"},
                       {pattern="incast", senders=56, size="128KiB", start="100us"}]
            fault = [{target="fabric-link", kind="drop", probability=0.02, count=16, at="52s", silent=true}]""")
        self.assertLessEqual(confirmed, faulty)
        self.assertGreaterEqual(len(confirmed), len(faulty) / 2)

    def test_many_dead_links_name_no_plane(self) -> None:
        faulty, listed, _ = self.run_scenario("""
            fabric = {hosts=64, nics_per_leaf=32, planes=4}
            hardware = {preset="typical"}
            traffic = [{pattern="all-to-all", size="96KiB", group_size=64, placement="random", jitter="20us"}]
            fault = [{target="fabric-link", kind="down", count=140}]""")
        self.assertEqual({component for component in listed if component.startswith("plane")}, set())
        self.assertGreaterEqual(len(listed & faulty), 0.95 * len(faulty))

    def test_signalled_outage_of_one_port_is_not_that_of_its_nic(self) -> None:
        faulty, listed, confirmed = self.run_scenario("""
            fabric = {hosts=4096, nics_per_leaf=256}
            traffic = [{pattern="ring", size="64KiB", jitter="20us"}]
            fault = [{target="nic-link", kind="down", count=400}]""")
        self.assertEqual(listed, faulty)
        self.assertEqual(confirmed, faulty)

    def test_stopped_hosts_are_confirmed_and_no_plane(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=6, nics_per_host=4, nics_per_leaf=8}
            transport = {timeout="2ms"}
            traffic = [{pattern="all-to-all", size="100kB"}]
            fault = [{target="host", kind="pause", count=4, at="5us", duration="200us"}]""")
        self.assertEqual(confirmed, faulty)

    def test_stopped_senders_do_not_confirm_their_receiver(self) -> None:
        _, _, confirmed = self.run_scenario("""
            fabric = {hosts=48, nics_per_host=1, nics_per_leaf=16, planes=4, port_buffer="256KiB"}
            transport = {timeout="2ms"}
            traffic = [{pattern="incast", senders=47, size="256KiB"}]
            fault = [{target="host", host="13-40", kind="pause", at="8us", duration="50us"}]""")
        stopped = {f"nic,,,,{nic}" for nic in range(13, 41)}
        self.assertLessEqual(confirmed, stopped)
        self.assertGreaterEqual(len(confirmed), len(stopped) / 2)

    def test_brief_stop_of_nearly_all_hosts_confirms_no_plane(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=24, nics_per_host=2, nics_per_leaf=8, planes=2, link_delay="1500ns"}
            hardware = {preset="typical"}
            transport = {timeout="2ms"}
            traffic = [{pattern="all-to-all", size="100kB"}]
            fault = [{target="host", host="0-22", kind="pause", at="2us", duration="50us"}]""")
        self.assertLessEqual(confirmed, faulty)
        hosts = {int(row["host"]) for row in self.read_rows("last/suspects.csv") if row["host"]}
        self.assertEqual(hosts, set(range(23)))

    def test_hosts_that_stop_for_one_round_trip_between_pods_confirm_no_switch(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            fabric = {hosts=16, nics_per_host=2, nics_per_leaf=8, planes=2, link_delay="1500ns", port_buffer="256KiB", pods=2, cores=1, core_link_delay="10us"}
            traffic = [{pattern="all-to-all", size="32KiB"}]
            fault = [{target="host", host="1-14", kind="pause", at="2us", duration="50us"}]""")
        self.assertLessEqual(confirmed, faulty)

    def test_many_dead_links_confirm_no_spine_of_a_small_pod(self) -> None:
        faulty, listed, confirmed = self.run_scenario("""
            fabric = {hosts=256, nics_per_host=1, nics_per_leaf=32, planes=4, pods=4, cores=1}
            traffic = [{pattern="all-to-all", size="64KiB", group_size=32, placement="random"}]
            fault = [{target="fabric-link", kind="down", count=120, silent=true}]""")
        self.assertLessEqual(confirmed, faulty)
        self.assertGreaterEqual(len(listed & faulty), 0.95 * len(faulty))

    def test_congestion_that_the_last_merge_leaves_makes_no_candidate(self) -> None:
        _, listed, _ = self.run_scenario("""
            seed = 84000530
            fabric = {hosts=32, nics_per_host=1, nics_per_leaf=16, planes=4, link_rate="400Gbps", link_delay="50ns", port_buffer="16KiB", trimming=false, ecn=[0.2, 0.8], control_buffer="128KiB"}
            hardware = {preset="typical", nic_latency=["0ns", "2us"]}
            transport = {mtu=1024}
            traffic = [{pattern="all-to-all", size=1714285, skew=0.5, group_size=8, placement="random"},
                       {pattern="ring", size=2000000, rounds=6, placement="random"}]""")
        self.assertEqual(listed, set())

    def test_incast_does_not_confirm_the_peer_of_a_slow_link(self) -> None:
        faulty, _, confirmed = self.run_scenario("""
            seed = 229
            fabric = {hosts=16, nics_per_host=1, planes=2, nics_per_leaf=8, spines=4}
            hardware = {preset="typical"}
            job = {steps=40, step_period="2ms"}
            traffic = [{pattern="permutation", size=7864320}, {pattern="incast", senders=15, size="512KiB"}]
            fault = [{target="nic-link", nic=1, plane=1, kind="degrade", rate="50Gbps", at="20us"}]""")
        self.assertEqual(confirmed, faulty)
        for row in self.read_rows("last/suspects.csv"):
            self.assertGreaterEqual(int(row["first_seen_ns"]), 20_000)

    def test_slow_links_that_carry_their_load_on_typical_hardware_are_listed(self) -> None:
        faulty, listed, confirmed = self.run_scenario("""
            fabric = {hosts=8, nics_per_leaf=16}
            hardware = {preset="typical"}
            job = {steps=12}
            traffic = [{pattern="all-to-all", size="1MiB", jitter="20us"}, {pattern="ring", size="2MiB", placement="random"}]
            fault = [{target="fabric-link", kind="degrade", rate="60Gbps", count=4, silent=true}]""")
        self.assertLessEqual(confirmed, faulty)
        self.assertGreaterEqual(len(listed & faulty), 3)

    def test_slow_links_are_listed_if_they_degrade_late_in_the_run(self) -> None:
        faulty, listed, confirmed = self.run_scenario("""
            fabric = {hosts=8, nics_per_leaf=16, trimming=false}
            job = {steps=60, step_period="10ms"}
            traffic = [{pattern="permutation", size="2MB"}]
            fault = [{target="fabric-link", kind="degrade", rate="40Gbps", count=4, at="500ms", silent=true}]""")
        self.assertLessEqual(confirmed, faulty)
        self.assertLessEqual(faulty, listed)

    def test_brief_outage_in_a_sampled_run_reads_as_down(self) -> None:
        self.run_scenario("""
            fabric = {hosts=8, nics_per_leaf=16}
            job = {steps=40}
            traffic = [{pattern="ring", size="2MB", placement="random"}]
            fault = [{target="leaf", kind="down", count=3, at="3.00001s", duration="2us", silent=true}]""")
        rows = [row for row in self.read_rows("last/suspects.csv") if row["status"] == "confirmed"]
        self.assertEqual({row["symptom"] for row in rows}, {"down"})

    def test_dead_spine_is_confirmed_after_outages_of_its_links(self) -> None:
        for seed in range(1, 4):
            faulty, _, confirmed = self.run_scenario(f"seed = {seed}" + """
                fabric = {hosts=32, nics_per_host=1, nics_per_leaf=8, planes=2, spines=8}
                job = {steps=10, step_period="1ms"}
                traffic = [{pattern="all-to-all", size="128KiB"}]
                fault = [{target="fabric-link", plane=0, leaf="0-2", spine=0, kind="down", silent=true, duration="300us", stagger="1ms"},
                         {target="spine", plane=0, spine=0, kind="down", silent=true, at="5ms"}]""")
            self.assertEqual(confirmed, faulty, seed)
