"""spray init, check and sweep, and the help texts."""

import re

from cli_testing import PROGRAM, SCENARIO_DIRECTORY, SMALL_SCENARIO, CliTestCase, run_program


class HelpTest(CliTestCase):
    def test_every_command_has_examples_and_a_manual_section(self) -> None:
        manual = self.run_spray("--man-page")
        commands = re.findall(r"^  ([a-z]+)  ", self.run_spray("--help"), re.MULTILINE)

        self.assertLessEqual({"check", "init", "run", "sweep"}, set(commands))
        for command in commands:
            self.assertRegex(self.run_spray(command, "--help"), f"(?s)Examples:.*spray {command}")
            self.assertIn(f".SS spray {command}\n", manual)

    def test_prints_version(self) -> None:
        self.assertRegex(self.run_spray("--version"), r"^spray \d+\.\d+\.\d+\n$")

    def test_missing_or_unknown_command_is_bad_input(self) -> None:
        self.assertIn("Usage:", self.run_spray(expected_status=2))
        self.assertIn("simulate", self.run_spray("simulate", expected_status=2))


class InitTest(CliTestCase):
    def test_commented_keys_show_the_defaults(self) -> None:
        self.run_spray("init", "new.toml")
        uncommented, key_count = re.subn(r"(?m)^#(?=\w)", "", self.read_file("new.toml"))
        self.write_file("explicit.toml", uncommented)

        self.assertGreater(key_count, 20)
        self.assertEqual(
            self.run_spray("check", "explicit.toml", "--print-scenario"),
            self.run_spray("check", "new.toml", "--print-scenario"),
        )

    def test_existing_file_is_kept(self) -> None:
        expected_text = self.read_file("job.toml")

        self.assertIn("File exists", self.run_spray("init", expected_status=2))
        self.assertEqual(self.read_file("job.toml"), expected_text)


class CheckTest(CliTestCase):
    def test_prints_the_sizes_of_the_main_job(self) -> None:
        text = self.run_spray("check", str(SCENARIO_DIRECTORY / "meridian.toml"))

        self.assertRegex(text, r"NICs +131,072\n")
        self.assertIn("8, each with 512 leaves and 256 spines", text)
        self.assertRegex(text, f"data packets +{131_072 * (511 * 256 + 16_384):,}\n")
        self.assertRegex(text, r"memory +[\d.]+ GiB")


