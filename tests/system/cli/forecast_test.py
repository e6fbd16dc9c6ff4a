"""spray forecast: its answer, its files, and its samples on workers."""

import json
import re
import shutil
import signal
import unittest
from typing import Any

from cli_testing import SMALL_FABRIC
from cluster_testing import ClusterTestCase, SprayProcess
from report_test import BROWSER, render_page

JOB = (
    SMALL_FABRIC
    + """
[job]
steps = 400

[[traffic]]
pattern = "all-to-all"
size = "128KiB"
jitter = "5us"

[[fault_process]]
name = "=<i>optic</i>, worn"
target = "nic-link"
kind = "degrade"
rate = "20Gbps"
per_hour = 10
repair_time = ["1s", "5s"]

[[fault_process]]
target = "fabric-link"
kind = "drop"
probability = 0.02
per_hour = 5
repair_time = "3s"
silent = true
"""
)
FILE_NAMES = ("forecast.json", "lost_time.csv", "forecast.html")
COMMAND = ("forecast", "job.toml", "--duration=2min", "--samples=70")


class ForecastTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", JOB)

    def run_forecast(self, *options: str, expected_status: int = 0) -> str:
        arguments = (*COMMAND, "--output=out", "--threads=2", *options)
        return self.run_spray(*arguments, expected_status=expected_status)

    def read_forecast(self) -> Any:
        return json.loads(self.read_file("out/forecast.json"))

    def start_forecast(self, worker_count: int, *options: str) -> SprayProcess:
        coordinator = self.start_spray(
            *(*COMMAND, "--output=out", *options),
            *(f"--listen={self.address}", f"--expect-workers={worker_count}"),
        )
        coordinator.wait_for_log("listening at")
        return coordinator

    def assert_undisturbed_forecast(self) -> None:
        if not (self.directory / "expected").exists():
            self.run_spray(*COMMAND, "--output=expected", "--threads=1")
        for name in FILE_NAMES:
            is_equal = self.read_file(f"out/{name}") == self.read_file(f"expected/{name}")
            self.assertTrue(is_equal, name)
        self.assertEqual(list(self.directory.glob("out/replaced-*")), [])

    def test_estimate_is_near_the_full_run(self) -> None:
        self.compute_digest("job.toml", "--control", "--set=output.writes=false")
        summary = self.read_summary("last")
        expected_ns = sum(
            step["slowest_ns"] - step["control_slowest_ns"] for step in summary["steps"]
        )

        text = self.run_forecast()

        forecast = self.read_forecast()
        lost_ns = forecast["lost_ns"]
        self.assertEqual((forecast["status"], forecast["step_count"]), ("finished", 400))
        self.assertEqual(forecast["fault_count"], len(summary["faults"]))
        self.assertAlmostEqual(lost_ns["estimate"] / expected_ns, 1, delta=0.25)
        self.assertLess(lost_ns["low"], lost_ns["estimate"])
        self.assertAlmostEqual(forecast["lost_share"]["high"] * 120e9, lost_ns["high"], delta=1)
        self.assertEqual(forecast["restarts"], {"estimate": 0, "low": 0, "high": 0})
        expected_step_ns = summary["steps"][9]["control_slowest_ns"]
        self.assertAlmostEqual(forecast["healthy_step_ns"] / expected_step_ns, 1, delta=0.2)
        self.assertRegex(text, r"(?s)\Atimeline .*\nlost time .*95% interval")
        rows = self.read_rows("out/lost_time.csv")
        self.assertEqual(rows[0]["name"], "'=<i>optic</i>, worn")
        self.assertAlmostEqual(
            sum(int(row["lost_ns"]) for row in rows), lost_ns["estimate"], delta=len(rows)
        )

    def test_each_sample_leaves_a_scenario_that_repeats_it(self) -> None:
        self.run_forecast()

        forecast = self.read_forecast()
        samples = forecast["combinations"][0]["samples"]
        step_counts = [len(self.read_summary(f"out/{row['run']}")["steps"]) for row in samples]
        self.assertEqual(sum(step_counts), forecast["simulated_step_count"])
        self.assertLessEqual(sum(step_counts), 70)
        run = f"out/{samples[-1]['run']}"
        digest = self.compute_digest(f"{run}/scenario.toml")
        self.assertEqual(digest, self.read_summary(run)["digest"])
        self.assertFalse((self.directory / run / "suspects.csv").exists())
        self.run_spray("run", f"{run}/scenario.toml", "--output=repeated")
        self.assertTrue((self.directory / "repeated/suspects.csv").exists())

    def test_resume_computes_only_the_missing_samples(self) -> None:
        self.run_forecast("--workers=2")
        self.assert_undisturbed_forecast()
        self.assertIn("--overwrite", self.run_forecast(expected_status=2))
        last_run = self.read_forecast()["combinations"][0]["samples"][-1]["run"]
        expected_summary = self.read_file(f"out/{last_run}/summary.json")
        for options in ("--resume --workers=2", "--resume"):
            shutil.rmtree(self.directory / "out/run-1")
            expected_forecast = self.read_file("out/forecast.json")

            self.run_forecast(*options.split())

            self.assertEqual(self.read_file("out/replaced-1/forecast.json"), expected_forecast)
            shutil.rmtree(self.directory / "out/replaced-1")
            self.assert_undisturbed_forecast()
            self.assertEqual(self.read_file(f"out/{last_run}/summary.json"), expected_summary)

    def test_resume_with_more_samples_keeps_the_finished_ones(self) -> None:
        self.run_spray(*COMMAND[:3], "--samples=43", "--output=out")
        expected_summary = self.read_file("out/run-1/summary.json")

        self.run_forecast("--resume")

        self.assert_undisturbed_forecast()
        self.assertEqual(self.read_file("out/run-1/summary.json"), expected_summary)

    def test_resume_of_a_comparison_replaces_the_samples_of_other_combinations(self) -> None:
        values = "--set=transport.timeout=1s,2s"
        self.run_spray(*COMMAND[:3], values, "--samples=20", "--output=out")
        self.run_spray(*COMMAND, values, "--output=expected")

        self.run_forecast(values, "--resume")

        self.assertEqual(self.read_file("out/forecast.json"), self.read_file("expected/forecast.json"))

    def test_resume_replaces_a_sample_of_another_release(self) -> None:
        self.run_forecast()
        expected_forecast = self.read_forecast()
        summary = self.read_summary("out/run-1")
        summary["run"]["version"] = "0.3.0"  # Its runs have no record, and no checksums.
        del summary["run"]["csv_checksums"], summary["run"]["checksums"]
        self.write_file("out/run-1/summary.json", json.dumps(summary))
        (self.directory / "out/run-1/.spray-run").unlink()

        self.run_forecast("--resume")

        self.assertEqual(self.read_forecast(), expected_forecast)
        self.assertEqual(self.read_summary("out/replaced-1/run-1"), summary)

    def test_resume_refuses_another_scenario(self) -> None:
        self.run_forecast()
        expected_files = self.read_output_files()

        self.run_forecast("--resume", "--set=fault_process.0.per_hour=20", expected_status=2)

        self.assert_output_files(expected_files)

    def test_killed_worker_and_coordinator_change_no_result(self) -> None:
        coordinator = self.start_forecast(2)
        workers = self.start_workers(2)
        coordinator.wait_for_log("run-1: finished")
        workers[0].kill_process()
        workers[1].send_signal(signal.SIGSTOP)
        coordinator.kill_process()
        workers[1].kill_process()

        coordinator = self.start_forecast(1, "--resume")
        self.start_worker(2)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assertNotIn("run-1: finished", coordinator.log)
        self.assert_undisturbed_forecast()

    def test_overwrite_leaves_nothing_of_a_sweep_or_a_larger_forecast(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=out", "--set=job.steps=1", "--seeds=1-2")
        self.run_forecast("--overwrite")

        self.run_spray(*COMMAND[:3], "--samples=0", "--output=out", "--overwrite")

        names = {path.name for path in self.directory.glob("out/[!.]*")}
        self.assertEqual(names, set(FILE_NAMES))
        self.assertEqual(self.read_forecast()["simulated_step_count"], 0)

    def test_values_are_compared_on_the_same_faults(self) -> None:
        text = self.run_forecast(
            '--set=fault.0={target="nic",kind="down",at="50s",duration="2s"}',
            "--set=job.restart_time=30s",
            "--set=transport.timeout=100ms,5s",
        )

        restarting, waiting = self.read_forecast()["combinations"]
        self.assertEqual(restarting["fault_count"], waiting["fault_count"])
        self.assertEqual([row["restarts"]["estimate"] for row in (restarting, waiting)], [1, 0])
        self.assertAlmostEqual(restarting["lost_ns"]["estimate"], 30.1e9, delta=0.1e9)
        self.assertAlmostEqual(waiting["lost_ns"]["estimate"], 1.9e9, delta=0.1e9)
        self.assertRegex(text, r"\n5s +\S+ us +1\.9\d? s ")
        timeouts = [row["transport.timeout"] for row in self.read_rows("out/lost_time.csv")]
        self.assertEqual(timeouts, 3 * ["100ms"] + 3 * ["5s"])

    def test_bad_input_is_refused_before_any_output(self) -> None:
        for options, expected_text in (
            ("--duration=31d", "expected a time from 1us to 30d"),
            ("--duration=30", "--duration"),
            ("--duration=1h --precision=10%", "expected a share"),
            ("--duration=30d --set=fault_process.0.per_hour=1e5", "above the limit of 100000000"),
            ("--duration=1h --set=job.steps=5,6", "replaces job.steps"),
            ("--duration=1h --set=traffic=[]", "has no write"),
            ("--duration=1h --set=job.first_step=3", "from its start"),
        ):
            with self.subTest(options):
                arguments = ("forecast", "job.toml", "--output=out", *options.split())
                self.assertIn(expected_text, self.run_spray(*arguments, expected_status=2))
                self.assertFalse((self.directory / "out").exists())

    @unittest.skipUnless(BROWSER, "needs chromium on PATH")
    def test_page_shows_the_classes_and_keeps_their_names_as_text(self) -> None:
        self.run_forecast()

        page = render_page(self, self.directory / "out/forecast.html")

        self.assertIn("=&lt;i&gt;optic&lt;/i&gt;, worn", page)
        self.assertIn("degrade to 20Gbps on nic-link (nic", page)
        self.assertEqual(page.count("<canvas"), 1)
        self.assertEqual(len(re.findall(r'href="run-0/report.html"', page)), 1)
