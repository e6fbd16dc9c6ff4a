"""A NIC whose links are all down for most of each period."""

from cli_testing import CliTestCase
from incast_testing import IncastTestCase

SCENARIO = """
hardware = { preset = "typical" }
transport = { timeout = "100ms", path_label = "entropy" }
traffic = [{ pattern = "all-to-all", size = "1MiB" }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "100us", down_time = "90us", silent = true }]
[fabric]
hosts = 32
nics_per_host = 1
nics_per_leaf = 4
planes = 4
link_delay = "200ns"
link_rate = "25Gbps"
port_buffer = "16KiB"
"""

SHORT_UP_TIME_SCENARIO = """
fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1 }
traffic = [{ pattern = "ring", size = 100 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "30us", down_time = "27us", silent = true }]
"""

LONG_PERIOD_SCENARIO = """
fabric = {{ hosts = 32, nics_per_host = 1, nics_per_leaf = 4, link_rate = "25Gbps" }}
traffic = [{{ {}, size = 4096 }}]
fault = [{{ target = "nic", nic = 0, kind = "flap", period = "10ms", down_time = "9900us" }}]
"""

DEEP_BUFFER_SCENARIO = """
traffic = [{ pattern = "all-to-all", size = 14492 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "300us", down_time = "240us", at = "3us", duration = "1ms" }]
[fabric]
hosts = 24
nics_per_host = 1
nics_per_leaf = 8
link_delay = "300ns"
port_buffer = "8MiB"
trimming = false
"""


class FlappingNicTest(CliTestCase):
    def test_up_time_of_one_round_trip_behind_deep_buffers_delays_no_recovery(self) -> None:
        self.write_file(
            "job.toml",
            """traffic = [{ pattern = "ring", size = 4853 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "30us", down_time = "27us", silent = true }]
[fabric]
hosts = 16
nics_per_host = 1
nics_per_leaf = 4
link_rate = "400Gbps"
link_delay = "300ns"
port_buffer = "8MiB"
""",
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
        self.assertLess(self.read_summary("last")["steps"][0]["slowest_ns"], 500_000)

    def test_up_time_below_a_round_trip_with_31_silent_peers_causes_no_error(self) -> None:
        self.write_file(
            "job.toml",
            """fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8 }
traffic = [{ pattern = "all-to-all", size = 352 }]
fault = [{ target = "nic", nic = 0, kind = "flap", period = "50us", down_time = "47500ns", silent = true }]
""",
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_up_time_of_one_percent_and_below_a_round_trip_causes_no_error(self) -> None:
        self.write_file("job.toml", SHORT_UP_TIME_SCENARIO.replace("27us", "29700ns"))
        self.compute_digest("job.toml", "--set=job.steps=4")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_probe_of_a_silent_peer_reveals_the_up_interval(self) -> None:
        self.write_file("job.toml", LONG_PERIOD_SCENARIO.format('pattern = "all-to-all"'))
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_up_time_below_a_round_trip_causes_no_error(self) -> None:
        self.write_file("job.toml", SHORT_UP_TIME_SCENARIO)
        self.compute_digest("job.toml")

    def test_up_time_below_the_probe_interval_causes_no_error(self) -> None:
        self.write_file(
            "job.toml", LONG_PERIOD_SCENARIO.format('pattern = "incast", senders = 31')
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_deep_buffers_do_not_delay_the_recovery(self) -> None:
        self.write_file("job.toml", DEEP_BUFFER_SCENARIO)
        self.compute_digest("job.toml")
        self.assertLess(self.read_summary("last")["steps"][0]["slowdown"], 3)

    def test_constant_delay_does_not_lengthen_the_probe_interval(self) -> None:
        self.write_file(
            "job.toml",
            """transport = { mtu = 8192 }
job = { steps = 3 }
traffic = [{ pattern = "all-to-all", size = [1024, 16384] }]
fault = [
  { target = "nic-link", nic = 0, kind = "delay", extra_delay = "2ms" },
  { target = "nic-link", nic = 0, kind = "flap", direction = "down", period = "50us", down_time = "25us" },
]
[fabric]
hosts = 8
nics_per_host = 1
nics_per_leaf = 4
planes = 1
link_delay = "3us"
port_buffer = "256KiB"
""",
        )
        for seed in (1, 2, 3):
            self.compute_digest("job.toml", f"--seed={seed}")
            self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)


class SlowFlappingNicTest(CliTestCase):
    def test_outages_far_below_the_timeout_cause_no_error(self) -> None:
        self.write_file("job.toml", SCENARIO)
        # Seed 196 reached the progress timeout, and seed 207 had no reply to 170 probes.
        for seed in (196, 207):
            self.compute_digest("job.toml", f"--seed={seed}")