class SweepTest(CliTestCase):
    def test_each_row_equals_a_single_run(self) -> None:
        table = self.run_spray(
            "sweep",
            "job.toml",
            "--output=out",
            "--seeds=1-2,7",
            "--threads=2",
            "--set=transport.path_selection=adaptive,oblivious",
            "--set=traffic.size=[8KiB,32KiB]",
        )

        rows = self.read_rows("out/sweep.csv")
        self.assertRegex(table, r"\nadaptive +3 of 3 .*\noblivious +3 of 3 ")
        self.assertEqual([row["seed"] for row in rows], ["1", "2", "7"] * 2)
        for row in rows:
            expected_digest = self.compute_digest(
                "job.toml",
                f"--seed={row['seed']}",
                "--set=traffic.size=[8KiB,32KiB]",
                f"--set=transport.path_selection={row['transport.path_selection']}",
            )
            self.assertEqual(row["digest"], expected_digest)
            summary = self.read_summary(f"out/{row['run']}")
            self.assertEqual(summary["digest"], expected_digest)
            self.assertEqual(int(row["slowest_ns"]), int(summary["steps"][0]["slowest_ns"]))
            self.assertEqual(int(row["p99_step_ns"]), int(summary["step_ns"]["p99"]))
            self.assertEqual(int(row["lost_packets"]), summary["packets"]["dropped_by_faults"])

    def test_bad_input_is_refused_before_any_run(self) -> None:
        for option, expected_message in [
            ("--set=fabric.planes=2,99", "planes = 99"),
            ("--seeds=5-1", "--seeds"),
            ("--seeds=1-2 --seed=3", "exclude each other"),
            ("--set=seed=1,2 --seeds=3", "overrides the swept values of seed"),
            ("--set=fabric.hosts=4,5 --set=fabric.hosts=6", "overrides the swept values"),
            ("--seeds=0-18446744073709551615", "limit of 100000 runs"),
        ]:
            with self.subTest(option):
                message = self.run_spray(
                    "sweep", "job.toml", "--output=out", *option.split(), expected_status=2
                )
                self.assertIn(expected_message, message)
                self.assertFalse((self.directory / "out").exists())

    def test_earlier_results_are_kept(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=out")

        self.run_spray("sweep", "job.toml", "--output=out", expected_status=2)
        self.assertEqual(self.read_rows("out/sweep.csv")[0]["status"], "ok")

    def test_a_swept_value_that_a_later_option_changes_is_refused(self) -> None:
        for swept, later in [
            ("traffic.size=1KiB,2KiB", "--set=traffic.0.size=4KiB"),
            ("traffic.0.size=1KiB,2KiB", "--set=Traffic . size=2KiB"),
            ("transport.mtu=1024,4096", "--set=transport={mtu=2048}"),
            ("transport={mtu=1024},{mtu=4096}", "--set=transport.mtu=2048"),
            ("fault.probability=0.1,0.2", "--set=fault.0="),
            ("traffic.size=1KiB,2KiB", "--set=traffic.0.size=4KiB,8KiB"),
        ]:
            with self.subTest(later):
                arguments = ("sweep", "job.toml", "--output=out", f"--set={swept}", later)
                message = self.run_spray(*arguments, expected_status=2)
                self.assertIn("overrides the swept values of " + swept.partition("=")[0], message)
        self.run_spray(
            *("sweep", "job.toml", "--output=out", "--set=traffic.0.size=4KiB", "--threads=1"),
            *("--set=traffic.size=1KiB,2KiB", "--set=traffic.0.jitter=1us"),
        )

    def test_the_median_of_two_runs_is_the_lower_as_on_the_page(self) -> None:
        table = self.run_spray("sweep", "job.toml", "--output=out", "--seeds=1-2")

        times = sorted(int(row["slowest_ns"]) / 1000 for row in self.read_rows("out/sweep.csv"))
        median = float(table.splitlines()[1].split()[3])
        self.assertLess(abs(median - times[0]), abs(median - times[1]))

    def test_each_warning_of_any_combination_is_printed_once(self) -> None:
        self.write_file("list.csv", "src,dst,bytes,start_ns\n0,9,1,10000000\n")
        options = ["--set=traffic.0={pattern='list', file='list.csv'}", "--output=out"]
        options += ["--set=job.step_period=1s,1ms", "--set=fabric.trimming=true,false"]

        result = run_program([PROGRAM, "sweep", "job.toml", *options], self.directory)

        self.assertEqual((result.returncode, result.stderr.count("warning")), (0, 1), result.stderr)

    def test_the_scenario_is_read_once(self) -> None:
        command = [PROGRAM, "sweep", "/dev/stdin", "--output=out", "--seeds=1-2"]

        run_program(command, self.directory, input=SMALL_SCENARIO, check=True)

        self.assertEqual([row["status"] for row in self.read_rows("out/sweep.csv")], ["ok"] * 2)

    def test_overwrite_leaves_no_run_of_a_larger_sweep(self) -> None:
        self.run_spray("sweep", "job.toml", "--output=out", "--seeds=1-3")
        self.write_file("out/run-2/notes.txt", "the user's")
        arguments = ("--output=out", "--overwrite")

        self.run_spray("sweep", "out/run-1/scenario.toml", *arguments, expected_status=2)
        self.run_spray("sweep", "job.toml", *arguments)

        self.assertFalse((self.directory / "out/run-1").exists())
        self.assertEqual([path.name for path in self.directory.glob("out/run-2/*")], ["notes.txt"])

    def test_user_text_is_not_a_formula(self) -> None:
        for name in ["=a.csv", "b.csv"]:
            self.write_file(name, "src,dst,bytes,start_ns\n0,9,1,0\n")

        self.run_spray(
            "sweep",
            "job.toml",
            "--output=out",
            "--set=traffic.pattern=list",
            "--set=traffic.size=",
            "--set=traffic.file==a.csv,b.csv",
        )

        rows = self.read_rows("out/sweep.csv")
        self.assertEqual([row["traffic.file"] for row in rows], ["'=a.csv", "b.csv"])
