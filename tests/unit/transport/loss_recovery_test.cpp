#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

// Applies `change` to the first transmission of packet 11 of a 1 MiB write.
Counters run_with_changed_packet(const std::function<bool(TestPacket&)>& change,
                                 Picoseconds time_limit) {
  TestNetwork network;
  bool is_changed = false;
  network.set_filter([&](TestPacket& packet) {
    return !packet.is_data() || packet.get_packet_index() != 11 ||
           std::exchange(is_changed, true) || change(packet);
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
  network.run_for(time_limit);
  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, 0, kMebibyte));
  return network.get_endpoint(kSender).get_counters();
}

TEST(LossRecoveryTest, RetransmitsOnlyTheDroppedPacketBeforeTheDeadline) {
  const Counters counters = run_with_changed_packet([](TestPacket&) { return false; }, 30us);
  EXPECT_EQ(counters.retransmitted_packets, 1);
  EXPECT_EQ(counters.timeouts, 0);
}

TEST(LossRecoveryTest, RetransmitsATrimmedOrCorruptPacketAtOnce) {
  for (const std::uint8_t marks : {PacketMarks::kTrimmed, PacketMarks::kCorruptPayload}) {
    const auto mark_packet = [&](TestPacket& packet) {
      packet.member.marks = marks;
      return true;
    };
    EXPECT_EQ(run_with_changed_packet(mark_packet, 21us).retransmitted_packets, 1);
  }
}

