#include <gmock/gmock.h>
#include <poll.h>

#include "udp/driver.hpp"
#include "udp/relay.hpp"

namespace spray::udp {
namespace {

using ::testing::ElementsAre;

constexpr std::uint32_t kMtu = 256;

// Sends control packets on plane 0, from sockets that no driver reads.
class ControlBatchTest : public ::testing::Test {
 protected:
  static backend::Options make_options() {
    spray_options options{};
    options.mtu = kMtu;
    return backend::resolve_options(options);
  }

  void add_probes(Peer& peer, int count, std::uint16_t label = 0) {
    transport::Stripe stripe{};
    stripe.header.kind = transport::PacketKind::kProbe;
    stripe.header.plane_mask = 1;
    stripe.header.label = label;
    for (int index = 0; index < count; ++index) {
      sender.add_stripe(stripe, peer);
    }
  }

  Peer& add_socket_peer(Identity identity) {
    EndpointAddress address = sockets.get_address();
    address.identity = identity;
    address.ports[0] = SocketAddress::get_bound_address(socket.get_descriptor()).get_port();
    Peer& peer = peers.get_peer(peers.add_peer(address));
    peer.needs_introduction = false;
    return peer;
  }

  // The number of packets in each of the next `datagram_count` datagrams.
  std::vector<std::size_t> receive_packet_counts(std::size_t datagram_count) {
    std::vector<std::size_t> counts(datagram_count);
    for (std::size_t& count : counts) {
      const auto size = recv(socket.get_descriptor(), nullptr, 0, MSG_TRUNC);
      count = (size - sizeof(Envelope)) / kHeaderSize;
    }
    return counts;
  }

  PlaneSockets sockets{make_options(), 1};
  PeerTable peers{sockets.get_address()};
  PathMtuDiscovery path_mtu{sockets};
  BatchSender sender{sockets, path_mtu, 1};
  LoopbackSocket socket;
};

TEST_F(ControlBatchTest, FillsDatagramsUpToTheSizeOfADataPacket) {
  add_probes(add_socket_peer(2), 12);
  sender.send_batch({});
  EXPECT_THAT(receive_packet_counts(3), ElementsAre(5, 5, 2));
}

TEST_F(ControlBatchTest, HoldsOneOffloadedMessageForEachOfFourPeers) {
  const std::array<std::byte, kMtu> payload{};
  transport::Stripe stripe{};
  stripe.header.kind = transport::PacketKind::kData;
  stripe.header.plane_mask = 1;
  stripe.source_address = reinterpret_cast<std::uintptr_t>(payload.data());
  const auto count_stripes = [&](std::size_t peer_count) {
    std::size_t stripe_count = 0;
    for (; !sender.is_full(); ++stripe_count) {
      sender.add_stripe(stripe, add_socket_peer(2 + stripe_count % peer_count));
    }
    sender.send_batch({});
    return stripe_count;
  };

  EXPECT_EQ(count_stripes(3), 3 * 64);
  EXPECT_EQ(count_stripes(9), 4 * 64);
  EXPECT_EQ(count_stripes(1), 64);
}

TEST_F(ControlBatchTest, StartsADatagramForAnotherPeerPortOrBatch) {
  Peer& second_peer = add_socket_peer(3);
  add_probes(add_socket_peer(2), 2);
  add_probes(second_peer, 1);
  add_probes(second_peer, 3, /*label=*/1);
  sender.send_batch({});
  add_probes(second_peer, 1, /*label=*/1);
  sender.send_batch({});
  EXPECT_THAT(receive_packet_counts(4), ElementsAre(2, 1, 3, 1));
}

TEST_F(ControlBatchTest, ADriverAnswersEveryPacketOfADatagram) {
  Driver driver(make_options());
  add_probes(peers.get_peer(peers.add_peer(decode_address(driver.get_address()).value())), 12);
  sender.send_batch({});

  pollfd descriptor = driver.get_poll_descriptors().front();
  while (driver.get_counters().control_packets < 12 && poll(&descriptor, 1, 10'000) == 1) {
    while (driver.make_progress()) {
    }
  }

  EXPECT_EQ(driver.get_counters().control_packets, 12);
  EXPECT_EQ(driver.get_counters().malformed_datagrams, 0);
}

}  // namespace
}  // namespace spray::udp
