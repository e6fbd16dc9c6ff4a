"""--resume after damage to the run's files, and after a crash at the run's end."""

import json
import os
import shutil
import signal
import unittest
from collections.abc import Callable
from pathlib import Path

from cli_testing import PROGRAM, SMALL_SCENARIO, run_program, wait_until
from cluster_testing import LONG_SCENARIO, SECRET, ClusterTestCase, SprayProcess, remove_injection_comment

RUN = ("run", "job.toml", "--output=out", "--threads=1")


def create_image(output_directory: Path, state_directory: Path) -> Path:
    """Returns the path of an empty checkpoint image of the run in `output_directory`."""
    run_id = int(json.loads((output_directory / ".spray-run").read_text())["run_id"], 16)
    path = state_directory / f"{run_id:016x}-{1:016x}-{1:016x}.leaf"
    state_directory.mkdir(exist_ok=True)
    path.touch()
    return path


class DamagedRowsTest(ClusterTestCase):
    def check_resume(
        self, name: str, damage_contents: Callable[[bytes], bytes], *options: str
    ) -> None:
        """Without its summary, a finished run is one whose record has every row."""
        self.write_file("job.toml", SMALL_SCENARIO + "[job]\nsteps = 3\n")
        self.run_spray(*RUN, *options)
        (self.directory / "out/summary.json").unlink()
        path = self.directory / "out" / name
        damaged_contents = damage_contents(path.read_bytes())
        path.write_bytes(damaged_contents)

        process = self.start_spray(*RUN, "--resume")

        self.assert_undisturbed_results(process, 0)
        self.assertEqual(path.read_bytes(), (self.directory / "last" / name).read_bytes())
        self.assertEqual((path.parent / "replaced-1" / name).read_bytes(), damaged_contents)
        self.assertIn("recomputing every step", process.log)

    def test_converted_line_ends(self) -> None:
        self.check_resume("writes.csv", lambda data: data.replace(b"\n", b"\r\n"), "--workers=1")

    def test_a_zeroed_block(self) -> None:
        self.check_resume(
            "writes.csv", lambda data: data[:4096] + bytes(4096) + data[8192:], "--workers=1"
        )

    def test_a_changed_header(self) -> None:
        self.check_resume("throughput.csv", lambda data: b"x" + data[1:], "--workers=1")

    def test_a_zeroed_header_without_a_checkpoint(self) -> None:
        self.check_resume("writes.csv", lambda data: bytes(512) + data[512:])


class UnrecordedRowsTest(ClusterTestCase):
    def test_a_kill_during_the_first_steps_output_keeps_the_checkpoint(self) -> None:
        options = ("--set=traffic.size=1GB", "--checkpoint-interval=20ms")
        coordinator = self.start_spray(*RUN, *options)
        coordinator.wait_for_log(r"checkpoint \d+ at (?!0us)")
        coordinator.kill_process()
        self.write_file("out/writes.csv", self.read_file("out/writes.csv") + "0,0,1,")

        coordinator = self.start_spray(*RUN, *options, "--resume")

        self.assertNotEqual(coordinator.wait_for_log(r"epoch \d+ starts at (\w+)")[1], "0us")


class LinkedRowsTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        (self.directory / "out/writes.csv").rename(self.directory / "moved.csv")
        (self.directory / "out/writes.csv").symlink_to("../moved.csv")

    def test_moved_rows_keep_the_progress(self) -> None:
        process = self.start_spray(*RUN, "--resume")

        self.assert_undisturbed_results(process, 0)
        self.assertNotIn("recomputing", process.log)
        self.assertTrue((self.directory / "out/writes.csv").is_symlink())

    def test_later_rows_behind_the_link_are_not_truncated(self) -> None:
        """They may be those of a copy of the directory, which shares the target."""
        (self.directory / "out/writes.csv").unlink()
        endless_run = (*RUN, "--set=job.steps=1000000", "--checkpoint-interval=20ms")
        coordinator = self.start_spray(*endless_run, "--overwrite")
        wait_until(lambda: "is_prefix" in self.read_file("out/.spray-run"))
        for _ in range(2):
            coordinator.wait_for_log(r"checkpoint \d+ at (?!0us)")
        coordinator.kill_process()
        expected_text = self.read_file("out/writes.csv") + "a later row\n"
        self.write_file("moved.csv", expected_text)
        (self.directory / "out/writes.csv").unlink()
        (self.directory / "out/writes.csv").symlink_to("../moved.csv")

        coordinator = self.start_spray(*endless_run, "--resume")

        coordinator.wait_for_log("epoch 1 starts")
        self.assertNotIn("recomputing", coordinator.log)
        self.assertEqual(self.read_file("moved.csv"), expected_text)

    def test_a_target_that_fails_the_checksum_is_unchanged(self) -> None:
        expected_text = self.read_file("moved.csv").replace("1", "2")
        self.write_file("moved.csv", expected_text)

        self.assert_undisturbed_results(self.start_spray(*RUN, "--resume"), 0)

        self.assertEqual(self.read_file("moved.csv"), expected_text)

    def test_a_dangling_link_is_refused(self) -> None:
        (self.directory / "moved.csv").unlink()
        expected_files = self.read_output_files()

        self.run_spray(*RUN, "--resume", expected_status=2)

        self.assert_output_files(expected_files)


class SlowInjectedFaultTest(ClusterTestCase):
    def run_with_fault(self, name: str, *options: str, finishes: bool = False) -> None:
        options += (f"--listen={self.address}", "--expect-workers=1")
        coordinator = self.start_spray("run", "job.toml", f"--output={name}", *options)
        coordinator.wait_for_log("listening at")
        injection = self.start_spray("inject", name, "target=plane", "kind=down", "duration=20us")
        worker = self.start_worker(0)
        self.assertEqual(injection.wait_for_exit(), 0, injection.log)
        if finishes:
            self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        coordinator.kill_process()
        worker.kill_process()

    def check_restore(self, signal_number: signal.Signals) -> None:
        coordinator = self.start_coordinator(1)
        coordinator.send_signal(signal_number)
        coordinator.wait_for_exit()
        backup = {path: path.read_bytes() for path in self.directory.glob("out/[!.]*")}
        self.run_with_fault("out", "--resume")
        for path in self.directory.glob("out/[!.]*"):
            path.unlink()
        for path, contents in backup.items():
            path.write_bytes(contents)

        process = self.start_spray(*RUN, "--resume")

        self.assert_undisturbed_results(process, 0)
        self.assertIn("with its 0 injected faults", process.log)
        self.assertIn('"injected_faults"', self.read_file("out/replaced-1/.spray-run"))

    def test_a_restored_interrupted_run_gets_no_later_fault(self) -> None:
        self.check_restore(signal.SIGINT)

    def test_a_renamed_run_keeps_its_fault_beside_a_successor(self) -> None:
        self.run_with_fault("out")
        expected_text = remove_injection_comment(self.read_file("out/scenario.toml"))
        coordinator = self.start_coordinator(1, "--resume", "--control")
        (self.directory / "out").rename(self.directory / "renamed")
        self.run_spray(*RUN)

        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assertEqual(self.read_file("renamed/scenario.toml"), expected_text)

    def test_an_emptied_directory_gets_no_injected_fault(self) -> None:
        self.run_with_fault("out")
        for path in self.directory.glob("out/[!.]*"):
            path.unlink()

        self.assert_undisturbed_results(self.start_spray(*RUN, "--resume"), 0)

    def test_a_run_that_lacks_only_its_scenario_keeps_its_fault(self) -> None:
        self.run_with_fault("out")
        (self.directory / "out/scenario.toml").rename(self.directory / "expected.toml")

        self.assert_undisturbed_results(self.start_spray(*RUN, "--resume"), 0, "expected.toml")

    def test_a_restored_killed_run_gets_no_later_fault(self) -> None:
        self.check_restore(signal.SIGKILL)

    def test_a_sweep_refuses_a_run_with_an_injected_fault(self) -> None:
        sweep = ("sweep", *RUN[1:], "--seeds=1")
        self.run_spray(*sweep, "--set=job.steps=1")
        for finishes in (False, True):
            self.run_with_fault("out/run-0", "--seed=1", "--overwrite", finishes=finishes)
            expected_files = self.read_output_files()

            message = self.run_spray(*sweep, "--resume", expected_status=2)

            self.assertIn("1 injected faults", message)
            self.assert_output_files(expected_files)


