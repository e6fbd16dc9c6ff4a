"""`spray sweep` on workers, and its --resume."""

import contextlib
import html
import os
import re
import shutil
import signal
import unittest
from pathlib import Path
from statistics import mean, median

from cli_testing import PROGRAM, SMALL_FABRIC, SMALL_SCENARIO, CliTestCase, run_program, wait_until
from cluster_testing import RESUMED_EPOCH, SECRET, SprayProcess
from machine_network import can_create_namespaces
from report_test import BROWSER, render_page
from sweep_testing import SweepTestCase

ENDLESS_SWEEP = ("--seeds=1-2", "--set=job.steps=100000", "--set=output.writes=false")


class LocalWorkerSweepTest(SweepTestCase):
    sweep_options: tuple[str, ...] = ("--seeds=1-3", "--set=fabric.trimming=true,false")

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", SMALL_SCENARIO + "\n[job]\nsteps = 2\n")

    def run_sweep(self, *options: str, expected_status: int = 0) -> str:
        arguments = ("sweep", "job.toml", "--output=out", "--threads=1", *self.sweep_options)
        return self.run_spray(*arguments, *options, expected_status=expected_status)

    def test_every_grouping_gives_the_files_of_one_process(self) -> None:
        for option, expected_count in [("--routing=auto", 1), ("--group-size=2", 2)]:
            with self.subTest(option):
                self.assertIn("3 of 3", self.run_sweep("--workers=3", "--overwrite", option))

                self.assert_equals_sweep_in_one_process()
                self.assertEqual(self.read_summary("out/run-5")["run"]["workers"], expected_count)
                self.assertIn("runs: 6 of 6 finished", self.run_spray("status", "out"))

    def test_results_that_wait_on_disk_arrive_intact(self) -> None:
        self.sweep_options = ("--seeds=1-2", "--set=traffic.size=64", "--set=traffic.writes=100")

        self.run_sweep("--workers=2")

        self.assert_equals_sweep_in_one_process()
        self.assertEqual(list(self.directory.rglob("*.chunk")), [])

    def test_an_interrupted_sweep_without_workers_names_resume(self) -> None:
        command = [PROGRAM, "sweep", "job.toml", "--output=out", "--threads=1", *ENDLESS_SWEEP]
        sweep = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(sweep.kill_process)
        wait_until((self.directory / "out/run-0").exists)

        sweep.send_signal(signal.SIGTERM)

        self.assertEqual(sweep.wait_for_exit(), 3)
        self.assertIn("interrupted; continue the sweep with --resume", sweep.log)

    def test_a_piped_list_is_refused_before_any_run(self) -> None:
        self.write_file("job.toml", '[fabric]\nhosts = 2\n[[traffic]]\npattern = "list"\n')
        command = [PROGRAM, "sweep", "job.toml", "--output=out", "--set=traffic.file=/dev/stdin"]

        result = run_program(command, self.directory, input="src,dst,bytes,start_ns\n0,9,1,0\n")

        self.assertEqual(result.returncode, 2)
        self.assertIn("/dev/stdin is not a regular file", result.stderr)
        self.assertFalse((self.directory / "out").exists())

    def test_resume_computes_only_the_missing_runs(self) -> None:
        self.run_sweep("--workers=2")
        for options in ("--resume --workers=2", "--resume"):
            shutil.rmtree(self.directory / "out/run-1")
            (self.directory / "out/run-4/summary.json").unlink()
            expected_summaries = self.read_finished_summaries()

            self.run_sweep(*options.split())

            self.assertLess(expected_summaries.items(), self.read_finished_summaries().items())
            self.assert_equals_sweep_in_one_process()
        self.assertIn("no run with --workers", self.run_spray("status", "out", expected_status=3))

    def test_a_time_that_is_null_in_the_summary_is_empty_in_the_table(self) -> None:
        self.write_file("list.csv", "src,dst,bytes,start_ns\n0,9,4096,0\n")
        traffic = '[[traffic]]\npattern = "list"\nfile = "list.csv"\n'
        crash = '[[fault]]\ntarget = "host"\nkind = "crash"\nhost = 0\n'
        self.sweep_options = ("--overwrite",)
        for text, status, expected_times in [(traffic + crash, 1, ["", ""]), ("", 0, ["", ""])]:
            self.write_file("job.toml", SMALL_FABRIC + text)

            self.run_sweep(expected_status=status)

            row = self.read_rows("out/sweep.csv")[0]
            self.assertEqual([row["slowest_ns"], row["ideal_ns"]], expected_times)

    def test_resume_rebuilds_missing_tables(self) -> None:
        self.run_sweep()
        expected_summaries = self.read_finished_summaries()
        for names in (["sweep.csv"], ["sweep.csv", "sweep.html"]):
            for name in names:
                (self.directory / "out" / name).unlink()

            self.run_sweep("--resume")

            self.assertEqual(self.read_finished_summaries(), expected_summaries)
            self.assert_equals_sweep_in_one_process()

    def test_resume_refuses_another_sweep(self) -> None:
        self.run_sweep("--workers=1")
        expected_table = self.read_file("out/sweep.csv")
        for options, expected_message in [
            ("--seeds=2-4 --set=fabric.trimming=true,false", "another scenario, seed"),
            ("--seeds=1-3 --set=fabric.trimming=false,true", "another scenario, seed"),
            ("--seeds=1-3", "give 3 runs"),
        ]:
            with self.subTest(options):
                self.sweep_options = tuple(options.split())
                message = self.run_sweep("--resume", "--workers=1", expected_status=2)
                self.assertIn(expected_message, message)
                self.assertEqual(self.read_file("out/sweep.csv"), expected_table)

    def test_failed_writes_give_status_1_also_after_a_resume(self) -> None:
        crash = '[[fault]]\ntarget = "host"\nkind = "crash"\nhost = 3\nat = "5us"\n'
        self.write_file("job.toml", self.read_file("job.toml") + crash)

        self.run_sweep("--workers=2", expected_status=1)
        self.run_sweep("--workers=2", "--resume", expected_status=1)

    def test_a_sweep_that_would_fill_the_disk_is_refused(self) -> None:
        self.sweep_options = ("--seeds=1-90000", "--set=job.steps=100000")
        options = ("--workers=1", "--set=fabric.hosts=64", "--set=output.writes=1.0")

        message = self.run_sweep(*options, expected_status=2)

        self.assertRegex(message, r"need about [\d.]+ PiB .* output\.writes")
        self.assertEqual(list(self.directory.glob("out/*")), [])


