#include "host/udp/flow_control.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include <atomic>

#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

auto is_pause(NicId peer) { return FieldsAre(peer, false, testing::Gt(0ms)); }
auto is_admission(NicId peer) { return FieldsAre(peer, true, 0ms); }

// Peers 1 and 2 have the two slots, and peers 3 and 4 wait.
class AdmissionQueueTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kQuantumSize = 1000;

  AdmissionQueueTest() {
    for (NicId peer = 1; peer <= 4; ++peer) {
      queue_.record_data(peer, 1, true, 0ms);
    }
    EXPECT_THAT(finish_round(false, 0ms), ElementsAre(is_pause(3), is_pause(4)));
  }

  std::vector<FlowCommand> finish_round(bool is_idle, Picoseconds now) {
    queue_.admit_senders(is_idle, now);
    return queue_.take_commands();
  }

  AdmissionQueue queue_{2, kQuantumSize};
};

TEST_F(AdmissionQueueTest, RotatesAfterAQuantumOrTheLastWrite) {
  queue_.record_data(1, kQuantumSize, true, 1ms);
  EXPECT_THAT(finish_round(false, 1ms), ElementsAre(is_pause(1), is_admission(3)));
  queue_.record_data(2, 1, false, 1ms);
  queue_.record_data(3, 1, false, 1ms);
  EXPECT_THAT(finish_round(false, 1ms), ElementsAre(is_admission(4), is_admission(1)));

  queue_.record_data(1, 10 * kQuantumSize, true, 1s);
  EXPECT_THAT(finish_round(false, 1s), IsEmpty());
  EXPECT_EQ(queue_.get_next_deadline(), kNever);
}

TEST_F(AdmissionQueueTest, HighPriorityGoesFirstAndLeavesNormalOneTurnInEight) {
  std::vector<NicId> admitted_peers{1};
  while (admitted_peers.size() < 9) {
    queue_.record_data(5, 1, true, 1ms, transport::Priority::kHigh);
    queue_.record_data(admitted_peers.back(), kQuantumSize, true, 1ms, transport::Priority::kHigh);
    admitted_peers.push_back(finish_round(false, 1ms).back().peer);
  }
  EXPECT_THAT(admitted_peers, ElementsAre(1, 5, 1, 5, 1, 5, 1, 5, 3));
}

TEST_F(AdmissionQueueTest, DeadSendersLoseTheirSlots) {
  EXPECT_THAT(finish_round(false, 1s), ElementsAre(is_admission(3), is_admission(4)));
}

TEST_F(AdmissionQueueTest, OnlyAnIdleReceiverAdmitsBeyondItsSlots) {
  const Picoseconds deadline = queue_.get_next_deadline();
  EXPECT_THAT(finish_round(false, deadline), IsEmpty());
  EXPECT_THAT(finish_round(true, deadline), ElementsAre(is_admission(3)));
}

TEST_F(AdmissionQueueTest, EndsThePauseOfASenderWhoseWritesHaveArrived) {
  queue_.record_data(3, 1, false, 1ms);
  queue_.record_data(1, 1, false, 1ms);
  EXPECT_THAT(finish_round(false, 1ms), ElementsAre(FieldsAre(3, false, 0ms), is_admission(4)));
}

TEST(WindowLimiterTest, AnExpiredPauseSendsOnePacketAndAnAdmissionTheWindow) {
  const transport::Profile profile({.mtu = 1392, .timeout = 4s},
                                   transport::HostNetwork{.plane_count = 8}, 1);
  transport::Endpoint endpoint(profile, 0);
  WindowLimiter limiter(endpoint, profile.config);
  const auto count_packets_until = [&](Picoseconds now) {
    limiter.end_expired_pauses(now);
    for (transport::Stripe stripe{}; endpoint.poll_stripe(now, stripe);) {
    }
    return endpoint.get_counters().data_packets;
  };
  endpoint.post_write({.destination = 1, .size = 1 << 20}, 0ms);
  limiter.record_post(1, 1 << 20, {});
  limiter.handle_command({1, false, 1h}, 0ms);

  EXPECT_EQ(count_packets_until(999ms), 0);
  EXPECT_EQ(count_packets_until(1s), 1);
  limiter.handle_command({1, true, 0ms}, 1s);
  EXPECT_GE(count_packets_until(1s), 64);
}

