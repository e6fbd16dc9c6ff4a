"""Runs of graph blocks: the order of nodes, jobs, failures, and equal results on workers."""

import json
import random
import sys
from pathlib import Path
from typing import Any

from cli_testing import CliTestCase, run_program
from cluster_testing import RESUMED_EPOCH, ClusterTestCase

CHECKER = Path(__file__).parents[2] / "checker/check_graph_run.py"
FABRIC = "fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, spines = 4 }\n"


def format_graph(rank_count: int, *nodes: str) -> str:
    """Every rank runs `nodes`, whose slot 0 has all ranks."""
    lines = ["spray-graph 1", f"ranks {rank_count}", "program 0 {", *nodes, "}"]
    lines.append(f"communicator 0 ranks 0-{rank_count - 1}")
    lines += [f"rank {rank} program 0 slots 0" for rank in range(rank_count)]
    return "\n".join([*lines, "end\n"])


def format_job(name: str, keys: str = "") -> str:
    return f'[[traffic]]\nname = "{name}"\npattern = "graph"\nfile = "{name}.graph"\n{keys}\n'


def generate_goal(rank_count: int, message_count: int) -> str:
    """Random messages, each between computations that wait for earlier operations."""
    generator = random.Random(1)
    programs: list[list[str]] = [[] for _ in range(rank_count)]
    labels: list[list[str]] = [[] for _ in range(rank_count)]
    for tag in range(message_count):
        source, destination = generator.sample(range(rank_count), 2)
        size = generator.choice([0, 8, 5000, 200_000])
        for rank, operation in (
            (source, f"calc {generator.randrange(20_000)}"),
            (source, f"send {size}b to {destination} tag {tag}"),
            (destination, f"recv {size}b from {source} tag {tag}"),
        ):
            label = f"n{len(labels[rank])}"
            programs[rank].append(f"{label}: {operation}")
            for parent in generator.sample(labels[rank][-4:], min(2, len(labels[rank]))):
                edge = generator.choice(["requires", "requires", "irequires"])
                programs[rank].append(f"{label} {edge} {parent}")
            labels[rank].append(label)
    ranks = ["\n".join([f"rank {rank} {{", *lines, "}"]) for rank, lines in enumerate(programs)]
    return "\n".join([f"num_ranks {rank_count}", *ranks, ""])


class GraphTestCase(CliTestCase):
    def run_scenario(self, text: str, *options: str, expected_status: int = 0) -> Any:
        """Runs into the directory "out", and returns the summary."""
        self.write_file("job.toml", text)
        self.table = self.run_spray(
            *("run", "job.toml", "--output=out", "--overwrite", "--threads=2", *options),
            expected_status=expected_status,
        )
        return self.read_summary("out")

    def read_node_times(self, rank: int) -> list[tuple[int, int]]:
        rows = [row for row in self.read_rows("out/nodes.csv") if int(row["rank"]) == rank]
        return [(int(row["start_ns"]), int(row["end_ns"])) for row in rows]


