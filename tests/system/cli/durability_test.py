"""Replays a command's system calls on a model of a disk that keeps only what fsync covered."""

import os
import re
import shutil
import unittest
from pathlib import Path

from cli_testing import PROGRAM, SMALL_FABRIC, CliTestCase, run_program

TRACED_CALLS = "/^(open|creat$|write|pwrite|ftruncate|f(data)?sync|rename|mkdir|unlink|rmdir)"
CSV_NAMES = ("writes.csv", "throughput.csv")
SCENARIO = (
    SMALL_FABRIC
    + """
[job]
steps = 40

[[traffic]]
pattern = "list"
file = "list.csv"
"""
)


class DiskModel:
    """What a power loss could undo under `root`. Raises AssertionError at an unsafe call."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.unsynced_contents: set[Path] = set()
        self.unsynced_entries: set[Path] = set()
        self.existing_paths = set(root.rglob("*"))
        self.was_summary_durable_at_last_image_removal: bool | None = None

    def is_durable(self, path: Path) -> bool:
        return (
            path in self.existing_paths
            and path not in self.unsynced_contents
            and self.unsynced_entries.isdisjoint([path, *path.parents])
        )

    def apply_call(self, name: str, arguments: str) -> None:
        descriptor = re.match(r"\w+<([^>]*)>", arguments)
        base = Path(descriptor[1]) if descriptor else self.root
        if name in ("fsync", "fdatasync"):
            self.unsynced_contents.discard(base)
            self.unsynced_entries = {path for path in self.unsynced_entries if path.parent != base}
        elif "write" in name or name == "ftruncate":
            self.unsynced_contents.add(base)
        elif name.startswith("rename"):
            self._rename_file(*(base / path for path in re.findall(r'"([^"]*)"', arguments)))
        else:
            path = base / arguments.split('"')[1]
            if name.startswith(("unlink", "rmdir")):
                self._remove_entry(path)
            elif "O_CREAT" in arguments or not name.startswith("open"):
                self._add_entry(path)

    def _add_entry(self, path: Path) -> None:
        if path not in self.existing_paths:
            self.existing_paths.add(path)
            self.unsynced_entries.add(path)

    def _remove_entry(self, path: Path) -> None:
        if path.suffix == ".leaf":
            self.was_summary_durable_at_last_image_removal = self.is_durable(
                path.parents[2] / "summary.json"
            )
        if path.name in CSV_NAMES:
            summary_path = path.parent / "summary.json"
            assert summary_path not in self.existing_paths | self.unsynced_entries, path
        self.existing_paths.discard(path)
        self.unsynced_entries.add(path)

    def _rename_file(self, source: Path, target: Path) -> None:
        assert source not in self.unsynced_contents, f"{target} could be left empty"
        directory = {"summary.json": target.parent, "record": target.parents[1]}.get(target.name)
        if directory is not None:
            for name in (*CSV_NAMES, "scenario.toml", "traffic-0.csv"):
                assert self.is_durable(directory / name), f"{target} could outlive {name}"
        self.existing_paths.discard(source)
        self.existing_paths.add(target)
        self.unsynced_entries.add(target)


@unittest.skipUnless(shutil.which("strace"), "strace is not installed")
class DurabilityTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.directory = self.directory.resolve()
        self.write_file("job.toml", SCENARIO)
        self.write_file("list.csv", "src,dst,bytes,start_ns\n0,9,4000000,0\n")

    def assert_durable_at_exit(self, *arguments: str, expected_file_count: int) -> DiskModel:
        disk = DiskModel(self.directory)
        input_paths = set(disk.existing_paths)
        trace = run_program(
            ["strace", "-fyzqq", "-s0", "-o/dev/stderr", f"-etrace={TRACED_CALLS}", PROGRAM]
            + list(arguments),
            self.directory,
            env={**os.environ, "ASAN_OPTIONS": "detect_leaks=0"},  # It needs ptrace itself.
            check=True,
        ).stderr
        for name, call_arguments in re.findall(r"^\d+ +(\w+)\((.*)$", trace, re.MULTILINE):
            disk.apply_call(name, call_arguments)

        files = [path for path in self.directory.rglob("*") if path.is_file()]
        self.assertEqual([path for path in files if not disk.is_durable(path)], [])
        self.assertEqual(len(set(files) - input_paths), expected_file_count)
        return disk

    def test_a_run_and_its_replacement(self) -> None:
        arguments = ("run", "job.toml", "--output=new/nested/out/")
        self.assert_durable_at_exit(*arguments, expected_file_count=8)
        self.assert_durable_at_exit(*arguments, "--overwrite", expected_file_count=0)

    def test_a_run_on_workers_keeps_its_checkpoint_until_the_results_are_on_disk(self) -> None:
        disk = self.assert_durable_at_exit(
            *("run", "job.toml", "--output=out", "--workers=2", "--checkpoint-interval=1ms"),
            "--set=job.steps=200",
            expected_file_count=10,
        )

        self.assertTrue(disk.was_summary_durable_at_last_image_removal)

    def test_a_sweep(self) -> None:
        self.assert_durable_at_exit(
            "sweep", "job.toml", "--output=out", "--seeds=1-3", expected_file_count=27
        )

    def test_a_trace_and_a_starter_scenario(self) -> None:
        self.assert_durable_at_exit(
            *("trace", "job.toml", "--src=0", "--dst=9", "--until=20us", "--output=trace.json"),
            expected_file_count=1,
        )
        self.assert_durable_at_exit("init", "starter.toml", expected_file_count=1)
