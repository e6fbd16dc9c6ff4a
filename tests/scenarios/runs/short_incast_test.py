"""Short writes on idle connections."""

from incast_testing import IncastTestCase


class IdleConnectionTest(IncastTestCase):
    def test_longer_links_of_one_plane_cause_no_retransmission(self) -> None:
        self.run_incast("""
fabric = { hosts = 16 }
job = { steps = 4 }
traffic = [{ pattern = "permutation", size = "128KiB" }]
fault = [{ target = "plane", plane = 0, kind = "delay", extra_delay = "1us" }]
""")
        packets = self.read_summary("last")["packets"]
        self.assertLess(packets["spurious"], 0.01 * packets["data"])
