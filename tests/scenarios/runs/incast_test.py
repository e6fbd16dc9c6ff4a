"""Incasts that missed, or still miss, the limits of P4."""

from incast_testing import IncastTestCase

DEEP_BUFFER_WITHOUT_TRIMMING = """seed = 34
fabric.hosts = 65
fabric.trimming = false
fabric.port_buffer = "8MiB"
fabric.link_rate = "25Gbps"
fabric.planes = 4
fabric.link_delay = "200ns"
hardware = { preset = "typical" }
transport = { path_label = "entropy", mtu = 1024 }
traffic = [{ pattern = "incast", size = 122134 }]
"""
DEGRADED_RECEIVER = """fabric = {{ hosts = 8, nics_per_host = 1 }}
traffic = [{{ pattern = "incast", senders = 1, size = {}, writes = 3000 }}]
fault = [{{ target = "nic", nic = 0, kind = "degrade", rate = "{}" }}]
"""


class DegradedPlaneIncastTest(IncastTestCase):
    def test_late_probe_reply_does_not_pin_the_slow_link(self) -> None:
        self.assert_within_limits(
            """seed = 44
fabric = { hosts = 65, planes = 2 }
hardware = { preset = "typical" }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 17351 }]
[[fault]]
target = "nic-link"
nic = 0
plane = 1
kind = "degrade"
rate = "100Mbps"
at = "0us"
""",
            fair_share_us=[739, 739],
            max_stall_us=[6815, 6815],
        )

    def test_late_probe_reply_does_not_set_min_rtt(self) -> None:
        self.assert_within_limits(
            """seed = 180
fabric = { hosts = 65, planes = 2 }
hardware = { preset = "typical" }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 4792 }]
[[fault]]
target = "plane"
plane = 1
kind = "delay"
extra_delay = "2ms"
at = "20us"
""",
            fair_share_us=[117.5, 117.5],
            max_stall_us=[1377, 3414],
        )

    def test_late_ack_of_lost_packet_does_not_stretch_timers(self) -> None:
        self.assert_within_limits(
            """seed = 97
fabric = { hosts = 65, trimming = false, planes = 2 }
transport = { path_label = "entropy" }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 68662 }]
[[fault]]
target = "plane"
plane = 1
kind = "delay"
extra_delay = "200us"
at = "20us"
""",
            fair_share_us=[1437, 1437],
            max_stall_us=[3414, 3414],
        )

    def test_second_query_ignores_the_advertised_planes(self) -> None:
        self.assert_within_limits(
            """seed = 125
fabric = { hosts = 65, planes = 2 }
transport = { path_label = "entropy" }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 4395 }]
[[fault]]
target = "plane"
plane = 1
kind = "delay"
extra_delay = "200us"
at = "20us"
""",
            fair_share_us=[102, 102],
            max_stall_us=[3268, 3268],
        )

    def test_stale_headers_do_not_lower_the_next_grants(self) -> None:
        self.assert_within_limits(
            """seed = 137
fabric = { hosts = 65, planes = 8 }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 235700 }]
[[fault]]
target = "nic-link"
nic = 0
plane = 1
kind = "degrade"
rate = "100Mbps"
at = "200us"
""",
            fair_share_us=[1381, 1410],
        )


class SlowDeepBufferIncastTest(IncastTestCase):
    def test_first_burst_into_deep_buffers_stalls_no_connection(self) -> None:
        self.assert_promise_holds(DEEP_BUFFER_WITHOUT_TRIMMING)

    def test_first_burst_is_bounded(self) -> None:
        self.assert_promise_holds(
            """seed = 12
fabric.hosts = 65
fabric.port_buffer = "64MiB"
fabric.link_rate = "100Gbps"
fabric.planes = 2
fabric.link_delay = "200ns"
transport = { path_label = "entropy" }
traffic = [{ pattern = "incast", size = 222413 }]
"""
        )

    def test_deep_buffers_on_slow_links_stall_no_connection(self) -> None:
        self.assert_promise_holds(
            """seed = 1564
fabric = { hosts = 65, link_rate = "25Gbps", link_delay = "200ns", port_buffer = "8MiB" }
hardware = { preset = "typical" }
transport = { path_label = "entropy", mtu = 1024 }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 75192 }]
"""
        )

    def test_kept_grants_send_no_burst(self) -> None:
        self.assert_promise_holds(
            """seed = 39
fabric.hosts = 65
fabric.trimming = false
fabric.port_buffer = "64MiB"
fabric.link_rate = "100Gbps"
fabric.planes = 4
fabric.link_delay = "1us"
hardware = { preset = "typical" }
transport = { path_label = "entropy" }
job = { steps = 2 }
traffic = [{ pattern = "incast", size = 273813 }]
"""
        )

    def test_queries_do_not_displace_the_queued_data(self) -> None:
        self.assert_promise_holds(
            """seed = 98
fabric.hosts = 65
fabric.trimming = false
fabric.port_buffer = "64MiB"
fabric.link_rate = "100Gbps"
fabric.planes = 2
fabric.link_delay = "200ns"
hardware = { preset = "typical" }
traffic = [{ pattern = "incast", size = 168859 }]
"""
        )

    def test_late_acks_slow_the_first_burst(self) -> None:
        self.write_file("job.toml", DEEP_BUFFER_WITHOUT_TRIMMING)
        self.compute_digest("job.toml")
        packets = self.read_summary("last")["packets"]
        self.assertLess(packets["retransmitted"], packets["data"])


