"""A traffic block with `every` counts only in the steps that post it."""

from cli_testing import CliTestCase

GRAPH = """spray-graph 1
ranks 2
program 0 {
all-reduce 4KiB slot 0
repeat 20000 {
compute 10ns after 1
}
}
communicator 0 ranks 0-1
rank 0 program 0 slots 0
rank 1 program 0 slots 0
end
"""


class PeriodicBlockTest(CliTestCase):
    def test_writes_csv_has_a_row_for_each_write(self) -> None:
        self.write_file("job.toml", """
            fabric = {hosts=64}
            job = {steps=400}
            traffic = [{pattern="ring", hosts="0-1", size="4KiB"},
                       {pattern="all-to-all", size="1KiB", every=1000}]""")
        self.compute_digest("job.toml")
        write_count = self.read_summary("last")["writes"]["posted"]
        self.assertEqual(len(self.read_rows("last/writes.csv")), write_count)

    def test_nodes_csv_has_each_step_that_posts_the_graph(self) -> None:
        self.write_file("job.graph", GRAPH)
        self.write_file("job.toml", """
            fabric = {hosts=2, nics_per_host=1}
            job = {steps=301}
            traffic = [{pattern="ring", size="4KiB"}, {pattern="graph", file="job.graph", every=300}]""")
        self.compute_digest("job.toml")
        self.assertEqual({row["step"] for row in self.read_rows("last/nodes.csv")}, {"0", "300"})

    def test_block_that_is_never_posted_does_not_change_the_suspects(self) -> None:
        self.write_file("job.toml", """
            fabric = {hosts=16}
            job = {steps=40, first_step=1}
            traffic = [{pattern="ring", size="256KiB", placement="random"},
                       {pattern="ring", size="4GiB", every=1000}]
            fault = [{target="fabric-link", kind="degrade", rate="5Gbps", silent=true}]""")
        self.compute_digest("job.toml", "--set=traffic.1=")
        expected_rows = self.read_rows("last/suspects.csv")
        self.assertNotEqual(expected_rows, [])
        self.compute_digest("job.toml")
        self.assertEqual(self.read_rows("last/suspects.csv"), expected_rows)
