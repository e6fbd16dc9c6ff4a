#include "host/udp/path_mtu.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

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

  // Answers the probes of a loss and of three retests if `passes_probe(payload_size, now)`, and
  // returns the warnings.
  std::string run_discovery(const std::function<bool(std::uint32_t, Picoseconds)>& passes_probe) {
    testing::internal::CaptureStderr();
    peer_.mtu_probe_series.lossy_planes = 1U << kWorkingPlane;
    discovery_.record_loss(peer_, kMtu, now_);
    for (int retest_count = 0; retest_count <= 3; ++retest_count) {
      for (pollfd descriptor{socket_.get_descriptor(), POLLIN, 0}; poll(&descriptor, 1, 20) == 1;) {
        const Notice probe = receive_probe();
        now_ += std::chrono::microseconds{10};
        if (passes_probe(probe.value, now_)) {
          discovery_.handle_probe_reply(peer_, kWorkingPlane, probe, now_);
        }
      }
      now_ += std::chrono::milliseconds{100};
      payload_size_ = discovery_.find_max_payload_size(peer_, kWorkingPlane, now_);
    }
    return testing::internal::GetCapturedStderr();
  }

  Picoseconds now_{0};
  std::uint32_t payload_size_ = 0;
  PlaneSockets sockets_{make_options(), 1};
  PeerTable peers_{sockets_.get_address()};
  PathMtuDiscovery discovery_{sockets_};
  LoopbackSocket socket_;
  Peer& peer_ = add_peer();
};

TEST_F(PathMtuDiscoveryTest, FirstLossFindsBlackHoleThatHasNarrowed) {
  for (const std::uint32_t max_size : {kMtu / 2, kMtu / 4}) {
    run_discovery([&](std::uint32_t size, Picoseconds /*now*/) { return size <= max_size; });
    EXPECT_EQ(payload_size_, max_size);
  }
}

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
TEST_F(PathMtuDiscoveryTest, PolicerCausesNoBlackHoleWarning) {
  const auto passes_probe = [](std::uint32_t payload_size, Picoseconds now) {
    return payload_size == 0 || now > std::chrono::milliseconds{10};
  };
  EXPECT_EQ(run_discovery(passes_probe), "");
  EXPECT_GE(payload_size_, kMtu);
}

// Other senders keep the bucket below one full packet.
TEST_F(PathMtuDiscoveryTest, SaturatedPolicerCausesNoBlackHoleWarning) {
  std::uint32_t token_count = 0;
  const auto passes_probe = [&](std::uint32_t payload_size, Picoseconds) {
    token_count = std::min(token_count + 100, kMtu - 1);
    const bool has_tokens = payload_size <= token_count;
    token_count -= has_tokens ? payload_size : 0;
    return has_tokens;
  };
  EXPECT_EQ(run_discovery(passes_probe), "");
  EXPECT_LT(payload_size_, kMtu);
}

TEST_F(PathMtuDiscoveryTest, WarnsOfBlackHoleOnceRetestsAgree) {
  const auto passes_probe = [](std::uint32_t payload_size, Picoseconds) {
    return payload_size < 1000;
  };
  EXPECT_THAT(run_discovery(passes_probe), testing::HasSubstr("is an MTU black hole"));
  EXPECT_EQ(payload_size_, kMtu / 2);
}

}  // namespace
}  // namespace spray::udp
