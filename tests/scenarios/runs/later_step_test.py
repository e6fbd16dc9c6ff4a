"""Steps that stay slow for longer than their fault explains."""

from cli_testing import CliTestCase

DEAD_RECEIVER_LINK = """seed = 1
fabric = { hosts = 17, planes = 8 }
job = { steps = 7 }
traffic = [{ pattern = "incast", senders = 120, size = 2048, writes = 8 }]
fault = [{ target = "nic-link", nic = 0, plane = 0, kind = "down", silent = true, at = "10us" }]
"""
REPAIRED_PLANE = """seed = 100070
fabric = { hosts = 4, nics_per_host = 4, nics_per_leaf = 2, spines = 2, planes = 2 }
hardware = { preset = "typical" }
job = { steps = 6, step_period = "3ms" }
traffic = [{ name = "b0", pattern = "all-reduce", size = "8MiB" }]
fault = [{ target = "plane", kind = "corrupt", probability = 0.2, at = "6010us", duration = "528us" }]
"""
CRASHED_SENDER = """seed = 100441
fabric = { hosts = 4, nics_per_host = 2, nics_per_leaf = 4, spines = 4, planes = 2, link_rate = "25Gbps" }
transport = { path_label = "entropy" }
job = { steps = 3, step_period = "3ms" }
traffic = [
  { name = "b0", pattern = "ring", size = "128KiB", priority = "high" },
  { name = "b1", pattern = "incast", size = "128KiB", senders = 6 },
]
fault = [{ target = "host", kind = "crash", at = "6028us", duration = "141us" }]
"""


class StepTimeTest(CliTestCase):
    def measure_step_times(self, scenario: str, expected_status: int = 0) -> list[int]:
        step_times: list[int] = []
        self.write_file("job.toml", scenario)
        self.run_spray("run", "job.toml", "--output=out", "--threads=1", expected_status=expected_status)
        step_times.extend(int(step["slowest_ns"]) for step in self.read_summary("out")["steps"])
        return step_times

    def test_short_incast_avoids_a_silently_dead_link_in_later_steps(self) -> None:
        # A step that avoids the link takes 31 us.
        self.assertLess(self.measure_step_times(DEAD_RECEIVER_LINK)[-1], 60_000)

    def test_repaired_plane_does_not_slow_frequent_steps(self) -> None:
        step_times = self.measure_step_times(REPAIRED_PLANE)
        self.assertLess(step_times[-1], 1.3 * step_times[0])

    def test_crashed_sender_of_high_priority_loses_its_share(self) -> None:
        step_times = self.measure_step_times(CRASHED_SENDER, expected_status=1)
        self.assertLess(step_times[-1], 2.5 * step_times[0])
