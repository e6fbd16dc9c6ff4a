"""Two live coordinators of one run, on the two sides of a lasting partition."""

import signal

from cluster_takeover_test import CHECKPOINT, SHORT_TIMEOUT, TakeoverTestCase
from cluster_testing import TcpProxy


class PartitionSlowTest(TakeoverTestCase):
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
        self.inject_fault(1)

        old.send_signal(signal.SIGCONT)

        self.assertEqual(old.wait_for_exit(), 3)
        self.assertIn("fewer than half of the workers answer", old.log)
        self.assertNotEqual(self.read_summary("machine0/out")["status"], "finished")