class SlowDamagedRecordTest(ClusterTestCase):
    def test_the_runs_own_command_resumes_it_with_the_injected_fault(self) -> None:
        coordinator = self.start_coordinator(1)
        injection = self.start_spray("inject", "out", "target=plane", "kind=down", "duration=20us")
        self.start_worker(0)
        self.assertEqual(injection.wait_for_exit(), 0, injection.log)
        coordinator.kill_process()
        shutil.copy(self.directory / "out/scenario.toml", self.directory / "expected.toml")
        self.write_file("out/.cluster/record", "damaged")

        for _ in ("without progress", "with the new progress"):
            (self.directory / "out/summary.json").unlink(missing_ok=True)
            self.assert_undisturbed_results(self.start_spray(*RUN, "--resume"), 0, "expected.toml")

    def test_a_failed_resume_keeps_the_number_of_injected_faults(self) -> None:
        coordinator = self.start_coordinator(1, "--set=job.steps=1000000")
        self.start_worker(0)
        injection = self.start_spray("inject", "out", "target=plane", "kind=down", "duration=20us")
        self.assertEqual(injection.wait_for_exit(), 0, injection.log)
        coordinator.send_signal(signal.SIGINT)
        coordinator.wait_for_exit()
        shutil.rmtree(self.directory / "out/.cluster")
        self.write_file("out/.spray-run", "damaged")
        arguments = (*RUN, "--resume", "--set=job.steps=1000000")
        for max_file_blocks in (1, 8):  # The second lets it save the record, but no summary.
            process = self.start_spray(*arguments, max_file_blocks=max_file_blocks)
            self.assertEqual(process.wait_for_exit(), 3, process.log)

        self.assertFalse((self.directory / "out/summary.json").exists())
        self.start_spray(*arguments).wait_for_log("epoch 1 starts")
        self.assertIn("injected faults: 1", self.run_spray("status", "out"))

    def test_a_fault_of_the_scenario_does_not_pass_for_an_injected_one(self) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        self.write_file("out/.spray-run", "damaged")

        message = self.run_spray(*RUN, "--resume", "--set=fault.0=", expected_status=2)

        self.assertIn("another scenario", message)


class FinishedResultsTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*RUN)

    def test_an_edited_scenario_is_not_that_of_the_results(self) -> None:
        arguments = ("run", "out/scenario.toml", "--output=out", "--resume")
        text = self.read_file("out/scenario.toml") + "# A comment changes nothing.\n"
        self.write_file("out/scenario.toml", text)
        self.assertIn("finished already", self.run_spray(*arguments))

        self.write_file("out/scenario.toml", text.replace("steps = 1", "steps = 9"))

        self.assertIn("another scenario", self.run_spray(*arguments, expected_status=2))

    @unittest.skipUnless(shutil.which("strace"), "strace is not installed")
    def test_a_summary_that_cannot_be_opened_is_not_recomputed(self) -> None:
        expected_files = self.read_output_files()
        command = ["strace", "-o/dev/null", "-Psummary.json", "-Pout/summary.json"]
        command += ["-einject=openat:error=EIO", PROGRAM, *RUN, "--resume"]
        environment = {**os.environ, "ASAN_OPTIONS": "detect_leaks=0"}  # It needs ptrace itself.

        result = run_program(command, self.directory, env=environment)

        self.assertEqual(result.returncode, 2, result.stderr)
        self.assert_output_files(expected_files)