class SetupLossTest(SweepTestCase):
    sweep_options = ("--set=traffic.file=first.csv,second.csv",)

    def test_a_run_that_loses_its_worker_during_its_setup_starts_again(self) -> None:
        rows = "src,dst,bytes,start_ns\n0,9,4096,0\n"
        traffic = '[[traffic]]\npattern = "list"\nfile = "first.csv"\n'
        self.write_file("job.toml", SMALL_FABRIC + traffic)
        for name in ("first.csv", "second.csv"):
            self.write_file(name, rows)
        coordinator = self.start_sweep(1, "--worker-timeout=60s")
        path = self.directory / "first.csv"
        path.unlink()
        os.mkfifo(path)  # The setup of run-0 blocks until the test has written the list.
        worker = self.start_worker(0)
        descriptors: list[int] = []

        def open_fifo() -> bool:
            with contextlib.suppress(OSError):  # It has no reader yet.
                descriptors.append(os.open(path, os.O_WRONLY | os.O_NONBLOCK))
            return bool(descriptors)

        wait_until(open_fifo)
        with open(descriptors[0], "w") as fifo:
            worker.kill_process()
            self.start_worker(1)
            wait_until(lambda: "0 queued" in self.query_status())
            path.unlink()
            self.write_file("first.csv", rows)
            fifo.write(rows)

        self.assert_undisturbed_sweep(coordinator)
        self.assertIn("run-0: queued again", coordinator.log)


class KilledWorkersTest(SweepTestCase):
    """Kills the only worker, as the kernel does if run-0 exhausts the memory."""

    sweep_options = ("--set=job.steps=1000000,1", "--set=output.writes=false")

    def start_local_sweep(self, *options: str) -> SprayProcess:
        return self.start_spray("sweep", "job.toml", "--output=out", "--workers=1", *options)

    def kill_local_worker(self, coordinator: SprayProcess) -> None:
        coordinator.wait_for_log(r"run-0: epoch \d+ starts")
        process_id = coordinator.process.pid
        children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
        os.kill(int(children), signal.SIGKILL)

    def test_the_other_combination_finishes(self) -> None:
        coordinator = self.start_local_sweep(*self.sweep_options)

        self.kill_local_worker(coordinator)

        coordinator.wait_for_log("run-0: queued again")
        coordinator.wait_for_log("run-1: finished")

    def test_a_run_continues_on_the_restarted_worker(self) -> None:
        coordinator = self.start_local_sweep(*ENDLESS_SWEEP)

        for _ in range(4):
            self.kill_local_worker(coordinator)

        coordinator.wait_for_log("run-0: epoch 5 starts")

    def test_a_resume_starts_the_deferred_combination_last(self) -> None:
        worker = self.start_worker(0)
        coordinator = self.start_sweep(1, "--worker-timeout=1s", "--join-timeout=5s")
        coordinator.wait_for_log("run-0: epoch 1 starts")
        worker.kill_process()
        self.assertEqual(coordinator.wait_for_exit(), 3)

        coordinator = self.start_sweep(1, "--resume")
        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_log(r"(run-\d): epoch 1 starts")[1], "run-1")


