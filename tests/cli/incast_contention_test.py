"""The P4 verdict on incasts that share ports or links with other traffic."""

import unittest

from cli_testing import CliTestCase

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


class ContentionTestCase(CliTestCase):
    def judge_incast(self, scenario: str, *assignments: str, expected_status: int = 0) -> str:
        self.write_file("job.toml", scenario)
        options = [f"--set={text}" for text in assignments]
        self.run_spray("run", "job.toml", "--output=out", "--overwrite", *options, expected_status=expected_status)
        return str(self.read_summary("out")["promises"][3]["verdict"])

    def write_rows(self, *rows: str) -> None:
        self.write_file("rows.csv", "\n".join(["src,dst,bytes,start_ns", *rows]))


class IncastContentionTest(ContentionTestCase):
    def test_fair_share_counts_the_ports_of_a_sender(self) -> None:
        scenario = """fabric = { hosts = 16, nics_per_host = 1 }
traffic = [
  { pattern = "incast", senders = 2, size = "2MB", receiver = 2, hosts = "0-1" },
  { pattern = "all-to-all", size = "2MB", hosts = "0-1,3-15" },
]"""
        self.assertEqual(self.judge_incast(scenario), "held")

    def test_workers_give_the_same_evidence(self) -> None:
        self.assertEqual(self.judge_incast(SHARED_LEAF), "held")
        self.compute_digest("job.toml", "--workers=2")
        self.assertEqual(self.read_summary("last")["promises"], self.read_summary("out")["promises"])

    def test_competitors_with_faults_on_all_paths_are_inconclusive(self) -> None:
        fault = 'fault=[{ target="plane", count=8, kind="delay", extra_delay="1ns" }]'
        self.assertEqual(self.judge_incast(SHARED_LEAF, fault), "inconclusive")

    def test_light_or_paused_neighbor_excuses_no_miss(self) -> None:
        self.write_rows(*(f"{nic},1,1000,100000" for nic in range(16, 64)))
        self.assertEqual(self.judge_incast(SLOW_INCAST), "broken")
        self.write_rows(*(f"{nic},1,1000000,0" for nic in range(16, 48)))
        fault = 'fault=[{ target="host", host=1, kind="pause", duration="2ms" }]'
        self.assertEqual(self.judge_incast(SLOW_INCAST, fault), "broken")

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

    def test_wait_behind_a_write_on_shared_links_is_inconclusive(self) -> None:
        self.write_rows("8,0,1000000,0", *(f"{nic},{nic % 7 + 1},1000000,0" for nic in range(16, 44)))
        self.assertEqual(self.judge_incast(SLOW_INCAST, "transport={}", "traffic.0.size=4096"), "inconclusive")

    def test_write_that_has_failed_excuses_no_miss(self) -> None:
        self.write_rows("8,0,64000000,0")
        fault = 'fault=[{ target="host", host=8, kind="crash", at="20us", duration="10us" }]'
        self.assertEqual(self.judge_incast(SLOW_INCAST, fault, expected_status=1), "broken")

    def test_high_priority_write_after_the_limit_excuses_no_miss(self) -> None:
        self.write_rows("2,0,16000000,400000")
        self.assertEqual(self.judge_incast(SLOW_INCAST, "traffic.1.priority=high"), "broken")


class KnownIssueIncastVerdictTest(ContentionTestCase):
    @unittest.expectedFailure
    def test_fair_share_counts_other_nics_of_a_senders_leaf(self) -> None:
        self.addCleanup(self.read_summary, "out")
        self.write_rows(*(f"{nic},{nic + 8},4000000,100000" for nic in range(9, 16)))
        self.assertEqual(self.judge_incast(SLOW_INCAST, "transport={}"), "held")
