"""A check fails if one of its processes crashes, even if the run recovers."""

import tempfile
import unittest
from collections import Counter
from pathlib import Path
from unittest import mock

import check_promises
from test_bed import TestBed, Violation


class ExitStatusTest(unittest.TestCase):
    def run_check(self, script: str, is_awaited: bool) -> None:
        def start_shell(bed: TestBed) -> Counter[str]:
            process = bed.start_program("shell", "sh", "-c", script)
            if is_awaited:
                process.wait()
            return Counter()

        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with mock.patch.dict(check_promises.CHECKS, shell=start_shell):
            check_promises.run_check("shell", TestBed(Path("/bin"), directory, 1, False))

    def test_a_signal_that_no_check_sent_is_a_violation(self) -> None:
        for signal_number in (9, 11):
            with self.assertRaisesRegex(Violation, f"died of signal {signal_number}"):
                self.run_check(f"kill -{signal_number} $$", is_awaited=True)

    def test_the_kill_at_the_end_of_a_check_is_no_violation(self) -> None:
        self.run_check("exec sleep 300", is_awaited=False)
