"""The baselines against their published results and closed forms, and their gains."""

import math
import statistics

from cli_testing import SCENARIO_DIRECTORY, CliTestCase

INCAST = """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, planes = 2 }
traffic = [{ pattern = "incast", senders = 8, size = "2MiB" }]
"""


class BaselineTest(CliTestCase):
    def test_dcqcn_shares_a_link_as_in_its_paper(self) -> None:
        """Four senders get equal shares, of over 39 Gbit/s together."""
        self.compute_digest(str(SCENARIO_DIRECTORY / "roce-incast.toml"), "--set=traffic.0.size=100MB")

        rates = [
            int(row["bytes"]) * 1.064 * 8 / 1e6
            for row in self.read_rows("last/throughput.csv")
            if row["nic"] == "all" and 30_000_000 <= int(row["time_ns"]) < 70_000_000
        ]
        self.assertGreater(statistics.fmean(rates), 39)
        times = [int(row["completed_ns"]) for row in self.read_rows("last/writes.csv")]
        mean_time = statistics.fmean(times)
        for time in times:
            self.assertAlmostEqual(time, mean_time, delta=0.1 * mean_time)
        self.assertEqual(self.read_summary("last")["packets"]["dropped"], 0)

    def test_ecmp_collides_as_balls_in_bins(self) -> None:
        """n paths on m uplinks use m (1 - (1 - 1/m)^n) of them."""
        leaf_count, leaf_size, spine_count = 64, 8, 32
        nic_count = leaf_count * leaf_size
        rows = (f"{nic},{(nic + leaf_size) % nic_count},256KiB,0\n" for nic in range(nic_count))
        self.write_file("list.csv", "src,dst,bytes,start_ns\n" + "".join(rows))
        self.write_file(
            "job.toml",
            f"""
            fabric = {{ hosts = {nic_count}, nics_per_host = 1, nics_per_leaf = {leaf_size}, spines = {spine_count}, planes = 1 }}
            transport = {{ path_selection = "ecmp", tail_parity = false }}
            traffic = [{{ pattern = "list", file = "list.csv" }}]
            output = {{ watch_links = 100000, bin = "1s" }}
            """,
        )
        for path_label in ("source-route", "entropy"):
            for pair_count in (1, 4):
                self.compute_digest(
                    "job.toml",
                    f"--set=transport.queue_pairs={pair_count}",
                    f"--set=transport.path_label={path_label}",
                )
                used_count = sum(
                    row["tier"] == "leaf_uplink" and int(row["peak_queue_bytes"]) > 0
                    for row in self.read_rows("last/links.csv")
                )
                used_share = 1 - math.pow(1 - 1 / spine_count, leaf_size * pair_count)
                expected_count = leaf_count * spine_count * used_share
                self.assertAlmostEqual(used_count, expected_count, delta=0.05 * expected_count)

    def test_queue_pairs_take_the_planes_in_turn(self) -> None:
        self.write_file("job.toml", INCAST)
        options = ("--set=traffic.0.senders=1", "--set=transport.path_selection=ecmp")
        times = []
        for pair_count in (1, 2):
            self.compute_digest("job.toml", *options, f"--set=transport.queue_pairs={pair_count}")
            times.append(self.read_summary("last")["steps"][0]["slowest_ns"])

        self.assertAlmostEqual(times[0] / times[1], 1.9, delta=0.1)

    def test_gains_act_and_are_saved_with_the_scenario(self) -> None:
        self.write_file("job.toml", INCAST)
        for name, gain in (
            ("nscc", "max_window=0.5"),
            ("dcqcn", "increase_period=20us"),
            ("dcqcn", "increase_bytes=64KiB"),
            ("dctcp", "increase=4"),
        ):
            option = f"--set=transport.congestion_control={name}"
            default_digest = self.compute_digest("job.toml", option)
            digest = self.compute_digest("job.toml", option, f"--set=transport.{name}.{gain}")
            self.write_file("saved.toml", self.read_file("last/scenario.toml"))

            self.assertNotEqual(digest, default_digest)
            self.assertEqual(self.compute_digest("saved.toml", "--workers=2"), digest)

    def test_refuses_an_unknown_gain(self) -> None:
        self.write_file("job.toml", INCAST)
        error = self.run_spray("check", "job.toml", "--set=transport.dcqcn.g=1", expected_status=2)
        self.assertIn("alpha_gain", error)
