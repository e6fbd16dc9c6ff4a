"""torchrun with the back end "spray", between network namespaces, while faults are injected."""

import os
import signal
import unittest
from collections.abc import Callable, Sequence

from mpi_test import BUILD_DIRECTORY, SOURCE_DIRECTORY, MpiTestCase, Program
from torch_job import start_ranks

TORCH_PYTHON = os.environ["SPRAY_TORCH_PYTHON"]


class TorchTestCase(MpiTestCase):
    def start_script(self, path: str, *arguments: str, options: Sequence[str] = ()) -> list[Program]:
        """`options` are those of torchrun."""
        command = [*options, str(SOURCE_DIRECTORY / path), *arguments]
        ranks = start_ranks(self.hosts, TORCH_PYTHON, BUILD_DIRECTORY, command, self.variables)
        return [self.add_program(process) for process in ranks]


class SlowInterfaceTest(TorchTestCase):
    def test_calls_with_the_default_address(self) -> None:
        self.variables.update(SPRAY_ADDRESSES="", GLOO_SOCKET_IFNAME="")
        for rank in self.start_script("tests/system/torch/check_calls.py"):
            self.assertIn("\nOK\n", self.wait_for_success(rank))


class SlowMatchingTest(TorchTestCase):
    def test_overlaps_layouts_mismatches_and_callbacks(self) -> None:
        self.variables["SPRAY_TORCH_THREADS"] = "2"
        for rank in self.start_script("tests/system/torch/check_matching.py"):
            self.assertIn("\nOK (expected failures=2)\n", self.wait_for_success(rank))


class SlowExitTest(TorchTestCase):
    def check_case(self, name: str) -> None:
        del self.variables["SPRAY_TIMEOUT_MS"]
        for rank in self.start_script("tests/system/torch/check_exits.py", name):
            self.assertIn("OK\n", self.wait_for_success(rank))

    def test_exit_handler_may_call_a_collective(self) -> None:
        self.check_case("check_sum")

    def test_outstanding_collective_finishes_at_the_exit(self) -> None:
        self.check_case("leave_collective_outstanding")

    def test_receive_from_any_rank_fails_when_all_have_ended(self) -> None:
        self.check_case("receive_until_all_peers_end")

    def test_daemon_thread_that_receives_does_not_abort_the_exit(self) -> None:
        self.check_case("exit_beside_receiving_daemon")

    def test_callback_may_need_the_lock_of_a_daemon_thread_at_the_exit(self) -> None:
        self.check_case("exit_beside_daemon_with_lock")

    def test_forked_child_does_not_hide_a_destroyed_group(self) -> None:
        self.check_case("destroy_group_beside_forked_child")


class SlowTrainingTest(TorchTestCase):
    def train_model(self, backend: str, inject_fault: Callable[[], None] = lambda: None) -> str:
        """Returns the digest of the weights."""
        ranks = self.start_script("examples/pytorch_ddp.py", f"--backend={backend}", "--steps=200")
        ranks[0].wait_for_line("step 10:")
        inject_fault()
        self.assertIsNone(ranks[0].process.poll())
        digest = ranks[0].wait_for_line("weights: ")
        for rank in ranks:
            self.wait_for_success(rank)
        return digest

    def test_weights_are_those_of_gloo_through_a_plane_failure(self) -> None:
        expected_digest = self.train_model("gloo")
        self.add_udp_loss()
        self.assertEqual(self.train_model("spray", self.fail_udp_plane), expected_digest)
        self.check_every_rule_has_dropped()
        self.start_cluster()
        self.assertEqual(self.train_model("spray", self.fail_simulated_plane), expected_digest)


class SlowFailedRankTest(TorchTestCase):
    """Each rank has its own torchrun, which therefore ends no other."""

    def check_other_ranks_fail(self, fail_last_rank: Callable[[int], None]) -> None:
        *survivors, victim = self.start_script("tests/system/torch/repeat_all_reduce.py")
        fail_last_rank(int(victim.wait_for_line("process ").split()[1]))
        for rank in survivors:
            output = rank.wait_for_exit()
            self.assertIn("spray: ALLREDUCE of Long with SUM has failed: an operation", output)
            self.assertNotIn("wrong sum", output)
            self.assertNotEqual(rank.process.returncode, 0)

    def test_killed_rank_with_the_default_timeout(self) -> None:
        del self.variables["SPRAY_TIMEOUT_MS"]
        self.check_other_ranks_fail(lambda process_id: os.kill(process_id, signal.SIGKILL))

    def test_partitioned_rank(self) -> None:
        self.variables["SPRAY_TIMEOUT_MS"] = "5000"
        self.check_other_ranks_fail(
            lambda _: self.hosts[-1].add_filter_rule("meta l4proto udp drop")
        )


class SlowKilledGroupsTest(TorchTestCase):
    def test_every_group_notices_a_killed_host_within_13_seconds(self) -> None:
        """It needs no refusal: 13 s would bring at most 19 for the 24 groups."""
        self.hosts = self.hosts[:2]
        for host in self.hosts:
            host.plane_count = 1
        self.hosts[0].add_filter_rule("ip protocol icmp drop")
        self.variables = {"SPRAY_PLANES": "2", "SPRAY_TORCH_THREADS": "1"}
        ranks = self.start_script("tests/system/torch/check_exits.py", "kill_peer_of_many_groups")
        self.assertEqual(ranks[0].wait_for_line("waiting groups:"), "waiting groups: 0\n")


class SlowIpv6Test(TorchTestCase):
    def test_first_contact_needs_neither_of_the_first_two_planes(self) -> None:
        """The addresses have little in common, so that a short name would have only two."""
        self.hosts = self.hosts[:1]
        addresses = ["fd00:" + ":".join([str(number) * 4] * 7) for number in (1, 2, 3, 4)]
        host = self.hosts[0]
        for address in addresses:
            host.run_tool(f"ip address add {address} dev lo nodad")
        host.run_tool("nft add table ip6 faults")
        host.run_tool("nft add chain ip6 faults input { type filter hook input priority 0 ; }")
        for address in addresses[:2]:
            host.run_tool(f"nft add rule ip6 faults input ip6 daddr {address} drop")
        self.variables["SPRAY_ADDRESSES"] = ",".join(addresses)
        (ranks,) = self.start_script(
            "tests/system/torch/check_exits.py", "check_sum", options=["--nproc-per-node=2"]
        )
        self.assertEqual(self.wait_for_success(ranks).count("OK"), 2)


class SlowKnownIssueRaisedTimeoutTest(TorchTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.hosts = self.hosts[:2]
        self.variables = {"SPRAY_TORCH_THREADS": "1"}
        ranks = self.start_script("tests/system/torch/check_exits.py", "pause_with_raised_timeout")
        self.result = ranks[0].wait_for_line("barrier:")
        for rank in ranks:
            rank.wait_for_exit()

    @unittest.expectedFailure
    def test_raised_timeout_applies_to_a_paused_rank(self) -> None:
        self.assertEqual(self.result, "barrier: waits\n")
