"""The join timeout of local workers. Its default of 600 s is too long for a test to wait for."""

import re
from pathlib import Path

from cluster_testing import ClusterTestCase


class LocalWorkerTimeoutTest(ClusterTestCase):
    def test_a_local_worker_outlasts_a_suspended_coordinator(self) -> None:
        options = ("--output=out", "--workers=1", "--threads=1", "--set=job.steps=1000000")
        coordinator = self.start_spray("run", "job.toml", *options)
        coordinator.wait_for_log("epoch 1 starts")

        process_id = re.findall(r"pid (\d+)", self.run_spray("status", "out"))[0]

        self.assertIn("--join-timeout\0" "2400h", Path(f"/proc/{process_id}/cmdline").read_text())
