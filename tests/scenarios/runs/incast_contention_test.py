"""The P4 verdict on incasts that share ports or links with other traffic."""

from incast_testing import IncastTestCase

OVERSUBSCRIBED_FABRIC = "fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 8, spines = 1 }\n"
# Six incasts into the first leaf.
SHARED_LEAF = OVERSUBSCRIBED_FABRIC + "".join(
    f'[[traffic]]\npattern = "incast"\nsenders = 8\nsize = "1MB"\nreceiver = {nic}\n'
    f'hosts = "{nic},{8 * nic + 8}-{8 * nic + 15}"\n'
    for nic in range(6)
)
# A single path takes 8 times the fair-share time, which is about 50 us.
SLOW_INCAST = (
    OVERSUBSCRIBED_FABRIC
    + """transport = { path_selection = "single-path" }
traffic = [
  { pattern = "incast", senders = 1, size = "4MB", hosts = "0,8", start = "100us" },
  { pattern = "list", file = "rows.csv" },
]
"""
)


class IncastVerdictTest(IncastTestCase):
    def judge_incast(self, scenario: str, *assignments: str, expected_status: int = 0) -> str:
        self.write_file("job.toml", scenario)
        options = [f"--set={text}" for text in assignments]
        self.run_spray("run", "job.toml", "--output=last", "--overwrite", *options, expected_status=expected_status)
        return str(self.read_summary("last")["promises"][3]["verdict"])

    def write_rows(self, *rows: str) -> None:
        self.write_file("rows.csv", "\n".join(["src,dst,bytes,start_ns", *rows]))

    def assert_bottleneck(self, expected_resource: str) -> None:
        promise = self.read_summary("last")["promises"][3]
        self.assertEqual(promise["verdict"], "not_tested")
        self.assertRegex(promise["evidence"], rf"x the fair-share time\..* on {expected_resource}\.")

    def test_busy_ports_of_a_sender_are_the_bottleneck(self) -> None:
        scenario = """fabric = { hosts = 16, nics_per_host = 1 }
traffic = [
  { pattern = "incast", senders = 2, size = "2MB", receiver = 2, hosts = "0-1" },
  { pattern = "all-to-all", size = "2MB", hosts = "0-1,3-15" },
]"""
        # A sender has 15 connections.
        self.assert_within_limits(scenario, fair_share_us=[314])
        self.assert_bottleneck("the ports out of NIC 0")

    def test_busy_uplinks_of_a_senders_leaf_are_the_bottleneck(self) -> None:
        self.write_rows(*(f"{nic},{nic + 8},4000000,100000" for nic in range(9, 16)))
        self.assert_within_limits(SLOW_INCAST.replace("single-path", "adaptive"), fair_share_us=[334])
        self.assert_bottleneck("the uplinks of leaf 1")

    def test_workers_give_the_same_evidence(self) -> None:
        self.judge_incast(SHARED_LEAF)
        self.assert_bottleneck("the spine links into leaf 0")
        promises = self.read_summary("last")["promises"]
        self.compute_digest("job.toml", "--workers=2")
        self.assertEqual(self.read_summary("last")["promises"], promises)

    def test_high_priority_writes_take_the_receivers_ports(self) -> None:
        self.write_rows("2,0,64000000,50000")
        self.judge_incast(SLOW_INCAST, "transport={}", "traffic.1.priority=high")
        self.assert_bottleneck("the ports into NIC 0")

    def test_light_or_finished_neighbor_excuses_no_miss(self) -> None:
        self.write_rows(*(f"{nic},1,1000,100000" for nic in range(16, 64)))
        self.assertEqual(self.judge_incast(SLOW_INCAST), "broken")
        self.write_rows(*(f"{nic},1,1000000,0" for nic in range(16, 48)))
        self.assertEqual(self.judge_incast(SLOW_INCAST, "traffic.0.start=20ms"), "broken")

    def test_later_writes_of_the_same_connections_excuse_no_miss(self) -> None:
        scenario = "fabric = { hosts = 68, spines = 1 }\n" + "".join(
            f'[[traffic]]\npattern = "incast"\nsize = {size}\nhosts = "0,4-67"\n'
            for size in (4096, 8192, 8192)
        )
        self.assertEqual(self.judge_incast(scenario), "broken")
        self.write_rows("32,1,64,0")
        scenario += '[[traffic]]\npattern = "list"\nfile = "rows.csv"'
        self.assertNotEqual(self.judge_incast(scenario), "held")

    def test_connection_with_many_blocks_has_one_share(self) -> None:
        self.write_rows(*(f"{8 * nic},{nic},16000,0" for nic in range(1, 8)))
        incast = '[[traffic]]\npattern = "incast"\nsenders = 56\nsize = 70000\nhosts = "0,8-63"\n'
        blocks = 200 * '[[traffic]]\npattern = "list"\nfile = "rows.csv"\n'
        self.assertNotEqual(self.judge_incast(OVERSUBSCRIBED_FABRIC + incast + blocks), "held")

    def test_wait_behind_a_write_on_shared_links_is_not_tested(self) -> None:
        self.write_rows("8,0,1000000,0", *(f"{nic},{nic % 7 + 1},1000000,0" for nic in range(16, 44)))
        self.assertEqual(self.judge_incast(SLOW_INCAST, "transport={}", "traffic.0.size=4096"), "not_tested")

    def test_write_that_has_failed_excuses_no_miss(self) -> None:
        self.write_rows("8,0,64000000,0")
        fault = 'fault=[{ target="host", host=8, kind="crash", at="20us", duration="10us" }]'
        self.assertEqual(self.judge_incast(SLOW_INCAST, fault, expected_status=1), "broken")

    def test_high_priority_write_after_the_limit_excuses_no_miss(self) -> None:
        self.write_rows("2,0,16000000,400000")
        self.assertEqual(self.judge_incast(SLOW_INCAST, "traffic.1.priority=high"), "broken")
