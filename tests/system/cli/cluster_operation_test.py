"""spray status, spray inject, authentication and the cluster options."""

import re
import random
import signal
import socket

from cli_testing import PROGRAM, SMALL_FABRIC, SMALL_SCENARIO
from cluster_testing import ENDLESS_OPTIONS, RESUMED_EPOCH, SECRET, ClusterTestCase, SprayProcess


class StatusTest(ClusterTestCase):
    def test_status_shows_progress_and_each_worker(self) -> None:
        coordinator = self.start_coordinator(2)
        self.assertIn("state: waiting for workers", self.query_status())
        self.start_workers(2)
        coordinator.wait_for_log("checkpoint 1 at")
        status = self.run_spray("status", "out", "--token-file=token")
        self.assertRegex(status, r"state: running(.|\n)*last checkpoint: \d+ at")
        self.assertRegex(status, r"simulated time: [1-9].*\nrate: ")
        self.assertRegex(status, r"compute .* wait.*\n( +\d owner +2 +[\d.]+%.*\n){2}")
        self.assertEqual(coordinator.wait_for_exit(), 0)
        self.assertIn("state: finished", self.run_spray("status", "out"))


class LocalWorkersTest(ClusterTestCase):
    def run_workers(self, *launcher: str) -> float:
        """Compares the files with one process's, and returns the first owner's sent_MiB."""
        command = [*launcher, PROGRAM, "run", "job.toml", "--output=out", "--overwrite"]
        coordinator = SprayProcess([*command, "--workers=2", "--threads=2"], self.directory, "")
        self.addCleanup(coordinator.kill_process)
        self.assert_undisturbed_results(coordinator, 0)
        return float(re.findall(r"0 owner .*s +([\d.]+)", self.run_spray("status", "out"))[0])

    def test_packets_go_through_shared_memory_unless_a_limit_counts_it(self) -> None:
        traffic = 'traffic = [{pattern = "all-to-all", size = "512KiB"}]'
        self.write_file("job.toml", f"fabric = {{hosts = 16, nics_per_leaf = 64}}\n{traffic}")
        self.assertLess(4 * self.run_workers(), self.run_workers("prlimit", f"--fsize={1 << 40}"))

    def test_the_suspects_of_a_step_with_many_rows_are_those_of_one_process(self) -> None:
        self.write_file(
            "job.toml",
            """fabric.hosts = 48
            job.steps = 2
            traffic = [{pattern = "all-to-all", size = "4KiB"}]
            fault = [{target = "spine", kind = "drop", probability = 0.1, silent = true}]""",
        )
        self.run_workers()
        self.assertIn("spine", self.read_file("out/suspects.csv").split("\n", 1)[1])


class SlowInjectTest(ClusterTestCase):
    def test_injected_faults_survive_a_rollback_and_a_resume(self) -> None:
        coordinator = self.start_coordinator(3, checkpoint_interval="300ms")
        workers = self.start_workers(3)
        coordinator.wait_for_log("checkpoint 1 at")
        inject = ("inject", self.address, "--token-file=token")
        self.assertIn("injected at", self.run_spray(*inject, "target=plane", "kind=down"))
        workers[0].kill_process()
        coordinator.wait_for_log(RESUMED_EPOCH)
        self.run_spray(*inject, "target=spine", "kind=drop", "probability=0.1", "duration=2s")
        coordinator.kill_process()
        coordinator = self.start_coordinator(2, "--resume")
        self.assert_undisturbed_results(coordinator, 1, scenario="out/scenario.toml")
        self.assertEqual(len(self.read_summary("out")["faults"]), 4)
        self.assertNotEqual(self.read_summary("out")["digest"], self.compute_digest("job.toml"))

    def test_the_reuse_time_of_an_injected_fault_is_reproduced(self) -> None:
        self.write_file("job.toml", SMALL_FABRIC + '[[traffic]]\npattern = "ring"\nsize = "1GiB"\n')
        coordinator = self.start_coordinator(1, checkpoint_interval="10ms")
        self.start_worker(0)
        coordinator.wait_for_log(r"checkpoint \d+ at \d\d")
        fault = ("target=spine", "kind=down", "duration=100us")

        self.run_spray("inject", "out", "--token-file=token", *fault)

        self.assert_undisturbed_results(coordinator, 0, scenario="out/scenario.toml")
        self.assertIsNotNone(self.read_summary("out")["faults"][0]["reuse_ns"])

    def test_inject_refuses_a_bad_fault(self) -> None:
        coordinator = self.start_coordinator(1, *ENDLESS_OPTIONS)
        self.start_worker(0)
        for assignments, expected_text in (
            (["target=plane", "kind=down", "plane=9"], "plane"),
            (["target=host", "kind=crash"], "can be injected"),
        ):
            error = self.run_spray(
                "inject", "out", "--token-file=token", *assignments, expected_status=2
            )
            self.assertIn(expected_text, error)
        self.assert_undisturbed_steps(coordinator, 0)


