"""Real programs between two network namespaces, with four planes of MTU 1500."""

import os
import re
import shutil
import signal
import subprocess
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from host_pair import can_create_namespaces, create_host_pair

BUILD_DIRECTORY = Path(os.environ["SPRAY_BUILD_DIRECTORY"])
PROGRAM = str(BUILD_DIRECTORY / "bin" / "spray")
TIMEOUT = 120
RESET_RULE = "tcp dport 7500-7507 reject with tcp reset"
SYN_COUNTER = "tcp flags & (syn | ack) == syn counter"


@unittest.skipUnless(can_create_namespaces(), "needs root, namespaces, ethtool, ip and nft")
class NamespaceTestCase(unittest.TestCase):
    has_offload = False

    def setUp(self) -> None:
        hosts = create_host_pair(4, has_offload=self.has_offload)
        self.client, self.server = self.enterContext(hosts)

    def wait_until(self, is_done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT
        while not is_done():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def wait_for_exit(self, process: subprocess.Popen[str], expected_status: int = 0) -> str:
        output = process.communicate(timeout=TIMEOUT)[0]
        self.assertEqual(process.returncode, expected_status, output)
        return output

    def start_perf_server(self, port: int = 7471) -> subprocess.Popen[str]:
        address = f"{self.server.get_address()}:{port}"
        return self.server.start_program(
            PROGRAM, "perf", "--listen", address, variables={"SPRAY_PORT": "7500"}
        )

    def start_perf_client(
        self, *options: str, port: int = 7471, timeout_ms: int = 30_000
    ) -> subprocess.Popen[str]:
        address = f"{self.server.get_address()}:{port}"
        return self.client.start_program(
            *(PROGRAM, "perf", "--connect", address, *options),
            variables={"SPRAY_TIMEOUT_MS": str(timeout_ms)},
        )

    def get_received_packet_count(self, plane: int) -> int:
        return int(self.server.run_tool(f"cat /sys/class/net/plane{plane}/statistics/rx_packets"))

    def wait_for_traffic(self, plane: int) -> None:
        self.wait_until(lambda: self.get_received_packet_count(plane) > 200)

    def admit_one_refusal(self, add_rule: Callable[[str], object]) -> None:
        """A host's endpoints share about one ICMP error a second."""
        is_port_check = "@th,416,8 8"  # After the ICMP, IP and UDP headers and the envelope.
        add_rule(f"ip protocol icmp {is_port_check} limit rate 1/day burst 1 packets accept")
        add_rule("ip protocol icmp drop")

    def block_liveness_watch(self) -> None:
        """The client's watch then has no answer, and expires after 3 s."""
        self.client.run_tool("sysctl net.ipv4.tcp_syn_retries=1")
        self.server.add_filter_rule("tcp dport 7500-7507 drop")

    def has_unanswered_connection(self) -> bool:
        return self.client.run_tool("ss --tcp --no-header state syn-sent") != ""

    def impair_planes(self) -> None:
        """Plane 1 loses 2% and plane 2 everything, in both directions and with no link signal."""
        for host in (self.client, self.server):
            host.drop_packets(1, 2)
            host.drop_packets(2, 100)


class PlaneFaultTest(NamespaceTestCase):
    def check_transfer(self, inject_fault: Callable[[], object]) -> None:
        server_process = self.start_perf_server()
        sizes = ("--size=1MiB", "--size=100", "--size=70001")
        client_process = self.start_perf_client(*sizes, "--duration=500ms", "--verify")
        self.wait_for_traffic(2)
        # The pause makes the faults begin during the transfer, however quick that is.
        client_process.send_signal(signal.SIGSTOP)
        inject_fault()
        client_process.send_signal(signal.SIGCONT)
        output = self.wait_for_exit(client_process)
        self.wait_for_exit(server_process)
        self.assertIn("The receiver verified every byte.", output)
        self.assertNotIn(" 0 retransmitted", output)

    def test_loss_on_one_plane_and_silent_cut_of_another(self) -> None:
        self.check_transfer(self.impair_planes)

    def test_link_down(self) -> None:
        self.check_transfer(lambda: self.client.run_tool("ip link set plane3 down"))


class PathMtuTest(NamespaceTestCase):
    has_offload = True

    def set_route_mtu(self, mtu: int) -> None:
        for plane in range(4):
            route = f"{self.server.get_address(plane)} dev plane{plane} mtu {mtu}"
            self.client.run_tool(f"ip route replace {route}")

    def wait_for_datagrams(self, name: str, condition: str) -> None:
        self.server.add_filter_rule(f"udp dport 7500 {condition} counter comment {name}")
        pattern = re.compile(rf'packets [1-9]\d* bytes \d+ comment "{name}"')
        self.wait_until(lambda: bool(pattern.search(self.server.run_tool("nft list ruleset"))))

    def test_narrow_route_is_named_and_gets_no_ip_fragments(self) -> None:
        self.set_route_mtu(1280)
        server_process = self.start_perf_server()
        client_process = self.start_perf_client("--size=1000001", "--iterations=20", "--verify")

        output = self.wait_for_exit(client_process)

        self.wait_for_exit(server_process)
        self.assertEqual(output.count("has an MTU of 1280"), 1)
        self.assertRegex(self.client.run_tool("nstat -asz IpFragCreates"), r"IpFragCreates +0 ")

    def test_offload_returns_after_a_dip(self) -> None:
        self.start_perf_server()
        self.start_perf_client("--size=1MiB", "--duration=100s")
        self.wait_for_traffic(0)
        kind = "@th,192,8"  # The byte after the UDP header and the envelope.
        self.set_route_mtu(1280)
        self.wait_for_datagrams("fragments", f"{kind} 1")
        self.set_route_mtu(1500)
        self.wait_for_datagrams("offloaded", f"{kind} 0 meta length > 10000")


class SlowOutageTest(NamespaceTestCase):
    def test_outage_below_the_timeout_that_removes_the_neighbor_entries(self) -> None:
        server_process = self.start_perf_server()
        options = ("--size=1MiB", "--duration=1s", "--verify")
        client_process = self.start_perf_client(*options, timeout_ms=5000)
        self.wait_for_traffic(0)
        client_process.send_signal(signal.SIGSTOP)
        self.server.run_tool("nft add table netdev outage")
        for plane in range(4):
            hook = f"type filter hook ingress device plane{plane} priority 0 ; policy drop ;"
            self.server.run_tool(f"nft add chain netdev outage plane{plane} {{ {hook} }}")
        self.client.run_tool("ip neighbor flush all")
        client_process.send_signal(signal.SIGCONT)
        time.sleep(4.5)
        self.server.run_tool("nft delete table netdev outage")

        self.assertIn("The receiver verified every byte.", self.wait_for_exit(client_process))
        self.wait_for_exit(server_process)


class ReceiverKillTest(NamespaceTestCase):
    def start_transfer_and_kill_receiver(self) -> subprocess.Popen[str]:
        server_process = self.start_perf_server()
        client_process = self.start_perf_client("--size=1MiB", "--duration=100s", timeout_ms=2000)
        self.wait_for_traffic(0)
        server_process.kill()
        server_process.wait(TIMEOUT)
        return client_process

    def check_failure(self, client_process: subprocess.Popen[str]) -> None:
        self.assertIn("failed: timeout", self.wait_for_exit(client_process, expected_status=1))

    def test_kill(self) -> None:
        self.check_failure(self.start_transfer_and_kill_receiver())

    def test_kill_and_restart_on_same_udp_ports(self) -> None:
        old_client_process = self.start_transfer_and_kill_receiver()
        server_process = self.start_perf_server(port=7472)
        client_process = self.start_perf_client("--size=1MiB", "--verify", port=7472)
        self.check_failure(old_client_process)
        self.wait_for_exit(client_process)
        self.wait_for_exit(server_process)


class RejectedPortTestCase(NamespaceTestCase):
    def pause_peer(
        self, *rules: str, timeout_ms: int
    ) -> tuple[subprocess.Popen[str], subprocess.Popen[str]]:
        """Plane 0 has carried all data. A firewall rejects its port, and adds `rules`, during a pause.

        Returns the client and the stopped server.
        """
        self.server.run_tool("sysctl net.ipv4.icmp_ratelimit=0")
        self.server.add_filter_rule("udp dport 7501-7507 drop")
        server_process = self.start_perf_server()
        options = ("--size=4KiB", "--depth=1", "--duration=1000s")
        client_process = self.start_perf_client(*options, timeout_ms=timeout_ms)
        self.wait_until(lambda: self.get_received_packet_count(0) > 500)
        self.wait_until(lambda: not self.has_unanswered_connection())
        server_process.send_signal(signal.SIGSTOP)
        self.server.run_tool("nft flush table ip faults")
        for rule in *rules, "udp dport 7500 reject":
            self.server.add_filter_rule(rule)
        return client_process, server_process

    def check_paused_peer(self, *rules: str) -> None:
        client_process, _ = self.pause_peer(*rules, timeout_ms=15_000)
        time.sleep(6)  # A fifth of the timeout, and more.

        if client_process.poll() is not None:
            self.fail(client_process.communicate()[0])


class SlowRejectedPortTest(RejectedPortTestCase):
    def test_one_rejected_port_does_not_fail_a_paused_peer(self) -> None:
        self.check_paused_peer()

    def test_nor_does_a_rejected_liveness_port(self) -> None:
        self.check_paused_peer("tcp dport 7500-7507 reject")

    def test_accepted_liveness_probe_does_not_fail_a_paused_peer(self) -> None:
        self.block_liveness_watch()  # An open one would replace the probe.
        self.check_paused_peer(f"tcp dport 7500-7507 {SYN_COUNTER}")
        self.wait_until(lambda: "packets 0 " not in self.server.run_tool("nft list ruleset"))

    def test_an_unanswered_liveness_probe_is_closed(self) -> None:
        self.block_liveness_watch()  # An open one would replace the probe.
        client_process, server_process = self.pause_peer(
            "tcp dport 7500-7507 drop", timeout_ms=900_000
        )
        self.client.run_tool("sysctl net.ipv4.tcp_syn_retries=20")  # The kernel does not end it.
        self.wait_until(self.has_unanswered_connection)

        # No further silence follows, in which a check would replace the probe.
        self.server.run_tool("nft insert rule ip faults input udp dport 7500 accept")
        server_process.send_signal(signal.SIGCONT)

        self.wait_until(lambda: not self.has_unanswered_connection())
        self.assertIsNone(client_process.poll())


class SlowResettingFirewallTest(RejectedPortTestCase):
    def test_a_firewall_that_also_resets_tcp_fails_no_paused_peer(self) -> None:
        self.check_paused_peer(RESET_RULE)

    def test_nor_does_one_that_has_always_done_so(self) -> None:
        self.server.add_filter_rule(RESET_RULE)
        self.check_paused_peer(RESET_RULE)


class SlowKnownIssueRejectedPortTest(RejectedPortTestCase):
    def setUp(self) -> None:
        """The other ports drop their datagrams, as a paused peer's would leave them unanswered."""
        super().setUp()
        self.server.run_tool("sysctl net.ipv4.icmp_ratelimit=0")
        for rule in RESET_RULE, "udp dport 7500 reject", "udp dport 7501-7507 drop":
            self.server.add_filter_rule(rule)
        self.client.add_filter_rule("ip protocol udp drop")
        self.start_perf_server()
        self.client_process = self.start_perf_client("--size=4KiB", timeout_ms=15_000)
        counter = "nstat --ignore --noupdate IcmpInDestUnreachs"
        self.wait_until(lambda: "Unreachs" in self.client.run_tool(counter))

    @unittest.expectedFailure
    def test_peer_that_has_sent_nothing_does_not_fail_before_the_timeout(self) -> None:
        with self.assertRaises(subprocess.TimeoutExpired):
            self.client_process.wait(10)


class SlowKnownIssueMissedResetTest(NamespaceTestCase):
    def setUp(self) -> None:
        super().setUp()
        server_process = self.start_perf_server()
        self.client_process = self.start_perf_client(
            "--size=1MiB", "--duration=100s", timeout_ms=900_000
        )
        self.wait_until(lambda: self.get_received_packet_count(0) > 2000)
        self.wait_until(lambda: not self.has_unanswered_connection())
        self.client.add_filter_rule("drop")
        server_process.kill()
        server_process.wait(TIMEOUT)
        self.admit_one_refusal(self.client.add_filter_rule)
        self.client.run_tool("nft delete rule ip faults input handle 2")

    @unittest.expectedFailure
    def test_one_refusal_is_enough_after_a_kill_during_an_outage(self) -> None:
        self.assertEqual(self.client_process.wait(9), 1)


class DownInterfaceTest(NamespaceTestCase):
    def test_another_interface_replaces_one_that_has_lost_its_address(self) -> None:
        self.client.run_tool("ip link set plane3 down")
        self.client.run_tool("ip address flush dev plane3")
        server_process = self.start_perf_server()
        client_process = self.client.start_program(
            *(PROGRAM, "perf", "--connect", f"{self.server.get_address()}:7471"),
            *("--size=1MiB", "--duration=100ms", "--verify"),
            variables={"SPRAY_ADDRESSES": "plane0,plane1,plane2,plane3"},
        )

        self.assertIn("interface plane3 is down", self.wait_for_exit(client_process))
        self.wait_for_exit(server_process)


class SlowEndedPeerTest(NamespaceTestCase):
    def test_one_refusal_is_enough_for_a_peer_that_has_acknowledged_nothing(self) -> None:
        self.admit_one_refusal(self.server.add_filter_rule)
        # The server's watch expires after 3 s. Its reset would replace the refusal.
        self.server.run_tool("sysctl net.ipv4.tcp_syn_retries=1")
        self.client.add_filter_rule(f"{SYN_COUNTER} drop")
        self.client.add_filter_rule("udp length > 1000 counter drop")  # The server's reply.
        self.client.add_filter_rule("ip protocol udp drop")
        address = f"{self.server.get_address()}:7471"
        variables = {"SPRAY_TIMEOUT_MS": "900000"}
        server_process = self.server.start_program(
            PROGRAM, "perf", "--listen", address, variables=variables
        )
        client_process = self.client.start_program(
            PROGRAM, "perf", "latency", "--connect", address, "--size=1024", variables=variables
        )
        self.wait_until(lambda: "packets 0 " not in self.client.run_tool("nft list ruleset"))
        self.wait_until(lambda: self.server.run_tool("ss --tcp --no-header state syn-sent") == "")
        client_process.kill()
        self.client.run_tool("nft flush ruleset")

        self.assertIn("failed: timeout", self.wait_for_exit(server_process, expected_status=1))

    def test_one_refusal_is_enough(self) -> None:
        self.admit_one_refusal(self.client.add_filter_rule)
        self.check_killed_server()

    def test_one_refusal_is_enough_without_a_watch(self) -> None:
        self.admit_one_refusal(self.client.add_filter_rule)
        self.block_liveness_watch()
        self.check_killed_server()

    def test_reset_of_the_watch_needs_no_refusal(self) -> None:
        self.client.add_filter_rule("ip protocol icmp drop")
        self.check_killed_server()

    def check_killed_server(self) -> None:
        server_process = self.start_perf_server()
        options = ("--size=1MiB", "--duration=100s")
        client_process = self.start_perf_client(*options, timeout_ms=900_000)
        self.wait_until(lambda: self.get_received_packet_count(0) > 2000)
        self.wait_until(lambda: not self.has_unanswered_connection())
        self.server.run_tool("nft flush ruleset")
        server_process.kill()

        self.assertIn("failed: timeout", self.wait_for_exit(client_process, expected_status=1))

    def test_paused_peer_behind_a_rejecting_firewall_does_not_fail(self) -> None:
        """Only plane 7 carries data, and only the other planes carry its acknowledgements."""
        self.server.run_tool("sysctl net.ipv4.icmp_ratelimit=0")
        self.server.add_filter_rule("udp dport 7500-7506 reject")
        self.client.add_filter_rule("udp dport 7607 drop")
        server_process = self.start_perf_server()
        client_process = self.client.start_program(
            *(PROGRAM, "perf", "--connect", f"{self.server.get_address()}:7471"),
            *("--size=4KiB", "--depth=1", "--duration=1000s"),
            variables={"SPRAY_TIMEOUT_MS": "20000", "SPRAY_PORT": "7600"},
        )
        self.wait_until(lambda: self.get_received_packet_count(3) > 150)
        server_process.send_signal(signal.SIGSTOP)
        time.sleep(6)  # A fifth of the timeout, and more.

        self.assertIsNone(client_process.poll())


@unittest.skipUnless(shutil.which("fi_pingpong"), "needs fi_pingpong, from libfabric-bin")
class ServeAddressTest(NamespaceTestCase):
    def test_a_wildcard_address_is_announced_as_the_host_name(self) -> None:
        scenario = Path(__file__).resolve().parents[3] / "scenarios/serve.toml"
        process = self.server.start_program(
            *(PROGRAM, "serve", str(scenario), "--listen=0.0.0.0:7000", "--workers=1"),
            variables={"SPRAY_TOKEN": "test-secret"},
        )
        assert process.stdout is not None

        line = next(line for line in process.stdout if line.startswith("SPRAY_CLUSTER="))
        # ThreadSanitizer can drop a signal that arrives before the program's first wait.
        self.wait_for_exit(
            self.server.start_program(
                PROGRAM, "status", "127.0.0.1:7000", variables={"SPRAY_TOKEN": "test-secret"}
            )
        )
        process.terminate()

        self.assertEqual(line, f"SPRAY_CLUSTER={os.uname().nodename}:7000\n")
        self.wait_for_exit(process)


class SlowLibfabricClientTest(NamespaceTestCase):
    def test_completions_keep_their_meaning_and_order_with_loss(self) -> None:
        self.client.run_tool("ethtool -K lo tx-udp-segmentation off")
        self.client.add_filter_rule("iifname lo numgen random mod 100 < 2 counter drop")
        process = self.client.start_program(
            str(BUILD_DIRECTORY / "bin" / "provider_test"),
            "--gtest_filter=ProviderCompletionTest.*:*LosesNoMessage*",
        )
        self.assertIn("PASSED  ] 8 tests", self.wait_for_exit(process))
        self.assertNotIn("packets 0 ", self.client.run_tool("nft list table ip faults"))

    def test_long_names_of_three_ipv6_addresses(self) -> None:
        addresses = ["fd00:" + ":".join([str(number) * 4] * 7) for number in (1, 2, 3)]
        for address in addresses:
            self.client.run_tool(f"ip address add {address} dev lo nodad")
        process = self.client.start_program(
            str(BUILD_DIRECTORY / "bin" / "provider_test"),
            "--gtest_filter=*FindsServerByNodeAndService:*DeliversSmallAndLarge*",
            variables={"SPRAY_ADDRESSES": ",".join(addresses)},
        )
        self.assertIn("PASSED  ] 2 tests", self.wait_for_exit(process))

    def test_pingpong_checks_data_over_impaired_planes(self) -> None:
        self.impair_planes()
        command = "fi_pingpong -p spray -e rdm -c".split()
        variables = {"FI_PROVIDER_PATH": str(BUILD_DIRECTORY / "lib")}
        server_process = self.server.start_program(*command, variables=variables)
        self.wait_until(lambda: self.server.is_listening(47592))
        client_process = self.client.start_program(
            *command, self.server.get_address(), variables=variables
        )
        self.assertRegex(self.wait_for_exit(client_process), r"\n1m +10 +=10 ")
        self.wait_for_exit(server_process)


class UdpBottleneckTestCase(NamespaceTestCase):
    """In each step of the incast, 128 senders need less than a second of the bottleneck."""

    incast_arguments: tuple[str, str]  # The sender count, and the total MiB of a step.

    def setUp(self) -> None:
        super().setUp()
        self.client.run_tool("ip link set lo mtu 1500")
        self.client.run_tool("tc qdisc add dev lo root tbf rate 10mbit burst 32k limit 256k")
        process = self.client.start_program(
            *(str(BUILD_DIRECTORY / "bin" / "udp_incast"), "spray", *self.incast_arguments),
            variables={"SPRAY_ADDRESSES": "127.0.0.1"},
        )
        self.output = process.communicate(timeout=TIMEOUT)[0]
        self.assertIn(" failures;", self.output)


class SlowUdpBottleneckTest(UdpBottleneckTestCase):
    incast_arguments = ("128", "1")

    def test_incast_through_a_slow_port(self) -> None:
        self.assertIn("; 0 failures;", self.output)


class SlowUdpCollapseTest(UdpBottleneckTestCase):
    """The senders' queries and probes alone could fill the port."""

    incast_arguments = ("384", "3")

    def test_incast_through_a_slow_port(self) -> None:
        self.assertIn("; 0 failures;", self.output)


class SlowUdpStarvationTest(UdpBottleneckTestCase):
    """Most senders' first packets are all dropped, so the receiver sees only their queries."""

    incast_arguments = ("768", "6")

    def test_incast_through_a_slow_port(self) -> None:
        self.assertIn("; 0 failures;", self.output)
