"""A failed step has no time, so a run that fails never looks faster than one that succeeds."""

import json
import re
import unittest

from cli_testing import SMALL_FABRIC, CliTestCase
from report_test import BROWSER, render_page

# With a timeout of 2 ms, steps 1 and 2 fail after about that time. With 1 s, step 1 takes 15 ms.
OUTAGE_SCENARIO = (
    SMALL_FABRIC
    + """
[transport]
timeout = "2ms"

[job]
steps = 5
step_period = "10ms"

[[traffic]]
pattern = "ring"
size = "64KiB"

[[traffic]]
pattern = "ring"
size = "64KiB"
hosts = "4-7"

[[fault]]
target = "nic"
nic = 5
kind = "down"
at = "9ms"
duration = "16ms"
"""
)
SWEEP = ("sweep", "job.toml", "--output=out", "--threads=1", "--set=transport.timeout=2ms,1s")


class FailedStepTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", OUTAGE_SCENARIO)

    def test_a_run_ranks_its_failed_steps_last(self) -> None:
        output = self.run_spray("run", "job.toml", "--output=out", "--threads=1", expected_status=1)

        summary = self.read_summary("out")
        times = [step["slowest_ns"] for step in summary["steps"] if step["failed_writes"] == 0]
        self.assertEqual(
            summary["step_ns"], {"count": 5, "failed": 2, "p50": max(times), "p99": None, "max": None}
        )
        self.assertIsNone(summary["job_ns"])
        (fault,) = summary["faults"]
        self.assertEqual([fault["failed_steps"], fault["ideal_cost_ns"]], [2, None])
        failed_block, healthy_block = summary["traffic"]
        self.assertEqual(
            [failed_block[key] for key in ("slowest_step", "slowest_ns", "duration_ns")],
            [1, None, None],
        )
        self.assertIsNotNone(healthy_block["duration_ns"])
        self.assertRegex(output, r"\n +1 +failed .*\n +2 +failed ")
        self.assertRegex(output, r"steps +3 ok, 2 failed; p50 [\d.]+ us, p99 failed\n")

    def test_a_sweep_ranks_a_failed_run_last_whichever_release_computed_it(self) -> None:
        output = self.run_spray(*SWEEP, expected_status=1)

        self.assertRegex(output, r"\n2ms +1 of 1 +failed +failed ")
        failed_row, slow_row = self.read_rows("out/sweep.csv")
        self.assertEqual([failed_row["slowest_ns"], failed_row["p99_step_ns"]], ["", ""])
        self.assertGreater(int(slow_row["p99_step_ns"]), 15_000_000)

        summary = self.read_summary("out/run-0")
        summary["step_ns"] = {"count": 5, "p50": 20_000, "p99": 2_000_000, "max": 2_000_000}
        summary["run"] = {"version": failed_row["version"]}  # Releases to 0.3.0 had no checksums.
        (self.directory / "out/run-0/.spray-run").unlink()
        self.write_file("out/run-0/summary.json", json.dumps(summary))
        self.run_spray(*SWEEP, "--resume", expected_status=1)
        self.assertEqual(self.read_rows("out/sweep.csv")[0], failed_row)

    @unittest.skipUnless(BROWSER, "needs chromium on PATH")
    def test_the_pages_show_no_time_for_a_failed_step(self) -> None:
        self.run_spray(*SWEEP, expected_status=1)

        page = render_page(self, self.directory / "out/sweep.html")
        cells = re.findall("<td[^>]*>(.*?)</td>", page)
        mean, median, *tail = cells[3:8]
        self.assertEqual([mean, *tail], ["failed"] * 4)
        self.assertIn("µs", median)
        report = render_page(self, self.directory / "out/run-0/report.html")
        self.assertIn("Slowest write<strong>failed</strong>", report)
        self.assertIn("p99 failed, maximum failed.", report)
