"""Workers that join in other ways than at the start and by the coordinator's IPv4 address."""

import contextlib
import socket
import unittest

from cli_testing import PROGRAM, SMALL_SCENARIO
from cluster_testing import RESUMED_EPOCH, SECRET, ClusterTestCase, SprayProcess
from machine_network import MachineNetwork, can_create_namespaces, get_address

COORDINATOR_OPTIONS = ("run", "job.toml", "--output=out", "--checkpoint-interval=100ms")
ENDLESS_SCENARIO = SMALL_SCENARIO + "\n[job]\nsteps = 1000000\n"
SETBACK = r"link failures|cannot reach|is quarantined"


def has_ipv6() -> bool:
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


class TokenFileTest(ClusterTestCase):
    def test_local_workers_accept_any_token_file(self) -> None:
        self.write_file("job.toml", SMALL_SCENARIO)
        for secret in ("abcdefgh\0ijklmnop", "x" * 200_000):
            self.write_file("token", secret)
            self.run_spray(
                *("run", "job.toml", "--output=out", "--overwrite", "--workers=2", "--threads=1"),
                *(f"--listen={self.address}", "--token-file=token"),
            )

    def test_the_bytes_after_a_zero_byte_are_part_of_the_secret(self) -> None:
        self.write_file("token", "abcdefgh\0ijklmnop")
        self.write_file("other-token", "abcdefgh\0IJKLMNOP")
        self.start_coordinator(1, "--token-file=token")
        worker = self.start_worker(0, "--token-file=other-token")
        self.assertEqual(worker.wait_for_exit(), 2)
        self.assertIn("different secret", worker.log)


@unittest.skipUnless(can_create_namespaces(), "needs root, namespaces, ip and nft")
class SlowAddressTest(ClusterTestCase):
    """The coordinator is on machine 0."""

    def setUp(self) -> None:
        super().setUp()
        self.write_file("job.toml", ENDLESS_SCENARIO)
        self.network = MachineNetwork(2, self.enterContext(contextlib.ExitStack()))

    def start_program(self, machine: int, *command: str) -> SprayProcess:
        launcher = self.network.get_launcher(machine)
        process = SprayProcess([*launcher, *command], self.directory, SECRET)
        self.addCleanup(process.kill_process)
        return process

    def test_leaves_move_from_a_local_worker_to_a_late_joiner(self) -> None:
        options = ("--listen=0.0.0.0:7000", "--workers=1", "--threads=1")
        coordinator = self.start_program(0, PROGRAM, *COORDINATOR_OPTIONS, *options)
        coordinator.wait_for_log("checkpoint 1 at")
        join = f"--join={get_address(0)}:7000"
        self.start_program(1, PROGRAM, "worker", join, "--threads=2", "--state-dir=state")

        coordinator.wait_for_log(RESUMED_EPOCH)
        coordinator.wait_for_log(f"copies: 2|{SETBACK}")

        self.assertNotRegex(coordinator.log, SETBACK)

    def test_a_worker_that_joins_through_loopback_is_reached_from_another_machine(self) -> None:
        options = ("--listen=0.0.0.0:7000", "--expect-workers=2", "--use-all-workers")
        coordinator = self.start_program(0, PROGRAM, *COORDINATOR_OPTIONS, *options)
        for machine, host in enumerate(("localhost", get_address(0))):
            join, state = f"--join={host}:7000", f"--state-dir=state{machine}"
            self.start_program(machine, PROGRAM, "worker", join, state, "--threads=1")

        coordinator.wait_for_log(rf"checkpoint \d+ at|{SETBACK}")

        self.assertIn("copies: 2", coordinator.log)
        self.assertNotRegex(coordinator.log, f"{SETBACK}|is lost")

    @unittest.skipUnless(has_ipv6(), "needs IPv6")
    def test_workers_that_join_by_the_name_of_an_ipv6_address_reach_each_other(self) -> None:
        command = ("ip", "address", "add", "2001:db8::1/128", "dev", "lo", "nodad")
        self.assertEqual(self.start_program(0, *command).wait_for_exit(), 0)
        self.write_file("hosts", "2001:db8::1 head\n")
        options = ("--listen=[::]:7000", "--expect-workers=2", "--use-all-workers")
        coordinator = self.start_program(0, PROGRAM, *COORDINATOR_OPTIONS, *options)
        for index in range(2):
            self.start_program(
                0,  # `ip netns exec` gives each process a mount namespace of its own.
                *("sh", "-c", 'mount --bind hosts /etc/hosts && exec "$@"', "sh", PROGRAM),
                *("worker", "--join=head:7000", "--threads=1", f"--state-dir=state{index}"),
            )

        coordinator.wait_for_log(f"copies: 2|{SETBACK}")

        self.assertNotRegex(coordinator.log, SETBACK)
