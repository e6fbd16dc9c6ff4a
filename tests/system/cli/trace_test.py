"""Tests of `spray trace`."""

import json
from collections import Counter, defaultdict
from typing import Any

from cli_testing import SMALL_FABRIC, CliTestCase

# One connection, from leaf 0 to leaf 3, over a plane that loses packets.
LOSSY_SCENARIO = (
    SMALL_FABRIC
    + """
[[traffic]]
pattern = "list"
file = "writes.csv"

[[fault]]
target = "plane"
kind = "drop"
probability = 0.05
"""
)
CONNECTION = ("trace", "lossy.toml", "--src=0", "--dst=15")
SLOW_RECEIVER = '{target="nic", nic=15, kind="degrade", rate="10Gbps"}'
SMALL_BUFFER = "--set=fabric.port_buffer=16KiB"


def get_interval(event: Any) -> tuple[int, int]:
    start_time = round(1000 * event["ts"])
    return start_time, start_time + round(1000 * event["dur"])


def count_payload_slices(names: Counter[str], fate: str) -> int:
    return sum(names[f"{kind} ({fate})"] for kind in ("data", "repeat", "parity"))


class TraceTestCase(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("lossy.toml", LOSSY_SCENARIO)
        self.write_file("writes.csv", "src,dst,bytes,start_ns\n0,15,1048576,0\n")

    def record_events(self, *options: str) -> list[Any]:
        self.run_spray(*CONNECTION, "--output=trace.json", "--overwrite", *options)
        return list(json.loads(self.read_file("trace.json"))["traceEvents"])


class TraceTest(TraceTestCase):
    def test_trace_has_every_transmission_of_the_run(self) -> None:
        self.compute_digest("lossy.toml")
        counts = self.read_summary("last")["packets"]
        events = self.record_events()

        packets = [event for event in events if event["ph"] == "X" and "fate" in event["args"]]
        data = [packet for packet in packets if packet["name"].startswith(("data", "repeat"))]
        repeats = [packet for packet in data if packet["name"].startswith("repeat")]
        self.assertEqual(len(data) - len(repeats), 256)
        self.assertEqual(len(repeats), counts["retransmitted"])
        parity = [packet for packet in packets if packet["name"].startswith("parity")]
        self.assertEqual(
            sum(packet["args"]["fate"] == "lost" for packet in data + parity), counts["dropped"]
        )
        self.assertGreater(counts["dropped"], 0)
        counters = {event["name"] for event in events if event["ph"] == "C"}
        self.assertLessEqual({"window", "queueing at spine port"}, counters)

    def test_packets_that_a_stopped_host_discards_are_lost(self) -> None:
        for kind, preset in (("pause", "ideal"), ("pause", "typical"), ("crash", "typical")):
            fault = f'{{target="host", host=7, kind="{kind}", at="10us", duration="50us"}}'
            options = (f"--set=fault=[{fault}]", f"--set=hardware.preset={preset}")
            arguments = ("run", "lossy.toml", "--output=out", "--overwrite", *options)
            self.run_spray(*arguments, expected_status=int(kind == "crash"))
            expected_count = self.read_summary("out")["packets"]["dropped_by_faults"]

            names = Counter(event["name"] for event in self.record_events(*options))

            self.assertGreater(expected_count, 0)
            self.assertEqual(count_payload_slices(names, "lost"), expected_count)
            self.assertEqual(names["data lost at the host"], expected_count)

    def test_a_lost_header_is_not_lost_data(self) -> None:
        for fault, expected_mark in (
            ('target="host", host=7, kind="pause"', "header lost at the host"),
            ('target="nic", nic=15, kind="drop", probability=0.2', "header lost at the leaf downlink"),
        ):
            options = (f'--set=fault=[{SLOW_RECEIVER}, {{{fault}, at="1us", duration="50us"}}]', SMALL_BUFFER)
            self.compute_digest("lossy.toml", *options)
            counts = self.read_summary("last")["packets"]

            names = Counter(event["name"] for event in self.record_events(*options))

            self.assertEqual(count_payload_slices(names, "lost"), counts["dropped_by_faults"])
            self.assertEqual(count_payload_slices(names, "trimmed"), counts["trimmed"])
            self.assertIn(expected_mark, names)

    def test_slices_on_a_track_nest(self) -> None:
        tracks = defaultdict(list)
        for event in self.record_events():
            if event["ph"] == "X":
                tracks[event["tid"]].append(event)

        self.assertGreater(len(tracks), 2)
        for events in tracks.values():
            packet_end_time = hop_end_time = 0
            for event in events:
                start_time, end_time = get_interval(event)
                if "fate" in event["args"]:
                    self.assertGreaterEqual(start_time, packet_end_time)
                    packet_end_time, hop_end_time = end_time, start_time
                else:
                    self.assertEqual(start_time, hop_end_time)
                    self.assertLessEqual(end_time, packet_end_time)
                    hop_end_time = end_time

    def test_trace_does_not_depend_on_the_thread_count(self) -> None:
        self.assertEqual(self.record_events("--threads=1"), self.record_events("--threads=3"))

    def test_a_time_range_keeps_the_hops_that_start_in_it(self) -> None:
        def select_hop_times(events: list[Any]) -> list[float]:
            return sorted(event["ts"] for event in events if event["name"] == "NIC port")

        expected_times = [time for time in select_hop_times(self.record_events()) if time < 20]
        self.assertEqual(select_hop_times(self.record_events("--until=20us")), expected_times)
        self.assertGreaterEqual(select_hop_times(self.record_events("--from=20us"))[0], 20)

    def test_bad_input_is_refused(self) -> None:
        self.write_file("kept.json", "text")
        for arguments, expected_text in [
            ((*CONNECTION, "--output=kept.json"), "--overwrite"),
            ((*CONNECTION, "--output=lossy.toml", "--overwrite"), "lossy.toml exists"),
            ((*CONNECTION, "--output=writes.csv", "--overwrite"), "writes.csv exists"),
            ((*CONNECTION, "--output=missing/trace.json"), "missing/trace.json"),
            ((*CONNECTION, "--output=new.json", "--until=5"), '--until "5"'),
            (("trace", "lossy.toml", "--src=0", "--dst=3", "--output=new.json"), "NIC 15"),
            (("trace", "lossy.toml", "--src=99", "--dst=3", "--output=new.json"), "--src 99"),
        ]:
            self.assertIn(expected_text, self.run_spray(*arguments, expected_status=2))
        self.assertEqual(self.read_file("kept.json"), "text")


class TraceFateTest(TraceTestCase):
    def test_duplicated_packets_have_the_trim_count_of_the_summary(self) -> None:
        fault = '{target="plane", plane=0, kind="duplicate", probability=0.2}'
        options = (f"--set=fault=[{SLOW_RECEIVER}, {fault}]", SMALL_BUFFER)
        self.compute_digest("lossy.toml", *options)

        names = Counter(event["name"] for event in self.record_events(*options))

        expected_count = self.read_summary("last")["packets"]["trimmed"]
        self.assertEqual(count_payload_slices(names, "trimmed"), expected_count)

    def test_each_mark_of_data_is_one_count_of_the_summary(self) -> None:
        faults = [
            SLOW_RECEIVER,
            '{target="plane", plane=0, kind="duplicate", probability=0.2}',
            '{target="plane", plane=0, kind="corrupt", probability=0.1}',
            '{target="plane", plane=0, kind="drop", probability=0.05}',
            '{target="host", host=7, kind="pause", at="20us", duration="100us"}',
        ]
        for option in ("hardware.preset=typical", "fabric.trimming=false"):
            options = (f"--set=fault=[{', '.join(faults)}]", SMALL_BUFFER, f"--set={option}")
            self.compute_digest("lossy.toml", *options)
            counts = self.read_summary("last")["packets"]

            events = self.record_events(*options)

            marks = Counter(event["name"].split(" at ")[0] for event in events if event["ph"] == "i")
            loss_count = marks["data lost"] + marks["data corrupted"]
            self.assertEqual(marks["data trimmed"], counts["trimmed"])
            self.assertEqual(loss_count, counts["dropped_by_faults"])
            self.assertEqual(loss_count + marks["data dropped"], counts["dropped"])
            self.assertGreater(marks["corrupt data lost"], 0)
            names = Counter(event["name"] for event in events)
            self.assertEqual(count_payload_slices(names, "lost"), marks["data lost"])
            self.assertNotIn("data, joined in flight", names)
