"""Small jobs whose measurement must not take time in proportion to idle time or to a square."""

import subprocess
from typing import Any

from cli_testing import PROGRAM, CliTestCase

# Each run takes a few seconds under a sanitizer, and its defect would exceed this.
TIMEOUT_SECONDS = 300

FLAP = "{ target = 'plane', plane = 0, kind = 'flap', period = '1ms', down_time = '100us' }"
LATE_RINGS = """
fabric = { hosts = 32 }
traffic = [{ pattern = "ring", size = "4KiB" }, { pattern = "ring", size = "4KiB", start = "1h" }]
job = { steps = 50 }
"""
LONG_PERIOD = """
fabric = { hosts = 4 }
job = { step_period = "720h" }
transport = { timeout = "5ms" }
traffic = [{ pattern = "all-to-all", size = "4KiB" }]
"""


class RunCostTestCase(CliTestCase):
    def run_with_timeout(self, scenario: str, *options: str) -> Any:
        self.write_file("cost.toml", scenario)
        command = [PROGRAM, "run", "cost.toml", "--output=out", "--overwrite", "--threads=1"]
        subprocess.run(
            [*command, *options],
            cwd=self.directory,
            capture_output=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        summary = self.read_summary("out")
        self.assertEqual(summary["status"], "finished")
        return summary


class IdleTimeTest(RunCostTestCase):
    def test_idle_time_after_a_failure_is_skipped(self) -> None:
        for fault in (
            "{ target = 'plane', kind = 'down' }",
            "{ target = 'fabric-link', kind = 'down', duration = '1ms' }",
            FLAP,
        ):
            summary = self.run_with_timeout(f"{LATE_RINGS}fault = [{fault}]")
            self.assertEqual(summary["writes"]["ok"], 50 * 512)

    def test_flaps_beside_a_resource_without_capacity_are_skipped(self) -> None:
        for fault in (
            "{ target = 'host', host = 3, kind = 'crash' }",
            "{ target = 'host', host = 3, kind = 'pause', at = '1us', duration = '700h' }",
            "{ target = 'nic', nic = 3, kind = 'drop', probability = 0.999999999999 }",
        ):
            summary = self.run_with_timeout(f"{LONG_PERIOD}fault = [{FLAP}, {fault}]")
            self.assertGreater(summary["writes"]["failed"], 0)


class SlowCriticalPathTest(RunCostTestCase):
    def test_critical_path_through_a_shared_trigger(self) -> None:
        write_count, open_count = 200_000, 8
        lines = ["Nodes 64", f"Connections {write_count}", "Triggers 1"]
        for index in range(write_count):
            start = "start 0" if index < open_count else "trigger 1"
            ends = f"{index % 64}->{(index + 9) % 64}"
            lines.append(f"{ends} id {index + 1} {start} size 64 send_done_trigger 1")
        self.write_file("writes.cm", "\n".join([*lines, "trigger id 1 multishot"]))
        summary = self.run_with_timeout(
            "fabric = { hosts = 8 }\n"
            "traffic = [{ pattern = 'list', file = 'writes.cm', format = 'htsim', start_unit = 'us' }]"
        )
        self.assertGreater(summary["steps"][0]["critical_path"]["writes"], 10_000)


class SlowManyFaultsTest(RunCostTestCase):
    def test_receiver_ignores_changes_of_faults_on_other_paths(self) -> None:
        summary = self.run_with_timeout(
            """fabric = { hosts = 128 }
job = { step_period = "1ms" }
traffic = [{ pattern = "permutation", size = "4MB" }]
fault_process = [{ target = "nic-link", kind = "down", per_hour = 8e6, repair_time = "5us" }]
"""
        )
        self.assertGreater(len(summary["faults"]), 15_000)
        self.assertEqual(summary["writes"]["ok"], 1024)
