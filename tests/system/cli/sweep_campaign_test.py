"""The failures of cluster_campaign_test.py, in a sweep whose runs exchange machines.

CAMPAIGN_SEED and CAMPAIGN_WORKERS select another campaign; journal/sweep-scheduling.md has results.
"""

import contextlib
import os
import random
import re
import shutil
import signal
import unittest
from pathlib import Path

from cluster_campaign_test import SCENARIO, SEED, WORKER_TIMEOUT_SECONDS
from cluster_failures import COORDINATOR, FAILURE_NAMES, Failure, MachineCluster, RunFinished
from machine_network import MachineNetwork, can_create_namespaces
from sweep_testing import SweepTestCase

WORKER_COUNT = int(os.environ.get("CAMPAIGN_WORKERS", 8))


class SweepCluster(MachineCluster):
    command = "sweep"

    def list_run_directories(self) -> list[Path]:
        return [path.parents[1] for path in self.directory.glob("out/run-*/.cluster/contact")]


@unittest.skipUnless(can_create_namespaces(), "needs root, namespaces, ip and nft")
class SlowSweepCampaignTest(SweepTestCase):
    sweep_options = (f"--seeds=1-{WORKER_COUNT // 2}", "--set=job.payload=synthetic,bytes")

    def start_cluster(self) -> SweepCluster:
        scenario = SCENARIO.format(
            seed=1, leaf_count=10, path_label="source-route", step_count=150, payload="synthetic"
        )
        self.write_file("job.toml", scenario)
        options = [*self.sweep_options, "--group-size=4", "--checkpoint-interval=100ms"]
        options += [f"--worker-timeout={WORKER_TIMEOUT_SECONDS:.2f}s"]
        options += ["--use-all-workers"] if self.generator.random() < 0.5 else []
        cluster = SweepCluster(self.network, self.directory, WORKER_COUNT, options)
        self.addCleanup(cluster.kill_processes)
        for machine in (COORDINATOR, *cluster.workers):
            cluster.start_process(machine)
        return cluster

    def apply_failure(self, cluster: SweepCluster, name: str) -> None:
        try:
            failure = Failure(cluster, self.generator, WORKER_TIMEOUT_SECONDS)
            print(f"{name} at log line {len(cluster.get_log().splitlines())}")
            getattr(failure, name)()
        except TimeoutError:
            self.fail(f"the sweep hangs:\n{cluster.get_log()}")
        finally:
            self.network.set_filter_rules()
            for machine in cluster.workers:
                cluster.processes[machine].send_signal(signal.SIGCONT)

    def check_sweep(self, failure_names: list[str]) -> None:
        """Removes the failures that this sweep has survived from `failure_names`."""
        cluster = self.start_cluster()
        first_summaries: dict[Path, str] = {}
        with contextlib.suppress(RunFinished):
            while failure_names:
                self.apply_failure(cluster, failure_names[-1])
                failure_names.pop()
                first_summaries = self.read_finished_summaries() | first_summaries
                cluster.restart_exited_processes()
        self.assert_undisturbed_sweep(cluster.processes[COORDINATOR])
        cluster.kill_processes()
        print(cluster.get_log())
        self.assertLessEqual(first_summaries.items(), self.read_finished_summaries().items())
        finished_runs = re.findall(r"(run-\d+): finished", cluster.get_log())
        self.assertCountEqual(finished_runs, set(finished_runs))
        shutil.rmtree(self.directory / "out")

    def test_every_failure(self) -> None:
        self.generator = random.Random(SEED)
        self.network = MachineNetwork(WORKER_COUNT + 1, self.enterContext(contextlib.ExitStack()))
        failure_names = self.generator.sample(FAILURE_NAMES, len(FAILURE_NAMES))
        for _ in range(2 * len(FAILURE_NAMES)):
            if failure_names:
                self.check_sweep(failure_names)
        self.assertEqual(failure_names, [])