class MissingReportTest(ClusterTestCase):
    def test_resume_refuses_the_run_and_its_remedy_restores_the_report(self) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*RUN)
        (self.directory / "out/report.html").unlink()

        message = self.run_spray(*RUN, "--resume", expected_status=2)

        self.assertIn("report.html is missing; remove summary.json", message)
        (self.directory / "out/summary.json").unlink()
        self.run_spray(*RUN, "--resume")
        self.assertTrue((self.directory / "out/report.html").exists())


class SharedBinTest(ClusterTestCase):
    """2,000 steps share a bin of throughput.csv."""

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", LONG_SCENARIO + '[output]\nbin = "10min"\nwatch_nics = "all"\n')

    def test_an_interrupted_run_has_the_bytes_of_its_finished_steps(self) -> None:
        coordinator = self.start_coordinator(1, "--set=job.steps=1000000")
        self.start_worker(0)
        wait_until(lambda: "finished steps: 0 " not in self.query_status())
        coordinator.send_signal(signal.SIGINT)
        self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)

        rows = self.read_rows("out/throughput.csv")
        expected_size = self.read_summary("out")["writes"]["ok_bytes"]
        for is_total in (True, False):
            sizes = [int(row["bytes"]) for row in rows if (row["nic"] == "all") == is_total]
            self.assertEqual(sum(sizes), expected_size)

        options = ("--set=job.steps=1000000", "--resume", "--join-timeout=1ms")
        self.assertEqual(self.start_coordinator(1, *options).wait_for_exit(), 3)
        self.assertEqual(self.read_rows("out/throughput.csv"), rows)

    def test_a_full_disk_gets_the_summary_and_the_total_row(self) -> None:
        self.write_file(
            "job.toml",
            'fabric.hosts = 512\njob.steps = 100\ntraffic = [{pattern = "ring", size = 64}]\n'
            'output = {writes = false, bin = "600ms", watch_nics = "all"}\n',
        )

        self.assertEqual(self.start_spray(*RUN, max_file_blocks=1200).wait_for_exit(), 3)

        rows = [row for row in self.read_rows("out/throughput.csv") if row["nic"] == "all"]
        expected_size = self.read_summary("out")["writes"]["ok_bytes"]
        self.assertEqual(sum(int(row["bytes"]) for row in rows), expected_size)

    def test_the_report_charts_each_step_with_its_own_bytes(self) -> None:
        self.run_spray(*RUN, "--set=job.steps=3")

        text = self.read_file("out/report.html").split('type="application/json">')[1]
        steps = json.loads(text.split("</script>")[0])["step_details"]
        self.assertEqual(
            [step["goodput"] and step["goodput"]["bytes"] for step in steps],
            [[step["placed_bytes"]] for step in steps],
        )


class PartialControlRunTest(ClusterTestCase):
    """A backup has copied the control run's files at different times."""

    def check_resume(self, damage_directory: Callable[[Path], object]) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray("run", "job.toml", "--output=reference", "--control")
        options = ("--listen=127.0.0.1:0", "--expect-workers=1", "--join-timeout=1ms")
        self.run_spray(*RUN, "--control", *options, expected_status=3)
        (control_directory,) = (self.directory / "out/.spray-control").iterdir()
        damage_directory(control_directory)

        self.run_spray(*RUN, "--control", "--resume")

        self.assertEqual(
            {**self.read_summary("out"), "run": None},
            {**self.read_summary("reference"), "run": None},
        )

    def test_a_control_run_without_its_scenario_is_recomputed(self) -> None:
        def remove_files(directory: Path) -> None:
            shutil.rmtree(directory / ".cluster")
            (directory / "scenario.toml").unlink()

        self.check_resume(remove_files)

    def test_a_control_run_with_a_later_summary_than_its_rows_is_recomputed(self) -> None:
        def finish_summary(directory: Path) -> None:
            summary = json.loads((directory / "summary.json").read_text())
            summary["status"] = "finished"
            summary["run"]["csv_bytes"]["throughput.csv"] += 100
            (directory / "summary.json").write_text(json.dumps(summary))

        self.check_resume(finish_summary)