TEST(WindowLimiterTest, BackoffOfPausesDoesNotGrowWithTheTimeout) {
  const transport::Profile profile({.mtu = 1392, .timeout = 900s},
                                   transport::HostNetwork{.plane_count = 8}, 1);
  transport::Endpoint endpoint(profile, 0);
  WindowLimiter limiter(endpoint, profile.config);
  endpoint.post_write({.destination = 1, .size = 1000}, 0ms);
  limiter.record_post(1, 1000, {});
  for (int count = 0; count < 20; ++count) {
    limiter.handle_command({1, false, 80ms}, 0ms);
  }
  limiter.handle_command({1, true, 0ms}, 0ms);

  Picoseconds now{0};
  for (transport::Stripe stripe{};
       stripe.header.kind != transport::PacketKind::kQuery && now < 1h;) {
    now = std::max(now, endpoint.get_next_deadline());
    if (endpoint.poll_stripe(now, stripe) && transport::is_data_class(stripe.header)) {
      endpoint.set_shared_plane(stripe.header, 0);
    }
  }
  EXPECT_LE(now, 2s);
}

TEST(LossBackoffTest, GrowsOnlyWhileMostPacketsAreLost) {
  LossBackoff backoff;
  Picoseconds now{0};
  const auto run_rounds = [&](std::uint32_t delivered_count, std::uint32_t lost_count) {
    for (int round = 0; round < 20; ++round) {
      backoff.record_deliveries(delivered_count);
      backoff.record_losses(lost_count, now += 1s);
    }
    return backoff.get_interval();
  };

  EXPECT_EQ(run_rounds(6, 10), 0s);
  EXPECT_EQ(run_rounds(1, 15), 20ms);
  EXPECT_EQ(run_rounds(16, 0), 0s);
}

TEST(FlowControlTest, DropsOnlyOldRequestsAndOnlyWhileSendersWait) {
  const PlaneSockets sockets(backend::resolve_options({}), 1);
  PeerTable peers(sockets.get_address());
  const transport::Profile profile({}, transport::HostNetwork{.plane_count = 8}, 1);
  transport::Endpoint endpoint(profile, 0);
  FlowControl flow_control(sockets, peers, endpoint, profile.config);
  const auto is_dropped = [&](transport::PacketKind kind, std::chrono::hours age) {
    transport::PacketHeader header{};
    header.kind = kind;
    return flow_control.is_stale_request(header,
                                         std::chrono::system_clock::now().time_since_epoch() - age);
  };
  EXPECT_FALSE(is_dropped(transport::PacketKind::kQuery, 1h));

  for (EndpointAddress address = sockets.get_address(); address.identity < 20; ++address.identity) {
    transport::Endpoint sender(profile, peers.add_peer(address));
    sender.post_write({.size = 1 << 20}, 0ms);
    transport::Stripe stripe{};
    ASSERT_TRUE(sender.poll_stripe(0ms, stripe));
    static_cast<void>(endpoint.handle_packet(stripe.header, {}, 0ms));
    flow_control.record_data(stripe.header, 0, 1);
  }
  flow_control.finish_round(0ms);

  EXPECT_TRUE(is_dropped(transport::PacketKind::kQuery, 1h));
  EXPECT_TRUE(is_dropped(transport::PacketKind::kProbe, 1h));
  EXPECT_FALSE(is_dropped(transport::PacketKind::kQuery, -1h));
  EXPECT_FALSE(is_dropped(transport::PacketKind::kAck, 1h));
}