TEST(LossRecoveryTest, RepeatOfAWholeStripeMovesItsFirstMemberToAnotherPlane) {
  TestNetwork network{{.tail_parity = false}};
  std::vector<std::uint32_t> planes;
  network.set_filter([&](TestPacket& packet) {
    if (packet.is_data() && packet.get_packet_index() == 0) {
      planes.push_back(packet.member.plane);
    }
    return packet.is_data() ? packet.member.plane != 0 : planes.size() > 1;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 32'768));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_THAT(planes, ElementsAre(0, 1));
}

TEST(LossRecoveryTest, ReorderingWithinTheQueueBoundIsNotLoss) {
  TestNetwork network;
  network.set_filter([&](TestPacket& packet) {
    if (packet.is_data()) {
      packet.delay += 3 * network.get_profile().drain_time *
                      reduce_to_range(hash_values(1, packet.stripe.header.sequence), 100) / 100;
    }
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 4 * kMebibyte));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_EQ(network.get_endpoint(kSender).get_counters().retransmitted_packets, 0);
}

// As when a repaired plane has empty queues beside full ones.
TEST(LossRecoveryTest, OneEarlyMemberDoesNotMakeItsSiblingsLost) {
  TestNetwork network;
  network.set_filter([&](TestPacket& packet) {
    if (packet.is_data() && packet.member.plane != 5) {
      packet.delay += 3 * network.get_profile().drain_time / 2;
    }
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 32'768));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_EQ(network.get_endpoint(kSender).get_counters().retransmitted_packets, 0);
}

TEST(LossRecoveryTest, LostAckCausesAQueryAndNoRetransmission) {
  TestNetwork network;
  bool has_dropped = false;
  network.set_filter([&](TestPacket& packet) {
    return packet.stripe.header.kind != PacketKind::kAck || std::exchange(has_dropped, true);
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 32'768));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_EQ(network.get_endpoint(kSender).get_counters().retransmitted_packets, 0);
}

TEST(LossRecoveryTest, AckDelayFollowsTheSkewBetweenPlanes) {
  TestNetwork network;
  network.set_filter([](TestPacket& packet) {
    packet.delay += packet.is_data() && packet.member.plane == 5 ? 6us : 0us;
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
  ASSERT_TRUE(network.run_until_idle());
  const std::uint64_t earlier_count =
      network.get_endpoint(kReceiver).get_counters().control_packets;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 4 * kMebibyte));
  ASSERT_TRUE(network.run_until_idle());

  // 128 stripes, of which a few probe for a shorter delay.
  EXPECT_LE(network.get_endpoint(kReceiver).get_counters().control_packets - earlier_count, 160);
}

TEST(LossRecoveryTest, AckHeldByAPausedReceiverDoesNotStretchTheDeadline) {
  TestNetwork network({.path_label = PathLabel::kEntropy});
  constexpr std::uint32_t kPauseTimeNs = 5'000'000;
  network.set_filter([](TestPacket& packet) {
    if (packet.stripe.header.kind == PacketKind::kAck) {
      packet.stripe.header.ack.hold_time_ns = CompactNumber::encode(kPauseTimeNs);
    }
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 32'768));
  ASSERT_TRUE(network.run_until_idle());
  bool has_dropped = false;
  network.set_filter(
      [&](TestPacket& packet) { return !packet.is_data() || std::exchange(has_dropped, true); });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(2 * network.get_profile().loss_deadline);

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));
}

// A packet with no sibling otherwise waits for the loss deadline.
TEST(LossRecoveryTest, RepeatsALastPacketEarlyBesideAKnownFault) {
  TestNetwork network;
  bool has_dropped = false;
  network.set_filter(
      [&](TestPacket& packet) { return !packet.is_data() || std::exchange(has_dropped, true); });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 32'768));
  ASSERT_TRUE(network.run_until_idle());
  has_dropped = false;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(network.get_profile().loss_deadline);

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));
}

TEST(LossRecoveryTest, ProbeReplyAcknowledgesDataOfTheSameIncarnationOnly) {
  for (const std::uint32_t incarnation_offset : {0U, 1U}) {
    TestNetwork network;
    network.set_filter([&](TestPacket& packet) {
      PacketHeader& header = packet.stripe.header;
      header.incarnation += header.kind == PacketKind::kProbeReply ? incarnation_offset : 0;
      return header.kind != PacketKind::kAck;
    });
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 32'768));
    network.run_for(2 * network.get_profile().loss_deadline);

    EXPECT_EQ(std::ranges::count(network.get_statuses(kSender), WriteStatus::kOk),
              incarnation_offset == 0 ? 1 : 0);
  }
}

TEST(LossRecoveryTest, ProbeBackoffIsSuspendedForALimitedTimeAfterAStall) {
  TestNetwork network;
  bool is_up = false;
  std::uint32_t probe_count = 0;
  network.set_filter([&](TestPacket& packet) {
    probe_count += packet.stripe.header.kind == PacketKind::kProbe ? 1 : 0;
    return is_up;
  });
  const auto count_probes = [&](Picoseconds outage_duration) {
    is_up = false;
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
    network.run_for(outage_duration);
    is_up = true;
    EXPECT_TRUE(network.run_until_idle(10ms));
    return std::exchange(probe_count, 0) / network.get_profile().plane_count;
  };
  const std::uint32_t first_outage_count = count_probes(50ms);
  const std::uint32_t second_outage_count = count_probes(50ms);

  EXPECT_GT(second_outage_count, first_outage_count + 100);
  EXPECT_LT(second_outage_count, first_outage_count + 255);
}

TEST(LossRecoveryTest, WaitOfARepairForItsPortDoesNotCountTowardsTheTimeout) {
  TestNetwork network({.timeout = 10ms});
  network.set_filter([&](TestPacket& packet) {
    if (packet.is_data() && network.get_time() == 0us) {
      packet.member.marks = PacketMarks::kTrimmed;
    }
    return network.get_time() < 1ms || network.get_time() > 11ms;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(1us);
  for (std::uint32_t plane = 0; plane < network.get_profile().plane_count; ++plane) {
    network.get_endpoint(kSender).handle_port_backlog(plane, 9ms);
  }
  ASSERT_TRUE(network.run_until_idle(20ms));

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
}

TEST(LossRecoveryTest, ProbesResumeWhileADataProbeWaitsForItsPort) {
  TestNetwork network({.timeout = 10ms});
  bool is_up = false;
  network.set_filter([&](TestPacket& /*packet*/) { return is_up; });
  // After a stall that ends, a quarter of the probes are data.
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(1ms);
  is_up = true;
  ASSERT_TRUE(network.run_until_idle(5ms));

  is_up = false;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(2 * network.get_profile().loss_deadline);  // The connection is now silent.
  for (std::uint32_t plane = 0; plane < network.get_profile().plane_count; ++plane) {
    network.get_endpoint(kSender).handle_port_backlog(plane, network.get_time() + 20ms);
  }
  network.run_for(5ms);
  std::uint32_t probe_count = 0;
  network.set_filter([&](TestPacket& packet) {
    probe_count += packet.stripe.header.kind == PacketKind::kProbe ? 1 : 0;
    return false;
  });
  network.run_for(1ms);

  EXPECT_GT(probe_count, 0);
}

TEST(LossRecoveryTest, ProbesResumeWhileADataProbeWaitsBehindAShortBacklog) {
  TestNetwork network({.timeout = 10ms});
  bool is_up = false;
  network.set_filter([&](TestPacket& /*packet*/) { return is_up; });
  // After a stall that ends, a quarter of the probes are data.
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(1ms);
  is_up = true;
  ASSERT_TRUE(network.run_until_idle(5ms));

  is_up = false;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.run_for(2 * network.get_profile().loss_deadline);  // The connection is now silent.
  // Data waits for the backlog, which stays too short for ControlLimiter to drop a probe.
  const auto run_with_backlog = [&](Picoseconds duration) {
    const Picoseconds round_trip = network.get_profile().round_trip;
    for (Picoseconds elapsed_time{0}; elapsed_time < duration; elapsed_time += round_trip) {
      for (std::uint32_t plane = 0; plane < network.get_profile().plane_count; ++plane) {
        network.get_endpoint(kSender).handle_port_backlog(plane,
                                                          network.get_time() + 2 * round_trip);
      }
      network.run_for(round_trip);
    }
  };
  run_with_backlog(5ms);
  std::uint32_t probe_count = 0;
  network.set_filter([&](TestPacket& packet) {
    probe_count += packet.stripe.header.kind == PacketKind::kProbe ? 1 : 0;
    return false;
  });
  run_with_backlog(1ms);

  EXPECT_GT(probe_count, 0);
}

// A short round trip lowers the age at which a stripe is overdue. The timer follows only when the
// search for data releases the acknowledged stripe from the repair list.
TEST(LossRecoveryTest, PollRunsATimerThatTheSearchForDataMakesDue) {
  TestNetwork network({.tail_parity = false});  // The next deadline must be the stripe's timer.
  std::vector<TestPacket> acks;
  network.set_filter([&](TestPacket& packet) {
    if (!packet.is_data()) {
      acks.push_back(packet);
    }
    return packet.is_data();
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 1, 1));
  network.run_for(network.get_profile().round_trip);
  ASSERT_EQ(acks.size(), 2);

  Endpoint& sender = network.get_endpoint(kSender);
  const Picoseconds now = sender.get_next_deadline() - 1ns;
  PacketHeader ack = acks[0].stripe.header;
  PacketHeader nack = ack;
  nack.sequence = ack.ack.stripe_sequence;
  nack.ack.placed = nack.ack.arrived = 0;
  nack.ack.trimmed = 1;
  ack.ack.hold_time_ns =
      CompactNumber::encode(static_cast<float>(static_cast<std::uint32_t>((now - 1us) / 1ns)));
  EXPECT_FALSE(sender.handle_packet(nack, acks[0].member, now).has_value());
  EXPECT_FALSE(sender.handle_packet(ack, acks[0].member, now).has_value());

  Stripe stripe{};
  ASSERT_TRUE(sender.poll_stripe(now, stripe));
  EXPECT_EQ(stripe.header.kind, PacketKind::kQuery);
  EXPECT_FALSE(sender.poll_stripe(now, stripe));
  EXPECT_GT(sender.get_next_deadline(), now);
}

TEST(LossRecoveryTest, EveryPolicySurvivesHeavyLoss) {
  for (const PathSelection selection : {PathSelection::kAdaptive, PathSelection::kReps,
                                        PathSelection::kOblivious, PathSelection::kSinglePath}) {
    for (const CongestionControl control :
         {CongestionControl::kAdaptive, CongestionControl::kNscc}) {
      TestNetwork network({.path_selection = selection, .congestion_control = control});
      std::uint64_t packet_count = 0;
      network.set_filter(
          [&](TestPacket&) { return reduce_to_range(hash_values(2, ++packet_count), 3) != 0; });
      network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
      ASSERT_TRUE(network.run_until_idle(100ms));

      EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
      EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, 0, kMebibyte));
    }
  }
}

}  // namespace
}  // namespace spray::transport
