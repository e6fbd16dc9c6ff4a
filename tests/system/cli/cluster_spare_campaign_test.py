"""The fault campaign on a cluster with spares, some of which run live replicas.

By default it applies the failures that cut an owner off. CAMPAIGN_SEED selects every failure under
every routing.
"""

import os
import unittest
from pathlib import Path
from unittest import mock

import cluster_campaign_test
from cluster_failures import MachineCluster
from machine_network import MachineNetwork

IS_FULL = "CAMPAIGN_SEED" in os.environ
DEFAULT_FAILURE_NAMES = ["destroy_machine", "drop_inbound_packets", "cut_owner_from_peers"]
RECOVERY_OPTIONS = {
    "direct": ["--spares=8", "--recovery=replicas"],
    "grid": ["--spares=5", "--recovery=replay"],
    "cube": ["--spares=5", "--recovery=replicas"],
    "dragonfly": ["--spares=2", "--recovery=replay"],
}


class SlowSpareCampaignTest(cluster_campaign_test.SlowCampaignTest):
    def check_every_failure(self, routing: str) -> None:
        if not IS_FULL and routing != "cube":
            raise unittest.SkipTest("needs CAMPAIGN_SEED")
        clusters = []

        def make_cluster(
            network: MachineNetwork, directory: Path, worker_count: int, options: list[str]
        ) -> MachineCluster:
            options = [*options, *RECOVERY_OPTIONS[routing]]
            clusters.append(MachineCluster(network, directory, worker_count, options))
            return clusters[-1]

        self.enterContext(mock.patch("cluster_campaign_test.MachineCluster", make_cluster))
        if not IS_FULL:
            self.enterContext(
                mock.patch("cluster_campaign_test.FAILURE_NAMES", DEFAULT_FAILURE_NAMES)
            )
        super().check_every_failure(routing)
        self.assertIn("without a rollback", "".join(cluster.get_log() for cluster in clusters))