TEST(FlowControlTest, PausesSendersOfLostDataOnlyBesideArrivingDataAndNotForEver) {
  const PlaneSockets sockets(backend::resolve_options({}), 1);
  PeerTable peers(sockets.get_address());
  const transport::Profile profile({.timeout = 1s}, transport::HostNetwork{.plane_count = 8}, 1);
  transport::Endpoint endpoint(profile, 0);
  FlowControl flow_control(sockets, peers, endpoint, profile.config);
  for (EndpointAddress address = sockets.get_address(); address.identity <= 20;
       ++address.identity) {
    peers.add_peer(address);
  }
  // Peer 1 sends data, and the others queries. Returns the number of notices to the last so far.
  const auto run_round = [&](std::chrono::seconds time, bool has_data) {
    transport::PacketHeader header{};
    header.source = 1;
    peers.get_peer(1).last_packet_time = WallTime{time};
    if (has_data) {
      flow_control.record_data(header, 0, 1);
    }
    header.kind = transport::PacketKind::kQuery;
    header.query = {};
    header.query.end_sequence = header.query.member_count = 1;
    for (header.source = 2; header.source <= 20; ++header.source) {
      static_cast<void>(endpoint.handle_packet(header, {}, 0ms));
      flow_control.record_query(header, 0, 0ms, WallTime{time});
    }
    flow_control.finish_round(0ms);
    return peers.get_peer(20).sent_notice_number;
  };

  EXPECT_EQ(run_round(1s, false), 0);
  EXPECT_EQ(run_round(2s, true), 1);
  EXPECT_EQ(run_round(3s, false), 1);
  EXPECT_EQ(run_round(17s, true), 2);
  EXPECT_EQ(run_round(19s, true), 2);
}

// A sender with a long write, whose peer acknowledges nothing.
class WaitingSenderTest : public testing::Test {
 protected:
  WaitingSenderTest() {
    endpoint_.post_write({.destination = peer_, .size = 1 << 20}, now_);
    flow_control_.get_window_limiter().record_post(peer_, 1 << 20, {});
  }

  void run_for(Picoseconds duration) {
    const Picoseconds end_time = now_ + duration;
    for (transport::Stripe stripe{}; endpoint_.get_next_deadline() <= end_time;) {
      now_ = std::max(now_, endpoint_.get_next_deadline());
      if (endpoint_.poll_stripe(now_, stripe) && transport::is_data_class(stripe.header)) {
        endpoint_.set_shared_plane(stripe.header, 0);
      }
    }
    now_ = end_time;
  }

  void receive_notice(DatagramKind kind, std::uint32_t value) {
    flow_control_.handle_notice(peer_, {{}, kind, 0, {}, 1, value, 0}, now_);
  }

  const PlaneSockets sockets_{backend::resolve_options({}), 1};
  PeerTable peers_{sockets_.get_address()};
  const NicId peer_ = peers_.add_peer(sockets_.get_address());
  const transport::Profile profile_{
      {.mtu = 1392, .timeout = 4s}, transport::HostNetwork{.plane_count = 8}, 1};
  transport::Endpoint endpoint_{profile_, 0};
  FlowControl flow_control_{sockets_, peers_, endpoint_, profile_.config};
  Picoseconds now_{0};
};

TEST_F(WaitingSenderTest, TimesOutOnlyAfterTheKeepalivesEnd) {
  while (now_ < 60s) {
    run_for(3s);
    receive_notice(DatagramKind::kKeepalive, 0);
  }
  EXPECT_FALSE(endpoint_.has_completion());

  run_for(4100ms);
  EXPECT_EQ(endpoint_.poll_completion().value().status, transport::WriteStatus::kTimeout);
}

