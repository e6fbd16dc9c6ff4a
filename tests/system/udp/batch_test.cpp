#include <gmock/gmock.h>
#include <poll.h>

#include <set>

#include "host/udp/driver.hpp"
#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

using ::testing::ElementsAre;

constexpr std::uint32_t kMtu = 256;

// Sends control packets on plane 0, from sockets that no driver reads.
class BatchTest : public ::testing::Test {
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
      sender.add_control_stripe(stripe.header, peer);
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

TEST_F(BatchTest, FillsDatagramsUpToTheSizeOfADataPacket) {
  add_probes(add_socket_peer(2), 12);
  sender.send_batch({});
  EXPECT_THAT(receive_packet_counts(3), ElementsAre(5, 5, 2));
}

TEST_F(BatchTest, StripesToOnePeerStayOnOnePlaneForABurst) {
  const std::array<std::byte, std::size_t{8} * kMtu> payload{};
  transport::Stripe stripe{};
  stripe.header.plane_mask = 0xff;
  stripe.header.data = {};
  stripe.header.data.write_size = sizeof(payload);
  stripe.source_address = reinterpret_cast<std::uintptr_t>(payload.data());
  std::array<std::vector<std::uint32_t>, 2> burst_planes;  // By peer.
  std::size_t stripe_count = 0;
  for (; burst_planes[1].size() < 4; ++stripe_count) {
    ASSERT_FALSE(sender.is_full());
    std::vector<std::uint32_t>& planes = burst_planes.at(stripe_count % 2);
    const std::uint32_t plane =
        sender.add_data_stripe(stripe, add_socket_peer(2 + stripe_count % 2), 1000);
    if (planes.empty() || planes.back() != plane) {
      planes.push_back(plane);
    }
  }

  EXPECT_EQ(stripe_count, 2 * (3 * 15 + 1));
  for (const std::vector<std::uint32_t>& planes : burst_planes) {
    EXPECT_EQ(std::set(planes.begin(), planes.end()).size(), 4);
  }
}

TEST(PlaneRotationTest, BalancesBytesAndGivesAnAvoidedPlaneNoCredit) {
  PlaneRotation rotation;
  const auto send_bursts = [&](PlaneMask planes) {
    std::array<double, 3> sizes{};
    for (int index = 0; index < 600; ++index) {
      const std::uint32_t plane = rotation.select_plane(planes);
      const std::uint32_t size = index % 6 == 0 ? 1000 : 100;
      rotation.record_send(plane, size);
      sizes.at(plane) += size;
    }
    return sizes;
  };
  using ::testing::DoubleNear;

  EXPECT_THAT(send_bursts(0b101), ElementsAre(DoubleNear(75e3, 1e3), 0, DoubleNear(75e3, 1e3)));
  EXPECT_THAT(send_bursts(0b111), ::testing::Each(DoubleNear(50e3, 2e3)));
}

TEST_F(BatchTest, StartsADatagramForAnotherPeerPortOrBatch) {
  Peer& second_peer = add_socket_peer(3);
  add_probes(add_socket_peer(2), 2);
  add_probes(second_peer, 1);
  add_probes(second_peer, 3, /*label=*/1);
  sender.send_batch({});
  add_probes(second_peer, 1, /*label=*/1);
  sender.send_batch({});
  EXPECT_THAT(receive_packet_counts(4), ElementsAre(2, 1, 3, 1));
}

// The route back from one source port may be dead although the request's route works.
TEST_F(BatchTest, RepliesWithOneLabelLeaveFromEveryPort) {
  Peer& peer = add_socket_peer(2);
  for (const auto kind : {transport::PacketKind::kProbeReply, transport::PacketKind::kAck}) {
    transport::PacketHeader header{};
    header.kind = kind;
    header.plane_mask = 1;
    std::set<std::uint16_t> source_ports;
    for (int index = 0; index < 64; ++index) {
      sender.add_control_stripe(header, peer);
      sender.send_batch({});
      sockaddr_in source{};
      socklen_t size = sizeof(source);
      ASSERT_GT(recvfrom(socket.get_descriptor(), nullptr, 0, MSG_TRUNC,
                         reinterpret_cast<sockaddr*>(&source), &size),
                0);
      source_ports.insert(source.sin_port);
    }
    EXPECT_EQ(source_ports.size(), sockets.get_ports_per_plane());
  }
}

TEST_F(BatchTest, EachOfManyPeersGetsItsOwnControlPackets) {
  constexpr std::uint16_t kPeerCount = 40;
  for (std::uint16_t identity = 2; identity < 2 + kPeerCount; ++identity) {
    add_probes(add_socket_peer(identity), 2, /*label=*/identity);
  }
  sender.send_batch({});

  for (int index = 0; index < kPeerCount; ++index) {
    struct {
      Envelope envelope;
      std::array<std::array<std::byte, kHeaderSize>, 2> headers;
    } datagram{};
    ASSERT_EQ(recv(socket.get_descriptor(), &datagram, sizeof(datagram), 0), sizeof(datagram));
    for (const auto& bytes : datagram.headers) {
      EXPECT_EQ(transport::decode_packet(bytes, {}, kMtu).value().header.label,
                datagram.envelope.destination);
    }
  }
}

TEST_F(BatchTest, ADriverAnswersEveryPacketOfADatagram) {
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

TEST_F(BatchTest, AReplyCarriesTheDeferredAck) {
  Driver client(make_options());
  Driver server(make_options());
  ASSERT_TRUE(client.register_region(1, {}) && server.register_region(1, {}));
  const auto post_write = [](Driver& source, const Driver& destination) {
    source.post_writes(
        std::array{test::make_write(source.connect_peer(destination.get_address()), 1, 0, {})});
  };
  post_write(client, server);
  while (!server.has_completion()) {
    server.make_progress(/*defers_sending=*/true);
  }
  const std::span client_sockets = client.get_poll_descriptors();
  std::vector descriptors(client_sockets.begin(), client_sockets.end());
  EXPECT_EQ(poll(descriptors.data(), descriptors.size(), 0), 0);

  post_write(server, client);

  EXPECT_EQ(poll(descriptors.data(), descriptors.size(), 10'000), 1);
  std::array<spray_completion, 2> completions{};
  for (std::size_t count = 0; count < completions.size(); client.make_progress()) {
    count += client.take_completions(std::span(completions).subspan(count));
  }
  EXPECT_THAT(completions,
              ::testing::Each(::testing::Field(&spray_completion::status, SPRAY_WRITE_OK)));
  EXPECT_EQ(client.get_counters().malformed_datagrams, 0);
}

// Each reply overlaps its sender's previous write, whose ACK arrives with the request.
TEST_F(BatchTest, AReplyThatDependsOnAPostponedAckLeavesInItsPost) {
  std::array drivers{Driver(make_options()), Driver(make_options())};
  std::array<std::uint32_t, 2> regions{};
  std::array<std::uint32_t, 2> send_counts{};
  std::array<std::uint32_t, 200> sources{};
  for (std::size_t side = 0; side < 2; ++side) {
    ASSERT_TRUE(
        drivers[side].register_region(1, std::as_writable_bytes(std::span(&regions[side], 1))));
  }
  const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    const std::size_t side = (index + 1) % 2;
    Driver& source = drivers[index % 2];
    sources[index] = index;
    source.post_writes(
        std::array{test::make_write(source.connect_peer(drivers[side].get_address()), 1, 0,
                                    std::as_bytes(std::span(&sources[index], 1)), index)});

    for (spray_completion completion{}; completion.kind != SPRAY_COMPLETION_RECEIVE;) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "write " << index;
      if (drivers[side].take_completions({&completion, 1}) == 0) {
        drivers[side].make_progress(/*defers_sending=*/true);
      } else if (completion.kind == SPRAY_COMPLETION_SEND) {
        ASSERT_EQ(completion.status, SPRAY_WRITE_OK);
        ASSERT_EQ(completion.context, 2 * send_counts[side]++ + side);
      }
    }
    ASSERT_EQ(regions[side], index);
  }
  EXPECT_GE(std::ranges::min(send_counts), sources.size() / 2 - 2);
}

TEST_F(BatchTest, ADriverAnswersAllPeersOfARoundBeforeTheNext) {
  Driver driver(make_options());
  const EndpointAddress driver_address = decode_address(driver.get_address()).value();
  transport::PacketHeader probe{};
  probe.kind = transport::PacketKind::kProbe;
  probe.plane_mask = 1;
  struct {
    Envelope envelope;
    std::array<std::byte, kHeaderSize> header;
  } datagram{};
  transport::encode_header(probe, 0, {}, datagram.header);
  for (EndpointAddress address = sockets.get_address(); address.identity <= 150;
       ++address.identity) {
    static_cast<void>(driver.connect_peer(encode_address(address)));
    datagram.envelope = {driver_address.identity, address.identity};
    socket.send_datagram(std::as_bytes(std::span(&datagram, 1)), driver_address.ports[0]);
  }

  pollfd descriptor = driver.get_poll_descriptors().front();
  while (driver.get_counters().control_packets < 150) {
    ASSERT_EQ(poll(&descriptor, 1, 10'000), 1);
    driver.make_progress();
    ASSERT_EQ(driver.get_next_deadline(), WallTime::max());
  }
}

TEST_F(BatchTest, AQueryDoesNotOvertakeTheDatagramsOfAnotherPlane) {
  Driver driver(make_options());
  const EndpointAddress address = decode_address(driver.get_address()).value();
  // More than two rounds take from one plane, if the socket buffer holds them.
  for (int count = 0; count < 1000; ++count) {
    socket.send_datagram(std::array<std::byte, 1>{}, address.ports[1]);
  }
  transport::PacketHeader query{};
  query.kind = transport::PacketKind::kQuery;
  query.plane_mask = 1;
  sender.add_control_stripe(query, peers.get_peer(peers.add_peer(address)));
  sender.send_batch({});

  while (driver.get_counters().control_packets == 0) {
    driver.make_progress();
  }
  const std::uint64_t read_count = driver.get_counters().malformed_datagrams;
  while (driver.make_progress()) {
  }

  EXPECT_GT(read_count, 0);
  EXPECT_EQ(driver.get_counters().malformed_datagrams, read_count);
}

}  // namespace
}  // namespace spray::udp
