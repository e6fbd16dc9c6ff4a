"""A chain of NICs that forward data, beside a failure that none of them has met yet."""

from cli_testing import CliTestCase

BROADCAST = """
fabric = { hosts = 64, nics_per_host = 1 }
traffic = [{ pattern = "broadcast", size = "64MB" }]
fault = [{ target = "plane", plane = 0, kind = "down", at = "10us", silent = true }]
"""


class ChainFailoverTest(CliTestCase):
    def assert_failure_is_found_once(self, *assignments: str) -> None:
        self.write_file("job.toml", BROADCAST)
        self.compute_digest("job.toml", *(f"--set={text}" for text in assignments))
        summary = self.read_summary("last")
        self.assertEqual(summary["writes"]["failed"], 0)
        [step] = summary["steps"]
        self.assertLess(step["slowest_ns"], step["ideal_ns"] / 0.85 + 200_000)

    def test_broadcast_finds_a_silent_plane_once(self) -> None:
        self.assert_failure_is_found_once()

    def test_reduce_on_typical_hardware_finds_a_silent_leaf_once(self) -> None:
        self.assert_failure_is_found_once(
            "traffic.0.pattern=reduce", "hardware.preset=typical", "fault.0.target=leaf"
        )