class ExecutionTest(GraphTestCase):
    def test_an_independent_checker_accepts_a_run_and_refuses_an_early_node(self) -> None:
        self.write_file("t.goal", generate_goal(rank_count=6, message_count=200))
        self.run_spray(
            *("import", "goal", "t.goal", "--gpus-per-host=1", "--node-map=map.csv"),
            "--output=t.toml",
        )
        self.run_scenario(self.read_file("t.toml"))
        command: list[str | Path] = [sys.executable, CHECKER, "goal", "t.goal", "map.csv", "out"]
        self.assertRegex(run_program(command, self.directory).stdout, r"^600 nodes.* 0 violations")
        rows = [line.split(",") for line in self.read_file("out/nodes.csv").splitlines()]
        next(row for row in reversed(rows) if row[5] == "receive")[6] = "0"
        self.write_file("out/nodes.csv", "\n".join(map(",".join, rows)))
        self.assertIn("started before a predecessor", run_program(command, self.directory).stdout)

    def test_collectives_have_the_writes_of_the_built_in_patterns(self) -> None:
        for pattern, block_size in (("all-reduce", "4MiB"), ("all-to-all", "256KiB")):
            self.run_scenario(f"{FABRIC}[[traffic]]\npattern = '{pattern}'\nsize = '{block_size}'")
            expected_rows = self.read_file("out/writes.csv")
            self.write_file("a.graph", format_graph(16, f"{pattern} 4MiB slot 0"))
            summary = self.run_scenario(FABRIC + format_job("a"))
            self.assertTrue(self.read_file("out/writes.csv") == expected_rows, pattern)
            self.assertGreaterEqual(summary["steps"][0]["slowdown"], 1)

    def test_a_stream_runs_its_lowest_ready_node_and_the_ideal_time_follows_it(self) -> None:
        nodes = ["compute 10us stream 1", "compute 20us stream 1 after 1", "compute 5us stream 1"]
        nodes += ["compute 1us stream 2", "all-reduce 64B slot 0 after 2"]
        self.write_file("a.graph", format_graph(2, *nodes))
        summary = self.run_scenario(FABRIC + format_job("a"))
        times = self.read_node_times(rank=1)
        self.assertEqual(times[:4], [(0, 10_000), (10_000, 30_000), (30_000, 35_000), (0, 1000)])
        self.assertEqual(times[4][0], 35_000)
        self.assertAlmostEqual(summary["steps"][0]["slowdown"], 1.005, delta=0.005)

    def test_a_step_includes_the_compute_after_its_last_write(self) -> None:
        self.write_file("a.graph", format_graph(4, "all-gather 1MiB slot 0", "compute 2ms after 1"))
        successor = "[[traffic]]\npattern = 'ring'\nsize = '1KiB'\nhosts = '0-3'\nafter = ['a']"
        step = self.run_scenario(FABRIC + format_job("a") + successor)["steps"][0]
        end = self.read_node_times(rank=0)[1][1]
        posts = [row for row in self.read_rows("out/writes.csv") if row["traffic"] == "1"]
        self.assertEqual([int(row["posted_ns"]) for row in posts if row["src"] == "0"], [end])
        self.assertGreaterEqual(step["traffic_slowest_ns"][0], end)
        self.assertGreater(step["ideal_ns"], 2_000_000)
        self.assertEqual([block["traffic"] for block in step["critical_path"]["blocks"]], [0, 1])
        self.assertEqual(step["critical_path"]["compute_ns"], 2_000_000)

    def test_ranks_of_one_host_bypass_the_fabric(self) -> None:
        self.write_file("a.graph", format_graph(4, "all-to-all 4MB slot 0"))
        job = format_job("a", "intra_host_rate = '8Gbps'")
        summary = self.run_scenario("fabric = { hosts = 2 }\n" + job)
        self.assertEqual(summary["writes"]["posted"], 0)
        self.assertEqual(summary["traffic"][0]["graph"]["intra_host_bytes"], 12_000_000)
        self.assertEqual(summary["steps"][0]["slowest_ns"], 3_004_000)
        self.assertEqual(summary["steps"][0]["critical_path"]["intra_host_ns"], 3_004_000)

    def test_collectives_with_a_root_count_each_byte_inside_a_host_once(self) -> None:
        # Of 8 MB, a gather moves 1 MB from each of 7 ranks on the root's host; a broadcast, all to
        # 7 ranks on each host.
        for kind, host_count, expected_megabytes in (
            *((kind, count, 7) for kind in ("gather", "scatter") for count in (1, 2)),
            *((kind, count, 56 * count) for kind in ("broadcast", "reduce") for count in (1, 2)),
        ):
            with self.subTest(kind=kind, host_count=host_count):
                node = f"{kind} 8MB slot 0 root 3"
                self.write_file("a.graph", format_graph(8 * host_count, node))
                summary = self.run_scenario("fabric = { hosts = 2 }\n" + format_job("a"))
                self.assertEqual(
                    summary["traffic"][0]["graph"]["intra_host_bytes"], expected_megabytes * 10**6
                )

    def test_another_run_replaces_the_files_of_a_copy_without_its_record(self) -> None:
        self.write_file("a.graph", format_graph(4, "all-gather 1MiB slot 0"))
        self.run_scenario(FABRIC + format_job("a"))
        (self.directory / "out/.spray-run").unlink()
        self.run_scenario(FABRIC + "traffic = [{ pattern = 'ring', size = '1KiB' }]")
        for name in ("nodes.csv", "iterations.csv"):
            self.assertEqual(len(list(self.directory.glob(f"out/*/{name}"))), 1)
            self.assertFalse((self.directory / "out" / name).exists())

    def test_a_forecast_has_the_lost_time_of_a_full_run(self) -> None:
        self.write_file("a.graph", format_graph(4, "all-gather 1MiB slot 0"))
        fault = "fault = [{ target = 'nic-link', kind = 'degrade', rate = '10Gbps', nic = 1, plane = 0 }]\n"
        self.write_file("job.toml", fault + FABRIC + format_job("a"))
        self.run_spray("run", "job.toml", "--set=job.steps=100", "--control", "--output=full")
        steps = self.read_summary("full")["steps"]
        expected_ns = sum(step["slowest_ns"] - step["control_slowest_ns"] for step in steps)
        self.run_spray("forecast", "job.toml", "--duration=30s", "--samples=30", "--output=out")

        lost_time = json.loads(self.read_file("out/forecast.json"))["lost_ns"]
        self.assertLess(lost_time["low"], expected_ns)
        self.assertGreater(lost_time["high"], expected_ns)
        self.assertLess(lost_time["high"] - lost_time["low"], 2 * expected_ns)


