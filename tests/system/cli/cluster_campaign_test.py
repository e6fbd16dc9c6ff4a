"""Every kind of failure under every routing, in a random order, on machines that are namespaces.

Unlike workers on one machine, these have speeds of their own, so leaves also move between them.
CAMPAIGN_SEED and CAMPAIGN_WORKERS select another campaign; journal/cluster-recovery.md has results.
"""

import contextlib
import os
import random
import shutil
import signal
import unittest

from cluster_failures import COORDINATOR, FAILURE_NAMES, Failure, MachineCluster, RunFinished
from cluster_testing import ClusterTestCase
from machine_network import MachineNetwork, can_create_namespaces

SEED = int(os.environ.get("CAMPAIGN_SEED", 1))
WORKER_COUNT = int(os.environ.get("CAMPAIGN_WORKERS", 14))
WORKER_TIMEOUT_SECONDS = 0.6 + WORKER_COUNT / 50
MAX_RUN_COUNT = 2 * len(FAILURE_NAMES)

SCENARIO = """
seed = {seed}

[fabric]
hosts = {leaf_count}
nics_per_host = 2
nics_per_leaf = 2
planes = 3

[transport]
path_label = "{path_label}"

[job]
steps = {step_count}
step_period = "100us"
payload = "{payload}"

[[traffic]]
pattern = "all-to-all"
group_size = 5
placement = "random"
size = ["1KiB", "32KiB"]

[[fault]]
target = "spine"
kind = "corrupt"
probability = 0.02

[[fault]]
target = "fabric-link"
kind = "flap"
period = "700us"
down_time = "100us"
count = 3
"""


@unittest.skipUnless(can_create_namespaces(), "needs root, namespaces, ip and nft")
class SlowCampaignTest(ClusterTestCase):
    def check_every_failure(self, routing: str) -> None:
        """A run can finish before the last failure, so further runs take the remaining ones."""
        self.generator = random.Random(f"{SEED} {routing}")
        self.network = MachineNetwork(WORKER_COUNT + 1, self.enterContext(contextlib.ExitStack()))
        failure_names = self.generator.sample(FAILURE_NAMES, len(FAILURE_NAMES))
        for _ in range(MAX_RUN_COUNT):
            if failure_names:
                self.check_run(routing, failure_names)
        self.assertEqual(failure_names, [])

    def start_run(self, routing: str) -> MachineCluster:
        self.write_file(
            "job.toml",
            SCENARIO.format(
                seed=self.generator.randrange(1 << 30),
                leaf_count=round(WORKER_COUNT * self.generator.uniform(0.8, 2.0)),
                path_label=self.generator.choice(("source-route", "entropy")),
                step_count=5000 // WORKER_COUNT,
                payload=self.generator.choice(("synthetic", "bytes")),
            ),
        )
        options = [f"--routing={routing}", "--checkpoint-interval=200ms"]
        options += [f"--worker-timeout={WORKER_TIMEOUT_SECONDS:.2f}s"]
        options += ["--use-all-workers"] if self.generator.random() < 0.5 else []
        cluster = MachineCluster(self.network, self.directory, WORKER_COUNT, options)
        self.addCleanup(cluster.kill_processes)
        for machine in (COORDINATOR, *cluster.workers):
            cluster.start_process(machine)
        return cluster

    def check_run(self, routing: str, failure_names: list[str]) -> None:
        """Removes the failures that this run has survived from `failure_names`."""
        cluster = self.start_run(routing)
        with contextlib.suppress(RunFinished):
            while failure_names:
                try:
                    failure = Failure(cluster, self.generator, WORKER_TIMEOUT_SECONDS)
                    print(f"{failure_names[-1]} at log line {len(cluster.get_log().splitlines())}")
                    getattr(failure, failure_names[-1])()
                except TimeoutError:
                    self.fail(f"the run hangs:\n{cluster.get_log()}")
                finally:
                    self.network.set_filter_rules()
                failure_names.pop()
                for machine in cluster.workers:
                    cluster.processes[machine].send_signal(signal.SIGCONT)
                cluster.restart_exited_processes()
        for machine in cluster.workers:
            cluster.processes[machine].send_signal(signal.SIGCONT)
        self.assert_undisturbed_results(cluster.processes[COORDINATOR], 0)
        cluster.kill_processes()
        print(cluster.get_log())
        # No failure here damages both copies of an image.
        self.assertNotIn("found no intact image", cluster.get_log())
        shutil.rmtree(self.directory / "out")

    def test_direct_routing(self) -> None:
        self.check_every_failure("direct")

    def test_grid_routing(self) -> None:
        self.check_every_failure("grid")

    def test_cube_routing(self) -> None:
        self.check_every_failure("cube")

    def test_dragonfly_routing(self) -> None:
        self.check_every_failure("dragonfly")
