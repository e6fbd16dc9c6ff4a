"""Imported workloads and dependent traffic, from the command line."""

from typing import Any

from cli_testing import CliTestCase

WORKLOAD = """\ufeffHYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: 8 checkpoints: 0\r
2\r
gradients\t-1\t1000\tALLGATHER\t4000000\t2000\tNONE\t0\t1\tREDUCESCATTER\t1000001\t0\r
attention\t-1\t50000\tALLREDUCE\t2000000\t60000\tALLREDUCE\t2000000\t70000\tNONE\t0\t0\r
"""

MATRIX_SCENARIO = """fabric = { hosts = 4, nics_per_host = 1, nics_per_leaf = 1 }
traffic = [{ pattern = "list", file = "writes.cm", format = "htsim", start_unit = "us" }]
"""


class ImportTest(CliTestCase):
    def test_an_imported_workload_runs_with_the_expected_bytes(self) -> None:
        self.write_file("model.txt", WORKLOAD)
        self.run_spray("import", "aicb", "model.txt", "--gpus=32", "--output=model.toml")
        self.compute_digest("model.toml")

        summary = self.read_summary("last")
        # Each of 8 data-parallel groups passes every byte over 3 hops.
        self.assertEqual(summary["writes"]["ok_bytes"], 8 * 3 * 1_000_001)
        self.assertEqual(summary["steps"][0]["critical_path"]["compute_ns"], 183_001)
        self.assertIn("reduce-scatter 1000001B", self.read_file("model.graph"))

    def test_bad_input_leaves_every_file_unchanged(self) -> None:
        self.write_file("model.txt", WORKLOAD)
        expected_files = {path: path.read_bytes() for path in self.directory.iterdir()}
        for expected_text, options in {
            "pass --gpus N": ["--output=new.toml"],
            "pass --overwrite": ["--gpus=32", "--output=job.toml"],
            "it is the input file model.txt": ["--gpus=32", "--output=model.txt", "--overwrite"],
            "rows 1-2": ["--gpus=32", "--output=new.toml", "--rows=7-9"],
        }.items():
            message = self.run_spray("import", "aicb", "model.txt", *options, expected_status=2)
            self.assertIn(expected_text, message)
        actual_files = {path: path.read_bytes() for path in self.directory.iterdir()}
        self.assertEqual(actual_files, expected_files)


class CollectiveTest(CliTestCase):
    def run_blocks(self, blocks: str) -> Any:
        fabric = "fabric = { hosts = 33, nics_per_host = 2, nics_per_leaf = 8 }"
        self.write_file("job.toml", f"{fabric}\ntraffic = [{blocks}]\n")
        self.compute_digest("job.toml")
        summary = self.read_summary("last")
        self.assertLessEqual(summary["steps"][0]["ideal_ns"], summary["steps"][0]["slowest_ns"])
        return summary

    def test_each_schedule_moves_its_bytes(self) -> None:
        step_times = []
        for keys, pass_count in [
            ('pattern = "all-reduce"', 2),
            ('pattern = "all-reduce", algorithm = "tree"', 2),
            ('pattern = "all-gather", channels = 3', 1),
            ('pattern = "broadcast", root = 15', 1),
            ('pattern = "reduce", placement = "random"', 1),
        ]:
            summary = self.run_blocks(f"{{ {keys}, size = 100001, group_size = 16 }}")

            # Two groups on two rails; the last host is alone.
            self.assertEqual(summary["writes"]["ok_bytes"], 4 * pass_count * 15 * 100001, keys)
            step_times.append(summary["steps"][0]["slowest_ns"])
        self.assertLess(step_times[1], step_times[0] / 2)

    def test_a_transposed_block_returns_the_bytes_of_its_original(self) -> None:
        summary = self.run_blocks(
            '{ name = "out", pattern = "all-to-all", size = [1000, 90000], skew = 1.5 },'
            '{ pattern = "all-to-all", transpose = "out", after = "out" }'
        )

        dispatch, combine = summary["traffic"]
        self.assertEqual(combine["writes"]["ok_bytes"], dispatch["writes"]["ok_bytes"])


