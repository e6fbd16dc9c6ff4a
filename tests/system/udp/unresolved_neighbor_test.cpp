#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstdlib>
#include <deque>

#include "host/udp/batch_sender.hpp"

namespace spray::udp {
namespace {

// One socket in a new network namespace, whose subnet has the prefix GetParam(). Host 1 is local,
// and host 2 has a static neighbor entry. The others stay unresolved for hours, so the kernel
// releases no queued datagram during a test.
class UnresolvedNeighborTest : public ::testing::TestWithParam<std::string> {
 protected:
  static constexpr int kSendBufferSize = 256 << 10;

  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "needs root and network namespaces";
    }
    const std::string command = fmt::format(
        "ip link set lo up && ip link add plane0 type veth peer plane1 && "
        "ip link set plane1 up && ip link set plane0 up && "
        "ip ntable change name {1} dev plane0 retrans 3600000 && "
        "ip address add {0}1/{2} dev plane0 && "
        "ip neighbor add {0}2 lladdr 02:00:00:00:00:02 dev plane0",
        GetParam(), GetParam().ends_with('.') ? "arp_cache" : "ndisc_cache",
        GetParam().ends_with('.') ? "24" : "64 nodad");
    if (std::system(command.c_str()) != 0) {
      GTEST_SKIP() << "needs ip, veth and the address family of " << GetParam();
    }
    open_sockets(GetParam() + "1");
  }

  void open_sockets(const std::string& local_address) {
    spray_options options{};
    options.addresses = local_address.c_str();
    options.plane_count = options.ports_per_plane = 1;
    sockets = std::make_unique<PlaneSockets>(backend::resolve_options(options), 1);
    const int requested_size = kSendBufferSize / 2;  // The kernel doubles it.
    ASSERT_EQ(setsockopt(sockets->get_socket(0, 0), SOL_SOCKET, SO_SNDBUF, &requested_size,
                         sizeof(requested_size)),
              0);
  }

  void TearDown() override { setns(original_namespace.get_value(), CLONE_NEWNET); }

  [[nodiscard]] Peer make_peer(std::uint8_t host_number) const {
    IpAddress address = sockets->get_address().ip_addresses[0];
    address.back() = host_number;
    Peer peer;
    peer.identity = host_number;
    peer.plane_addresses[0] = {address, 7500};
    return peer;
  }

  // Calls `send_packet` for many times the buffer's capacity.
  void check_buffer_limit(const std::function<void(Peer&)>& send_packet) const {
    std::array peers{make_peer(3), make_peer(4), make_peer(5)};
    for (std::size_t index = 0; index < 1000; ++index) {
      send_packet(peers.at(index % peers.size()));
    }
    int queued_size = 0;
    ASSERT_EQ(ioctl(sockets->get_socket(0, 0), SIOCOUTQ, &queued_size), 0);
    EXPECT_GE(queued_size, kSendBufferSize / 2);
    EXPECT_LT(queued_size, kSendBufferSize * 3 / 4);
    EXPECT_TRUE(sockets->admit_burst(make_peer(2), {0, 0}, 0));
    // The first datagram to a new neighbor starts its resolution.
    EXPECT_TRUE(sockets->admit_burst(make_peer(6), {0, 0}, 0));
  }

  // Sends a burst to each of 24 new hosts, and returns the planes whose buffer was full.
  [[nodiscard]] PlaneMask send_first_bursts(std::size_t hosts_per_batch) const {
    PathMtuDiscovery path_mtu(*sockets);
    BatchSender sender(*sockets, path_mtu, 1);
    const std::vector<std::byte> payload(sockets->get_address().mtu);
    transport::Stripe stripe{};
    stripe.header.plane_mask = 1;
    stripe.header.data = {};
    stripe.header.data.write_size = sockets->get_address().mtu;
    stripe.source_address = reinterpret_cast<std::uintptr_t>(payload.data());
    constexpr std::uint32_t kBurstPacketCount = 10;
    std::deque<Peer> peers;
    PlaneMask blocked_planes = 0;
    for (std::uint8_t host_number = 3; host_number < 27; ++host_number) {
      Peer& peer = peers.emplace_back(make_peer(host_number));
      for (std::uint32_t index = 0; index < kBurstPacketCount; ++index) {
        sender.add_data_stripe(stripe, peer, kBurstPacketCount);
      }
      if (peers.size() % hosts_per_batch == 0) {
        blocked_planes |= sender.send_batch({});
      }
    }
    return blocked_planes;
  }

  FileDescriptor original_namespace{open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open"};
  std::unique_ptr<PlaneSockets> sockets;
};

TEST_P(UnresolvedNeighborTest, SingleDatagramsFillOnlyHalfOfTheSendBuffer) {
  check_buffer_limit([&](const Peer& peer) {
    sockets->send_introduction(peer, {0, 0}, /*is_request=*/false);
  });
}

TEST_P(UnresolvedNeighborTest, BatchesFillOnlyHalfOfTheSendBuffer) {
  PathMtuDiscovery path_mtu(*sockets);
  BatchSender sender(*sockets, path_mtu, 1);
  transport::PacketHeader header{};
  header.kind = transport::PacketKind::kProbe;
  header.plane_mask = 1;
  PlaneMask blocked_planes = 0;
  check_buffer_limit([&](Peer& peer) {
    sender.add_control_stripe(header, peer);
    blocked_planes |= sender.send_batch({});
  });
  EXPECT_EQ(blocked_planes, 0);
}

TEST_P(UnresolvedNeighborTest, FirstBurstsToManyHostsDoNotFillTheSendBuffer) {
  EXPECT_EQ(send_first_bursts(/*hosts_per_batch=*/1), 0);
  EXPECT_TRUE(sockets->admit_burst(make_peer(2), {0, 0}, 0));
}

TEST_P(UnresolvedNeighborTest, RecentPeersFillOnlyHalfOfTheSendBuffer) {
  check_buffer_limit([&](Peer& peer) {
    peer.last_packet_time = std::chrono::steady_clock::now();
    sockets->send_introduction(peer, {0, 0}, /*is_request=*/false);
  });
}

TEST_P(UnresolvedNeighborTest, OneBatchToManyHostsDoesNotFillTheSendBuffer) {
  EXPECT_EQ(send_first_bursts(/*hosts_per_batch=*/24), 0);
}

TEST_P(UnresolvedNeighborTest, LimitAppliesToAnAddressOfAnotherInterface) {
  // Without nodad, an IPv6 address is tentative until a kernel thread has run.
  const std::string command = fmt::format("ip address add {}99 dev lo{}", GetParam(),
                                          GetParam().ends_with('.') ? "" : " nodad");
  ASSERT_EQ(std::system(command.c_str()), 0);
  open_sockets(GetParam() + "99");
  check_buffer_limit([&](const Peer& peer) {
    sockets->send_introduction(peer, {0, 0}, /*is_request=*/false);
  });
}

TEST_P(UnresolvedNeighborTest, LimitAppliesBehindAnUnresolvedRouter) {
  const std::string command =
      fmt::format("for host in 3 4 5; do ip route add {0}$host via {0}9 || exit; done", GetParam());
  ASSERT_EQ(std::system(command.c_str()), 0);
  check_buffer_limit([&](const Peer& peer) {
    sockets->send_introduction(peer, {0, 0}, /*is_request=*/false);
  });
}

INSTANTIATE_TEST_SUITE_P(Subnets, UnresolvedNeighborTest, ::testing::Values("10.0.0.", "fd00::"),
                         [](const auto& subnet) { return subnet.index == 0 ? "Ipv4" : "Ipv6"; });

}  // namespace
}  // namespace spray::udp
