"""The time from a sender's first loss on a lossy link to its last use of it."""

from cli_testing import CliTestCase


class GrayLinkTestCase(CliTestCase):
    def assert_senders_leave_link(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        self.compute_digest("job.toml")
        self.assertLess(self.read_summary("last")["faults"][0]["departure_ns"]["p50"], 50_000)


class SlowGrayLinkTest(GrayLinkTestCase):
    def test_senders_to_another_pod_leave_a_fabric_link(self) -> None:
        self.assert_senders_leave_link("""
fabric = { hosts = 16, pods = 2, cores = 2 }
traffic = [{ pattern = "ring", size = "48MB", group_size = 2, placement = "strided" }]
fault = [{ target = "fabric-link", plane = 0, leaf = 0, spine = 3, kind = "drop", probability = 0.02 }]
""")


class DeadCoreLinkTest(CliTestCase):
    def test_its_losses_do_not_retire_healthy_fabric_links(self) -> None:
        self.write_file(
            "job.toml",
            """seed = 3
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8, pods = 2, cores = 4, core_link_delay = "5us" }
job = { steps = 2 }
traffic = [{ pattern = "ring", size = "16MB", placement = "random" }]
fault = [{ target = "core-link", kind = "down", count = 12 }]
""",
        )
        self.compute_digest("job.toml")
        self.assertLess(self.read_summary("last")["steps"][1]["slowdown"], 1.12)