class PipelineTest(CliTestCase):
    def run_pipeline(self, stages: int, virtual_stages: int, task_times_ms: list[int]) -> Any:
        """Each stage has two hosts. Each task takes its time in both passes."""
        rows = ["gradients -1 0 NONE 0 0 NONE 0 0 ALLREDUCE 4096 0"]
        for time in task_times_ms:
            rows.append(f"layer -1 {time}000000 NONE 0 {time}000000 NONE 0 0 NONE 0 0")
        header = (
            f"HYBRID_TRANSFORMER model_parallel_NPU_group: 1 pp: {stages} vpp: {virtual_stages} "
            f"ga: {len(task_times_ms) // virtual_stages} all_gpus: {2 * stages} pp_comm: 1000"
        )
        self.write_file("model.txt", "\n".join([header, str(len(rows)), *rows]))
        options = ("--gpus-per-host=1", "--output=model.toml", "--overwrite")
        self.run_spray("import", "aicb", "model.txt", *options)
        self.compute_digest("model.toml")
        return self.read_summary("last")

    def test_a_step_includes_the_fill_and_the_drain(self) -> None:
        for stages, virtual_stages, task_times_ms, expected_pass_ms in [
            (4, 1, [1, 1], 2 + 3),
            (2, 1, [1], 1 + 1),
            # The long microbatch's two passes, after one short task and before two.
            (3, 1, [1, 5, 1, 1], (1 + 2 * 3 * 5 + 2) / 2),
            (4, 2, [1] * 16, 16 + 3),  # Virtual stages shorten the bubble.
            (4, 3, [1] * 6, 3 * 4 + 1),  # With few microbatches, the first stage idles.
        ]:
            with self.subTest(stages=stages, task_times_ms=task_times_ms):
                summary = self.run_pipeline(stages, virtual_stages, task_times_ms)

                for key in ("slowest_ns", "ideal_ns"):
                    excess_ns = summary["steps"][0][key] - 2_000_000 * expected_pass_ms
                    self.assertTrue(0 < excess_ns < 500_000, excess_ns)
                # A microbatch crosses each boundary between virtual stages once in each pass.
                microbatches = len(task_times_ms) // virtual_stages
                transfer_count = 2 * microbatches * (stages * virtual_stages - 1)
                expected_size = 2 * (1000 * transfer_count + 4096 * stages)
                self.assertEqual(summary["writes"]["ok_bytes"], expected_size)


class TriggerTest(CliTestCase):
    def run_chains(self, chains: list[list[tuple[int, int]]], done_key: str) -> None:
        """Runs 8 MB writes between the NICs of each pair, each triggered by the previous one."""
        rows: list[str] = []
        triggers: list[str] = []
        for chain in chains:
            for index, (source, destination) in enumerate(chain):
                start = f"trigger {len(triggers)}" if index > 0 else "start 0"
                rows.append(f"{source}->{destination} id {len(rows) + 1} {start} size 8000000")
                if index + 1 < len(chain):
                    triggers.append(f"trigger id {len(triggers) + 1} oneshot")
                    rows[-1] += f" {done_key} {len(triggers)}"
        header = ["Nodes 4", f"Connections {len(rows)}", f"Triggers {len(triggers)}"]
        self.write_file("writes.cm", "\n".join(header + rows + triggers))
        self.write_file("matrix.toml", MATRIX_SCENARIO)
        self.compute_digest("matrix.toml")

    def test_an_idle_chain_is_close_to_its_ideal_time(self) -> None:
        self.run_chains([[(0, 1)] * 10], "send_done_trigger")

        step = self.read_summary("last")["steps"][0]
        self.assertAlmostEqual(step["ideal_ns"], 10 * 90_534, delta=10)
        self.assertLess(step["slowdown"], 1.2)

    def test_a_ring_takes_the_same_time_as_a_matrix_and_built_in(self) -> None:
        chains = [[((nic + hop) % 4, (nic + hop + 1) % 4) for hop in range(6)] for nic in range(4)]
        self.run_chains(chains, "recv_done_trigger")
        actual = self.read_summary("last")["steps"][0]

        self.compute_digest("matrix.toml", '--set=traffic.0={pattern="ring", size="8MB", rounds=6}')

        expected = self.read_summary("last")["steps"][0]
        for key in ("slowest_ns", "ideal_ns"):
            self.assertEqual(actual[key], expected[key])


class IdealTimeTest(CliTestCase):
    def test_a_delay_on_every_link_adds_to_the_ideal_time(self) -> None:
        delay = '--set=fault.0={target="plane", kind="delay", extra_delay="10us", count=2}'
        self.compute_digest("job.toml", delay, '--set=traffic.0={pattern="ring", size=1}')

        step = self.read_summary("last")["steps"][0]
        self.assertEqual(step["ideal_ns"] - step["fault_free_ideal_ns"], 8 * 10_000)
        self.assertGreaterEqual(step["slowest_ns"], step["ideal_ns"])

    def test_each_block_is_printed_beside_its_own_ideal_time(self) -> None:
        block = '--set=traffic.1={name="late", pattern="ring", size=0, start="1ms"}'
        text = self.run_spray("run", "job.toml", "--output=out", "--set=fault=[]", block)

        self.assertRegex(text, r"1 +8\.\d us +8\.0 us +1\.0\d+ +1,000\.0 us +late")
        self.assertEqual(self.read_summary("out")["traffic"][1]["ideal_ns"], 1_008_002)
