"""Chakra and GOAL traces, from the import to the end of a run. The tests generate the traces."""

import gzip
import json
import math
import shutil
import struct
from collections.abc import Sequence

from cli_testing import CliTestCase

COMPUTE, SEND, RECEIVE, COLLECTIVE = 4, 5, 6, 7
ALL_REDUCE, ALL_GATHER, BROADCAST, ALL_TO_ALL, BARRIER = 0, 2, 5, 6, 9

RING_SCHEDULE = "num_ranks 4\n" + "".join(
    f"rank {rank} {{\nout: send {1000 + rank}b to {(rank + 1) % 4}\nwork: calc 7000\n"
    f"out requires work\nrecv 2000b from -1\n}}\n"
    for rank in range(4)
)


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_node(
    node_id: int,
    node_type: int,
    data: Sequence[int] = (),
    control: Sequence[int] = (),
    extra_fields: bytes = b"",
    **attributes: int | str,
) -> bytes:
    message = encode_field(1, node_id) + encode_field(3, node_type) + extra_fields
    message += b"".join(encode_field(4, predecessor) for predecessor in control)
    message += encode_field(5, b"".join(map(encode_varint, data)))
    for name, value in attributes.items():
        if isinstance(value, str):
            field = encode_field(29, value.encode())
        else:
            field = encode_field(27 if isinstance(value, bool) else 9, value)
        message += encode_field(10, encode_field(1, name.encode()) + field)
    return encode_varint(len(message)) + message


def encode_collective(
    node_id: int, kind: int, size: int, group: str = "", data: Sequence[int] = ()
) -> bytes:
    return encode_node(node_id, COLLECTIVE, data, comm_type=kind, comm_size=size, pg_name=group)


def encode_pipeline_rank(rank: int) -> list[bytes]:
    """Ranks 0 and 1 are the first stage, and 2 and 3 the second."""
    message = (
        encode_node(3, SEND, [2], comm_size=500, comm_dst=rank + 2, comm_tag=9)
        if rank < 2
        else encode_node(3, RECEIVE, comm_size=500, comm_src=rank - 2, comm_tag=9)
    )
    return [
        encode_collective(4, ALL_REDUCE, 4000, data=[3]),
        encode_node(1, COMPUTE, num_ops=3_000_000),
        encode_collective(2, ALL_GATHER, 1000, f"stage{rank // 2}", [1]),
        message,
        encode_collective(5, BROADCAST, 70, data=[4]),
        encode_node(6, COLLECTIVE, control=[5], comm_type=BARRIER),
    ]


class ChakraTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        for rank in range(4):
            self.write_rank(rank, encode_pipeline_rank(rank))
        self.write_file("groups.json", json.dumps({"stage0": [0, 1], "stage1": [3, 2]}))

    def write_rank(self, rank: int, nodes: list[bytes], prefix: str = "model") -> None:
        (self.directory / f"{prefix}.{rank}.et").write_bytes(b"\0" + b"".join(nodes))

    def import_trace(self, *options: str, prefix: str = "model", expected_status: int = 0) -> str:
        arguments = ("import", "chakra", prefix, "--output=out.toml", "--overwrite", *options)
        return self.run_spray(*arguments, "--gpus-per-host=1", expected_status=expected_status)

    def assert_import_refused(self, expected_text: str) -> None:
        self.assertIn(expected_text, self.import_trace("--groups=groups.json", expected_status=2))
        self.assertEqual(list(self.directory.glob("out.*")), [])

    def test_a_trace_runs_with_its_bytes_and_its_compute_time(self) -> None:
        self.import_trace("--groups=groups.json", "--bytes-per-element=2", "--flops=1e9")
        self.compute_digest("out.toml")

        summary = self.read_summary("last")
        element_count = 4 * 1000 + 2 * 500 + 2 * 3 * 4000 + 3 * 70
        self.assertEqual(summary["writes"]["ok_bytes"], 2 * element_count)
        self.assertTrue(3_000_000 < summary["steps"][0]["slowest_ns"] < 3_200_000)

    def test_gzip_and_other_spellings_of_the_prefix_give_the_same_graph(self) -> None:
        self.import_trace("--groups=groups.json")
        expected_graph = self.read_file("out.graph")
        for rank, suffix in [(1, ""), (2, ".gz")]:
            path = self.directory / f"model.{rank}.et"
            contents = gzip.compress(path.read_bytes())
            path.unlink()
            (self.directory / f"{path.name}{suffix}").write_bytes(contents)
        shutil.copy(self.directory / "groups.json", self.directory / "model.json")

        for prefix in ("model", "model.", "model.0.et", "."):
            self.import_trace(prefix=prefix)
            self.assertEqual(self.read_file("out.graph"), expected_graph)

    def test_two_files_of_one_rank_must_have_the_same_contents(self) -> None:
        contents = (self.directory / "model.1.et").read_bytes()
        compressed_path = self.directory / "model.1.et.gz"
        compressed_path.write_bytes(gzip.compress(contents + encode_node(7, COMPUTE, num_ops=1)))
        self.assert_import_refused("model.1.et and model.1.et.gz are different traces of rank 1")

        compressed_path.write_bytes(gzip.compress(contents))
        self.write_file("._model.1.et", "The attributes that macOS adds to an archive")
        self.import_trace("--groups=groups.json", prefix=".")

    def test_a_capture_has_its_groups_inside_and_its_control_edges_are_ignored(self) -> None:
        for rank in range(4):
            groups = [{"pg_name": "7", "ranks": [rank % 2, rank % 2 + 2], "group_size": 2}]
            description = encode_field(2, b"## process_group:init ##")
            description += encode_field(8, encode_field(1, str([json.dumps(groups)]).encode()))
            nodes = [
                encode_node(1, COMPUTE, extra_fields=description, rf_id=1),
                encode_node(2, COLLECTIVE, [1], [3], encode_field(7, 40), is_cpu_op=True),
                encode_collective(3, ALL_TO_ALL, 100 * rank, "7", [2]),
            ]
            self.write_rank(rank, nodes, "capture")

        self.import_trace("--node-map=map.csv", prefix="capture")

        # Ranks 1 and 3 send the mean of their sizes.
        self.assertIn("40us stream 2 after 1\n  all-to-all 200B", self.read_file("out.graph"))
        self.assertEqual(self.read_rows("map.csv")[-1], {"rank": "3", "node": "2", "source": "3"})

    def test_a_message_matches_only_in_its_group(self) -> None:
        def encode_message(node_id: int, node_type: int, group: str, size: int) -> bytes:
            return encode_node(node_id, node_type, comm_size=size, pg_name=group)

        self.write_file("pair.json", json.dumps({"a": [0, 1], "b": [0, 1], "c": [0, 1]}))
        self.write_rank(0, [encode_message(1, SEND, "a", 1), encode_message(2, SEND, "b", 2)], "pair")
        receives = [encode_message(1, RECEIVE, "b", 9), encode_message(2, RECEIVE, "a", 9)]
        self.write_rank(1, receives, "pair")

        self.import_trace(prefix="pair")

        self.assertIn("receive 2B slot 0\n  receive 1B slot 1", self.read_file("out.graph"))
        self.write_rank(1, [receives[0], encode_message(2, RECEIVE, "c", 9)], "pair")
        self.assertIn('in group "a"', self.import_trace(prefix="pair", expected_status=2))

    def test_comm_group_names_a_group(self) -> None:
        self.write_file("model.json", json.dumps({"1": [0, 1], "2": [2, 3]}))
        for rank in range(4):
            node = encode_node(1, COLLECTIVE, comm_type=0, comm_size=8, comm_group=1 + rank // 2)
            self.write_rank(rank, [node])

        self.import_trace()

        self.assertIn("communicator 1 ranks 2 3\n", self.read_file("out.graph"))

    def test_memory_storage_and_data_nodes_take_their_duration(self) -> None:
        fields = encode_field(7, 40)
        self.write_rank(0, [encode_node(kind, kind, [], [], fields) for kind in (2, 3, 8, 9)], "io")

        self.import_trace(prefix="io")

        self.compute_digest("out.toml")
        self.assertEqual(self.read_rows("last/iterations.csv")[0]["duration_ns"], "160000")

    def test_an_invalid_value_is_refused(self) -> None:
        def encode_double(name: str, value: float) -> bytes:
            return encode_field(10, encode_field(1, name.encode()) + b"\x19" + struct.pack("<d", value))

        def encode_send(fields: bytes = b"", **attributes: int | str) -> bytes:
            return encode_node(9, SEND, [], [], fields, **attributes)

        for expected_text, node in {
            "its type is 99": encode_node(9, 99),
            "a comm_size, but no type": encode_node(9, 0, comm_size=8),
            "num_ops is nan": encode_node(9, COMPUTE, [], [], encode_double("num_ops", math.nan)),
            "num_ops is -1": encode_node(9, COMPUTE, [], [], encode_double("num_ops", -1)),
            "comm_dst is 1.5": encode_send(encode_double("comm_dst", 1.5), comm_size=8),
            "comm_size is 0.5": encode_send(encode_double("comm_size", 0.5), comm_dst=1),
            "comm_tag is nan": encode_send(comm_size=8, comm_dst=1, comm_tag="first"),
            "comm_src is 2": encode_send(comm_size=8, comm_dst=1, comm_src=2),
        }.items():
            self.write_rank(0, [*encode_pipeline_rank(0), node])
            self.assert_import_refused(expected_text)

    def test_involved_dim_selects_the_groups_of_the_given_dimensions(self) -> None:
        flags = encode_field(1, b"involved_dim") + encode_field(28, encode_field(1, b"\1\0\1"))
        node = encode_node(1, COLLECTIVE, [], [], encode_field(10, flags), comm_type=0, comm_size=8)
        for rank in range(12):
            self.write_rank(rank, [node], "grid")
        self.assertIn("--dimensions", self.import_trace(prefix="grid", expected_status=2))

        self.import_trace("--dimensions=2,3,2", prefix="grid")

        self.assertIn("communicator 1 ranks 2 3 8 9\n", self.read_file("out.graph"))

    def test_collectives_of_a_group_are_chained_in_the_order_of_the_gpu(self) -> None:
        # Node 2 becomes ready after node 3, but the GPU takes the lowest ready node first.
        nodes = [
            encode_node(1, COMPUTE, extra_fields=encode_field(7, 100)),
            encode_node(2, COMPUTE, [1], extra_fields=encode_field(7, 100)),
            encode_node(3, COMPUTE, extra_fields=encode_field(7, 100)),
            encode_collective(4, ALL_REDUCE, 3, data=[3]),
            encode_collective(5, ALL_REDUCE, 2, data=[2]),
        ]
        for rank in range(2):
            self.write_rank(rank, nodes, "order")

        self.import_trace(prefix="order")

        expected_text = "all-reduce 2B slot 0 after 2\n  all-reduce 3B slot 0 after 1 2\n"
        self.assertIn(expected_text, self.read_file("out.graph"))

    def test_one_rank_can_stand_for_many(self) -> None:
        self.write_rank(3, [encode_collective(1, ALL_GATHER, 1000, "5")], "single")
        self.assertIn("--replicate", self.import_trace(prefix="single", expected_status=2))

        self.import_trace("--replicate=6", prefix="single")
        self.compute_digest("out.toml")

        self.assertEqual(self.read_summary("last")["writes"]["ok_bytes"], 6 * 5 * 1000)

    def test_an_invalid_rank_is_refused_with_its_node(self) -> None:
        nodes = encode_pipeline_rank(2)
        late_receive = encode_node(3, RECEIVE, [5], comm_size=500, comm_src=0, comm_tag=9)
        for expected_text, changed_nodes in {
            "rank 2, after node 5: the file is truncated": [*nodes[:5], nodes[5][:-1]],
            "rank 2, node 4: depends on node 3, which the file lacks": nodes[:3],
            "rank 0, node 6 (all-reduce of 0B) is unmatched: rank 2": nodes[:5],
            "rank 2, node 6: an earlier node has the same id": [*nodes, nodes[5]],
            "rank 2, node 4: dependency cycle": [*nodes[:3], late_receive, *nodes[4:]],
            "rank 0, node 3: unmatched send": [*nodes[:3], encode_node(3, COMPUTE), *nodes[4:]],
            "rank 2, node 7: it has no numeric comm_dst": [*nodes, encode_node(7, SEND)],
            "rank 2, node 7: the rank is not in": [*nodes, encode_collective(7, 0, 1, "stage0")],
            'group "other" are unknown': [*nodes, encode_collective(7, 0, 1, "other")],
            "does not match rank 2, node 4": [encode_collective(4, 0, 1, data=[3]), *nodes[1:]],
        }.items():
            with self.subTest(expected_text):
                self.write_rank(2, changed_nodes)
                self.assert_import_refused(expected_text)

    def test_groups_that_ranks_enter_in_opposite_orders_are_refused(self) -> None:
        second, third = encode_pipeline_rank(2), encode_pipeline_rank(3)
        second[2] = encode_collective(2, ALL_GATHER, 1000, "stage1", [4])
        third[0] = encode_collective(4, ALL_REDUCE, 4000, data=[2, 3])
        self.write_rank(2, second)
        self.write_rank(3, third)

        self.assert_import_refused("deadlock: rank 3, node 4 (all-reduce of 4kB) waits for rank 3")

    def test_a_missing_rank_or_a_truncated_gzip_file_is_refused(self) -> None:
        path = self.directory / "model.3.et"
        path.write_bytes(gzip.compress(path.read_bytes())[:-4])
        self.assert_import_refused("the gzip data is truncated or corrupt (rank 3)")
        path.write_bytes(b"".join(encode_pipeline_rank(3)))
        self.assert_import_refused("starts with a node, not with metadata")
        path.unlink()
        self.assert_import_refused("rank 3 is missing")
        (self.directory / "model.1.et").unlink()
        self.assert_import_refused("rank 1 is missing")


class GoalTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("ring.goal", RING_SCHEDULE)
        (self.directory / "ring.goal.gz").write_bytes(gzip.compress(RING_SCHEDULE.encode()))
        self.run_spray("import", "goal", "ring.goal.gz", "--gpus-per-host=1", "--output=ring.toml")

    def test_the_import_the_goal_file_and_the_saved_scenario_are_one_run(self) -> None:
        direct_options = ("--set=traffic.file=ring.goal", "--set=traffic.format=goal")
        expected_digest = self.compute_digest("ring.toml", *direct_options)
        self.assertEqual(self.read_summary("last")["writes"]["ok_bytes"], 4006)
        self.assertEqual(self.compute_digest("ring.toml"), expected_digest)

        shutil.move(self.directory / "last", self.directory / "saved")
        (self.directory / "ring.graph").unlink()

        self.assertEqual(self.compute_digest("saved/scenario.toml"), expected_digest)

    def test_ranks_with_several_nics_are_hosts(self) -> None:
        self.write_file("nics.goal", RING_SCHEDULE.replace("from -1", "from -1 nic 3"))

        self.run_spray("import", "goal", "nics.goal", "--output=nics.toml")
        options = ("--set=traffic.file=nics.goal", "--set=fabric.nics_per_host=4")

        self.assertIn("hosts = 4\nnics_per_host = 1\n", self.read_file("nics.toml"))
        self.assertIn("1 on each of hosts 0-3", self.run_spray("check", "nics.toml", *options))

    def test_a_sweep_gives_each_run_the_graph(self) -> None:
        self.run_spray("sweep", "ring.toml", "--set=traffic.iterations=1,3", "--output=sweep")

        paths = sorted((self.directory / "sweep").glob("**/summary.json"))
        sizes = [json.loads(path.read_text())["writes"]["ok_bytes"] for path in paths]
        self.assertEqual(sorted(sizes), [4006, 3 * 4006])

    def test_an_existing_graph_is_replaced_only_on_request(self) -> None:
        (self.directory / "ring.toml").unlink()
        arguments = ("import", "goal", "ring.goal", "--output=ring.toml", "--time-unit=us")

        self.assertIn("ring.graph exists", self.run_spray(*arguments, expected_status=2))
        self.assertFalse((self.directory / "ring.toml").exists())
        self.run_spray(*arguments, "--overwrite", "--node-map=./ring.graph", expected_status=2)
        self.run_spray(*arguments, "--overwrite")
        self.assertIn("compute 7ms", self.read_file("ring.graph"))
