#include "host/udp/path_mtu.hpp"

#include <gtest/gtest-spi.h>
#include <poll.h>

#include "support/api_host.hpp"
#include "udp/relay.hpp"

namespace spray::udp {
namespace {

constexpr std::uint32_t kMtu = 1392;
constexpr std::uint32_t kWorkingPlane = 7;

// The test takes the role of the peer, and reads only the probes on kWorkingPlane.
class PathMtuDiscoveryTest : public testing::Test {
 protected:
  static backend::Options make_options() {
    spray_options options{};
    options.mtu = kMtu;
    return backend::resolve_options(options);
  }

  Peer& add_peer() {
    EndpointAddress address = sockets_.get_address();
    address.identity = 2;
    address.ports[kWorkingPlane] =
        SocketAddress::get_bound_address(socket_.get_descriptor()).get_port();
    return peers_.get_peer(peers_.add_peer(address));
  }

  Notice receive_probe() {
    pollfd descriptor{socket_.get_descriptor(), POLLIN, 0};
    Notice probe{};
    if (poll(&descriptor, 1, 10'000) != 1 || recv(descriptor.fd, &probe, sizeof(probe), 0) < 0) {
      throw std::runtime_error("no MTU probe arrived within 10 s");
    }
    return probe;
  }

  PlaneSockets sockets_{make_options(), 1};
  PeerTable peers_{sockets_.get_address()};
  PathMtuDiscovery discovery_{sockets_};
  LoopbackSocket socket_;
  Peer& peer_ = add_peer();
};

TEST_F(PathMtuDiscoveryTest, UnansweredRoundMovesToPlaneThatReplies) {
  for (int second = 0; second < 3; ++second) {
    peer_.mtu_probe_series.lossy_planes = 0xff;
    discovery_.record_loss(peer_, kMtu, std::chrono::seconds{second});
  }
  const Notice probe = receive_probe();
  ASSERT_EQ(probe.value, 0);
  discovery_.handle_probe_reply(peer_, kWorkingPlane, probe, std::chrono::seconds{2});

  EXPECT_EQ(receive_probe().value, kMtu);
  EXPECT_EQ(peer_.mtu_probe_series.failed_round_count, 0);
}

// For 10 ms, other traffic leaves a policer only the tokens for unpadded probes.
using KnownIssuePathMtuDiscoveryTest = PathMtuDiscoveryTest;
TEST_F(KnownIssuePathMtuDiscoveryTest, PolicerCausesNoBlackHoleWarning) {
  testing::internal::CaptureStderr();
  peer_.mtu_probe_series.lossy_planes = 1U << kWorkingPlane;
  Picoseconds now{0};
  discovery_.record_loss(peer_, kMtu, now);
  while (peer_.mtu_probe_series.round_planes != 0) {
    const Notice probe = receive_probe();
    now += std::chrono::microseconds{10};
    if (probe.value == 0 || now > std::chrono::milliseconds{10}) {
      discovery_.handle_probe_reply(peer_, kWorkingPlane, probe, now);
    }
  }

  const std::string warning = testing::internal::GetCapturedStderr();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(warning, ""), "is an MTU black hole");
}

}  // namespace
}  // namespace spray::udp
