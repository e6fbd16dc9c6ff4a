"""The pace of a job's steps, blocks that some steps omit, and excerpts of a job."""

from cli_testing import SMALL_FABRIC, CliTestCase

JOB = (
    SMALL_FABRIC
    + """
[job]
steps = 5
compute_time = "2ms"

[[traffic]]
name = "checkpoint"
pattern = "all-reduce"
size = "1MiB"
every = 3

[[traffic]]
pattern = "all-to-all"
size = ["16KiB", "128KiB"]
jitter = "20us"
after = "checkpoint"
"""
)


class JobTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", JOB)

    def test_late_step_delays_all_later_ones(self) -> None:
        self.compute_digest("job.toml", '--set=fault.0={target="nic",kind="down",duration="7ms"}')
        summary = self.read_summary("last")
        steps = summary["steps"]

        self.assertGreater(steps[0]["slowest_ns"], 7_000_000)
        for step, next_step in zip(steps, steps[1:], strict=False):
            expected_start = step["start_ns"] + step["slowest_ns"] + 2_000_000
            self.assertAlmostEqual(next_step["start_ns"], expected_start, delta=1)

    def test_compute_time_excludes_step_period(self) -> None:
        error = self.run_spray("check", "job.toml", "--set=job.step_period=1s", expected_status=2)
        self.assertIn("excludes step_period", error)

    def test_block_is_posted_in_every_nth_step(self) -> None:
        digest = self.compute_digest("job.toml")
        summary = self.read_summary("last")
        rows = self.read_rows("last/writes.csv")

        self.assertEqual({row["step"] for row in rows if row["traffic"] == "0"}, {"0", "3"})
        self.assertEqual(len({row["step"] for row in rows if row["traffic"] == "1"}), 5)
        ideal_times = [step["ideal_ns"] for step in summary["steps"]]
        self.assertLess(2 * ideal_times[1], ideal_times[0])
        self.assertRegex(self.run_spray("check", "job.toml"), rf"writes +{len(rows):,}\n")
        self.write_file("resolved.toml", self.read_file("last/scenario.toml"))
        self.assertEqual(self.compute_digest("resolved.toml", "--workers=2"), digest)

    def test_omitted_block_keeps_messages_and_bandwidth_consistent(self) -> None:
        self.compute_digest("job.toml", "--set=traffic.0.every=1", "--set=traffic.1=")
        expected_bandwidth = self.read_summary("last")["traffic"][0]["busbw_bytes_per_second"]
        self.compute_digest("job.toml", "--set=traffic.1=")
        bandwidth = self.read_summary("last")["traffic"][0]["busbw_bytes_per_second"]
        self.assertAlmostEqual(bandwidth / expected_bandwidth, 1, delta=0.1)

        self.compute_digest("job.toml", "--set=traffic.1=", "--set=traffic.pattern=ring")
        messages = {(row["step"], row["message"]) for row in self.read_rows("last/writes.csv")}
        self.assertEqual(messages, {("0", "0"), ("3", "1")})

    def test_excerpt_has_the_traffic_of_the_job(self) -> None:
        self.compute_digest("job.toml")
        expected_steps = self.read_summary("last")["steps"][2:4]
        excerpt = ["--set=job.first_step=2", "--set=job.steps=2", "--set=job.start_time=20d"]
        self.compute_digest("job.toml", *excerpt)
        steps = self.read_summary("last")["steps"]

        self.assertEqual(steps[0]["start_ns"], 20 * 86_400 * 10**9)
        self.assertEqual(
            [step["ideal_ns"] for step in steps], [step["ideal_ns"] for step in expected_steps]
        )
