"""Writes into a NIC whose links are so slow that the queries and probes of its peers fill them."""

from cli_testing import CliTestCase

TIMEOUT_NS = 2_000_000
FAULT_TIME_NS = 3_000_000

# The link carries three headers of each sender in a timeout, and all data in 11 timeouts.
INCAST = """
fabric = {{ hosts = 129, nics_per_host = 1, nics_per_leaf = 8, planes = 1 }}
transport = {{ timeout = "2ms" }}
traffic = [{{ pattern = "incast", size = 2000, senders = 128 }}]
fault = [{{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps" }}, {}]
"""

ALL_TO_ALL_WITH_OUTAGE = """
seed = 234
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8, link_rate = "400Gbps" }
transport = { path_label = "entropy", timeout = "2ms" }
job = { steps = 2, step_period = "1ms" }
traffic = [{ pattern = "all-to-all", size = 10 }]
fault = [
  { target = "nic", nic = 0, kind = "degrade", rate = "48Mbps", direction = "down" },
  { target = "nic", nic = 0, kind = "down", silent = true, at = "21us", duration = "627us" },
]
"""


class KeepaliveTest(CliTestCase):
    def list_errors(self, scenario: str, expected_status: int = 0) -> list[dict[str, str]]:
        self.write_file("job.toml", scenario)
        self.run_spray("run", "job.toml", "--output=last", "--overwrite", "--threads=1",
                       expected_status=expected_status)
        return [row for row in self.read_rows("last/writes.csv") if row["status"] != "ok"]

    def test_slow_incast_fails_no_write(self) -> None:
        self.assertEqual(self.list_errors(INCAST.format("")), [])

    def test_trimmed_retransmissions_of_a_slow_incast_fail_no_write(self) -> None:
        self.assertEqual(self.list_errors(INCAST.format("").replace("size = 2000", "size = 10000")), [])

    def test_brief_outage_of_a_slow_nic_fails_no_write(self) -> None:
        self.assertEqual(self.list_errors(ALL_TO_ALL_WITH_OUTAGE), [])

    def test_outage_of_half_a_timeout_between_keepalives_fails_no_write(self) -> None:
        fault = '{ target = "nic", nic = 0, kind = "down", silent = true, at = "3ms", duration = "1ms" }'
        self.assertEqual(self.list_errors(INCAST.format(fault)), [])

    def test_leases_end_with_the_repair_of_the_receiver(self) -> None:
        scenario = """
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 8 }
traffic = [
  { pattern = "incast", senders = 63, size = 1750 },
  { pattern = "ring", hosts = "0-1,16-17", size = "32MB", start = "8ms" },
]
fault = [
  { target = "nic", nic = 0, kind = "degrade", rate = "50Mbps", direction = "down", duration = "3ms" },
  { target = "plane", plane = 3, kind = "down", at = "8010us", silent = true },
]
"""
        self.assertEqual(self.list_errors(scenario), [])
        ring = self.read_summary("last")["traffic"][1]
        self.assertLess(ring["writes"]["completion_ns"]["max"], 450_000)  # Seven planes need 371 us.

    def test_incast_ends_soon_after_the_repair_of_its_receiver(self) -> None:
        scenario = """
seed = 150
fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 16, planes = 1, spines = 8 }
transport = { path_label = "entropy" }
traffic = [{ pattern = "incast", senders = 63, size = 5938 }]
fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "11Mbps", direction = "down", duration = "6ms" }]
"""
        self.assertEqual(self.list_errors(scenario), [])
        self.assertLess(self.read_summary("last")["steps"][0]["slowest_ns"], 7_000_000)

    def test_keepalives_end_with_the_receiver_or_its_links(self) -> None:
        for fault, timeout_count in (
            ('target = "host", host = 0, kind = "crash"', 3),
            ('target = "nic", nic = 0, kind = "down", silent = true', 3),
            ('target = "nic", nic = 0, kind = "down", silent = true, direction = "down"', 3.5),
        ):
            with self.subTest(fault):
                errors = self.list_errors(INCAST.format(f'{{ {fault}, at = "3ms" }}'), expected_status=1)
                self.assertGreater(len(errors), 100)
                self.assertLess(
                    max(int(row["completed_ns"]) for row in errors),
                    FAULT_TIME_NS + timeout_count * TIMEOUT_NS,
                )

    def test_keepalives_do_not_hide_a_sender_that_cannot_transmit(self) -> None:
        # The receiver knows of NIC 100's write by then, but has not all of its data.
        fault = '{ target = "nic", nic = 100, kind = "down", silent = true, direction = "up", at = "1ms" }'
        [error] = self.list_errors(INCAST.format(fault).replace("size = 2000", "size = 6000"), expected_status=1)
        self.assertEqual((error["src"], error["status"]), ("100", "timeout"))
        # Its trimmed headers are queued for 10 timeouts, and leases add at most 24.
        self.assertLess(int(error["completed_ns"]), 37 * TIMEOUT_NS)
        self.assertGreater(self.read_summary("last")["steps"][0]["slowest_ns"], 37 * TIMEOUT_NS)
