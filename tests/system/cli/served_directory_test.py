"""--resume tells the results of `spray serve` from a run's, whichever hidden files there are."""

import shutil
import signal

from cli_testing import SMALL_SCENARIO, wait_until
from cluster_testing import ClusterTestCase

OPTIONS = ("job.toml", "--output=out", "--threads=1")


class ServedDirectoryTest(ClusterTestCase):
    def serve_scenario(self, signal_number: signal.Signals, injects_fault: bool = False) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        shutil.rmtree(self.directory / "out", ignore_errors=True)
        server = self.start_spray("serve", *OPTIONS)
        server.wait_for_log("epoch 1 starts")
        wait_until(lambda: ",ok" in self.read_file("out/writes.csv"))
        if injects_fault:
            self.run_spray("inject", "out", "target=plane", "kind=down", "--token-file=token")
        server.send_signal(signal_number)
        server.wait_for_exit()

    def remove_hidden_files(self) -> None:
        shutil.rmtree(self.directory / "out/.cluster")
        (self.directory / "out/.spray-run").unlink()

    def assert_resume_refused(self) -> None:
        expected_files = self.read_output_files()
        error = self.run_spray("run", *OPTIONS, "--resume", expected_status=2)
        self.assertIn("spray serve wrote it", error)
        self.assert_output_files(expected_files)

    def test_a_copy_of_the_visible_files_is_refused(self) -> None:
        for injects_fault in (False, True):
            self.serve_scenario(signal.SIGKILL, injects_fault)
            self.remove_hidden_files()

            self.assert_resume_refused()

            self.run_spray("run", *OPTIONS, "--overwrite")
            self.assertIn("finished already", self.run_spray("run", *OPTIONS, "--resume"))

    def test_the_summary_marks_a_copy_whose_scenario_was_replaced(self) -> None:
        self.serve_scenario(signal.SIGINT)
        self.remove_hidden_files()
        self.compute_digest("out/scenario.toml")
        shutil.copy(self.directory / "last/scenario.toml", self.directory / "out")

        self.assert_resume_refused()

    def test_the_record_marks_rows_without_a_scenario_or_a_summary(self) -> None:
        self.serve_scenario(signal.SIGKILL)
        (self.directory / "out/scenario.toml").unlink()

        self.assert_resume_refused()

    def test_a_restored_unfinished_run_ignores_the_served_checkpoint(self) -> None:
        for injects_fault in (False, True):
            self.serve_scenario(signal.SIGINT, injects_fault)
            expected_digest = self.compute_digest("job.toml")
            for path in self.directory.glob("last/[!.]*"):
                shutil.copy(path, self.directory / "out")
            (self.directory / "out/summary.json").unlink()

            process = self.start_spray("run", *OPTIONS, "--resume")

            self.assertEqual(process.wait_for_exit(), 0, process.log)
            self.assertIn("from time 0", process.log)
            self.assertEqual(self.read_summary("out")["digest"], expected_digest)
            self.assertIn("finished already", self.run_spray("run", *OPTIONS, "--resume"))
