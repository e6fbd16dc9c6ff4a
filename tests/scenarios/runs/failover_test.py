"""Single failures after which some NIC was below 85% later than 200 us, or still is."""

from cli_testing import CliTestCase

FAULT = 'fault = [{{ target = "{}", kind = "down", at = "{}", silent = true }}]\n'

DEAD_LEAF = FAULT.format("leaf", "150us") + """
fabric = { hosts = 64 }
traffic = [{ pattern = "all-to-all", size = "1MiB" }]
"""
UNEVEN_SIZES = FAULT.format("nic-link", "150us") + """
fabric = { hosts = 64 }
traffic = [{ pattern = "all-to-all", size = ["1MiB", "8MiB"], group_size = 16, placement = "random" }]
"""
OVERSUBSCRIBED = FAULT.format("nic-link", "150us") + """
fabric = { hosts = 16, spines = 16, planes = 2 }
traffic = [{ pattern = "all-to-all", size = "4MiB" }]
"""
# The main job's traffic, with one NIC for each host and smaller writes.
DEAD_PLANE = FAULT.format("plane", "1090us") + """
fabric = { hosts = 1024, nics_per_host = 1, nics_per_leaf = 64 }
hardware = { preset = "typical" }
traffic = [
  { pattern = "all-to-all", size = "384KiB", group_size = 512, placement = "random", jitter = "20us" },
  { pattern = "ring", size = "24MiB", placement = "random", jitter = "20us" },
]
"""
NO_HINT = FAULT.format("leaf", "200us") + """
fabric = { hosts = 512, nics_per_host = 1, nics_per_leaf = 64 }
hardware = { preset = "typical" }
traffic = [{ pattern = "all-to-all", size = ["300KiB", "340KiB"] }]
"""
HALF_OF_PEERS_LACK_A_PLANE = """
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 16, spines = 16, port_buffer = "64KiB", trimming = false }
hardware = { preset = "typical" }
traffic = [{ pattern = "all-to-all", size = [8571428, 17142856], jitter = "20us", placement = "random", group_size = 8 }]
fault = [{ target = "leaf", kind = "down", at = "70us", silent = false }]
"""
MANY_DEAD_LINKS = """
fabric = { hosts = 64 }
traffic = [{ pattern = "all-to-all", size = "1MiB" }]
fault = [{ target = "fabric-link", kind = "down", count = 410 }]
"""
TWO_PLANES = """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 8, spines = 8, planes = 2 }
hardware = { preset = "typical" }
"""
INCAST_ON_TWO_PLANES = TWO_PLANES + """
traffic = [{ pattern = "incast", size = 2133333, senders = 15 }]
fault = [{ target = "fabric-link", plane = 0, leaf = 0, spine = 1, kind = "down", at = "112us", silent = true }]
"""
CONSECUTIVE_FAILURES = TWO_PLANES.replace("hosts = 16", "hosts = 32") + """
transport = { path_label = "entropy" }
traffic = [{ pattern = "all-to-all", size = 1000000 }]
fault = [
  { target = "leaf", plane = 1, leaf = 0, kind = "down", at = "31us", duration = "300us" },
  { target = "fabric-link", plane = 0, leaf = 0, spine = 1, kind = "down", at = "631us", silent = true },
]
"""
PORT_THAT_CANNOT_RECEIVE = """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, spines = 4, planes = 2, link_rate = "50Gbps" }
hardware = { preset = "typical" }
transport = { path_label = "entropy" }
traffic = [{ pattern = "permutation", size = 750000, writes = 16 }]
fault = [{ target = "nic-link", nic = 0, plane = 1, kind = "down", direction = "down", silent = true, at = "75us" }]
"""
# The others have 64 NICs on 8 leaves.
SMALL_FABRIC = "[fabric]\nhosts = 8\nnics_per_leaf = 8\nspines = 8\n"
SHALLOW_QUEUES = FAULT.format("spine", "62us") + """
traffic = [{ pattern = "permutation", size = 50000000 }]
transport = { path_label = "entropy" }
""" + SMALL_FABRIC + """planes = 2
link_rate = "400Gbps"
"""
TRANSIENT_DELAY = FAULT.format("plane", "68us") + """
traffic = [{ pattern = "ring", size = 12500000 }]
transport = { path_label = "entropy" }
""" + SMALL_FABRIC + """planes = 4
link_rate = "50Gbps"
link_delay = "1500ns"
"""


