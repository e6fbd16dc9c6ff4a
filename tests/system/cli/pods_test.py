"""Fabrics with several pods, and uplinks of their own rate."""

from typing import Any

from cli_testing import CliTestCase

# Three pods of two leaves. Each pod has 8 links to the cores in each of 2 planes.
FABRIC = """[fabric]
hosts = 24
nics_per_host = 1
nics_per_leaf = 4
planes = 2
pods = 3
cores = 2
core_link_delay = "5us"
"""
ALL_TO_ALL = '[[traffic]]\npattern = "all-to-all"\nsize = "256KiB"\n'
WRITE_WIRE_SIZE = 64 * 4160


class PodsTest(CliTestCase):
    def run_job(self, text: str, *options: str) -> Any:
        self.write_file("job.toml", text)
        self.run_spray("run", "job.toml", "--output=last", "--overwrite", "--threads=2", *options)
        return self.read_summary("last")

    def test_check_counts_switches_ports_and_links(self) -> None:
        self.write_file("job.toml", FABRIC + ALL_TO_ALL)
        output = self.run_spray("check", "job.toml")
        self.assertIn("12 leaves of 8 ports, 24 spines of 4 ports, 16 cores of 3 ports", output)
        self.assertIn("48 to NICs, and 96 between switches with 192 optical ports", output)
        self.assertNotIn("warning", output)
        output = self.run_spray("check", "job.toml", "--set=fabric.cores=511")
        self.assertIn("the spines need 513 ports", output)

    def test_inconsistent_keys_are_refused(self) -> None:
        fault = '[[fault]]\ntarget = "core"\nkind = "down"\n'
        self.write_file("job.toml", FABRIC + ALL_TO_ALL + fault)
        for assignments, message in (
            (["fabric.pods=5"], "must divide hosts = 24"),
            (["fabric.cores=0"], "cores"),
            (["fabric.pods=1"], "requires fabric.pods of 2 or more"),
            (["fault.0.core=2"], "core"),
            (["traffic.0.scope=pod", "traffic.0.group_size=3"], "no multiple of group_size = 3"),
        ):
            options = [f"--set={assignment}" for assignment in assignments]
            self.assertIn(message, self.run_spray("check", "job.toml", *options, expected_status=2))

    def test_core_links_set_the_ideal_time_with_what_survives_of_them(self) -> None:
        fault = '[[fault]]\ntarget = "core-link"\nkind = "down"\npod = 1\ncount = 0\n'
        for dead_count in (0, 2):
            summary = self.run_job(
                FABRIC + ALL_TO_ALL + fault,
                "--set=fabric.core_link_rate=25Gbps",
                f"--set=fault.0.count={dead_count}",
            )
            step = summary["steps"][0]
            wire_ns = 8 * 16 * WRITE_WIRE_SIZE * 8 / (25 * (16 - dead_count))
            self.assertAlmostEqual(step["ideal_ns"], wire_ns + 8 * 1000 + 4 * 5000, delta=1)
            self.assertIn(step["bottleneck"]["resource"], ("pod_uplinks", "pod_downlinks"))
            self.assertGreater(summary["tiers"]["spine_uplink"]["peak_queue_bytes"], 0)

    def test_slow_uplinks_set_the_ideal_time_and_are_paced(self) -> None:
        summary = self.run_job(
            FABRIC + ALL_TO_ALL, "--set=fabric.pods=1", "--set=fabric.uplink_rate=50Gbps"
        )
        step = summary["steps"][0]
        wire_ns = 4 * 20 * WRITE_WIRE_SIZE * 8 / (50 * 8)
        self.assertAlmostEqual(step["ideal_ns"], wire_ns + 8000, delta=1)
        self.assertLess(step["slowest_ns"], 1.15 * step["ideal_ns"])
        self.assertNotIn("core", summary["tiers"])

    def test_scope_keeps_groups_inside_their_pods(self) -> None:
        summary = self.run_job(FABRIC + ALL_TO_ALL + 'scope = "pod"\nplacement = "random"\n')
        rows = self.read_rows("last/writes.csv")
        self.assertEqual(len(rows), 24 * 7)
        self.assertTrue(all(int(row["src"]) // 8 == int(row["dst"]) // 8 for row in rows))
        self.assertEqual(summary["tiers"]["core"]["peak_queue_bytes"], 0)

    def test_delay_of_every_core_adds_to_the_ideal_time(self) -> None:
        traffic = '[[traffic]]\npattern = "list"\nfile = "writes.csv"\n'
        fault = '[[fault]]\ntarget = "core"\nkind = "delay"\nextra_delay = "30us"\ncount = 0\n'
        self.write_file("writes.csv", "src,dst,bytes,start_ns\n0,8,4096,0\n")
        steps = [
            self.run_job(FABRIC + traffic + fault, f"--set=fault.0.count={count}")["steps"][0]
            for count in (0, 15, 16)
        ]
        # The data and its ACK each cross two links of a core, unless one core is not delayed.
        self.assertAlmostEqual(steps[1]["ideal_ns"], steps[0]["ideal_ns"], delta=333)
        self.assertEqual(steps[2]["ideal_ns"], steps[0]["ideal_ns"] + 4 * 30_000)
        self.assertTrue(all(step["ideal_ns"] <= step["slowest_ns"] for step in steps))

    def test_suspects_name_a_lossy_core_link_and_the_spine_of_one_pod(self) -> None:
        faults = """[[fault]]
target = "core-link"
kind = "drop"
probability = 0.2
plane = 0
pod = 2
spine = 1
core = 1
[[fault]]
target = "spine"
kind = "down"
silent = true
plane = 1
pod = 1
spine = 3
"""
        self.run_job(FABRIC + ALL_TO_ALL + faults)
        keys = "target", "plane", "pod", "spine", "core", "status"
        self.assertCountEqual(
            [tuple(row[key] for key in keys) for row in self.read_rows("last/suspects.csv")],
            [("core-link", "0", "2", "1", "1", "confirmed"), ("spine", "1", "1", "3", "", "confirmed")],
        )
