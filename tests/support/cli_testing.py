"""The base class of the tests that run the spray program."""

import csv
import json
import os
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

PROGRAM = os.environ["SPRAY_PROGRAM"]
SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
CASE_DIRECTORY = SCENARIO_DIRECTORY.parent / "bench" / "transport" / "cases"

# Only a hang reaches it; no test depends on speed.
PROGRAM_TIMEOUT_SECONDS = 600

# 16 NICs on 4 leaves.
SMALL_FABRIC = """
[fabric]
hosts = 8
nics_per_host = 2
planes = 2
nics_per_leaf = 4
"""

SMALL_SCENARIO = (
    SMALL_FABRIC
    + """
[[traffic]]
pattern = "all-to-all"
size = ["16KiB", "128KiB"]

[[fault]]
target = "fabric-link"
kind = "drop"
probability = 0.1
count = 2
"""
)


def wait_until(condition: Callable[[], bool], timeout_seconds: float = 300) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is still false after {timeout_seconds} s")
        time.sleep(0.01)


def run_program(
    command: Sequence[str | Path], directory: Path | None = None, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Captures the output as text, unless `options` of subprocess.run redirect it."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    return subprocess.run(
        command, cwd=directory, text=True, timeout=PROGRAM_TIMEOUT_SECONDS, **options
    )


class CliTestCase(unittest.TestCase):
    """Runs each test in a new directory that holds SMALL_SCENARIO as job.toml."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.write_file("job.toml", SMALL_SCENARIO)

    def write_file(self, name: str, text: str) -> None:
        (self.directory / name).write_bytes(text.encode())

    def read_file(self, name: str) -> str:
        return (self.directory / name).read_text()

    def read_rows(self, name: str) -> list[dict[str, str]]:
        return list(csv.DictReader(self.read_file(name).splitlines()))

    def read_output_files(self) -> dict[Path, bytes]:
        paths = (self.directory / "out").rglob("*")
        return {path: path.read_bytes() for path in paths if path.is_file()}

    def assert_output_files(self, expected_files: dict[Path, bytes]) -> None:
        changes = self.read_output_files().items() ^ expected_files.items()
        self.assertEqual({path for path, _ in changes}, set())

    def read_summary(self, output_directory: str) -> Any:
        return json.loads(self.read_file(f"{output_directory}/summary.json"))

    def run_spray(self, *arguments: str, expected_status: int = 0) -> str:
        """Returns standard output if `expected_status` is 0 or 1, else standard error."""
        result = run_program([PROGRAM, *arguments], self.directory)
        self.assertEqual(result.returncode, expected_status, result.stdout + result.stderr)
        return result.stdout if expected_status <= 1 else result.stderr

    def compute_digest(self, scenario: str, *options: str) -> str:
        """Runs `scenario` into the directory "last"."""
        self.run_spray("run", scenario, "--output=last", "--overwrite", "--threads=2", *options)
        return str(self.read_summary("last")["digest"])