class SlowSweepFailureTest(SweepTestCase):
    def test_workers_serve_run_after_run_and_leave_no_image(self) -> None:
        coordinator = self.start_sweep(4, "--group-size=2")
        workers = self.start_workers(4)

        self.assert_undisturbed_sweep(coordinator)

        self.assertIn("copies: 2", coordinator.log)
        for worker in workers:
            self.assertEqual((worker.wait_for_exit(), worker.log), (0, ""))
        self.assertEqual(list(self.directory.rglob("*.leaf")), [])

    def test_status_shows_the_sweep_and_a_late_worker_takes_the_next_run(self) -> None:
        self.sweep_options = ENDLESS_SWEEP
        coordinator = self.start_sweep(1, "--use-all-workers")
        self.assertIn("state: waiting for workers", self.query_status())
        self.start_worker(0)
        coordinator.wait_for_log("run-0: checkpoint")
        self.assertIn("0 of 2 finished, 1 in progress, 1 queued", self.query_status())

        self.start_worker(1)
        coordinator.wait_for_log("run-1: checkpoint")
        self.assertRegex(self.query_status(), r"\nrun-1 +running +2 +1 ")
        self.assertIn(" owner ", self.run_spray("status", "out/run-1"))
        for run in ("out", "out/run-1"):
            fault = ("target=plane", "plane=0", "kind=down", "--token-file=token")
            self.assertIn("no injected", self.run_spray("inject", run, *fault, expected_status=2))

        self.start_worker(2)
        coordinator.wait_for_log(RESUMED_EPOCH + ".* 2 owners")

    def test_runs_continue_from_their_checkpoints_after_a_crash_and_an_interrupt(self) -> None:
        self.sweep_options = ENDLESS_SWEEP
        coordinator = self.start_sweep(4, "--group-size=2")
        workers = self.start_workers(4)
        for signal_number in (signal.SIGKILL, signal.SIGINT):
            coordinator.wait_for_log("(?s)(?=.*run-0: checkpoint)(?=.*run-1: checkpoint)")
            coordinator.send_signal(signal_number)
            if coordinator.wait_for_exit() == 3:
                self.assertIn("continue the sweep with --resume", coordinator.log)
                self.assertEqual([worker.wait_for_exit() for worker in workers], [3] * 4)
                self.start_workers(4)

            coordinator = self.start_sweep(4, "--group-size=2", "--resume")

            coordinator.wait_for_log(f"(?s)(?=.*0: {RESUMED_EPOCH})(?=.*1: {RESUMED_EPOCH})")
            self.assertNotIn("starts at 0us", coordinator.log)

    def test_a_killed_coordinator_repeats_no_finished_run(self) -> None:
        coordinator = self.start_sweep(1)
        self.start_worker(0)
        coordinator.wait_for_log("run-0: finished")
        coordinator.kill_process()
        expected_summaries = self.read_finished_summaries()

        self.assert_undisturbed_sweep(self.start_sweep(1, "--resume"))

        self.assertIn(self.directory / "out/run-0/summary.json", expected_summaries)
        self.assertLess(expected_summaries.items(), self.read_finished_summaries().items())

    def test_the_survivor_finishes_the_runs_of_lost_workers(self) -> None:
        coordinator = self.start_sweep(3, "--worker-timeout=1s")
        workers = self.start_workers(3)
        coordinator.wait_for_log("epoch 1 starts")

        workers[0].kill_process()
        workers[1].send_signal(signal.SIGSTOP)

        self.assert_undisturbed_sweep(coordinator)
        self.assertEqual(sorted(re.findall(r"run-(\d): finished", coordinator.log)), list("01234"))

    def test_a_run_that_ends_its_workers_does_not_end_the_other_runs(self) -> None:
        self.sweep_options = ("--set=job.steps=1000000,1,2", "--set=output.writes=false")
        coordinator = self.start_sweep(1)
        worker = self.start_worker(0)
        coordinator.wait_for_log("run-0: epoch 1 starts")

        worker.kill_process()  # As the kernel does when the run exhausts its memory.
        coordinator.wait_for_log("run-0: queued again after the other combinations")
        self.assertRegex(coordinator.log, "run-0: worker 0 .* is lost")
        self.start_worker(1)

        coordinator.wait_for_log("run-0: epoch 1 starts")
        for name in ("run-1", "run-2"):
            self.assertEqual(coordinator.log.count(f"{name}: epoch 1 starts"), 1)
            wait_until((self.directory / "out" / name / "summary.json").exists)

    def check_small_runs_finish(self, *limits: str, thread_count: int = 1) -> list[SprayProcess]:
        self.write_file("job.toml", '[fabric]\n[[traffic]]\npattern = "ring"\nsize = "1MiB"\n')
        self.sweep_options = ("--seeds=1-2", "--set=fabric.hosts=1024,2")
        coordinator = self.start_sweep(2)
        command = ["prlimit", *limits, PROGRAM, "worker", f"--join={self.address}"]
        workers = []
        for index in range(2):
            options = [f"--threads={thread_count}", f"--state-dir=state{index}"]
            workers.append(SprayProcess(command + options, self.directory, SECRET))
            self.addCleanup(workers[-1].kill_process)

        coordinator.wait_for_log("(?s)(?=.*queued again)(?=.*run-2: fin)(?=.*run-3: fin)")
        return workers

    def test_workers_that_all_run_out_of_memory_finish_the_other_runs(self) -> None:
        self.check_small_runs_finish(f"--data={150 << 20}")

    def test_workers_that_are_all_refused_a_thread_finish_the_other_runs(self) -> None:
        # The limit holds the stacks of five threads and a small run. A large run's model fits
        # beside them, so it is a thread for its further leaves that is refused, not an allocation.
        limits = (f"--stack={512 << 20}", f"--data={(5 * 512 + 448) << 20}")
        workers = self.check_small_runs_finish(*limits, thread_count=4)

        wait_until(lambda: any("cannot start thread" in worker.log for worker in workers))

    def test_a_scenario_that_a_worker_cannot_hold_counts_for_its_own_run(self) -> None:
        self.write_file("job.toml", '[fabric]\nhosts = 2\n[[traffic]]\npattern = "list"\n')
        for name, row_count in (("large.csv", 1_000_000), ("small.csv", 1)):
            self.write_file(name, "src,dst,bytes,start_ns\n" + "0,9,1,0\n" * row_count)
        self.sweep_options = ("--set=traffic.file=large.csv,small.csv", "--set=job.steps=1,2,3")
        coordinator = self.start_sweep(1)
        command = ["prlimit", f"--stack={8 << 20}", f"--data={64 << 20}", PROGRAM, "worker"]
        command += [f"--join={self.address}", "--threads=1", "--state-dir=state0"]
        self.addCleanup(SprayProcess(command, self.directory, SECRET).kill_process)

        coordinator.wait_for_log("run-3: fin")

    def test_a_coordinator_that_lacks_memory_stops(self) -> None:
        # The limit holds four thread stacks, but not the workers' messages as well.
        self.write_file(
            "job.toml",
            "fabric = { hosts = 16, nics_per_host = 2, nics_per_leaf = 8 }\njob = { steps = 3 }\n"
            'traffic = [{ pattern = "list", file = "list.csv" }]\n',
        )
        rows = (f"{i % 32},{(i + 1 + i % 31) % 32},{i % 9000},{4 * i}\n" for i in range(20000))
        self.write_file("list.csv", "src,dst,bytes,start_ns\n" + "".join(rows))
        command = ["prlimit", "--core=0", f"--stack={8 << 20}", f"--data={34000 << 10}", PROGRAM]
        command += ["sweep", "job.toml", "--output=out", "--seeds=1-2", "--group-size=3"]
        command += [f"--listen={self.address}", "--expect-workers=3", "--worker-timeout=2s"]
        coordinator = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(coordinator.kill_process)
        for index in range(3):
            self.start_worker(index)

        self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)
        self.assertLess(coordinator.log.count("is lost"), 60)

    def check_small_run_follows(self, oversized_count: int, data_size: int) -> SprayProcess:
        self.write_file(
            "job.toml",
            "fabric = { hosts = 2, nics_per_host = 1 }\n"
            'traffic = [{ pattern = "ring", size = ["1B", "4000B"] }]\n',
        )
        counts = ",".join(str(500_000 + index) for index in range(oversized_count))
        # Freed messages are then unmapped, so that they leave room for the next run's threads.
        command = ["env", f"MALLOC_MMAP_THRESHOLD_={64 << 10}"]
        command += ["prlimit", "--core=0", f"--stack={1 << 20}", f"--data={data_size}", PROGRAM]
        command += ["sweep", "job.toml", "--output=out", f"--set=traffic.writes=1,{counts}"]
        command += [f"--listen={self.address}", "--expect-workers=1"]
        coordinator = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(coordinator.kill_process)
        self.start_worker(0)

        # A run releases its worker before it ends, so run-0 can finish before that end is logged.
        events: set[str] = set()
        while "run-0: finished" not in events or len(events) < 2:
            events.add(coordinator.wait_for_log("queued again|failed|run-0: finished")[0])
        return coordinator

    def test_messages_of_ten_combinations_that_exceed_the_coordinators_memory(self) -> None:
        self.check_small_run_follows(10, 24 << 20)

    def test_results_that_exceed_the_coordinators_memory(self) -> None:
        coordinator = self.check_small_run_follows(1, 64 << 20)

        if "run-1: failed" in coordinator.log:
            self.assertEqual(coordinator.wait_for_exit(), 3, coordinator.log)
            self.assertNotIn("continue the sweep", coordinator.log)  # Each stop_sweep logs that.
        else:
            wait_until(lambda: len(re.findall(r"run-1: epoch \d+ starts", coordinator.log)) > 1)

    def test_a_sweep_without_workers_stops_with_status_3(self) -> None:
        self.sweep_options = ENDLESS_SWEEP
        worker = self.start_worker(0)
        coordinator = self.start_sweep(1, "--worker-timeout=300ms", "--join-timeout=5s")
        coordinator.wait_for_log("epoch 1 starts")

        worker.kill_process()

        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertRegex(coordinator.log, "(?s)run-0: queued again.*no worker .* --resume")

    @unittest.skipUnless(can_create_namespaces(), "needs root and namespaces")
    def test_no_run_starts_once_another_program_has_taken_the_disk(self) -> None:
        script = 'mkdir disk && mount -t tmpfs -o size=64m tmpfs disk && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, "sh", PROGRAM, "sweep", "job.toml"]
        command += ["--output=disk/out", f"--listen={self.address}", "--expect-workers=1"]
        coordinator = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(coordinator.kill_process)
        coordinator.wait_for_log("listening at")

        Path(f"/proc/{coordinator.process.pid}/cwd/disk/filler").write_bytes(bytes(40 << 20))
        self.start_worker(0)

        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertRegex(coordinator.log, r"need about .* but 23\.\d MiB is free.*--resume")
        self.assertNotIn("epoch", coordinator.log)
        self.assertNotIn("--set", coordinator.log)  # --resume would refuse it.

    def test_a_full_disk_stops_the_sweep_and_it_resumes(self) -> None:
        coordinator = self.start_sweep(2, max_file_blocks=1000)
        workers = self.start_workers(2)
        self.assertEqual([process.wait_for_exit() for process in (coordinator, *workers)], [3] * 3)
        self.assertRegex(coordinator.log, "File too large; continue the sweep with --resume")

        coordinator = self.start_sweep(2, "--resume")
        self.start_workers(2)

        self.assert_undisturbed_sweep(coordinator)


