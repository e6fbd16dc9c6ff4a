"""What another user, or a peer without the secret, can do to a coordinator or a worker."""

import os
import resource
import shutil
import socket
import struct
import subprocess
import unittest
from hashlib import blake2b

from cli_testing import PROGRAM, run_program
from cluster_testing import WAIT_TIMEOUT_SECONDS, ClusterTestCase

OTHER_USER_ID = 65534
GREETING_SIZE = 56
PROOF_SIZE = 32


@unittest.skipUnless(os.geteuid() == 0, "needs root")
class OtherUserTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.directory.chmod(0o777)
        self.program = shutil.copy(PROGRAM, self.directory)

    def run_as_other_user(self, secret: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        launcher = ["setpriv", f"--reuid={OTHER_USER_ID}", "env", f"SPRAY_TOKEN={secret}"]
        return run_program([*launcher, self.program, *arguments], self.directory)

    def start_server(self, secret: str) -> None:
        server = self.start_spray(
            "serve", "job.toml", f"--listen={self.address}", "--threads=1", secret=secret
        )
        server.wait_for_log(r"epoch \d+ starts")

    def exchange_proofs(self, user_id: int) -> bytes:
        """Proves the empty secret without checking the server's user; returns the server's proof."""
        os.seteuid(user_id)
        try:
            connection = self.enterContext(socket.socket())
        finally:
            os.seteuid(0)
        connection.settimeout(WAIT_TIMEOUT_SECONDS)
        connection.connect(("127.0.0.1", self.port))
        stream = self.enterContext(connection.makefile("rb"))
        greeting = stream.read(GREETING_SIZE)
        secret_hash = blake2b(digest_size=PROOF_SIZE, key=bytes(PROOF_SIZE)).digest()
        transcript = struct.pack("c?", b"p", True) + 2 * greeting
        proof = blake2b(transcript, digest_size=PROOF_SIZE, key=secret_hash).digest()
        connection.sendall(greeting + proof)
        return stream.read(PROOF_SIZE)

    def test_commands_of_another_user_are_refused_without_a_secret(self) -> None:
        self.start_server(secret="")
        for arguments in (
            ("inject", self.address, "target=plane", "plane=1", "kind=down"),
            ("worker", f"--join={self.address}", "--state-dir=other"),
        ):
            result = self.run_as_other_user("", *arguments)

            self.assertNotEqual(result.returncode, 0)
            self.assertIn("belongs to user 0 and this process to user 65534", result.stderr)

    def test_the_server_itself_checks_the_user(self) -> None:
        self.start_server(secret="")

        self.assertTrue(any(self.exchange_proofs(0)))
        self.assertEqual(self.exchange_proofs(OTHER_USER_ID), b"")

    def test_users_can_share_a_secret(self) -> None:
        self.start_server(secret="shared")

        result = self.run_as_other_user("shared", "status", self.address)

        self.assertEqual(result.returncode, 0, result.stderr)


class IdleConnectionTest(ClusterTestCase):
    def test_idle_connections_leave_descriptors_for_workers_and_files(self) -> None:
        descriptor_limit = 128
        coordinator = self.start_coordinator(2)
        limits = (descriptor_limit, descriptor_limit)
        resource.prlimit(coordinator.process.pid, resource.RLIMIT_NOFILE, limits)

        for _ in range(2 * descriptor_limit):
            connection = socket.create_connection(("127.0.0.1", self.port), WAIT_TIMEOUT_SECONDS)
            self.assertTrue(self.enterContext(connection).recv(GREETING_SIZE))
            descriptor_count = len(os.listdir(f"/proc/{coordinator.process.pid}/fd"))
            self.assertLess(descriptor_count, descriptor_limit / 2)

        self.start_workers(2)
        self.assert_undisturbed_results(coordinator, 0)
