"""spray run: results, exit statuses, refusals and interrupts."""

import os
import pty
import select
import signal
import subprocess

from cli_testing import PROGRAM, PROGRAM_TIMEOUT_SECONDS, SMALL_FABRIC, SMALL_SCENARIO, CliTestCase, run_program, wait_until

ENDLESS_RUN = [
    PROGRAM,
    "run",
    "job.toml",
    "--output=out",
    "--threads=1",
    "--set=job.steps=1000000",
    "--set=output.writes=1.0",
]


class RunTest(CliTestCase):
    def test_writes_every_output_file(self) -> None:
        table = self.run_spray("run", "job.toml", "--output", "nested/out")

        summary = self.read_summary("nested/out")
        rows = self.read_rows("nested/out/writes.csv")
        throughput = self.read_rows("nested/out/throughput.csv")
        self.assertIn(summary["digest"], table)
        self.assertEqual(summary["writes"]["ok"], 16 * 7)
        self.assertEqual([row["status"] for row in rows], ["ok"] * 16 * 7)
        self.assertEqual(
            sum(int(row["bytes"]) for row in throughput), sum(int(row["bytes"]) for row in rows)
        )

    def test_resolved_scenario_gives_the_same_digest(self) -> None:
        self.run_spray("run", "job.toml", "--output=first", "--seed=5", "--set", "fabric.hosts=7")

        expected_digest = self.read_summary("first")["digest"]
        self.assertEqual(self.compute_digest("first/scenario.toml"), expected_digest)
        self.assertNotEqual(
            self.compute_digest("job.toml", "--set=fabric.hosts=7"), expected_digest
        )

    def test_saved_list_files_give_the_clean_digest(self) -> None:
        self.write_file("list.toml", SMALL_FABRIC + '[[traffic]]\npattern="list"\nfile="w.csv"')
        digests = set()
        for contents in [
            "src,dst,bytes,start_ns\n0,9,100000,0\n0,5,70000,0\n7,2,1,500\n",
            "\ufeffBYTES; Src ;DST;START_NS\r\n\r\n1;7;2;500\r\n70000;0;5;0\r\n;;;\r\n100000;0;9;0",
            "dst\tsrc\tbytes\tstart_ns\n5\t0\t70000\t0\n9\t0\t100000\t0\n2\t7\t1\t500\n",
        ]:
            self.write_file("w.csv", contents)
            digests.add(self.compute_digest("list.toml"))
        (self.directory / "w.csv").unlink()
        digests.add(self.compute_digest("last/scenario.toml"))

        self.assertEqual(len(digests), 1)

    def test_barrier_starts_a_write_one_round_trip_after_the_last_completion(self) -> None:
        self.write_file(
            "matrix.toml",
            SMALL_FABRIC
            + '[[traffic]]\npattern="list"\nfile="m.cm"\nformat="htsim"\nstart_unit="us"',
        )
        self.write_file(
            "m.cm",
            "Nodes 16\nConnections 3\nTriggers 1\n"
            "0->9 id 1 start 0 size 50000 send_done_trigger 1\n"
            "5->2 id 2 start 30 size 50000 send_done_trigger 1\n"
            "12->1 id 3 trigger 1 size 1\n"
            "trigger id 1 barrier count 2\n",
        )

        self.compute_digest("matrix.toml")

        rows = {row["src"]: row for row in self.read_rows("last/writes.csv")}
        self.assertEqual(int(rows["5"]["posted_ns"]), 30_000)
        self.assertEqual(int(rows["12"]["posted_ns"]), int(rows["5"]["completed_ns"]) + 8_000)

    def test_rail_optimized_cabling_keeps_a_ring_inside_its_leaves(self) -> None:
        # With 8 NICs on a leaf, each rail has a leaf of its own and no write needs a spine.
        options = [
            "--set=fabric.nics_per_leaf=8",
            "--set=traffic.pattern=ring",
            "--set=fault.0={target='spine', kind='drop', probability=0.5, count=16}",
        ]
        lost_counts = {}
        for cabling in ["sequential", "rail-optimized"]:
            self.compute_digest("job.toml", *options, f"--set=fabric.cabling={cabling}")
            lost_counts[cabling] = self.read_summary("last")["packets"]["dropped_by_faults"]

        self.assertGreater(lost_counts["sequential"], 0)
        self.assertEqual(lost_counts["rail-optimized"], 0)

    def test_failed_write_gives_status_1(self) -> None:
        self.run_spray(
            "run",
            "job.toml",
            "--output=out",
            "--set=fault.0={target='host', kind='crash', at='2us'}",
            "--set=transport.timeout=1ms",
            expected_status=1,
        )

        self.assertGreater(self.read_summary("out")["writes"]["failed"], 0)

    def test_bad_input_is_refused_before_any_output(self) -> None:
        self.write_file("typo.toml", "[fabric]\nhosts = 8\nplaens = 2\n")
        for arguments, expected_message in [
            (["typo.toml"], 'typo.toml:3: unknown key "plaens"'),
            (["missing.toml"], "missing.toml: cannot read file"),
            (["job.toml", "--threads=0"], "expected an integer from 1"),
            (["job.toml", "--seed=-1"], "expected an integer from 0"),
            (["job.toml", "--colour"], "--colour"),
            (["job.toml", "--set=fabric.hosts=200000"], "of memory"),
        ]:
            with self.subTest(arguments):
                message = self.run_spray("run", *arguments, "--output=out", expected_status=2)
                self.assertIn(expected_message, message)
                self.assertFalse((self.directory / "out").exists())

    def test_unusable_output_directory_is_refused(self) -> None:
        message = self.run_spray("run", "job.toml", "--output=job.toml/out", expected_status=2)

        self.assertIn("job.toml/out", message)

    def test_earlier_results_are_kept(self) -> None:
        self.run_spray("run", "job.toml", "--output=out")
        expected_summary = self.read_summary("out")

        message = self.run_spray("run", "job.toml", "--output=out", "--seed=2", expected_status=2)

        self.assertIn("--overwrite", message)
        self.assertEqual(self.read_summary("out"), expected_summary)

    def test_overwrite_keeps_files_that_the_user_wrote(self) -> None:
        for name in ["writes.csv", "scenario.toml"]:
            with self.subTest(name):
                self.write_file(name, SMALL_SCENARIO)
                self.run_spray("run", "job.toml", "--output=.", "--overwrite", expected_status=2)
                self.assertEqual(self.read_file(name), SMALL_SCENARIO)

    def test_overwrite_removes_the_earlier_runs_list_files_and_no_others(self) -> None:
        list_block = '[[traffic]]\npattern="list"\nfile="w.csv"\n'
        self.write_file("w.csv", "src,dst,bytes,start_ns\n0,9,1,0\n")
        for count in (1, 2, 3):
            self.write_file(f"lists-{count}.toml", SMALL_FABRIC + count * list_block)
        self.run_spray("run", "lists-2.toml", "--output=out")
        self.write_file("out/traffic-2.csv", "the user's")

        for option in ("--threads=1", "--workers=1"):
            arguments = ("--output=out", "--overwrite", option)
            self.run_spray("run", "lists-2.toml", *arguments)
            self.run_spray("run", "lists-1.toml", *arguments)
            names = sorted(path.name for path in self.directory.glob("out/traffic-*"))
            self.assertEqual(names, ["traffic-0.csv", "traffic-2.csv"])
        self.run_spray("run", "lists-3.toml", *arguments)
        self.assertEqual(self.read_file("out/replaced-1/traffic-2.csv"), "the user's")

    def test_a_users_cluster_directory_is_kept(self) -> None:
        (self.directory / ".cluster").mkdir()
        self.write_file(".cluster/hosts", "a")

        self.run_spray("run", "job.toml", "--output=.", "--workers=1")
        self.run_spray("run", "job.toml", "--output=.", "--overwrite")

        self.assertEqual(self.read_file(".cluster/hosts"), "a")

    def test_a_running_runs_directory_is_refused(self) -> None:
        with subprocess.Popen(ENDLESS_RUN, cwd=self.directory, stderr=subprocess.PIPE) as process:
            try:
                wait_until((self.directory / "out/writes.csv").exists)
                for option in ("--overwrite", "--resume"):
                    message = self.run_spray(*ENDLESS_RUN[1:], option, expected_status=2)
                    self.assertIn("another run is using it", message)
            finally:
                process.kill()

    def test_a_full_disk_leaves_whole_steps(self) -> None:
        script = 'trap "" XFSZ; ulimit -f 3000; exec "$@"'
        result = run_program(["sh", "-c", script, "sh", *ENDLESS_RUN], self.directory)

        summary = self.read_summary("out")
        self.assertEqual((result.returncode, summary["status"]), (3, "failed"))
        self.assertIn("cannot write out/writes.csv: File too large", result.stderr)
        self.assertEqual(len(self.read_rows("out/writes.csv")), len(summary["steps"]) * 16 * 7)
        self.assertEqual(summary["writes"]["csv_rows"], len(summary["steps"]) * 16 * 7)

    def test_a_file_size_limit_ends_a_run_with_status_3(self) -> None:
        for options in ((), ("--workers=1",)):
            command = ["prlimit", "--fsize=1500000", *ENDLESS_RUN, "--overwrite", *options]

            result = run_program(command, self.directory)

            self.assertEqual(result.returncode, 3, result.stderr)
            self.assertIn("File too large", result.stderr)

    def test_a_failed_write_after_a_removal_is_no_refusal(self) -> None:
        arguments = ("run", "job.toml", "--output=out", "--threads=1", "--overwrite")
        # scenario.toml exceeds the first limit, and a coordinator's record the second.
        for max_size, options in ((500, ()), (500, ("--workers=1",)), (4000, ("--workers=1",))):
            self.run_spray(*arguments)
            command = ["prlimit", f"--fsize={max_size}", PROGRAM, *arguments, *options]

            result = run_program(command, self.directory)

            self.assertEqual(result.returncode, 3, result.stderr)
            self.assertIn("File too large", result.stderr)

    def test_a_failed_write_after_a_resumes_removal_is_no_refusal(self) -> None:
        arguments = ("run", "job.toml", "--output=out", "--threads=1")
        for options in ((), ("--workers=1",)):  # Without a record, and with one.
            self.run_spray(*arguments, "--overwrite", *options)
            (self.directory / "out/summary.json").unlink()
            command = ["prlimit", "--fsize=300", PROGRAM, *arguments, "--resume"]

            result = run_program(command, self.directory)

            self.assertEqual(result.returncode, 3, result.stderr)
            self.assertIn("File too large", result.stderr)

    def test_a_run_outlives_the_reader_of_its_output(self) -> None:
        reader, writer = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, writer)
        command = [PROGRAM, "run", "job.toml", "--output=out", "--workers=1"]

        run_program(command, self.directory, stdout=writer, stderr=writer, check=True)

        self.assertEqual(self.read_summary("out")["status"], "finished")

    def test_closed_standard_descriptors_do_not_fail_a_run(self) -> None:
        script = 'exec "$@" <&- >&- 2>&-'
        for command in ("run --output=run", "run --output=workers --workers=1", "sweep --output=s"):
            arguments = ["sh", "-c", script, "sh", PROGRAM, *command.split(), "job.toml"]
            self.assertEqual(run_program(arguments, self.directory).returncode, 0, command)

        self.assertEqual(self.read_file("workers/writes.csv"), self.read_file("run/writes.csv"))

    def test_output_to_a_full_disk_is_an_error(self) -> None:
        command = [PROGRAM, "check", "job.toml", "--print-scenario"]
        with open("/dev/full", "wb") as output:
            result = run_program(command, self.directory, stdout=output)

        self.assertEqual(result.returncode, 3)

    def test_interrupt_saves_the_finished_steps(self) -> None:
        writes_path = self.directory / "out/writes.csv"
        with subprocess.Popen(ENDLESS_RUN, cwd=self.directory, stderr=subprocess.PIPE) as process:
            try:
                wait_until(lambda: writes_path.exists() and writes_path.stat().st_size > 1000)
                process.send_signal(signal.SIGINT)
                _, message = process.communicate(timeout=PROGRAM_TIMEOUT_SECONDS)
            finally:
                process.kill()

        step_count = len(self.read_summary("out")["steps"])
        self.assertEqual(process.returncode, 3)
        self.assertIn(f"the results of {step_count} of 1000000 steps", message.decode())
        self.assertEqual(len(self.read_rows("out/writes.csv")), step_count * 16 * 7)

    def test_terminal_shows_a_progress_bar(self) -> None:
        controller, terminal = pty.openpty()
        self.addCleanup(os.close, controller)
        with subprocess.Popen(ENDLESS_RUN, cwd=self.directory, stderr=terminal) as process:
            os.close(terminal)
            try:
                self.assertTrue(select.select([controller], [], [], PROGRAM_TIMEOUT_SECONDS)[0])
                line = os.read(controller, 1000).decode()
            finally:
                process.kill()

        self.assertRegex(line, r"\[[#.]{20}\] +\d+%  step \d+/1000000")
