// Writes through relays that lose, delay, duplicate and damage datagrams in both directions.

#include <gmock/gmock.h>

#include <atomic>
#include <cstring>
#include <future>
#include <set>

#include "support/api_host.hpp"
#include "system/udp/relay.hpp"
#include "transport/packet.hpp"
#include "transport/wire_format.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;
using test::make_write;
using Datagram = Relay::Datagram;

constexpr std::size_t kMemorySize = 2 << 20;

spray_options make_options(std::uint32_t timeout_ms) {
  spray_options options{};
  options.mtu = 1392;
  options.timeout_ms = timeout_ms;
  return options;
}

// Returns a filter that applies `change` to `percent` of the datagrams.
Relay::Filter make_random_filter(std::uint32_t percent,
                                 std::function<void(Datagram&, std::uint64_t draw)> change) {
  return [percent, change = std::move(change), count = 0](Datagram& datagram) mutable {
    const std::uint64_t draw = hash_values(1, ++count);
    if (reduce_to_range(draw, 100) < percent) {
      change(datagram, mix_bits(draw));
    }
  };
}

void drop_datagram(Datagram& datagram) { datagram.copy_count = 0; }

DatagramKind get_kind(const Datagram& datagram) {
  return static_cast<DatagramKind>(datagram.bytes.at(sizeof(Envelope)));
}

// Of the datagram's first packet.
std::optional<transport::DecodedPacket> decode_header(const Datagram& datagram) {
  const auto bytes = std::span(datagram.bytes).subspan(sizeof(Envelope));
  return bytes.size() < kHeaderSize
             ? std::nullopt
             : transport::decode_packet(bytes.first<kHeaderSize>(), {}, 1392);
}

