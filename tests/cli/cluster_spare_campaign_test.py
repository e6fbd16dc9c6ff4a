"""The fault campaign on clusters with spares, so that replays and replicas meet every failure."""

from unittest import mock

import cluster_campaign_test
from cluster_failures import MachineCluster

RECOVERY_OPTIONS = {
    "direct": ["--spares=8", "--recovery=replicas"],
    "grid": ["--spares=5", "--recovery=replicas"],
    "cube": ["--spares=5", "--recovery=replay"],
}


class SlowSpareCampaignTest(cluster_campaign_test.SlowCampaignTest):
    def start_run(self, routing: str) -> MachineCluster:
        with mock.patch.object(cluster_campaign_test, "MachineCluster") as make_cluster:
            make_cluster.side_effect = lambda network, directory, count, options: MachineCluster(
                network, directory, count, [*options, *RECOVERY_OPTIONS[routing]]
            )
            self.clusters.append(super().start_run(routing))
        return self.clusters[-1]

    def check_every_failure(self, routing: str) -> None:
        self.clusters: list[MachineCluster] = []
        super().check_every_failure(routing)
        self.assertIn("without a rollback", "".join(cluster.get_log() for cluster in self.clusters))