class DegradedReceiverTest(IncastTestCase):
    def test_queue_on_every_route_raises_the_timers(self) -> None:
        self.assert_within_limits(
            DEGRADED_RECEIVER.format("[8, 20000]", "1Gbps"),
            fair_share_us=[7954],
            max_stall_us=[1164],
        )

    def test_short_writes_do_not_overrun_the_receiver(self) -> None:
        self.assert_within_limits(
            DEGRADED_RECEIVER.format("1000", "400Mbps"),
            fair_share_us=[7908],
            max_stall_us=[1414],
        )

    def test_lone_write_behind_deep_buffers_succeeds(self) -> None:
        self.write_file(
            "job.toml",
            """fabric = { hosts = 8, nics_per_host = 1, port_buffer = "8MiB" }
traffic = [{ pattern = "incast", senders = 1, size = 2000000 }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "10Mbps" }]
""",
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_reply_copies_do_not_fill_the_slow_links(self) -> None:
        self.write_file(
            "job.toml",
            """fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 2 }
transport = { timeout = "3ms" }
job = { steps = 2 }
traffic = [{ pattern = "all-to-all", size = "16KiB" }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps", at = "103us" }]
""",
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_slow_plane_is_used_at_once_after_the_other_fails(self) -> None:
        self.assert_within_limits(
            """fabric = { hosts = 8, nics_per_host = 1, planes = 2 }
job = { steps = 2 }
traffic = [{ pattern = "incast", senders = 1, size = 300000 }]
fault = [
  { target = "nic-link", nic = 0, plane = 1, kind = "delay", extra_delay = "10ms" },
  { target = "nic-link", nic = 0, plane = 0, kind = "down", silent = true, at = "77us" },
]
""",
            fair_share_us=[28.4, 10028],
            max_stall_us=[1000, 11000],
        )


class SharedLeafIncastTest(IncastTestCase):
    def test_incasts_share_the_links_of_the_senders_leaf(self) -> None:
        blocks = (
            f'{{ pattern="incast", senders=8, size=1000000, receiver={nic}, hosts="0-7,{nic}" }}'
            for nic in range(8, 56, 8)
        )
        self.assert_within_limits(
            "fabric = { hosts = 56, nics_per_host = 1, nics_per_leaf = 8, spines = 1 }\n"
            f"traffic = [{', '.join(blocks)}]",
            fair_share_us=[465],
        )

    def test_incasts_share_the_links_of_the_receivers_leaf(self) -> None:
        blocks = (
            f'{{ pattern="incast", senders=8, size=1000000, receiver={nic}, '
            f'hosts="{nic},{8 * nic + 8}-{8 * nic + 15}" }}'
            for nic in range(6)
        )
        self.assert_within_limits(
            "fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 8, spines = 1 }\n"
            f"traffic = [{', '.join(blocks)}]",
            fair_share_us=[456],
        )


class OverlappingWriteTest(IncastTestCase):
    def test_writes_to_one_buffer_take_a_round_trip_each(self) -> None:
        self.assert_within_limits(
            """fabric = { hosts = 4 }
traffic = [{ pattern = "incast", senders = 8, size = 4096, writes = 64, overlap = true }]
""",
            fair_share_us=[258],
        )


class TinyWriteTest(IncastTestCase):
    def test_window_holds_more_short_packets_than_full_ones(self) -> None:
        self.assert_promise_holds(
            """fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1 }
traffic = [{ pattern = "incast", senders = 1, size = 8, writes = 20000 }]
"""
        )

    def test_tiny_writes_beside_a_dead_link_of_the_receiver(self) -> None:
        self.assert_within_limits(
            """seed = 277
fabric = { hosts = 65, link_rate = "400Gbps", port_buffer = "8MiB" }
job = { steps = 3, step_period = "1us" }
traffic = [{ pattern = "incast", size = [27, 894] }]
[[fault]]
target = "nic-link"
nic = 0
plane = 0
kind = "down"
direction = "down"
silent = true
at = "1us"
""",
            fair_share_us=[8.5, 8.5, 8.5],
        )


class SlowDegradedReceiverTest(IncastTestCase):
    def test_incast_whose_acks_take_slow_links(self) -> None:
        self.assert_within_limits(
            """fabric = { hosts = 65 }
traffic = [{ pattern = "incast", size = 4096 }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps", direction = "up" }]
""",
            fair_share_us=[337],
        )

    def test_long_write_into_one_slow_port(self) -> None:
        self.assert_within_limits(
            """fabric = { hosts = 8, nics_per_host = 1, planes = 1 }
traffic = [{ pattern = "incast", senders = 1, size = 12000000 }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "1Gbps" }]
""",
            fair_share_us=[97509],
            max_stall_us=[2649],
        )


class SlowImpairedPlaneIncastTest(IncastTestCase):
    def test_first_reply_after_a_pause_does_not_pin_the_slow_link(self) -> None:
        self.assert_within_limits(
            """seed = 3
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 16, planes = 4 }
job = { steps = 2, step_period = "1ms" }
traffic = [{ pattern = "incast", senders = 56, size = 296070 }]
fault = [
  { target = "host", host = 0, kind = "pause", at = "1020us", duration = "17349us" },
  { target = "nic-link", nic = 0, at = "4us", kind = "degrade", rate = "10Mbps" },
]
""",
            fair_share_us=[457, 17807],
            max_stall_us=[1000, 18349],
        )

    def test_first_reply_after_an_outage_does_not_delay_later_steps(self) -> None:
        self.assert_within_limits(
            """job = { steps = 4, step_period = "1ms" }
traffic = [{ pattern = "incast", senders = 120, size = 153822 }]
fault = [
  { target = "nic", nic = 0, kind = "down", silent = true, at = "1003us", duration = "50908us" },
  { target = "leaf", leaf = 0, at = "107us", kind = "degrade", rate = "100Mbps" },
]
[fabric]
hosts = 64
nics_per_host = 2
nics_per_leaf = 8
planes = 4
link_rate = "200Gbps"
port_buffer = "32KiB"
""",
            fair_share_us=[223, 51166, 258, 258],
            max_stall_us=[1000, 51908, 1000, 1000],
        )

    def test_repaired_delay_does_not_slow_a_later_failover(self) -> None:
        self.assert_within_limits(
            """fabric = { hosts = 65 }
job = { steps = 6, step_period = "2ms" }
traffic = [{ pattern = "incast", size = "16KiB" }]
fault = [
  { target = "nic", nic = 0, duration = "1ms", kind = "delay", extra_delay = "800us" },
  { target = "plane", plane = 3, kind = "down", silent = true, at = "6001us" },
]
""",
            fair_share_us=[1000, 94.5, 94.5, 106.6, 106.6, 106.6],
            max_stall_us=[1990, 1000, 1000, 1000, 1000, 1000],
        )

    def test_uneven_writes_beside_a_slow_plane_with_deep_buffers(self) -> None:
        self.assert_within_limits(
            """job = { steps = 2 }
traffic = [{ pattern = "incast", senders = 21, size = [62500, 1000000], jitter = "5us" }]
fault = [{ target = "plane", kind = "degrade", rate = "5Gbps", at = "1us" }]
[fabric]
hosts = 24
nics_per_host = 1
nics_per_leaf = 4
spines = 2
planes = 4
link_rate = "50Gbps"
link_delay = "2us"
port_buffer = "4MiB"
""",
            fair_share_us=[419, 475],
        )


class SlowMixedIncastTest(IncastTestCase):
    def test_lone_packets_beside_eight_long_writes(self) -> None:
        for seed in range(125, 135):
            self.assert_promise_holds(
                f"seed = {seed}"
                + """
fabric = { hosts = 66 }
job = { steps = 3 }
traffic = [
  { pattern = "incast", size = "4kB", jitter = "100us", hosts = "0-64" },
  { pattern = "incast", size = "8MB", senders = 8, hosts = "0,65" },
]
"""
            )


class NarrowCoreIncastTest(IncastTestCase):
    def test_paced_senders_do_not_stay_in_step(self) -> None:
        self.assert_promise_holds(
            """traffic = [{ pattern = "incast", size = "64KiB" }]
[fabric]
hosts = 132
nics_per_host = 4
spines = 1
pods = 2
cores = 1
core_link_rate = "25Gbps"
core_link_delay = "50us"
"""
        )


class RepairedPlaneIncastTest(IncastTestCase):
    def test_loss_tests_of_the_senders_do_not_overload_the_receiver(self) -> None:
        self.assert_promise_holds(
            """fabric = { hosts = 65 }
job = { steps = 8 }
traffic = [{ pattern = "incast", size = "16kB", jitter = "90us" }]
fault = [{ target = "plane", plane = 0, kind = "flap", at = "300ms", duration = "200us", period = "30us", down_time = "15us" }]
"""
        )