class JobTest(GraphTestCase):
    def setUp(self) -> None:
        super().setUp()
        nodes = ("compute 300us", "all-reduce 64KiB slot 0 after 1")
        self.write_file("a.graph", format_graph(8, *nodes))
        self.write_file("b.graph", format_graph(8, "compute 1ms", "all-reduce 8MiB slot 0"))

    def run_jobs(self, keys: str = "", tables: str = "", expected_status: int = 0) -> Any:
        text = FABRIC + format_job("a", f"hosts = '0-7'\niterations = 10\n{keys}")
        text += format_job("b", "hosts = '8-15'\niterations = 3") + tables
        return self.run_scenario(text, expected_status=expected_status)

    def read_iterations(self, traffic_block: int) -> list[dict[str, str]]:
        rows = self.read_rows("out/iterations.csv")
        return [row for row in rows if int(row["traffic"]) == traffic_block]

    def test_each_job_iterates_at_its_own_pace(self) -> None:
        alone = self.run_scenario(FABRIC + format_job("a", "iterations = 10"))["traffic"][0]
        expected_time = alone["graph"]["iteration_ns"]["max"]
        first, second = (block["graph"] for block in self.run_jobs()["traffic"])
        self.assertAlmostEqual(first["iteration_ns"]["max"], expected_time, delta=500)
        self.assertEqual((first["compute_ns"], first["overlapped_ns"]), (300_000, 0))
        self.assertAlmostEqual(
            first["exposed_communication_ns"], first["iteration_ns"]["mean"] - 300_000, delta=1000
        )
        self.assertEqual(second["iteration_ns"]["mean"], 1_000_000)
        self.assertEqual(second["exposed_communication_ns"], 0)
        self.assertGreater(second["overlapped_ns"], 140_000)
        self.assertEqual(
            [row["end_ns"] for row in self.read_iterations(1)], ["1000000", "2000000", "3000000"]
        )

    def test_a_straggler_slows_only_its_job(self) -> None:
        summary = self.run_jobs("stragglers = [{ host = 5, factor = 2 }]")
        first, second = (block["graph"] for block in summary["traffic"])
        self.assertGreater(first["iteration_ns"]["p50"], 600_000)
        self.assertEqual(first["compute_ns"], (7 * 300_000 + 600_000) // 8)
        self.assertEqual(second["iteration_ns"]["max"], 1_000_000)
        self.assertEqual(summary["steps"][0]["critical_path"]["compute_ns"], 10 * 600_000)
        self.assertLess(summary["steps"][0]["slowdown"], 1.01)

    def test_a_failed_write_ends_its_job_and_not_the_other(self) -> None:
        fault = "[[fault]]\ntarget = 'nic'\nnic = 2\nkind = 'down'\nat = '1ms'"
        summary = self.run_jobs(tables=fault, expected_status=1)
        first, second = (block["graph"] for block in summary["traffic"])
        self.assertEqual(
            first["iteration_ns"] | {"p50": None},
            {"count": 10, "failed": 8, "mean": None, "p50": None, "p99": None, "max": None},
        )
        self.assertIsNone(first["exposed_communication_ns"])
        statuses = [row["status"] for row in self.read_iterations(0)]
        self.assertEqual(statuses, 2 * ["ok"] + 8 * ["failed"])
        self.assertEqual(second["iteration_ns"]["mean"], 1_000_000)
        self.assertIsNone(summary["job_ns"])
        self.assertGreater(summary["writes"]["errors"]["cancelled"], 0)
        self.assertRegex(self.table, r"2 of 10 +failed")

    def test_a_crash_during_compute_fails_the_job(self) -> None:
        fault = "[[fault]]\ntarget = 'host'\nhost = 2\nkind = 'crash'\n"
        summary = self.run_jobs(tables=f"{fault}at = '400us'\nduration = '1us'", expected_status=1)
        failed_counts = [block["graph"]["iteration_ns"]["failed"] for block in summary["traffic"]]
        self.assertEqual(failed_counts, [9, 0])
        self.assertEqual(summary["faults"][0]["failed_steps"], 1)

    def test_a_crash_fails_a_job_that_has_no_write_left(self) -> None:
        self.write_file("a.graph", format_graph(2, "all-reduce 1KiB slot 0", "compute 1ms after 1"))
        for ranks_per_host, crash_time in ((1, "500us"), (2, "500us"), (2, "0us")):
            job = format_job("a", f"ranks_per_host = {ranks_per_host}\nstart = '1us'")
            fault = f"[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\nat = '{crash_time}'"
            summary = self.run_scenario(f"fabric.hosts = 2\n{job}{fault}", expected_status=1)
            self.assertEqual(summary["steps"][0]["failed_writes"], ranks_per_host)
            self.assertEqual(summary["traffic"][0]["graph"]["iteration_ns"]["failed"], 1)
            self.assertEqual(summary["faults"][0]["failed_steps"], 1)
            self.assertIsNone(summary["job_ns"])

    def test_a_pause_is_charged_on_the_critical_path(self) -> None:
        fault = "[[fault]]\ntarget = 'host'\nhost = 2\nkind = 'pause'\n"
        fault += "at = '100us'\nduration = '1ms'"
        path = self.run_jobs(tables=fault)["steps"][0]["critical_path"]
        # The first 200 us of the pause overlap compute.
        self.assertAlmostEqual(path["faults"][0]["time_ns"], 825_000, delta=25_000)


class SlowWorkerTest(ClusterTestCase):
    def test_a_lost_worker_leaves_the_results_of_two_jobs_unchanged(self) -> None:
        nodes = ["compute 30us stream 1", "all-to-all 512KiB slot 0 after 1"]
        nodes += ["compute 20us stream 1 after 2", "all-reduce 1MiB slot 0 after 1"]
        self.write_file("a.graph", format_graph(32, "repeat 3 {", *nodes, "}"))
        self.write_file("b.graph", format_graph(32, *nodes))
        self.write_file(
            "job.toml",
            "fabric = { hosts = 16, nics_per_host = 4, nics_per_leaf = 6, spines = 6 }\n"
            "job = { steps = 2, compute_time = '1ms' }\n"
            "fault = [{ target = 'fabric-link', kind = 'drop', probability = 0.1, count = 2 }]\n"
            + format_job("a", "hosts = '0-7'\niterations = 25\nintra_host_rate = '2400Gbps'")
            + format_job("b", "hosts = '8-15'\niterations = 60\nalgorithm = 'tree'"),
        )
        workers = self.start_workers(3)
        coordinator = self.start_coordinator(3)
        coordinator.wait_for_log(r"checkpoint \d+ at .* copies: 2")
        workers[0].kill_process()
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.assert_undisturbed_results(coordinator, 1)
        for name in ("nodes.csv", "iterations.csv"):
            self.assertTrue(self.read_file(f"out/{name}") == self.read_file(f"last/{name}"), name)