@unittest.skipUnless(BROWSER, "needs chromium on PATH")
class SweepPageTest(CliTestCase):
    def test_the_page_pools_the_steps_of_each_combination(self) -> None:
        names = ["<b>x.csv", "y.csv"]
        for index, name in enumerate(names):
            self.write_file(name, f"src,dst,bytes,start_ns\n0,9,{300_000 << index},0\n")
        options = ["traffic.pattern=list", "traffic.size=", "traffic.jitter=20us", "job.steps=3"]
        options.append(f"traffic.file={','.join(names)}")
        arguments = ("sweep", "job.toml", "--output=out", "--seeds=1-3", "--threads=2")
        self.run_spray(*arguments, *(f"--set={option}" for option in options))

        page = render_page(self, self.directory / "out/sweep.html")

        self.assertEqual(page.count("<canvas"), 2)
        for index, row in enumerate(re.findall("<tr>(<td.*?)</tr>", page)):
            summaries = [self.read_summary(f"out/run-{3 * index + seed}") for seed in range(3)]
            times = [step["slowest_ns"] / 1e3 for summary in summaries for step in summary["steps"]]
            cells = re.findall("<td[^>]*>(.*?)</td>", row)
            self.assertEqual(cells[:3], [html.escape(names.pop(0)), "3", "9"])
            for column, expected in [(3, mean(times)), (4, median(times)), (7, max(times))]:
                self.assertAlmostEqual(float(cells[column].split()[0]), expected, delta=0.051)
        self.assertEqual(names, [])
