#include "host/udp/silence_monitor.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "host/udp/close_handshake.hpp"
#include "relay.hpp"
#include "support/api_host.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;

class SilenceMonitorTest : public testing::Test {
 protected:
  static constexpr auto kTimeout = 24s;
  static constexpr NicId kSilentPeer = 2;

  // `address` is that of an endpoint of this test, which refuses a check for any other identity.
  NicId add_peer(EndpointAddress address, Identity identity) {
    address.identity = identity;
    return peers_.add_peer(address);
  }

  // Adds an ended peer and then a silent one on a host beyond loopback. The first has refused a
  // check, and a write to the second is outstanding.
  void add_neighbors() {
    EndpointAddress address = *decode_address(other_host_.endpoint.get_address());
    for (IpAddress& ip_address : address.ip_addresses) {
      std::fill_n(ip_address.rbegin(), 4, 0);  // 0.0.0.0 is this host, but counts as another.
    }
    const NicId ended_peer = add_peer(address, 2);
    ASSERT_EQ(add_peer(address, 3), kSilentPeer);
    endpoint_.post_write({.destination = kSilentPeer, .size = 1}, 0s);
    transport::Stripe stripe{};
    ASSERT_TRUE(endpoint_.poll_stripe(0s, stripe));
    while (port_checker_.check_ports(ended_peer) != PortState::kClosed) {
      ASSERT_LT(std::chrono::steady_clock::now(), start_time_ + test::kTestTimeout);
      std::this_thread::sleep_for(1ms);
    }
  }

  const test::Host other_host_;
  const WallTime start_time_ = std::chrono::steady_clock::now();
  const PlaneSockets sockets_{backend::resolve_options({}), 1};
  PeerTable peers_{sockets_.get_address()};
  const transport::Profile profile_{
      {.mtu = 1392, .timeout = kTimeout}, transport::HostNetwork{.plane_count = 8}, 1};
  transport::Endpoint endpoint_{profile_, 0};
  PortChecker port_checker_{sockets_, peers_};
  PackReceiver packs_;
  SilenceMonitor monitor_{peers_, endpoint_, port_checker_, packs_, kTimeout};
};

TEST_F(SilenceMonitorTest, LeavesRefusalsToOthersOnlyEarlyInASilence) {
  ASSERT_NO_FATAL_FAILURE(add_neighbors());

  EXPECT_FALSE(monitor_.check_connection(kSilentPeer, 1s, start_time_));
  EXPECT_TRUE(monitor_.check_connection(kSilentPeer, kTimeout / 4, start_time_));
}

// The parameter is whether the silent peer's liveness port is open.
class LivenessPortTest : public SilenceMonitorTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(add_neighbors());
    // Bound, so that no other process listens on it.
    const SocketAddress any_port(kLoopback, 0);
    ASSERT_EQ(bind(socket_.get_value(), any_port.get_data(), any_port.get_size()), 0);
    ASSERT_TRUE(!GetParam() || listen(socket_.get_value(), 0) == 0);
    Peer& peer = peers_.get_peer(kSilentPeer);
    peer.plane_addresses.fill({peer.plane_addresses[0].get_ip_address(),
                               SocketAddress::get_bound_address(socket_.get_value()).get_port()});
    peer.last_packet_time = start_time_ - 6s;
    peer.has_sent_data = true;
    while (port_checker_.check_liveness_port(kSilentPeer) == GetParam()) {
      ASSERT_LT(std::chrono::steady_clock::now(), start_time_ + test::kTestTimeout);
    }
  }

  const FileDescriptor socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"};
};

TEST_P(LivenessPortTest, AbortFailsTheWritesToAnEndedPeerAtOnce) {
  monitor_.begin_abort(1s, start_time_);
  monitor_.abort_connections();

  EXPECT_EQ(endpoint_.poll_completion().has_value(), !GetParam());
}

TEST_P(LivenessPortTest, CloseWaitsForALiveSenderBesideAnEndedProcess) {
  CloseHandshake handshake(sockets_, peers_, endpoint_, port_checker_, kTimeout);
  handshake.begin_close(1s, start_time_);

  EXPECT_EQ(handshake.queue_acknowledgements(1s, start_time_).has_value(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(OpenOrClosed, LivenessPortTest, testing::Bool());

// Nobody reads these ports, as if the senders' hosts had no power.
TEST_F(SilenceMonitorTest, SlowLongestSilentSenderLosesItsPacksAtTheLimit) {
  const std::vector<std::byte> payload(1 << 20);
  for (Identity identity = 2; identity <= 4; ++identity) {
    transport::PacketHeader header{};
    header.source = add_peer(sockets_.get_address(), identity);
    peers_.get_peer(header.source).last_packet_time = start_time_ + header.source * 1s;
    for (; header.sequence < 100; ++header.sequence) {
      packs_.place_pack(header, 0, payload);
    }
  }

  monitor_.release_ended_senders(start_time_ + kTimeout);
  EXPECT_EQ(packs_.list_senders().size(), 3);
  monitor_.release_ended_senders(start_time_ + 2 * kTimeout);
  EXPECT_EQ(packs_.list_senders().size(), 2);
  EXPECT_TRUE(peers_.get_peer(1).abandoned_incarnation.has_value());
}

}  // namespace
}  // namespace spray::udp