class FailoverTestCase(CliTestCase):
    def assert_promise_holds(self, scenario: str, *seeds: int, has_control: bool = False) -> None:
        self.write_file("job.toml", scenario)
        verdicts: list[str] = []
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(len(verdicts), len(seeds), "a run failed"))
        for seed in seeds:
            self.compute_digest("job.toml", f"--seed={seed}", *["--control"] * has_control)
            verdicts.append(self.read_summary("last")["promises"][2]["verdict"])
        self.assertEqual(set(verdicts), {"held"})

    def assert_pace_holds(self, scenario: str, *seeds: int) -> None:
        """For a run whose last connections fail the recovery test."""
        self.write_file("job.toml", scenario)
        for seed in seeds:
            self.compute_digest("job.toml", f"--seed={seed}")
            self.assertGreaterEqual(self.read_summary("last")["faults"][0]["pace"]["score"], 0.85)


class JitteredIncastTest(FailoverTestCase):
    def test_ends_of_long_writes_do_not_lower_the_grants(self) -> None:
        scenario = """
fabric = { hosts = 12, nics_per_host = 1, nics_per_leaf = 8, spines = 4, link_rate = "200Gbps", link_delay = "2us" }
job = { steps = 3 }
traffic = [
  { pattern = "ring", size = [250000, 4000000], jitter = "50us" },
  { pattern = "incast", senders = 10, size = 4000000, jitter = "50us" },
]
fault = [{ target = "nic-link", nic = 6, plane = 3, kind = "down", at = "9us" }]
"""
        self.assert_promise_holds(scenario, 2, 4, 5)


class RetiredPortTest(FailoverTestCase):
    def test_its_probes_do_not_shift_the_rotation_of_the_spines(self) -> None:
        scenario = """
fabric = { hosts = 32, nics_per_host = 2, nics_per_leaf = 8, link_rate = "25Gbps" }
traffic = [{ pattern = "ring", size = "16MiB", placement = "random" }]
fault = [{ target = "leaf", plane = 3, leaf = 0, kind = "down", at = "100us", duration = "400us", silent = true }]
"""
        self.assert_promise_holds(scenario, 5, 7, 10, 15)