class ImpairmentTest : public testing::Test {
 protected:
  explicit ImpairmentTest(std::uint32_t timeout_ms = 30'000)
      : sender_(0, make_options(timeout_ms)), receiver_(kMemorySize, make_options(timeout_ms)) {
    receiver_.endpoint.connect_peer(backward_relay_.get_address());
  }

  void set_filters(const Relay::Filter& filter) {
    forward_relay_.set_filter(filter);
    backward_relay_.set_filter(filter);
  }

  // Fills the receiver's memory with writes of mixed sizes. Each must be intact at its completion.
  void transfer_memory(std::uint64_t seed = 1) {
    const std::vector source = test::generate_bytes(kMemorySize, seed);
    std::vector<spray_write> writes;
    for (std::size_t offset = 0; offset < kMemorySize; offset += writes.back().size) {
      const auto index = static_cast<std::uint32_t>(writes.size());
      const std::size_t size = hash_values(seed, index) % (index % 4 == 0 ? 300'000 : 3000);
      writes.push_back(make_write(
          peer_, receiver_.region.get_key(), offset,
          std::span(source).subspan(offset, std::min(size, kMemorySize - offset)), index));
    }
    sender_.endpoint.post_writes(writes);
    for (const spray_write& write : writes) {
      EXPECT_EQ(receiver_.wait_for_completions(1).front().immediate, write.immediate);
      EXPECT_EQ(std::memcmp(&receiver_.memory[write.remote_offset], write.source, write.size), 0);
    }
    EXPECT_THAT(sender_.wait_for_statuses(writes.size()), testing::Each(SPRAY_WRITE_OK));
    EXPECT_FALSE(receiver_.has_completion());
  }

  spray_write_status complete_empty_write() {
    return sender_.complete_write(make_write(peer_, receiver_.region.get_key(), 0, {}));
  }

  test::Host sender_;
  test::Host receiver_;
  Relay forward_relay_{receiver_.endpoint.get_address()};
  Relay backward_relay_{sender_.endpoint.get_address()};
  spray_peer peer_ = sender_.endpoint.connect_peer(forward_relay_.get_address());
};

TEST_F(ImpairmentTest, RecoversFromLossOnEveryPlane) {
  set_filters(make_random_filter(10, [](Datagram& datagram, auto) { drop_datagram(datagram); }));
  testing::internal::CaptureStderr();
  transfer_memory();
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");  // No MTU black hole is reported.
  EXPECT_GT(sender_.endpoint.get_counters().retransmitted_packets, 0);
}

TEST_F(ImpairmentTest, SurvivesCutOfAllPlanesButOne) {
  set_filters([](Datagram& datagram) { datagram.copy_count = datagram.plane == 5 ? 1 : 0; });
  transfer_memory();
}

TEST_F(ImpairmentTest, PlaneEvidenceShowsACutPlane) {
  set_filters([](Datagram& datagram) { datagram.copy_count = datagram.plane == 2 ? 0 : 1; });
  transfer_memory();

  EXPECT_GT(sender_.endpoint.get_plane_evidence().at(2).lost_packets, 0);
  const std::vector<spray_plane_evidence> planes = receiver_.endpoint.get_plane_evidence();
  for (std::size_t plane = 0; plane < planes.size(); ++plane) {
    EXPECT_EQ(planes[plane].received_packets == 0, plane == 2);
  }
}

TEST_F(ImpairmentTest, PlaneEvidenceCountsAPacketOnThePlaneThatCarriedIt) {
  const std::vector source = test::generate_bytes(std::size_t{8} * 1392, 1);
  ASSERT_EQ(sender_.complete_write(make_write(peer_, receiver_.region.get_key(), 0, source)),
            SPRAY_WRITE_OK);

  const std::vector<spray_plane_evidence> received = receiver_.endpoint.get_plane_evidence();
  const std::vector<spray_plane_evidence> sent = sender_.endpoint.get_plane_evidence();
  for (std::size_t plane = 0; plane < sent.size(); ++plane) {
    EXPECT_GE(sent[plane].sent_packets, received[plane].received_packets);
  }
}

TEST_F(ImpairmentTest, RetiresCutPlaneAndUsesItAgainAfterRepair) {
  set_filters([](Datagram& datagram) { datagram.copy_count = datagram.plane == 2 ? 0 : 1; });
  transfer_memory();
  const spray_counters before = sender_.endpoint.get_counters();
  std::atomic<std::uint64_t> plane_packet_count = 0;
  const auto count_packet = [&](const Datagram& datagram) {
    plane_packet_count += datagram.plane == 2 && datagram.bytes.size() > 1000 ? 1 : 0;
  };
  forward_relay_.set_filter([&](Datagram& datagram) {
    count_packet(datagram);
    datagram.copy_count = datagram.plane == 2 ? 0 : 1;
  });
  transfer_memory(2);
  EXPECT_LT(plane_packet_count.exchange(0), before.data_packets / 8 / 4);

  backward_relay_.set_filter([](Datagram&) {});
  forward_relay_.set_filter(count_packet);
  for (std::uint64_t seed = 3; seed < 100 && plane_packet_count == 0; ++seed) {
    transfer_memory(seed);
  }
  EXPECT_GT(plane_packet_count, 0);
  set_filters([](Datagram&) {});
}

TEST_F(ImpairmentTest, NamesAndCrossesAnMtuBlackHoleUntilItsRepair) {
  set_filters(
      [](Datagram& datagram) { datagram.copy_count = datagram.bytes.size() > 1300 ? 0 : 1; });
  testing::internal::CaptureStderr();
  transfer_memory();
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::HasSubstr("is an MTU black hole: it drops IP packets of 1500 bytes"));

  std::atomic<PlaneMask> full_size_planes = 0;
  forward_relay_.set_filter([&](const Datagram& datagram) {
    if (datagram.bytes.size() > 1300 &&
        static_cast<DatagramKind>(datagram.bytes[sizeof(Envelope)]) == DatagramKind::kPackets) {
      full_size_planes |= 1U << datagram.plane;
    }
  });
  for (std::uint64_t seed = 2; seed < 300 && full_size_planes != 0xff; ++seed) {
    transfer_memory(seed);
  }
  EXPECT_EQ(full_size_planes, 0xff);
  set_filters([](Datagram&) {});
}

TEST_F(ImpairmentTest, IgnoresLateDuplicatesAfterBufferReuse) {
  set_filters(make_random_filter(20, [](Datagram& datagram, std::uint64_t draw) {
    datagram.copy_count = 2;
    datagram.delay = 1us * (draw % 20'000);
  }));
  transfer_memory(1);
  transfer_memory(2);
  std::this_thread::sleep_for(50ms);

  EXPECT_GT(receiver_.endpoint.get_counters().spurious_packets, 0);
  EXPECT_TRUE(receiver_.memory == test::generate_bytes(kMemorySize, 2));
  EXPECT_FALSE(receiver_.has_completion());
}

TEST_F(ImpairmentTest, DetectsFlippedBitsAndTruncation) {
  set_filters(make_random_filter(5, [](Datagram& datagram, std::uint64_t draw) {
    const std::size_t position = (draw >> 8) % datagram.bytes.size();
    if (draw % 16 < 8) {
      datagram.bytes[position] ^= std::byte{1} << draw % 8;
    } else {
      datagram.bytes.resize(position);
    }
  }));
  transfer_memory();
  EXPECT_GT(receiver_.endpoint.get_counters().malformed_datagrams, 0);
}

TEST_F(ImpairmentTest, CompletesOverRoundTripAboveLossDeadline) {
  set_filters([](Datagram& datagram) { datagram.delay = 25ms; });
  transfer_memory();
}

TEST_F(ImpairmentTest, VariesSourcePortOnEveryPlane) {
  std::array<std::set<std::uint16_t>, backend::kMaxUdpPlaneCount> ports;
  forward_relay_.set_filter(
      [&](Datagram& datagram) { ports.at(datagram.plane).insert(datagram.source_port); });
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(complete_empty_write(), SPRAY_WRITE_OK);
  }
  set_filters([](Datagram&) {});

  EXPECT_THAT(ports, testing::Each(testing::SizeIs(4)));
}

class ShortTimeoutTest : public ImpairmentTest {
 protected:
  ShortTimeoutTest() : ImpairmentTest(1000) {}
};

TEST_F(ShortTimeoutTest, FailsWhileEveryPlaneIsCutAndResumesAfterConnect) {
  set_filters(drop_datagram);
  EXPECT_EQ(complete_empty_write(), SPRAY_WRITE_TIMEOUT);

  set_filters([](Datagram&) {});
  EXPECT_EQ(complete_empty_write(), SPRAY_WRITE_FLUSHED);
  sender_.endpoint.connect_peer(forward_relay_.get_address());
  transfer_memory();
}

TEST_F(ImpairmentTest, CompletesIfEachDirectionHasItsOwnPlanes) {
  transfer_memory();
  forward_relay_.set_filter(
      [](Datagram& datagram) { datagram.copy_count = datagram.plane < 4 ? 1 : 0; });
  backward_relay_.set_filter(
      [](Datagram& datagram) { datagram.copy_count = datagram.plane < 4 ? 0 : 1; });
  EXPECT_EQ(complete_empty_write(), SPRAY_WRITE_OK);
  receiver_.wait_for_completions(1);
  transfer_memory(2);
}

// An answer that names no route would end the silence, and the data would take dead routes again.
TEST_F(ImpairmentTest, SecondProbeReplyNamesThePlaneOfItsProbe) {
  transfer_memory();
  // Nothing returns until a probe of plane 1 is answered on another plane.
  std::atomic<bool> has_reply = false;
  backward_relay_.set_filter([&](Datagram& datagram) {
    const auto packet = decode_header(datagram);
    has_reply = has_reply || (packet && packet->header.kind == transport::PacketKind::kProbeReply &&
                              datagram.plane != 1 && packet->header.probe.request_plane_code == 2);
    datagram.copy_count = has_reply ? 1 : 0;
  });
  EXPECT_EQ(complete_empty_write(), SPRAY_WRITE_OK);
  set_filters([](Datagram&) {});
}

using OneWayPlanesTest = ShortTimeoutTest;

// Without a route search, one request in 56 gets an answer.
TEST_F(OneWayPlanesTest, CompletesOverOnePlaneOfEightInEachDirection) {
  std::atomic<std::uint32_t> forward_plane = 0;
  forward_relay_.set_filter(
      [&](Datagram& datagram) { datagram.copy_count = datagram.plane == forward_plane ? 1 : 0; });
  backward_relay_.set_filter(
      [](Datagram& datagram) { datagram.copy_count = datagram.plane == 7 ? 1 : 0; });
  spray_write_status status = SPRAY_WRITE_OK;
  for (std::uint32_t index = 0; index < 50 && status == SPRAY_WRITE_OK; ++index) {
    forward_plane = index % 7;
    status = complete_empty_write();
  }
  set_filters([](Datagram&) {});
  EXPECT_EQ(status, SPRAY_WRITE_OK);
}

// Returns a filter that passes only the first source port that it sees on `plane`.
Relay::Filter make_single_route_filter(std::uint32_t plane) {
  return [plane, port = std::uint16_t{0}](Datagram& datagram) mutable {
    if (datagram.plane == plane && port == 0) {
      port = datagram.source_port;
    }
    datagram.copy_count = datagram.plane == plane && datagram.source_port == port ? 1 : 0;
  };
}

// The second transfer starts while both ends know routes that have died.
TEST_F(OneWayPlanesTest, TransfersOverOneRouteOf32InEachDirection) {
  for (const std::uint32_t plane : {1, 4}) {
    forward_relay_.set_filter(make_single_route_filter(plane));
    backward_relay_.set_filter(make_single_route_filter(plane + 2));
    transfer_memory(plane);
  }
}

TEST_F(OneWayPlanesTest, UsesEveryPlaneAgainAfterRepair) {
  forward_relay_.set_filter(make_single_route_filter(1));
  backward_relay_.set_filter(make_single_route_filter(3));
  transfer_memory();

  std::atomic<PlaneMask> data_planes = 0;
  backward_relay_.set_filter([](Datagram&) {});
  forward_relay_.set_filter([&](const Datagram& datagram) {
    if (datagram.bytes.size() > 1300 &&
        static_cast<DatagramKind>(datagram.bytes[sizeof(Envelope)]) == DatagramKind::kPackets) {
      data_planes |= 1U << datagram.plane;
    }
  });
  const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;
  while (data_planes != 0xff && !HasFailure() && std::chrono::steady_clock::now() < deadline) {
    transfer_memory();
  }
  set_filters([](Datagram&) {});
  EXPECT_EQ(data_planes, 0xff);
}

// One write of 100 KB.
spray_write_status complete_filtered_write(std::uint32_t receiver_timeout_ms,
                                           Relay::Filter forward_filter,
                                           Relay::Filter backward_filter,
                                           std::uint32_t sender_timeout_ms = 3000) {
  const std::vector source = test::generate_bytes(100'000, 1);
  test::Host sender(0, make_options(sender_timeout_ms));
  test::Host receiver(source.size(), make_options(receiver_timeout_ms));
  Relay forward_relay(receiver.endpoint.get_address());
  Relay backward_relay(sender.endpoint.get_address());
  forward_relay.set_filter(std::move(forward_filter));
  backward_relay.set_filter(std::move(backward_filter));
  receiver.endpoint.connect_peer(backward_relay.get_address());
  sender.endpoint.post_write(make_write(sender.endpoint.connect_peer(forward_relay.get_address()),
                                        receiver.region.get_key(), 0, source));
  return sender.wait_for_statuses(1).at(0);
}

TEST(RouteSearchTest, SlowReceiverWithLongTimeoutRepliesInTime) {
  EXPECT_EQ(
      complete_filtered_write(600'000, make_single_route_filter(1), make_single_route_filter(3)),
      SPRAY_WRITE_OK);
}

TEST(RouteSearchTest, SlowSenderWithLongTimeoutSearchesEarly) {
  EXPECT_EQ(complete_filtered_write(3000, make_single_route_filter(1), make_single_route_filter(3),
                                    /*sender_timeout_ms=*/900'000),
            SPRAY_WRITE_OK);
}

TEST(RouteSearchTest, SlowCrossesMtuBlackHoleOnOneWayPlanes) {
  const spray_write_status status = complete_filtered_write(
      3000,
      [](Datagram& datagram) {
        datagram.copy_count = datagram.plane >= 4 && datagram.bytes.size() <= 1300 ? 1 : 0;
      },
      [](Datagram& datagram) { datagram.copy_count = datagram.plane < 4 ? 1 : 0; });
  EXPECT_EQ(status, SPRAY_WRITE_OK);
}

TEST(BlackHoleTest, CrossesOneThatNarrowsAgain) {
  spray_options options = make_options(5000);
  options.plane_count = 3;
  const std::vector source = test::generate_bytes(400'000, 1);
  test::Host sender(0, options);
  test::Host receiver(source.size(), options);
  Relay forward_relay(receiver.endpoint.get_address());
  Relay backward_relay(sender.endpoint.get_address());
  receiver.endpoint.connect_peer(backward_relay.get_address());
  const spray_peer peer = sender.endpoint.connect_peer(forward_relay.get_address());
  for (const std::size_t path_mtu : {1450, 576}) {
    const auto filter = [path_mtu](Datagram& datagram) {
      constexpr std::size_t kIpAndUdpHeaderSize = 28;
      datagram.copy_count = datagram.bytes.size() + kIpAndUdpHeaderSize > path_mtu ? 0 : 1;
    };
    forward_relay.set_filter(filter);
    backward_relay.set_filter(filter);
    std::ranges::fill(receiver.memory, std::byte{0});
    for (int count = 0; count < 4; ++count) {
      ASSERT_EQ(sender.complete_write(make_write(peer, receiver.region.get_key(), 0, source)),
                SPRAY_WRITE_OK)
          << path_mtu;
    }
    EXPECT_TRUE(receiver.memory == source);
  }
}

TEST(CloseTest, RepeatsTheAcknowledgementOnEveryPlane) {
  for (std::uint32_t plane = 0; plane < 8; ++plane) {
    test::Host sender(0, make_options(30'000));
    auto receiver = std::make_unique<test::Host>(1024, make_options(30'000));
    Relay forward_relay(receiver->endpoint.get_address());
    Relay backward_relay(sender.endpoint.get_address());
    // No query arrives, and no ACK but a final one on `plane`.
    forward_relay.set_filter([](Datagram& datagram) {
      const bool is_confirmation = get_kind(datagram) == DatagramKind::kCloseConfirmation;
      datagram.copy_count = datagram.bytes.size() > 1000 || is_confirmation ? 1 : 0;
    });
    backward_relay.set_filter([plane](Datagram& datagram) {
      const bool is_final = get_kind(datagram) == DatagramKind::kFinalAck;
      datagram.copy_count = datagram.plane == plane && is_final ? 1 : 0;
    });
    receiver->endpoint.connect_peer(backward_relay.get_address());
    const std::vector source = test::generate_bytes(1024, 1);
    sender.endpoint.post_write(make_write(sender.endpoint.connect_peer(forward_relay.get_address()),
                                          receiver->region.get_key(), 0, source));
    receiver->wait_for_completions(1);
    receiver.reset();

    ASSERT_THAT(sender.wait_for_statuses(1), testing::Each(SPRAY_WRITE_OK)) << plane;
  }
}

// Another endpoint has most of the sender's ports, and refuses checks as a firewall would.
TEST(CloseTest, RepeatsTheAcknowledgementDespiteRefusedPorts) {
  test::Host sender(0, make_options(30'000));
  const test::Host other_host(0, make_options(30'000));
  auto receiver = std::make_unique<test::Host>(1024, make_options(30'000));
  Relay forward_relay(receiver->endpoint.get_address());
  Relay backward_relay(sender.endpoint.get_address());
  forward_relay.set_filter([](Datagram& datagram) {
    const bool is_confirmation = get_kind(datagram) == DatagramKind::kCloseConfirmation;
    datagram.copy_count = datagram.bytes.size() > 1000 || is_confirmation ? 1 : 0;
  });
  backward_relay.set_filter([](Datagram& datagram) {
    datagram.copy_count = get_kind(datagram) == DatagramKind::kFinalAck ? 1 : 0;
  });
  EndpointAddress address = *decode_address(other_host.endpoint.get_address());
  address.identity = decode_address(sender.endpoint.get_address())->identity;
  address.ports[7] = decode_address(backward_relay.get_address())->ports[7];
  receiver->endpoint.connect_peer(encode_address(address));
  const std::vector source = test::generate_bytes(1024, 1);
  sender.endpoint.post_write(make_write(sender.endpoint.connect_peer(forward_relay.get_address()),
                                        receiver->region.get_key(), 0, source));
  receiver->wait_for_completions(1);
  receiver.reset();

  EXPECT_EQ(sender.wait_for_statuses(1).at(0), SPRAY_WRITE_OK);
}

bool is_query_reply_for_placed_data(const Datagram& datagram) {
  const auto packet = decode_header(datagram);
  return packet && packet->header.kind == transport::PacketKind::kAck &&
         packet->header.ack.arrived == 0 && packet->header.ack.placed != 0;
}

// `close_delay` starts at the receiver's first reply to a query.
TEST(CloseTest, CloseAnswersPeerThatLacksAcknowledgement) {
  for (const auto close_delay : {0ms, 1000ms}) {
    test::Host sender(0, make_options(10'000));
    auto receiver = std::make_unique<test::Host>(1024, make_options(10'000));
    std::promise<void> query_reply;
    Relay backward_relay(sender.endpoint.get_address());
    backward_relay.set_filter([&query_reply, has_reply = false](Datagram& datagram) mutable {
      if (is_query_reply_for_placed_data(datagram) && !std::exchange(has_reply, true)) {
        query_reply.set_value();
      }
      drop_datagram(datagram);
    });
    receiver->endpoint.connect_peer(backward_relay.get_address());
    const std::vector source = test::generate_bytes(1024, 1);
    sender.endpoint.post_write(
        make_write(sender.endpoint.connect_peer(receiver->endpoint.get_address()),
                   receiver->region.get_key(), 0, source));
    receiver->wait_for_completions(1);
    ASSERT_EQ(query_reply.get_future().wait_for(test::kTestTimeout), std::future_status::ready);
    std::this_thread::sleep_for(close_delay);
    const std::jthread close_thread([&] { receiver.reset(); });
    std::this_thread::sleep_for(700ms);
    backward_relay.set_filter([](Datagram&) {});

    EXPECT_THAT(sender.wait_for_statuses(1), testing::Each(SPRAY_WRITE_OK)) << close_delay.count();
  }
}

// Closes the receiver right after the data, in an outage of its acknowledgements of 700 ms.
// Returns false if the close ends within the outage.
bool complete_write_across_immediate_close() {
  const std::vector source = test::generate_bytes(1024, 1);  // Outlives the outstanding write.
  test::Host sender(0, make_options(10'000));
  auto receiver = std::make_unique<test::Host>(1024, make_options(10'000));
  Relay backward_relay(sender.endpoint.get_address());
  backward_relay.set_filter(drop_datagram);
  receiver->endpoint.connect_peer(backward_relay.get_address());
  sender.endpoint.post_write(
      make_write(sender.connect_to(*receiver), receiver->region.get_key(), 0, source));
  receiver->wait_for_completions(1);
  const std::future close_result = std::async(std::launch::async, [&] { receiver.reset(); });
  if (close_result.wait_for(700ms) == std::future_status::ready) {
    return false;
  }
  backward_relay.set_filter([](Datagram&) {});
  EXPECT_EQ(sender.wait_for_statuses(1).at(0), SPRAY_WRITE_OK);
  return true;
}

TEST(CloseTest, SlowCloseAnswersFirstQueryDuringTheClose) {
  EXPECT_TRUE(complete_write_across_immediate_close());
}

// The sender is silent after its write, and no ICMP error passes the relay.
TEST(CloseTest, GivesUpASilentPeerAfterTheTimeout) {
  test::Host sender(0, make_options(30'000));
  auto receiver = std::make_unique<test::Host>(0, make_options(300));
  Relay backward_relay(sender.endpoint.get_address());
  receiver->endpoint.connect_peer(backward_relay.get_address());
  const auto start_time = std::chrono::steady_clock::now();
  ASSERT_EQ(sender.complete_write(
                make_write(sender.connect_to(*receiver), receiver->region.get_key(), 0, {})),
            SPRAY_WRITE_OK);
  backward_relay.set_filter(drop_datagram);
  receiver.reset();

  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 250ms);
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 9s);
}

// The sender queries until its timeout, but the closing receiver places no further data.
TEST(CloseTest, DoesNotWaitForPeerWithUnplacedData) {
  const std::vector source = test::generate_bytes(1024, 1);  // Outlives the outstanding write.
  test::Host sender(0, make_options(60'000));
  auto receiver = std::make_unique<test::Host>(1024, make_options(60'000));
  Relay forward_relay(receiver->endpoint.get_address());
  const spray_peer peer = sender.endpoint.connect_peer(forward_relay.get_address());
  sender.endpoint.post_write(make_write(peer, receiver->region.get_key(), 0, source));
  ASSERT_THAT(sender.wait_for_statuses(1), testing::Each(SPRAY_WRITE_OK));
  forward_relay.set_filter(
      [](Datagram& datagram) { datagram.copy_count = datagram.bytes.size() < 200 ? 1 : 0; });
  sender.endpoint.post_write(make_write(peer, receiver->region.get_key(), 0, source));

  const auto start_time = std::chrono::steady_clock::now();
  receiver.reset();
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 30s);
}

// Only the data arrives until the receiver has closed, or for most of the timeout.
TEST(CloseTest, SlowCloseDuringOutageOfBothDirections) {
  test::Host sender(0, make_options(6000));
  auto receiver = std::make_unique<test::Host>(1024, make_options(6000));
  Relay forward_relay(receiver->endpoint.get_address());
  Relay backward_relay(sender.endpoint.get_address());
  forward_relay.set_filter(
      [](Datagram& datagram) { datagram.copy_count = datagram.bytes.size() > 1000 ? 1 : 0; });
  backward_relay.set_filter(drop_datagram);
  receiver->endpoint.connect_peer(backward_relay.get_address());
  const std::vector source = test::generate_bytes(1024, 1);
  sender.endpoint.post_write(make_write(sender.endpoint.connect_peer(forward_relay.get_address()),
                                        receiver->region.get_key(), 0, source));
  receiver->wait_for_completions(1);
  const std::future close_result = std::async(std::launch::async, [&] { receiver.reset(); });
  // After the close, a repair would only pass ACKs from the outage that the relay has yet to read.
  if (close_result.wait_for(5s) == std::future_status::timeout) {
    forward_relay.set_filter([](Datagram&) {});
    backward_relay.set_filter([](Datagram&) {});
  }

  const spray_write_status status = sender.wait_for_statuses(1).at(0);
  EXPECT_EQ(status, SPRAY_WRITE_OK);
}

// Only ACKs are dropped. The relay's delay of the queries stands in for a sender's long timers.
TEST(CloseTest, SlowCloseBeforeLateQuery) {
  const std::vector source = test::generate_bytes(1024, 1);
  test::Host sender(0, make_options(6000));
  auto receiver = std::make_unique<test::Host>(1024, make_options(6000));
  Relay forward_relay(receiver->endpoint.get_address());
  Relay backward_relay(sender.endpoint.get_address());
  forward_relay.set_filter(
      [](Datagram& datagram) { datagram.delay = datagram.bytes.size() > 1000 ? 0s : 3s; });
  backward_relay.set_filter(drop_datagram);
  receiver->endpoint.connect_peer(backward_relay.get_address());
  sender.endpoint.post_write(make_write(sender.endpoint.connect_peer(forward_relay.get_address()),
                                        receiver->region.get_key(), 0, source));
  receiver->wait_for_completions(1);
  const std::future close_result = std::async(std::launch::async, [&] { receiver.reset(); });
  // After the close, a repair would only pass ACKs from the outage that the relay has yet to read.
  if (close_result.wait_for(4s) == std::future_status::timeout) {
    backward_relay.set_filter([](Datagram&) {});
  }

  const spray_write_status status = sender.wait_for_statuses(1).at(0);
  EXPECT_EQ(status, SPRAY_WRITE_OK);
}

// The outage outlasts the start of the port checks, and one plane's port refuses them.
TEST(SilentPeerTest, RefusalOnOnePlaneFailsNoWrite) {
  test::Host sender(0, make_options(4000));
  test::Host receiver(0, make_options(300));  // Its close gets no confirmation.
  Relay relay(receiver.endpoint.get_address());
  relay.set_filter(drop_datagram);
  const test::Host other_host(0, make_options(4000));
  EndpointAddress address = *decode_address(relay.get_address());
  address.ports[0] = decode_address(other_host.endpoint.get_address())->ports[0];
  sender.endpoint.post_write(make_write(sender.endpoint.connect_peer(encode_address(address)),
                                        receiver.region.get_key(), 0, {}));
  std::this_thread::sleep_for(1500ms);
  relay.set_filter([](Datagram&) {});

  EXPECT_EQ(sender.wait_for_statuses(1).at(0), SPRAY_WRITE_OK);
}

TEST_F(ShortTimeoutTest, NeverSucceedsWithoutAcknowledgement) {
  backward_relay_.set_filter(drop_datagram);
  EXPECT_EQ(complete_empty_write(), SPRAY_WRITE_TIMEOUT);
}

}  // namespace
}  // namespace spray::udp
