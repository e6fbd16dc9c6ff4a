"""Two live coordinators of one run, on the two sides of a lasting partition."""

import signal
import unittest

from cluster_takeover_test import CHECKPOINT, SHORT_TIMEOUT, TakeoverTestCase
from cluster_testing import TcpProxy


class KnownIssuePartitionSlowTest(TakeoverTestCase):
    @unittest.expectedFailure
    def test_a_minority_does_not_finish_without_a_confirmed_fault(self) -> None:
        host, port = self.addresses[0].split(":")
        proxy = TcpProxy((host, 0), (host, int(port)))
        self.addCleanup(proxy.close_proxy)
        self.start_worker(0, join=self.addresses[0])
        for index in 1, 2:
            self.start_worker(index, join=f"{host}:{proxy.port},{self.addresses[1]}")
        old = self.start_machine(0, 3, SHORT_TIMEOUT, "--join-timeout=5s")
        old.wait_for_log(CHECKPOINT)
        old.send_signal(signal.SIGSTOP)  # It must not finish before the injection.
        proxy.drops_requests = proxy.drops_replies = True
        self.start_machine(1, 3, SHORT_TIMEOUT).wait_for_log("epoch 1 starts")
        # An expected failure would hide a refused injection. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(len(self.confirmed_starts), 1))
        self.inject_fault(1)

        old.send_signal(signal.SIGCONT)

        if old.wait_for_exit() == 0:
            self.assert_confirmed_faults(0)