class ShortenedRowsTest(ClusterTestCase):
    """An earlier state of a CSV file stands beside the finished run's summary.json."""

    def check_resume(self, command: str, run_name: str, name: str, *options: str) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(command, *RUN[1:], *options)
        expected_text = self.read_file(f"{run_name}/{name}")
        self.write_file(f"{run_name}/{name}", "".join(expected_text.splitlines(True)[:-1]))
        expected_files = self.read_output_files()

        message = self.run_spray(command, *RUN[1:], "--resume", expected_status=2)

        self.assertRegex(message, f"{name} differs .* remove summary.json")
        self.assert_output_files(expected_files)
        (self.directory / run_name / "summary.json").unlink()
        self.run_spray(command, *RUN[1:], "--resume")
        self.assertEqual(self.read_file(f"{run_name}/{name}"), expected_text)

    def test_a_run_on_workers(self) -> None:
        self.check_resume("run", "out", "writes.csv", "--workers=1")

    def test_a_run_in_one_process(self) -> None:
        self.check_resume("run", "out", "throughput.csv")

    def test_a_sweep(self) -> None:
        self.check_resume("sweep", "out/run-0", "writes.csv")


class RestoredResultsTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO)

    def restore_visible_files(self, seed: int) -> None:
        """As `rm out/*; cp last/* out` does."""
        self.compute_digest("job.toml", f"--seed={seed}")
        for path in self.directory.glob("out/[!.]*"):
            path.unlink()
        for path in self.directory.glob("last/[!.]*"):
            shutil.copy(path, self.directory / "out")

    def test_the_hidden_files_of_another_run_do_not_identify_the_results(self) -> None:
        for options in ((), ("--workers=1",)):
            shutil.rmtree(self.directory / "out", ignore_errors=True)
            self.run_spray(*RUN, "--seed=2", *options)
            self.restore_visible_files(seed=1)

            message = self.run_spray(*RUN, "--seed=2", "--resume", expected_status=2)
            self.assertIn("another scenario", message)
            self.assertIn("finished already", self.run_spray(*RUN, "--seed=1", "--resume"))

    def test_the_record_of_another_run_does_not_replace_an_unfinished_one(self) -> None:
        self.run_spray(*RUN, "--seed=2", "--workers=1")
        self.restore_visible_files(seed=1)
        (self.directory / "out/summary.json").unlink()
        expected_files = self.read_output_files()

        self.run_spray(*RUN, "--seed=2", "--resume", expected_status=2)

        self.assert_output_files(expected_files)

    def test_a_copy_is_not_that_of_a_scenario_with_fewer_faults(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        shutil.rmtree(self.directory / "out/.cluster")

        self.run_spray(*RUN, "--resume", "--set=fault.0=", expected_status=2)

    def test_a_resume_writes_to_no_hard_link(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        os.link(self.directory / "out/writes.csv", self.directory / "snapshot.csv")

        self.assert_undisturbed_results(self.start_spray(*RUN, "--resume"), 0)

        self.assertEqual((self.directory / "snapshot.csv").stat().st_nlink, 1)


class UnsavedFaultTest(ClusterTestCase):
    def test_inject_does_not_deny_a_fault_that_the_record_holds(self) -> None:
        coordinator = self.start_coordinator(1, "--set=job.steps=1000000")
        (self.directory / "out/scenario.toml.spray-partial").mkdir()  # No file can replace it.
        self.start_worker(0)

        arguments = ("inject", "out", "target=plane", "kind=down", "--token-file=token")
        message = self.run_spray(*arguments, expected_status=3)

        self.assertIn("may have it after --resume", message)
        self.assertEqual(coordinator.wait_for_exit(), 3)


class CopiedRunTestCase(ClusterTestCase):
    """The run in "out" lacks only its summary, and worker 0 holds one of its images."""

    command = "run"
    run_name = "."

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(self.command, *RUN[1:], "--workers=1")
        run_directory = self.directory / "out" / self.run_name
        (run_directory / "summary.json").unlink()
        if self.command == "sweep":  # It has removed the finished run's progress.
            self.run_spray("run", "job.toml", f"--output={run_directory}", "--resume")
            (run_directory / "summary.json").unlink()
        shutil.copytree(self.directory / "out", self.directory / "copy")
        self.image_path = create_image(run_directory, self.directory / "state0")

    def resume_in_directory(self, name: str) -> str:
        """Returns the coordinator's log."""
        options = (f"--listen={self.address}", "--expect-workers=1", "--worker-timeout=60s")
        coordinator = self.start_spray(
            self.command, "job.toml", f"--output={name}", "--resume", *options
        )
        self.assertEqual(self.start_worker(0).wait_for_exit(), 0)
        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        return coordinator.log


class RestoredRunTest(CopiedRunTestCase):
    def test_the_copy_of_a_deleted_run_removes_its_images(self) -> None:
        expected_rows = self.read_file(f"out/{self.run_name}/writes.csv")
        shutil.rmtree(self.directory / "out")

        self.assertNotIn("recomputing", self.resume_in_directory("copy"))

        self.assertFalse(self.image_path.exists())
        self.assertEqual(self.read_file(f"copy/{self.run_name}/writes.csv"), expected_rows)


class RestoredSweepTest(RestoredRunTest):
    command = "sweep"
    run_name = "run-0"


class CopiedCheckpointTest(ClusterTestCase):
    def test_a_copy_takes_the_checkpoint_and_the_original_still_finishes(self) -> None:
        options = ["--set=job.steps=1000", "--checkpoint-interval=20ms"]
        options += [f"--listen={self.address}", "--expect-workers=1"]
        coordinator = self.start_spray(*RUN, *options)
        worker = self.start_worker(0)
        coordinator.wait_for_log(r"checkpoint \d+ at (?!0us)")
        coordinator.send_signal(signal.SIGINT)
        self.assertEqual([coordinator.wait_for_exit(), worker.wait_for_exit()], [3, 3])
        shutil.copytree(self.directory / "out", self.directory / "copy")

        for name, start_time in (("copy", "(?!0us)"), ("out", "0us")):
            coordinator = self.start_spray(*RUN[:2], f"--output={name}", *options, "--resume")
            worker = self.start_worker(0)
            self.assertEqual([coordinator.wait_for_exit(), worker.wait_for_exit()], [0, 0])
            self.assertRegex(coordinator.log, f"epoch 1 starts at {start_time}")

        self.assertTrue(self.read_file("out/writes.csv") == self.read_file("copy/writes.csv"))


class FinishedRunTest(ClusterTestCase):
    """The coordinator has died after its last step, and before it dismissed its workers."""

    def start_command(self, command: str, *options: str) -> SprayProcess:
        options += (f"--listen={self.address}", "--expect-workers=1", "--worker-timeout=60s")
        return self.start_spray(command, *RUN[1:], *options)

    def check_resume(self, command: str, run_name: str, has_summary: bool = True) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        coordinator = self.start_command(command)
        coordinator.wait_for_log("listening at")
        contact = (self.directory / "out/.cluster/contact").read_bytes()
        worker = self.start_worker(0)
        self.assertEqual([coordinator.wait_for_exit(), worker.wait_for_exit()], [0, 0])
        (self.directory / "out/.cluster/contact").write_bytes(contact)
        (self.directory / "out/.cluster/status.txt").unlink()
        if not has_summary:
            (self.directory / run_name / "summary.json").unlink()
        create_image(self.directory / run_name, self.directory / "state0")
        worker = self.start_worker(0, "--join-timeout=60s")

        coordinator = self.start_command(command, "--resume")

        self.assertEqual([coordinator.wait_for_exit(), worker.wait_for_exit()], [0, 0])
        self.assertEqual(list(self.directory.rglob("*.leaf")), [])
        self.assertIn("state: finished", self.run_spray("status", "out"))

    def test_a_run_with_its_summary(self) -> None:
        self.check_resume("run", "out")

    def test_a_run_without_its_summary(self) -> None:
        self.check_resume("run", "out", has_summary=False)

    def test_a_sweep(self) -> None:
        self.check_resume("sweep", "out/run-0")

    def test_the_images_of_another_crashed_run_stay(self) -> None:
        for command in ("run", "sweep"):
            arguments = (command, "job.toml", f"--output={command}", "--set=job.steps=1")
            self.run_spray(*arguments)
            coordinator = self.start_coordinator(1, "--overwrite", "--set=job.steps=1000000")
            worker = self.start_worker(0)
            coordinator.wait_for_log(r"checkpoint \d+ at")
            coordinator.kill_process()
            options = (f"--listen={self.address}", "--expect-workers=1", "--worker-timeout=60s")

            coordinator = self.start_spray(*arguments, "--resume", *options)

            self.assertEqual([coordinator.wait_for_exit(), worker.wait_for_exit()], [0, 0])
            self.assertTrue(any(self.directory.glob("state0/*.leaf")), command)
            shutil.rmtree(self.directory / "state0")


class ReinstallationTest(ClusterTestCase):
    def test_local_workers_start_after_the_program_is_replaced(self) -> None:
        shutil.copy(PROGRAM, self.directory / "spray")
        options = ["--control", "--workers=1", f"--listen={self.address}", "--expect-workers=2"]
        command = ["./spray", *RUN, "--set=job.steps=2", *options, "--worker-timeout=60s"]
        coordinator = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(coordinator.kill_process)
        coordinator.wait_for_log("listening at")

        (self.directory / "spray").unlink()
        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assertEqual(self.read_summary("out")["run"]["workers"], 2)


class FailedRowCopyTest(ClusterTestCase):
    def test_a_failed_copy_of_linked_rows_leaves_no_partial_file(self) -> None:
        arguments = ("run", "job.toml", "--workers=1", "--set=job.steps=20")
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*arguments, "--output=out")
        (self.directory / "out/summary.json").unlink()
        shutil.copytree(self.directory / "out", self.directory / "copy", copy_function=os.link)
        max_size = (self.directory / "out/writes.csv").stat().st_size - 1
        limit_command = ["env", "--ignore-signal=XFSZ", "prlimit", f"--fsize={max_size}"]

        result = run_program(
            [*limit_command, PROGRAM, *arguments, "--output=copy", "--resume"], self.directory
        )

        self.assertEqual(result.returncode, 3)
        self.assertIn("copy/writes.csv.spray-partial: File too large", result.stderr)
        self.assertEqual(self.read_file("copy/writes.csv"), self.read_file("out/writes.csv"))
        self.assertEqual(list(self.directory.glob("copy/*.spray-partial")), [])


class RestoredRowsTest(ClusterTestCase):
    def setUp(self) -> None:
        """Replaces the rows by as many with other numbers, as another release computes them."""
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*RUN)
        self.write_file("out/writes.csv", self.read_file("out/writes.csv").replace("7", "8"))

    def test_resume_refuses_other_rows_of_the_same_size(self) -> None:
        self.assertIn("writes.csv differs", self.run_spray(*RUN, "--resume", expected_status=2))
