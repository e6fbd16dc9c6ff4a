"""Incasts whose queue is longer than transport.timeout."""

from cli_testing import CliTestCase


class LongQueueTest(CliTestCase):
    """Healthy incasts on 1 Gbit/s links, with queues far longer than transport.timeout."""

    def run_incast(self, fabric: str, traffic: str) -> None:
        self.write_file(
            "job.toml",
            f"fabric = {{nics_per_host=1, link_rate='1Gbps', {fabric}}}\n"
            f"transport = {{timeout='5ms'}}\ntraffic = [{{pattern='incast', {traffic}}}]",
        )
        self.compute_digest("job.toml")

    def test_no_write_times_out_without_trimming(self) -> None:
        self.run_incast(
            "hosts=65, planes=1, spines=2, port_buffer='16MiB', trimming=false",
            "senders=64, size='300KiB'",
        )
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)

    def test_no_write_times_out_and_nothing_is_named_with_trimming(self) -> None:
        self.run_incast(
            "hosts=129, nics_per_leaf=4, port_buffer='4MiB'", "senders=128, size=775193"
        )
        self.assertEqual(self.read_rows("last/suspects.csv"), [])


class ShortTimeoutTest(CliTestCase):
    """transport.timeout is 8 propagation round trips, and a queue delays the first probe."""

    def test_outage_of_a_third_of_the_timeout_causes_no_error(self) -> None:
        self.write_file(
            "job.toml",
            "fabric = {hosts=72, link_delay='5us', port_buffer='16MiB'}\n"
            "transport = {timeout='320us'}\ntraffic = [{pattern='incast', size='64KiB'}]\n"
            "fault = [{target='nic', nic=0, kind='down', silent=true, at='25us', duration='106us'}]",
        )
        self.compute_digest("job.toml")
        self.assertEqual(self.read_summary("last")["writes"]["failed"], 0)
