"""Runs with several faults that leave a healthy path."""

from cli_testing import CliTestCase

IMPAIRED_PLANE = """seed = 2000334
traffic = [{ pattern = "all-to-all", size = "256KiB" }]
transport.mtu = 9000
hardware.preset = "typical"
job = { steps = 4, step_period = "300ms" }
fault = [
  { target="spine", plane=1, kind="delay", extra_delay="6044616ns", at="37us", silent=true },
  { target="fabric-link", plane=1, kind="flap", period="4744ns", down_time="3795ns", silent=false },
  { target="spine", plane=1, kind="drop", probability=0.1, silent=true },
]
fabric = { hosts=24, nics_per_host=1, planes=2, nics_per_leaf=8, spines=2, link_rate="400Gbps" }
"""
ONE_LIVE_SPINE = """seed = 4
traffic = [{ pattern = "all-to-all", size = "64KiB" }]
fabric = { hosts = 16, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 32 }
transport.path_label = "entropy"
fault = [{ target = "spine", count = 31, kind = "down", silent = true }]
"""
DELAYED_RECEIVER_BESIDE_RING = """
seed = 235
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8, trimming = false }
hardware = { preset = "typical" }
transport = { path_label = "entropy" }
job = { steps = 3, step_period = "5ms" }
traffic = [
  { pattern = "incast", size = [93251, 2984036], senders = 31 },
  { pattern = "ring", size = 12667, rounds = 137, hosts = "1-31" },
]

[[fault]]
target = "nic"
nic = 0
kind = "delay"
extra_delay = "1256us"
at = "37us"
direction = "up"
"""


class MultipleFaultTest(CliTestCase):
    def test_an_impaired_plane_stalls_no_later_step(self) -> None:
        self.write_file("job.toml", IMPAIRED_PLANE)
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
        durations = [step["slowest_ns"] for step in self.read_summary("last")["steps"]]
        self.assertLess(max(durations), 2 * min(durations))

    def test_entropy_labels_find_the_only_live_spine(self) -> None:
        self.write_file("job.toml", ONE_LIVE_SPINE)
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_fast_peer_does_not_reset_the_timers_of_a_delayed_peer(self) -> None:
        self.write_file("job.toml", DELAYED_RECEIVER_BESIDE_RING)
        self.compute_digest("job.toml")
        self.assertGreater(self.read_summary("last")["writes"]["ok"], 1000)
        self.assertLess(self.read_summary("last")["packets"]["spurious"], 20_000)


class SlowMultipleFaultTest(CliTestCase):
    def test_entropy_labels_find_the_only_live_spine(self) -> None:
        self.write_file("job.toml", ONE_LIVE_SPINE)
        for seed in range(1, 33):
            self.compute_digest("job.toml", f"--seed={seed}")
            self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
