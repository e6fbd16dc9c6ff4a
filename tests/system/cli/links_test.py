"""links.csv, and the report's charts of it."""

from collections import Counter

from cli_testing import CliTestCase

INCAST = """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, planes = 2, spines = 2 }
job = { steps = 2 }
traffic = [{ pattern = "incast", senders = 15, receiver = 5, size = "256KiB" }]
"""
PORT_COLUMNS = ("tier", "plane", "leaf", "spine", "nic")


class LinksTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", INCAST)

    def watch_links(self, value: str, *options: str) -> list[dict[str, str]]:
        self.compute_digest("job.toml", f"--set=output.watch_links={value}", *options)
        return self.read_rows("last/links.csv")

    def list_ports(self, value: str) -> list[tuple[str, ...]]:
        rows = self.watch_links(value)
        return list(dict.fromkeys(tuple(row[key] for key in PORT_COLUMNS) for row in rows))

    def test_all_ports_add_up_to_the_summary(self) -> None:
        for trimming in ("true", "false"):
            rows = self.watch_links("1000", f"--set=fabric.trimming={trimming}")
            summary = self.read_summary("last")

            for name, tier in summary["tiers"].items():
                tier_rows = [row for row in rows if row["tier"] == name]
                dropped_count = tier["dropped"] + tier["dropped_headers"] + tier["dropped_control"]
                self.assertEqual(sum(int(row["trimmed"]) for row in tier_rows), tier["trimmed"])
                self.assertEqual(sum(int(row["dropped"]) for row in tier_rows), dropped_count)
                peak_size = max(int(row["peak_queue_bytes"]) for row in tier_rows)
                self.assertEqual(peak_size, tier["peak_queue_bytes"])
            packets = summary["packets"]
            self.assertGreater(packets["trimmed"] + packets["dropped"], 0)
            self.assertGreaterEqual(sum(int(row["marked"]) for row in rows), packets["marked"])

    def test_marks_equal_the_receivers_count_if_nothing_is_lost(self) -> None:
        rows = self.watch_links(
            "1000",
            "--set=fabric.port_buffer=4MiB",
            "--set=fabric.ecn=[0.01, 0.1]",
            "--set=transport.tail_parity=false",
        )
        packets = self.read_summary("last")["packets"]

        self.assertGreater(packets["marked"], 0)
        self.assertEqual(sum(int(row["marked"]) for row in rows), packets["marked"])

    def test_number_selects_the_ports_that_overflow_most(self) -> None:
        trimmed_counts: Counter[tuple[str, ...]] = Counter()
        for row in self.watch_links("1000"):
            trimmed_counts[tuple(row[key] for key in PORT_COLUMNS)] += int(row["trimmed"])

        self.assertEqual(self.list_ports("3"), [port for port, _ in trimmed_counts.most_common(3)])

    def test_targets_select_their_ports(self) -> None:
        ports = self.list_ports(
            '[{target="nic", nic=5}, {target="fabric-link", plane=1, leaf=1, spine=0}]'
        )

        self.assertCountEqual(
            ports,
            [
                ("leaf_downlink", "0", "1", "", "5"),
                ("leaf_downlink", "1", "1", "", "5"),
                ("leaf_uplink", "1", "1", "0", ""),
                ("spine", "1", "1", "0", ""),
            ],
        )
        expected_text = self.read_file("last/links.csv")
        self.run_spray("run", "last/scenario.toml", "--output=again")
        self.assertEqual(self.read_file("again/links.csv"), expected_text)

    def test_changes_no_result_and_is_equal_on_workers(self) -> None:
        expected_rows = self.watch_links("5")
        digest = self.read_summary("last")["digest"]

        self.assertEqual(self.watch_links("5", "--workers=3"), expected_rows)
        self.assertEqual(self.compute_digest("job.toml"), digest)
        self.assertFalse((self.directory / "last/links.csv").exists())

    def test_refuses_a_component_that_does_not_exist(self) -> None:
        option = '--set=output.watch_links=[{target="leaf", leaf=4}]'
        self.assertIn("leaf = 4", self.run_spray("check", "job.toml", option, expected_status=2))
