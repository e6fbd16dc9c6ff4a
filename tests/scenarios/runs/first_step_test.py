"""The first step of a job, before any round trip is measured."""

from cli_testing import CliTestCase

FAST_LINKS = """
fabric = { hosts = 16, link_rate = "400Gbps" }
hardware = { preset = "typical" }
traffic = [{ pattern = "all-to-all", size = "4KiB" }]
"""


class FirstStepTest(CliTestCase):
    def test_undeclared_latency_causes_no_retransmission(self) -> None:
        self.write_file("job.toml", FAST_LINKS)
        for rate, step_count in (("400Gbps", 1), ("800Gbps", 3)):
            self.compute_digest(
                "job.toml", f"--set=fabric.link_rate={rate}", f"--set=job.steps={step_count}"
            )
            self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
            self.assertEqual(self.read_summary("last")["packets"]["spurious"], 0)

    def test_undeclared_latency_to_the_only_peer_causes_no_retransmission(self) -> None:
        self.write_file("job.toml", FAST_LINKS.replace("all-to-all", "permutation"))
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
        self.assertEqual(self.read_summary("last")["packets"]["spurious"], 0)