class AuthenticationTest(ClusterTestCase):
    def test_strangers_do_not_disturb_a_run_and_the_secret_is_never_sent(self) -> None:
        coordinator = self.start_coordinator(2)
        worker_port = self.reserve_port()
        proxy = self.start_proxy(("127.0.0.1", 0), self.port)
        self.start_worker(0, f"--listen=127.0.0.1:{worker_port}")
        self.start_worker(1, join=f"127.0.0.1:{proxy.port}")
        coordinator.wait_for_log("epoch 1 starts")
        stranger = self.start_spray("worker", f"--join={self.address}", "--state-dir=x", secret="x")
        for port in (self.port, worker_port):
            for data in (b"", b"GET / HTTP/1.1\r\n\r\n" * 9, random.Random(1).randbytes(4096)):
                self.enterContext(socket.create_connection(("127.0.0.1", port))).sendall(data)
        stranger.wait_for_log("different secret")
        self.assertEqual(stranger.wait_for_exit(), 2)
        self.assert_undisturbed_results(coordinator, 0)
        self.assertEqual(self.read_summary("out")["run"]["restarts"], 0)
        self.assertGreater(len(proxy.forwarded_bytes), 1000)
        self.assertNotIn(SECRET.encode(), proxy.forwarded_bytes)


class ClusterOptionsTest(ClusterTestCase):
    def test_bad_options_are_refused_before_any_output(self) -> None:
        for options, expected_text in (
            (["--listen=0.0.0.0:0", "--expect-workers=2"], "requires SPRAY_TOKEN"),
            (["--listen=127.0.0.1", "--expect-workers=2"], "not HOST:PORT"),
            (["--listen=127.0.0.1:0"], "requires --expect-workers"),
            (["--expect-workers=2"], "requires --listen"),
            (["--workers=2", "--routing=ring"], "ring"),
            (["--workers=2", "--worker-timeout=5"], "--worker-timeout"),
        ):
            process = self.start_spray("run", "job.toml", "--output=out", *options, secret="")
            self.assertEqual(process.wait_for_exit(), 2, options)
            self.assertIn(expected_text, process.log)
            self.assertFalse((self.directory / "out").exists())

    def test_a_worker_refuses_addresses_that_cannot_work(self) -> None:
        for options, expected_text in (
            (["--join=127.0.0.1:0"], "a port other than 0"),
            ([f"--join={self.address}", "--advertise=127.0.0.1:7001"], "without a port"),
            ([f"--join={self.address}", "--advertise=[::1]"], "without a port or brackets"),
        ):
            self.assertIn(expected_text, self.run_spray("worker", *options, expected_status=2))

    def test_a_coordinator_gives_up_after_its_join_timeout(self) -> None:
        coordinator = self.start_coordinator(2, "--join-timeout=50ms")
        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertIn("--join-timeout of 0.05 s has passed, and no worker", coordinator.log)

    def test_a_worker_gives_up_after_its_join_timeout(self) -> None:
        worker = self.start_worker(0, "--join-timeout=50ms")
        self.assertEqual(worker.wait_for_exit(), 3)
        self.assertIn("--join-timeout", worker.log)

    def test_resume_refuses_a_live_run_and_another_scenario(self) -> None:
        coordinator = self.start_coordinator(1)
        resume = ("run", "job.toml", "--output=out", "--resume")
        self.assertIn("another run is using", self.run_spray(*resume, expected_status=2))
        coordinator.send_signal(signal.SIGTERM)
        self.assertEqual(coordinator.wait_for_exit(), 3)
        self.assertIn("another scenario", self.run_spray(*resume, "--seed=2", expected_status=2))

    def test_resume_after_a_finished_run_keeps_its_results(self) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        for options in ["", "--resume", "--resume --workers=2"]:
            process = self.start_spray("run", "job.toml", "--output=out", *options.split())
            self.assert_undisturbed_results(process, 0)
