"""--resume after damage to the run's files, and after a crash at the run's end."""

import shutil
from collections.abc import Callable

from cli_testing import PROGRAM, SMALL_SCENARIO
from cluster_testing import SECRET, ClusterTestCase, SprayProcess

RUN = ("run", "job.toml", "--output=out", "--threads=1")


class DamagedRowsTest(ClusterTestCase):
    def check_resume(self, name: str, damage_contents: Callable[[bytes], bytes]) -> None:
        """Without its summary, a finished run is one whose record has every row."""
        self.write_file("job.toml", SMALL_SCENARIO + "[job]\nsteps = 3\n")
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        path = self.directory / "out" / name
        path.write_bytes(damage_contents(path.read_bytes()))

        process = self.start_spray(*RUN, "--resume")

        self.assert_undisturbed_results(process, 0)
        self.assertEqual(path.read_bytes(), (self.directory / "last" / name).read_bytes())
        self.assertIn(f"out/{name} fail their checksum", process.log)

    def test_converted_line_ends(self) -> None:
        self.check_resume("writes.csv", lambda contents: contents.replace(b"\n", b"\r\n"))

    def test_a_zeroed_block(self) -> None:
        self.check_resume("writes.csv", lambda data: data[:4096] + bytes(4096) + data[8192:])

    def test_a_changed_header(self) -> None:
        self.check_resume("throughput.csv", lambda contents: b"x" + contents[1:])


class SlowDamagedRecordTest(ClusterTestCase):
    def test_the_runs_own_command_resumes_it_with_the_injected_fault(self) -> None:
        coordinator = self.start_coordinator(1)
        injection = self.start_spray("inject", "out", "target=plane", "kind=down", "duration=20us")
        self.start_worker(0)
        self.assertEqual(injection.wait_for_exit(), 0, injection.log)
        coordinator.kill_process()
        shutil.copy(self.directory / "out/scenario.toml", self.directory / "expected.toml")
        self.write_file("out/.cluster/record", "damaged")

        for _ in ("without a record", "with the new record"):
            (self.directory / "out/summary.json").unlink(missing_ok=True)
            self.assert_undisturbed_results(self.start_spray(*RUN, "--resume"), 0, "expected.toml")

    def test_a_fault_of_the_scenario_does_not_pass_for_an_injected_one(self) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        self.run_spray(*RUN, "--workers=1")
        (self.directory / "out/summary.json").unlink()
        self.write_file("out/.cluster/record", "damaged")

        message = self.run_spray(*RUN, "--resume", "--set=fault.0=", expected_status=2)

        self.assertIn("another scenario", message)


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
        self.assertEqual([self.start_worker(0).wait_for_exit(), coordinator.wait_for_exit()], [0, 0])
        (self.directory / "out/.cluster/contact").write_bytes(contact)
        (self.directory / "out/.cluster/status.txt").unlink()
        if not has_summary:
            (self.directory / run_name / "summary.json").unlink()
        record = (self.directory / run_name / ".cluster/record").read_bytes()
        run_id = int.from_bytes(record[28:36], "little")
        self.write_file(f"state0/{run_id:016x}-{1:016x}-{1:016x}.leaf", "")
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
