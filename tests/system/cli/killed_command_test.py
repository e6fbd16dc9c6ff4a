"""Kills a command at each of its system calls that changes the output directory."""

import re
import shutil
import signal
import unittest
from collections import Counter
from collections.abc import Callable, Sequence

from cli_testing import PROGRAM, run_program
from compatibility_test import FIXTURE_DIRECTORY
from user_files_test import LIST_SCENARIO, RUN, SWEEP, WRITE_LIST, UserFilesTestCase

CHANGING_CALLS = "openat,write,ftruncate,renameat,linkat,unlinkat,mkdirat"
OUTPUT_PATH = re.compile(r'[<"]((?:[^<>"]*/)?out(?:/[^<>"]*)?)[>"]')
RELEASE_DIRECTORY = FIXTURE_DIRECTORY / "release-0.3.0"


@unittest.skipUnless(shutil.which("strace"), "strace is not installed")
class SlowKilledCommandTest(UserFilesTestCase):
    """Traces the main thread. It makes every change, apart from a sweep's runs and the images."""

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", LIST_SCENARIO.format("list.csv") + "[job]\nsteps = 2\n")
        self.write_file("list.csv", WRITE_LIST)

    def restore_output_directory(self) -> None:
        shutil.rmtree(self.directory / "out")
        shutil.copytree(self.directory / "initial", self.directory / "out")

    def list_changing_calls(
        self, arguments: Sequence[str], path_options: Sequence[str] = ()
    ) -> list[tuple[str, int, str]]:
        """Returns each one's name, its number among the traced calls of that name, and its text."""
        self.restore_output_directory()
        tracer = ["strace", "-y", "-s0", "-otrace", f"-etrace={CHANGING_CALLS}", *path_options]
        run_program([*tracer, PROGRAM, *arguments], self.directory)
        counts: Counter[str] = Counter()
        calls = []
        for name, text in re.findall(r"^(\w+)\((.*)$", self.read_file("trace"), re.MULTILINE):
            counts[name] += 1
            is_change = " = -1" not in text and (name != "openat" or "O_CREAT" in text)
            if is_change and re.search(r'[/"]out\b', text):
                calls.append((name, counts[name], text))
        return calls

    def check_kills(
        self, arguments: Sequence[str], kept_names: Sequence[str], recover: Callable[[], None]
    ) -> None:
        """The contents of `kept_names` must outlast each kill, and the `recover` that follows."""
        kept_contents = {(self.directory / "out" / name).read_bytes() for name in kept_names}
        (self.directory / "out").mkdir(exist_ok=True)
        shutil.copytree(self.directory / "out", self.directory / "initial")
        all_calls = self.list_changing_calls(arguments)
        self.assertGreater(len(all_calls), 20)
        # Only calls on these paths are numbered: the count of others, such as in /sys, varies.
        # A write cannot be selected by its path, since a temporary file can have a random name.
        paths = {path for *_, text in all_calls for path in OUTPUT_PATH.findall(text)}
        path_options = [f"--trace-path={path}" for path in paths]
        calls = [call for call in all_calls if call[0] == "write"]
        calls += [c for c in self.list_changing_calls(arguments, path_options) if c[0] != "write"]
        self.assertEqual(len(calls), len(all_calls))
        for name, number, _ in calls:
            with self.subTest(name=name, number=number):
                self.restore_output_directory()
                tracer = ["strace", "-o/dev/null", f"-einject={name}:signal=KILL:when={number}"]
                tracer += path_options if name != "write" else []

                result = run_program([*tracer, PROGRAM, *arguments], self.directory)

                if name != "write":  # Their number includes those that wake another thread.
                    self.assertEqual(result.returncode, -signal.SIGKILL)
                self.assertLessEqual(kept_contents, set(self.read_output_files().values()))
                recover()
                self.assertLessEqual(kept_contents, set(self.read_output_files().values()))

    def make_recovery(self, *command: str, may_refuse: bool = False) -> Callable[[], None]:
        """The result resumes `command`, and compares the files with an undisturbed one's.

        `may_refuse`: an --overwrite can be killed while the directory is still the earlier run's.
        """
        self.run_spray(*command[:2], "--output=expected", *command[3:])
        root = self.directory / "expected"
        names = {path.relative_to(root) for path in root.rglob("[!.]*.*")}

        def recover() -> None:
            files = self.read_output_files()
            result = run_program([PROGRAM, *command, "--resume"], self.directory)
            if may_refuse and result.returncode == 2:
                self.assert_output_files(files)
                result = run_program([PROGRAM, *command, "--overwrite"], self.directory)
            self.assertEqual(result.returncode, 0, result.stderr)
            for name in names:
                if name.name == "summary.json":
                    self.assertEqual(
                        {**self.read_summary(f"out/{name.parent}"), "run": None},
                        {**self.read_summary(f"expected/{name.parent}"), "run": None},
                    )
                elif name.suffix != ".html":
                    self.assertEqual(self.read_file(f"out/{name}"), (root / name).read_text())
            self.assertEqual(list(self.directory.glob("out/[!r]*.spray-partial")), [])

        return recover

    def test_a_new_run(self) -> None:
        self.check_kills(RUN, [], self.make_recovery(*RUN))

    def test_an_overwrite_with_another_list_and_edited_files(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        names = ["scenario.toml", "writes.csv", "report.html"]
        for name in names:
            self.write_output_file(name, self.read_file(f"out/{name}") + "# A note.\n")
        self.write_file("list.csv", WRITE_LIST.replace("4096", "8192"))

        self.check_kills((*RUN, "--overwrite"), names, self.make_recovery(*RUN, may_refuse=True))

    def test_a_resume_with_progress(self) -> None:
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()

        self.check_kills((*RUN, "--resume"), ["writes.csv"], self.make_recovery(*RUN))

    def test_a_sweeps_overwrite(self) -> None:
        self.run_spray(*SWEEP[:-1], "--seeds=5-6", "--workers=1")
        names = ["sweep.csv", "run-1/writes.csv"]
        for name in names:
            self.write_output_file(name, self.read_file(f"out/{name}") + "# A note.\n")
        command = (*SWEEP[:-1], "--seeds=1")

        self.check_kills(
            (*command, "--overwrite"), names, self.make_recovery(*command, may_refuse=True)
        )

    def test_a_resume_of_an_earlier_release_with_injected_faults(self) -> None:
        shutil.copytree(RELEASE_DIRECTORY / "interrupted", self.directory / "out")
        scenario = str(RELEASE_DIRECTORY / "results/scenario.toml")
        arguments = ["run", scenario, "--set=job.steps=40", "--output=out", "--resume"]
        arguments += ["--listen=127.0.0.1:0", "--expect-workers=1", "--join-timeout=1ms"]

        def recover() -> None:
            self.assertIn("no worker", self.run_spray(*arguments, expected_status=3))
            self.assertEqual(self.read_summary("out")["run"]["injected_faults"], 3)
            self.assertEqual(self.read_file("out/scenario.toml").count("[[fault]]"), 4)

        self.check_kills(arguments, ["summary.json", "writes.csv", "throughput.csv"], recover)
