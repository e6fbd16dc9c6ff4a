"""`algbw` and `busbw` in summary.json."""

from typing import Any

from cli_testing import CliTestCase

FABRIC = "fabric = { hosts = 4, nics_per_host = 2, nics_per_leaf = 4 }\n"
LIST_BLOCK = "{ pattern = 'list', file = 'rows.csv' }"
LIST_HEADER = "src,dst,bytes,start_ns\n"


class BandwidthTest(CliTestCase):
    def run_blocks(self, blocks: str, *options: str) -> Any:
        self.write_file("blocks.toml", f"{FABRIC}traffic = [{blocks}]")
        self.compute_digest("blocks.toml", *options)
        return self.read_summary("last")["traffic"]

    def measure_bus_bandwidth(self, block: str, *options: str) -> float:
        return float(self.run_blocks(block, *options)[0]["busbw_bytes_per_second"])

    def test_ranks_that_start_together_take_the_duration_of_the_block(self) -> None:
        for keys, payload_size in {
            "pattern = 'all-to-all', writes = 2": 6e6,
            "pattern = 'permutation'": 1e6,
            "pattern = 'ring', rounds = 5": 5e6,
            "pattern = 'all-gather'": 0.75e6,
            "pattern = 'incast', senders = 4": 4e6,
        }.items():
            [block] = self.run_blocks(f"{{ {keys}, size = '1MB' }}")
            seconds = payload_size / block["busbw_bytes_per_second"]
            self.assertAlmostEqual(seconds * 1e9, block["duration_ns"], delta=1, msg=keys)

    def test_start_times_of_a_list_do_not_count(self) -> None:
        self.write_file("rows.csv", LIST_HEADER + "0,4,10MB,0\n")
        expected_bandwidth = self.measure_bus_bandwidth(LIST_BLOCK)
        for rows in ("0,4,10MB,5000000\n", "0,4,10MB,0\n0,4,10MB,5000000\n1,5,20MB,9000000\n"):
            self.write_file("rows.csv", LIST_HEADER + rows)
            ratio = self.measure_bus_bandwidth(LIST_BLOCK) / expected_bandwidth
            self.assertAlmostEqual(ratio, 1, delta=0.05)

    def test_skew_between_ranks_does_not_count(self) -> None:
        for keys in ("'all-to-all'", "'permutation'", "'all-reduce'", "'incast', senders = 4"):
            block = f"{{ pattern = {keys}, size = '20MB' }}"
            expected_bandwidth = self.measure_bus_bandwidth(block, "--set=job.steps=2")
            for skew in ("--set=traffic.0.jitter=50ms", "--set=traffic.0.compute=['0us', '50ms']"):
                bandwidth = self.measure_bus_bandwidth(block, "--set=job.steps=2", skew)
                self.assertAlmostEqual(bandwidth / expected_bandwidth, 1, delta=0.15, msg=keys)

    def test_skew_between_groups_does_not_accumulate(self) -> None:
        keys = "pattern = 'all-reduce', size = '100kB', group_size = 2"
        blocks = [f"{{ name = 'layer-0', {keys} }}"] + [
            f"{{ name = 'layer-{index + 1}', after = 'layer-{index}', {keys} }}"
            for index in range(19)
        ]
        # The first group shares a leaf, and the second does not.
        first, *_, last = self.run_blocks(", ".join(blocks), "--set=fabric.nics_per_leaf=6")
        self.assertGreater(last["duration_ns"], 5 * first["duration_ns"])
        ratio = last["busbw_bytes_per_second"] / first["busbw_bytes_per_second"]
        self.assertAlmostEqual(ratio, 1, delta=0.2)

    def test_smaller_last_group_does_not_count(self) -> None:
        for host_count in (5, 6):
            for pattern, buffer_size in {"all-reduce": 4e6, "all-to-all": 16e6, "ring": 4e6}.items():
                [block] = self.run_blocks(
                    f"{{ pattern = '{pattern}', size = '4MB', group_size = 4 }}",
                    f"--set=fabric.hosts={host_count}",
                )
                seconds = buffer_size / block["algbw_bytes_per_second"]
                self.assertAlmostEqual(seconds * 1e9, block["duration_ns"], delta=1, msg=pattern)

    def test_drawn_sizes_of_a_smaller_last_group_do_not_count(self) -> None:
        sender_count = 8
        for pattern in ("all-to-all", "ring"):
            [block] = self.run_blocks(
                f"{{ pattern = '{pattern}', size = ['10kB', '4MB'], group_size = 4 }}",
                "--set=fabric.hosts=7",
            )
            rows = self.read_rows("last/writes.csv")
            size = sum(int(row["bytes"]) for row in rows if int(row["src"]) < sender_count)
            seconds = size / sender_count / block["busbw_bytes_per_second"]
            self.assertAlmostEqual(seconds * 1e9, block["duration_ns"], delta=1, msg=pattern)
