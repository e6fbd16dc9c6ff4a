"""Incasts of writes that end within a few round trips, so that one late retransmission misses P4."""

from incast_testing import IncastTestCase

DEAD_PORT = 'fault = [{ target = "nic-link", nic = 0, plane = 3, kind = "down", silent = true }]\n'
LONG_WRITES = '{ pattern = "incast", size = "4MB", senders = 8, hosts = "0,65" }'


class ShortIncastTest(IncastTestCase):
    def test_a_few_packets_a_sender_without_trimming(self) -> None:
        self.assert_promise_holds(
            """seed = 3
fabric = { hosts = 128, trimming = false }
transport = { path_label = "entropy" }
job = { steps = 3 }
traffic = [{ pattern = "incast", size = 9000, jitter = "50us" }]
"""
        )

    def test_short_writes_between_distant_pods_beside_a_dead_leaf(self) -> None:
        # Seven ports take 195 us, and the round trip 511 us.
        self.assert_within_limits(
            """fabric = { hosts = 72, pods = 4, cores = 4, core_link_delay = "125us" }
traffic = [{ pattern = "incast", size = "32KiB", receiver = 77 }]
fault = [{ target = "leaf", plane = 0, leaf = 2, kind = "down", at = "20us", silent = true }]
""",
            fair_share_us=[706],
            max_stall_us=[4 * 511],
        )

    def assert_dead_port_is_bypassed(self, incast: str, background: str, fair_share_us: float) -> None:
        self.assert_within_limits(
            f"""fabric = {{ hosts = 66 }}
job = {{ steps = 2 }}
traffic = [{{ pattern = "incast", hosts = "0-64", {incast} }}, {background}]
"""
            + DEAD_PORT,
            fair_share_us=[fair_share_us] * 2,
            judged_block=0,
        )

    def test_tiny_writes_beside_long_ones_and_a_dead_port(self) -> None:
        self.assert_dead_port_is_bypassed('size = 64, jitter = "30us"', LONG_WRITES, 8.1)

    def test_trimmed_writes_beside_long_ones_and_a_dead_port(self) -> None:
        self.assert_dead_port_is_bypassed('size = 12000, jitter = "300us"', LONG_WRITES, 13)

    def test_busy_senders_beside_a_dead_port(self) -> None:
        self.assert_dead_port_is_bypassed(
            'size = 1000, jitter = "30us"', '{ pattern = "permutation", size = "4MB" }', 8.4
        )


class IdleConnectionTest(IncastTestCase):
    def test_longer_links_of_one_plane_cause_no_retransmission(self) -> None:
        self.run_incast("""
fabric = { hosts = 16 }
job = { steps = 4 }
traffic = [{ pattern = "permutation", size = "128KiB" }]
fault = [{ target = "plane", plane = 0, kind = "delay", extra_delay = "1us" }]
""")
        packets = self.read_summary("last")["packets"]
        self.assertLess(packets["spurious"], 0.01 * packets["data"])

    def test_healthy_incast_of_tiny_writes_on_slow_links(self) -> None:
        for link in ('link_rate = "10Gbps"', 'link_rate = "25Gbps", link_delay = "300ns"'):
            with self.subTest(link):
                self.assert_promise_holds(
                    f"""fabric = {{ hosts = 65, planes = 2, {link} }}
traffic = [{{ pattern = "incast", size = 8 }}]
"""
                )
