"""A pairwise exchange beside one failure, or behind deep buffers."""

from cli_testing import CliTestCase


class SlowPairwiseFailoverTest(CliTestCase):
    def assert_slowdown_below(self, max_slowdown: float, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        self.compute_digest("job.toml")
        self.assertLess(self.read_summary("last")["steps"][-1]["slowdown"], max_slowdown)

    def test_lag_of_a_member_with_a_dead_link_does_not_end_the_order(self) -> None:
        scenario = """
fabric = { hosts = 64, nics_per_host = 1, planes = 4 }
traffic = [{ pattern = "all-to-all", size = "4MB", window = 2 }]
fault = [{ target = "nic-link", plane = 0, nic = 3, kind = "down", at = "100us" }]
"""
        self.assert_slowdown_below(1.02, scenario)

    def test_slot_packets_of_one_port_bypass_a_dead_spine(self) -> None:
        scenario = """
fabric = { hosts = 32, nics_per_host = 1, planes = 1, nics_per_leaf = 16 }
traffic = [{ pattern = "all-to-all", size = "400kB", window = 4 }]
fault = [{ target = "spine", plane = 0, spine = 3, kind = "down", at = "100us" }]
"""
        self.assert_slowdown_below(1.12, scenario)

    def test_new_connections_avoid_a_dead_leaf(self) -> None:
        scenario = """
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 16 }
traffic = [{ pattern = "all-to-all", size = "1MB", window = 3 }]
fault = [{ target = "leaf", plane = 0, leaf = 0, kind = "down", at = "100us" }]
"""
        self.assert_slowdown_below(1.1, scenario)
        self.assertLess(self.read_summary("last")["packets"]["dropped_by_faults"], 2000)


class DeepBufferPairwiseTest(CliTestCase):
    def test_new_connections_do_not_wait_for_their_first_ack(self) -> None:
        self.write_file(
            "job.toml",
            """fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 4, spines = 2, port_buffer = "16MiB" }
job = { steps = 2 }
traffic = [{ pattern = "all-to-all", size = "128KiB", window = 1 }]
""",
        )
        self.compute_digest("job.toml")
        first, second = self.read_summary("last")["steps"]
        self.assertLess(first["slowest_ns"], 1.1 * second["slowest_ns"])