TEST_F(WaitingSenderTest, DeferredQueriesDoNotShortenTheTimeout) {
  run_for(1ms);
  for (int count = 0; count < 10; ++count) {
    flow_control_.get_window_limiter().handle_command({peer_, false, 80ms}, now_);
  }
  run_for(5900ms);  // The queries are a second apart.
  EXPECT_FALSE(endpoint_.has_completion());

  run_for(200ms);
  EXPECT_EQ(endpoint_.poll_completion().value().status, transport::WriteStatus::kTimeout);
}

TEST_F(WaitingSenderTest, FirstQueryOfANewEndpointComesWithin60Milliseconds) {
  run_for(59ms);
  EXPECT_GT(endpoint_.get_counters().control_packets, 0);
}

TEST_F(WaitingSenderTest, SendsAShortRequestAndDefersQueriesInALongPause) {
  run_for(1ms);
  receive_notice(DatagramKind::kPause, 20'000);
  run_for(200ms);
  EXPECT_EQ(endpoint_.get_counters().data_packets, 3);
  EXPECT_EQ(endpoint_.get_counters().control_packets, 0);

  run_for(100ms);
  EXPECT_EQ(endpoint_.get_counters().control_packets, 1);
}

TEST_F(WaitingSenderTest, GetsEightKeepalivesInATimeout) {
  for (auto time = 0ms; time < 4s; time += 10ms) {
    flow_control_.send_keepalive(peer_, 0, WallTime{time});
  }
  sockets_.send_notice(peers_.get_peer(peer_), 0, DatagramKind::kAdmission, 0, 0);

  pollfd descriptor{sockets_.get_socket(0, 0), POLLIN, 0};
  for (int index = 0; index <= 8; ++index) {
    Notice notice{};
    ASSERT_EQ(poll(&descriptor, 1, 10'000), 1);
    ASSERT_EQ(recv(descriptor.fd, &notice, sizeof(notice), 0), sizeof(notice));
    EXPECT_EQ(notice.kind, index < 8 ? DatagramKind::kKeepalive : DatagramKind::kAdmission);
  }
}

TEST(IncastTest, CompletesWhenNoticesAreLostOrLate) {
  constexpr std::size_t kSenderCount = 20;
  constexpr std::size_t kWriteSize = 200'000;
  spray_options options{};
  options.plane_count = 2;
  options.ports_per_plane = 1;
  options.mtu = 1392;
  options.timeout_ms = 60'000;
  const std::vector source = test::generate_bytes(kSenderCount * kWriteSize, 1);
  test::Host receiver(source.size(), options);
  std::atomic<std::uint64_t> notice_count = 0;
  std::atomic<bool> is_posting = true;
  std::deque<test::Host> senders;
  std::deque<Relay> relays;
  for (std::size_t offset = 0; offset < source.size(); offset += kWriteSize) {
    test::Host& sender = senders.emplace_back(0, options);
    Relay& relay = relays.emplace_back(sender.endpoint.get_address());
    // No ACK passes before the last post, so that the writes overlap in time.
    relay.set_filter([&](Relay::Datagram& datagram) {
      const auto kind = static_cast<DatagramKind>(datagram.bytes[sizeof(Envelope)]);
      if (kind == DatagramKind::kPause || kind == DatagramKind::kAdmission) {
        const std::uint64_t draw = mix_bits(++notice_count);
        datagram.copy_count = reduce_to_range(draw, 3);
        datagram.delay = 1ms * (draw % 4);
      } else if (is_posting) {
        datagram.copy_count = 0;
      }
    });
    receiver.endpoint.connect_peer(relay.get_address());
    sender.endpoint.post_write(test::make_write(sender.connect_to(receiver),
                                                receiver.region.get_key(), offset,
                                                std::span(source).subspan(offset, kWriteSize)));
  }
  is_posting = false;

  for (test::Host& sender : senders) {
    EXPECT_THAT(sender.wait_for_statuses(1), ElementsAre(SPRAY_WRITE_OK));
  }
  receiver.wait_for_completions(kSenderCount);
  EXPECT_TRUE(receiver.memory == source);
}

}  // namespace
}  // namespace spray::udp
