"""SPRAY_TIMING_DIRECTORY, and the table that bench/cluster/time_table.py makes of its files."""

import os
import subprocess
import sys
from unittest import mock

from cli_testing import SCENARIO_DIRECTORY, CliTestCase

TABLE_SCRIPT = SCENARIO_DIRECTORY.parent / "bench" / "cluster" / "time_table.py"


class TimingTraceTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.trace_directory = self.directory / "timing"
        variables = {"SPRAY_TIMING_DIRECTORY": str(self.trace_directory)}
        self.enterContext(mock.patch.dict(os.environ, variables))

    def test_the_table_has_every_phase_of_a_run(self) -> None:
        self.trace_directory.mkdir()
        self.run_spray("run", "job.toml", "--output=out", "--workers=2", "--threads=2")
        self.assertEqual(len(list(self.trace_directory.iterdir())), 3)
        table = subprocess.check_output(
            [sys.executable, TABLE_SCRIPT, self.trace_directory], text=True, timeout=60
        )
        for text in ("on 2 workers of 2 threads", "Start-up", "Slowest 1%", "Results", "More work"):
            self.assertIn(text, table)

    def test_the_table_of_one_process_has_every_phase(self) -> None:
        self.trace_directory.mkdir()
        self.run_spray("run", "job.toml", "--output=out", "--threads=2")
        script = TABLE_SCRIPT.with_name("thread_table.py")
        table = subprocess.check_output(
            [sys.executable, "-B", script, *self.trace_directory.iterdir()], text=True, timeout=60
        )
        for text in ("Set-up", "Slowest 1%", "Results", "Waiting"):
            self.assertIn(text, table)

    def test_a_missing_directory_is_refused(self) -> None:
        message = self.run_spray("run", "job.toml", "--output=out", expected_status=2)
        self.assertIn("SPRAY_TIMING_DIRECTORY: cannot create", message)
