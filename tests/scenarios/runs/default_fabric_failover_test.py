"""One failure on the default fabric, after which single receivers idled or fell behind."""

from failover_test import FAULT, FailoverTestCase

PAIRWISE_EXCHANGE = FAULT.format("nic-link", "52us") + """
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 16 }
traffic = [{ pattern = "all-to-all", size = 3851930, window = 4 }]
"""


class PairwiseScheduleTest(FailoverTestCase):
    def test_each_receiver_of_a_pairwise_exchange_beside_a_dead_link(self) -> None:
        self.assert_promise_holds(PAIRWISE_EXCHANGE, 104)

    def test_members_whose_clocks_disagree_do_not_delay_each_other(self) -> None:
        for clock_offset in ("5us", "20us", "1s"):
            with self.subTest(clock_offset=clock_offset):
                hardware = f'hardware = {{ clock_offset = "{clock_offset}" }}'
                self.write_file("job.toml", PAIRWISE_EXCHANGE + hardware)
                self.compute_digest("job.toml")
                self.assertLess(self.read_summary("last")["steps"][0]["slowdown"], 1.05)

    def test_new_connections_avoid_a_dead_fabric_link(self) -> None:
        scenario = FAULT.format("fabric-link", "114us") + """
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 8 }
traffic = [{ pattern = "all-to-all", size = 1126984, window = 2 }]
"""
        self.write_file("job.toml", scenario)
        self.compute_digest("job.toml", "--seed=1137")
        self.assertLess(self.read_summary("last")["packets"]["dropped_by_faults"], 400)


class RingBesideAllToAllTest(FailoverTestCase):
    def test_long_ring_keeps_up_with_the_all_to_all(self) -> None:
        scenario = FAULT.format("leaf", "242us") + """
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8 }
traffic = [
  { pattern = "all-to-all", group_size = 8, size = "11MB", jitter = "20us" },
  { pattern = "ring", size = 63223484, jitter = "20us" },
]
"""
        self.assert_promise_holds(scenario, 1042)

    def test_ring_catches_up_towards_a_peer_with_a_dead_link(self) -> None:
        scenario = FAULT.format("nic-link", "44us") + """
fabric = { hosts = 48, nics_per_host = 1, nics_per_leaf = 16 }
traffic = [{ pattern = "all-to-all", size = 1872340 }, { pattern = "ring", size = 28207420 }]
"""
        self.assert_promise_holds(scenario, 1089)


class SlowLateLeafTest(FailoverTestCase):
    def test_end_of_an_equal_all_to_all_beside_a_dead_leaf(self) -> None:
        scenario = FAULT.format("leaf", "73us") + """
fabric = { hosts = 256, nics_per_host = 1 }
traffic = [{ pattern = "all-to-all", size = 575925 }]
"""
        self.assert_promise_holds(scenario, 1012)