class SlowFailoverTest(FailoverTestCase):
    def test_last_turns_keep_a_receiver_with_a_dead_link_busy(self) -> None:
        scenario = """
fabric = { hosts = 256, nics_per_host = 1 }
traffic = [{ pattern = "all-to-all", size = "1MB" }]
fault = [{ target = "nic-link", plane = 0, nic = 0, kind = "down", at = "200us" }]
"""
        self.assert_promise_holds(scenario, 1)

    def test_acks_bypass_a_port_that_cannot_receive(self) -> None:
        self.assert_promise_holds(PORT_THAT_CANNOT_RECEIVE, *range(1, 9))

    def test_uneven_all_to_all_beside_a_dead_leaf_with_few_last_senders(self) -> None:
        self.assert_promise_holds(UNEVEN_SIZES.replace("nic-link", "leaf"), 103, 105, 119)

    def test_uneven_all_to_all_beside_a_dead_link_with_few_last_senders(self) -> None:
        self.assert_promise_holds(UNEVEN_SIZES, 11)

    def test_uneven_all_to_all_beside_a_dead_leaf(self) -> None:
        scenario = UNEVEN_SIZES.replace("nic-link", "leaf")
        self.assert_promise_holds(scenario, 107, 113, 117)

    def test_all_to_all_beside_a_dead_leaf(self) -> None:
        self.assert_promise_holds(DEAD_LEAF, 11, 12)

    def test_uneven_all_to_all_beside_a_dead_link(self) -> None:
        self.assert_promise_holds(UNEVEN_SIZES, 12, 13, 14, 15)

    def test_all_to_all_and_ring_beside_a_dead_plane(self) -> None:
        self.assert_promise_holds(DEAD_PLANE, 1, 2)

    def test_dead_links_do_not_retire_a_healthy_port(self) -> None:
        self.assert_promise_holds(MANY_DEAD_LINKS, 1)

    def test_spare_ports_do_not_overload_healthy_links(self) -> None:
        self.write_file("job.toml", HALF_OF_PEERS_LACK_A_PLANE)
        self.compute_digest("job.toml", "--seed=800221")
        self.assertEqual(len(self.read_rows("last/suspects.csv")), 1)

    def test_port_weights_do_not_oscillate_behind_shallow_queues(self) -> None:
        self.assert_promise_holds(SHALLOW_QUEUES, 960440)

    def test_transient_queue_does_not_exclude_a_plane_later(self) -> None:
        self.assert_promise_holds(TRANSIENT_DELAY, 961328)

    def test_oversubscribed_all_to_all_beside_a_dead_link(self) -> None:
        self.assert_pace_holds(OVERSUBSCRIBED, 1)

    def test_incast_on_two_planes_beside_a_dead_fabric_link(self) -> None:
        self.assert_promise_holds(INCAST_ON_TWO_PLANES, 260, 1260, 2260)

    def test_silent_one_way_failure_with_entropy_labels(self) -> None:
        self.assert_promise_holds(PORT_THAT_CANNOT_RECEIVE, 1440)

    def test_dead_fabric_link_after_the_outage_of_a_leaf(self) -> None:
        self.assert_promise_holds(CONSECUTIVE_FAILURES, 337, 1337, 2337, 3337)


class DeferredWriteTest(CliTestCase):
    def test_long_write_keeps_its_share_beside_consecutive_all_to_alls(self) -> None:
        all_to_alls = ", {pattern='all-to-all', hosts='0-31', size='64KiB'}" * 60
        self.write_file(
            "job.toml",
            "fabric = {hosts=33, nics_per_host=1, nics_per_leaf=8}\nhardware = {preset='typical'}\n"
            f"traffic = [{{pattern='ring', hosts='0-0,32-32', size='8MiB'}}{all_to_alls}]",
        )
        self.compute_digest("job.toml")
        self.assertLess(self.read_summary("last")["traffic"][0]["slowest_ns"], 700_000)


class SlowShortWriteTest(FailoverTestCase):
    def test_short_writes_long_after_a_plane_has_failed(self) -> None:
        scenario = FAULT.format("plane", "50us") + """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4 }
hardware = { preset = "typical" }
traffic = [{ pattern = "permutation", size = "70MB" }, { pattern = "permutation", size = "16KiB", start = "500us" }]
"""
        self.assert_promise_holds(scenario, 1, 2, 3)

    def test_short_writes_during_an_all_to_all_beside_a_dead_link(self) -> None:
        scenario = FAULT.format("nic-link", "50us") + """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, planes = 2 }
traffic = [{ pattern = "all-to-all", size = 1166666 }, { pattern = "permutation", size = "4KiB", start = "400us" }]
"""
        self.assert_promise_holds(scenario, 1, 2, 3)

    def test_writes_of_half_a_round_trip_beside_a_dead_plane(self) -> None:
        scenario = FAULT.format("plane", "50us") + """
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, planes = 4 }
traffic = [{ pattern = "ring", size = "35MB" }, { pattern = "permutation", size = "256KiB", start = "477us" }]
"""
        self.assert_promise_holds(scenario, 1147, 1, 2)
