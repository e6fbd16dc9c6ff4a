"""Two live coordinators of one run, on the two sides of a lasting partition."""

import signal

from cluster_takeover_test import CHECKPOINT, FAULT, SHORT_TIMEOUT, TakeoverTestCase
from cluster_testing import ENDLESS_OPTIONS, TcpProxy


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
        self.assertIn("too few workers answer", old.log)
        self.assertNotEqual(self.read_summary("machine0/out")["status"], "finished")

    def test_of_two_equal_sides_only_that_of_the_coordinator_continues(self) -> None:
        proxy = self.start_proxy(("127.0.0.1", 0), self.port)
        self.start_worker(0, join=self.addresses[0])
        self.start_worker(1, join=f"127.0.0.1:{proxy.port},{self.addresses[1]}")
        old = self.start_machine(0, 2, SHORT_TIMEOUT)
        old.wait_for_log(CHECKPOINT)
        self.inject_fault(0)
        old.send_signal(signal.SIGSTOP)
        proxy.drops_requests = proxy.drops_replies = True

        new = self.start_machine(1, 2, SHORT_TIMEOUT)

        new.wait_for_log("only 1 of 3 voters .* waiting for a majority")
        client = self.start_spray("inject", self.addresses[1], *FAULT)
        old.send_signal(signal.SIGCONT)
        self.assert_finished_run(0, old)
        new.send_signal(signal.SIGTERM)
        self.assertEqual([new.wait_for_exit(), client.wait_for_exit()], [3, 3])
        self.assertNotRegex(new.log, "epoch 1 starts|injected at")

    def test_behind_a_moved_address_new_workers_do_not_let_a_minority_finish(self) -> None:
        proxy = self.start_proxy(("127.0.0.1", 0), self.port)
        self.start_worker(0, join=self.addresses[0])
        for index in 1, 2:
            self.start_worker(index, join=f"127.0.0.1:{proxy.port}")
        old = self.start_machine(0, 3, SHORT_TIMEOUT, "--join-timeout=5s")
        old.wait_for_log(CHECKPOINT)
        self.inject_fault(0)
        old.send_signal(signal.SIGSTOP)
        proxy.target = ("127.0.0.1", int(self.addresses[1].split(":")[1]))
        self.start_machine(1, 3, SHORT_TIMEOUT).wait_for_log("epoch 1 starts")
        self.inject_fault(1)
        for index in 3, 4:
            self.start_worker(index, join=self.addresses[0])

        old.send_signal(signal.SIGCONT)

        self.assertEqual(old.wait_for_exit(), 3)
        self.assertIn("too few workers answer", old.log)
