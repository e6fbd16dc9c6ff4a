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
