"""Recomputes the figures of summary.json from the CSV files."""

import math
from collections import Counter

from cli_testing import SMALL_FABRIC, CliTestCase

# Oblivious spraying keeps sending into the dead plane, so the receivers do not recover.
FAILOVER_SCENARIO = (
    SMALL_FABRIC
    + """
[transport]
path_selection = "oblivious"

[[traffic]]
pattern = "ring"
size = "16MiB"

[[fault]]
target = "plane"
kind = "down"
at = "60us"
duration = "200us"
silent = true

[output]
bin = "1us"
watch_nics = "all"
"""
)


class OutputsTest(CliTestCase):
    def test_summary_agrees_with_the_rows(self) -> None:
        self.compute_digest("job.toml", "--set=job.steps=3", "--set=output.watch_nics=[2, 5]")
        summary = self.read_summary("last")
        rows = [
            {key: int(value) for key, value in row.items() if key != "status"}
            for row in self.read_rows("last/writes.csv")
        ]

        self.assertEqual(summary["writes"]["ok"], len(rows))
        self.assertEqual(summary["writes"]["max_gap_ns"], max(row["max_gap_ns"] for row in rows))
        packet_count = sum(math.ceil(row["bytes"] / 4096) for row in rows)
        self.assertEqual(summary["packets"]["data"], packet_count)
        for index, step in enumerate(summary["steps"]):
            end_time = max(row["completed_ns"] for row in rows if row["step"] == index)
            self.assertEqual(step["slowest_ns"], end_time - step["start_ns"])
        durations = sorted(row["completed_ns"] - row["posted_ns"] for row in rows)
        exact_tail = durations[math.ceil(0.99 * len(durations)) - 1]
        tail = summary["writes"]["completion_ns"]["p99"]
        self.assertAlmostEqual(tail, exact_tail, delta=exact_tail / 256)

        placed_sizes: Counter[str] = Counter()
        for row in self.read_rows("last/throughput.csv"):
            placed_sizes[row["nic"]] += int(row["bytes"])
        expected_sizes = {
            str(nic): sum(row["bytes"] for row in rows if nic in ("all", row["dst"]))
            for nic in ("all", 2, 5)
        }
        self.assertEqual(placed_sizes, expected_sizes)

    def test_every_data_packet_is_accounted_for(self) -> None:
        # Parity would repair some losses without a retransmission.
        self.compute_digest("job.toml", "--set=transport.tail_parity=false")
        summary = self.read_summary("last")
        packets = summary["packets"]

        extra_packets = packets["spurious"] + packets["trimmed"] + packets["dropped"]
        self.assertEqual(packets["retransmitted"], extra_packets)
        lost_packets = sum(fault["lost_packets"] for fault in summary["faults"])
        self.assertGreater(lost_packets, 0)
        self.assertEqual(packets["dropped"], lost_packets)

    def test_parity_accounts_for_the_losses_without_a_retransmission(self) -> None:
        self.compute_digest("job.toml")
        summary = self.read_summary("last")
        packets = summary["packets"]

        extra_packets = packets["spurious"] + packets["trimmed"] + packets["dropped"]
        self.assertIn(extra_packets - packets["retransmitted"], range(1, packets["parity"] + 1))
        lost_packets = sum(fault["lost_packets"] for fault in summary["faults"])
        self.assertEqual(packets["dropped"], lost_packets)
        self.assertGreater(summary["loss_repair_ns"]["count"], 0)

    def test_write_that_arrives_after_its_sender_crashed_is_shown_as_placed(self) -> None:
        self.write_file("rows.csv", "src,dst,bytes,start_ns\n0,8,4096,0\n")
        options = (
            "--set=traffic.0={pattern='list', file='rows.csv'}",
            "--set=fault=[{target='host', host=0, kind='crash', at='3us'}]",
        )
        self.run_spray("run", "job.toml", "--output=last", *options, expected_status=1)

        [row] = self.read_rows("last/writes.csv")
        self.assertEqual((row["status"], row["completed_ns"]), ("host_crashed", "3000"))
        # Four links, each with its delay and one transmission.
        for column in ("first_placed_ns", "placed_ns", "delivered_ns"):
            self.assertEqual(row[column], "5331")

    def test_queued_packets_are_lost_during_the_outage_of_their_switch(self) -> None:
        self.compute_digest(
            "job.toml",
            "--set=traffic.0={pattern='incast', senders=12, size='64KiB'}",
            "--set=fault=[{target='leaf', plane=0, leaf=0, kind='down', at='6us', duration='1ns'}]",
        )
        [fault] = self.read_summary("last")["faults"]
        self.assertGreater(fault["lost_packets"], 0)
        self.assertEqual(fault["last_loss_ns"], 6000)

    def test_recovery_time_agrees_with_the_throughput_rows(self) -> None:
        self.write_file("failover.toml", FAILOVER_SCENARIO)
        for policy in ("oblivious", "adaptive"):
            self.compute_digest("failover.toml", f"--set=transport.path_selection={policy}")
            sizes = {
                (row["nic"], int(row["time_ns"]) // 1000): int(row["bytes"])
                for row in self.read_rows("last/throughput.csv")
            }
            required_size = 0.85 * 20 * 12_500 * 4096 / 4160  # Of the one surviving plane.
            failing_starts = [
                start
                for nic in range(16)
                for start in range(60, 241)
                if sum(sizes.get((str(nic), start + slot), 0) for slot in range(20)) < required_size
            ]
            expected_time = 1000 * (max(failing_starts, default=59) + 1 - 60)
            self.assertEqual(self.read_summary("last")["faults"][0]["recovery_ns"], expected_time)

    def test_files_are_identical_for_any_thread_count(self) -> None:
        options = ("--set=job.steps=2", "--set=output.watch_nics=all")
        self.run_spray("run", "job.toml", "--output=one", "--threads=1", *options)
        self.run_spray("run", "job.toml", "--output=three", "--threads=3", *options)

        for name in ("writes.csv", "throughput.csv", "report.html"):
            self.assertEqual(self.read_file(f"one/{name}"), self.read_file(f"three/{name}"), name)
        summaries = [self.read_summary(name) | {"run": None} for name in ("one", "three")]
        self.assertEqual(*summaries)

    def test_a_share_keeps_whole_connections(self) -> None:
        self.compute_digest("job.toml", "--set=job.steps=2", "--set=output.writes=0.5")
        row_counts = Counter(row["connection"] for row in self.read_rows("last/writes.csv"))

        self.assertEqual(set(row_counts.values()), {2})
        self.assertAlmostEqual(len(row_counts), 56, delta=20)
        self.assertEqual(self.read_summary("last")["writes"]["posted"], 224)
