"""A worker uses only a state directory that no other user controls, and says so at its start."""

import os
import shutil
import signal
import unittest
from pathlib import Path

from cli_testing import PROGRAM, run_program, wait_until
from cluster_testing import ENDLESS_OPTIONS, SECRET, ClusterTestCase, SprayProcess

OTHER_USER_ID = 65534


class StateDirectoryTestCase(ClusterTestCase):
    def assert_refused_directory(self, name: str, expected_text: str) -> None:
        arguments = ("worker", f"--join={self.address}", f"--state-dir={name}", "--join-timeout=1ms")
        self.assertIn(expected_text, self.run_spray(*arguments, expected_status=2))


class UnusableDirectoryTest(StateDirectoryTestCase):
    def test_a_path_that_is_no_private_directory_is_refused(self) -> None:
        (self.directory / "public").mkdir()
        (self.directory / "public").chmod(0o777)

        self.assert_refused_directory("public", "is writable by every user")
        self.assert_refused_directory("job.toml/state", "cannot use the state directory")


@unittest.skipUnless(os.geteuid() == 0, "needs root")
class OtherUserTest(StateDirectoryTestCase):
    def create_foreign_directory(self, name: str) -> None:
        (self.directory / name).mkdir()
        os.chown(self.directory / name, OTHER_USER_ID, OTHER_USER_ID)

    def test_a_foreign_directory_parent_or_link_is_refused(self) -> None:
        self.create_foreign_directory("foreign")
        (self.directory / "foreign/own").mkdir()
        (self.directory / "own").mkdir()
        (self.directory / "own-link").symlink_to("foreign")
        (self.directory / "foreign-link").symlink_to("own")
        os.lchown(self.directory / "foreign-link", OTHER_USER_ID, OTHER_USER_ID)
        (self.directory / "deep-link").symlink_to("foreign/own")

        self.assert_refused_directory("deep-link", "belongs to another user")
        for name in "foreign", "foreign/own", "own-link", "foreign-link", "foreign-link/state":
            self.assert_refused_directory(name, "belongs to another user")

    def test_a_foreign_record_in_a_sticky_directory_is_not_read(self) -> None:
        worker = self.start_worker(0)
        coordinator = self.start_coordinator(1, *ENDLESS_OPTIONS)
        fault = ("target=plane", "plane=1", "kind=down")
        self.run_spray("inject", self.address, "--token-file=token", *fault)
        coordinator.kill_process()
        worker.kill_process()
        shutil.rmtree(self.directory / "out")
        (self.directory / "state0").chmod(0o1777)
        for path in self.directory.glob("state0/*"):
            os.chown(path, OTHER_USER_ID, OTHER_USER_ID)

        self.start_worker(0)
        self.start_coordinator(1, "--resume", *ENDLESS_OPTIONS).wait_for_log("epoch 1 starts")

        self.assertIn("injected faults: 0", self.query_status())

    def test_a_worker_stores_behind_the_link_that_systemd_creates(self) -> None:
        self.directory.chmod(0o755)
        self.create_foreign_directory("private")
        (self.directory / "state").symlink_to("private")
        command = ["setpriv", f"--reuid={OTHER_USER_ID}", str(shutil.copy(PROGRAM, self.directory))]
        command += ["worker", f"--join={self.address}", "--threads=1", "--state-dir=state"]
        self.addCleanup(SprayProcess(command, self.directory, SECRET).kill_process)

        coordinator = self.start_coordinator(1, *ENDLESS_OPTIONS)

        self.assertEqual(coordinator.wait_for_log(r"checkpoint 1 (at|failed)")[1], "at")

    def test_process_1_of_a_container_exits_on_sigterm(self) -> None:
        launcher = ["unshare", "--pid", "--fork", "--kill-child"]
        if run_program([*launcher, "true"]).returncode != 0:
            self.skipTest("needs PID namespaces")
        command = [*launcher, PROGRAM, "worker", f"--join={self.address}", "--state-dir=state"]
        worker = SprayProcess(command, self.directory, SECRET)
        self.addCleanup(worker.kill_process)
        worker.wait_for_log("trying again")
        process_id = worker.process.pid

        os.kill(int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text()), signal.SIGTERM)

        wait_until(lambda: worker.process.poll() is not None)
        self.assertEqual(worker.wait_for_exit(), 3)
