// Loss detection on a host network, where delay has no bound.

#include <gmock/gmock.h>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

constexpr std::uint64_t kWriteSize = 100'000;

TestNetwork make_host_network() {
  return TestNetwork({.mtu = 1392, .timeout = 5s}, 1, HostNetwork{.plane_count = 8});
}

void post_writes(TestNetwork& network, std::uint64_t write_count) {
  for (std::uint64_t index = 0; index < write_count; ++index) {
    network.post_write(0, TestNetwork::make_request(1, index * kWriteSize, kWriteSize));
  }
}

// NIC 1 does not run for the first `pause_time`, and then reads its packets in order.
void pause_receiver(TestNetwork& network, Picoseconds pause_time) {
  network.set_filter([&network, pause_time](TestPacket& packet) {
    packet.delay = std::max(packet.delay, pause_time - network.get_time());
    return true;
  });
}

TEST(HostNetworkTest, RepeatsNothingToPausedReceiver) {
  TestNetwork network = make_host_network();
  pause_receiver(network, 3s);
  post_writes(network, 4);

  ASSERT_TRUE(network.run_until_idle(4s));
  EXPECT_THAT(network.get_statuses(0), AllOf(SizeIs(4), Each(WriteStatus::kOk)));
  EXPECT_EQ(network.get_endpoint(0).get_counters().retransmitted_packets, 0);
}

TEST(HostNetworkTest, SendsFewControlPacketsToPausedReceiver) {
  TestNetwork network = make_host_network();
  pause_receiver(network, 3s);
  post_writes(network, 4);

  ASSERT_TRUE(network.run_until_idle(4s));
  EXPECT_LT(network.get_endpoint(0).get_counters().control_packets, 50);
}

TEST(HostNetworkTest, KeepsTimeoutAfterPauseOfReceiver) {
  TestNetwork network = make_host_network();
  pause_receiver(network, 3s);
  post_writes(network, 1);
  ASSERT_TRUE(network.run_until_idle(4s));

  network.set_filter([](TestPacket&) { return false; });
  post_writes(network, 1);
  network.run_for(5100ms);

  EXPECT_THAT(network.get_statuses(0), ElementsAre(WriteStatus::kOk, WriteStatus::kTimeout));
}

TEST(HostNetworkTest, RepairsLossAfterPauseHasLengthenedTimers) {
  TestNetwork network = make_host_network();
  pause_receiver(network, 200ms);
  post_writes(network, 1);
  ASSERT_TRUE(network.run_until_idle(1s));

  network.set_filter([](TestPacket&) { return false; });
  post_writes(network, 1);
  network.run_for(2s);
  network.set_filter([](TestPacket&) { return true; });

  ASSERT_TRUE(network.run_until_idle(2s));
  EXPECT_THAT(network.get_statuses(0), AllOf(SizeIs(2), Each(WriteStatus::kOk)));
}

TEST(HostNetworkTest, WaitsAMeasuredRoundTripForTheReplyToAQuery) {
  TestNetwork network = make_host_network();
  bool drops_data = false;
  int query_count = 0;
  network.set_filter([&](TestPacket& packet) {
    packet.delay = 2ms;
    query_count += packet.stripe.header.kind == PacketKind::kQuery ? 1 : 0;
    return !packet.is_data() || !std::exchange(drops_data, false);
  });
  post_writes(network, 1);
  ASSERT_TRUE(network.run_until_idle(1s));

  drops_data = true;
  query_count = 0;
  network.post_write(0, TestNetwork::make_request(1, 0, 1024));

  ASSERT_TRUE(network.run_until_idle(1s));
  EXPECT_EQ(network.get_endpoint(0).get_counters().retransmitted_packets, 1);
  EXPECT_EQ(query_count, 1);
}

// The time of a write of one stripe, whose member `member_index` is lost once, and its queries.
std::pair<Picoseconds, int> measure_repair(std::uint32_t member_index) {
  TestNetwork network = make_host_network();
  bool drops_data = false;
  int query_count = 0;
  network.set_filter([&](TestPacket& packet) {
    packet.delay = 1ms;
    query_count += packet.stripe.header.kind == PacketKind::kQuery ? 1 : 0;
    return !packet.is_data() || packet.member.index != member_index ||
           !std::exchange(drops_data, false);
  });
  post_writes(network, 1);
  EXPECT_TRUE(network.run_until_idle(1s));
  const Picoseconds start_time = network.get_time();
  drops_data = true;
  network.post_write(0, TestNetwork::make_request(1, 0, std::uint64_t{8} * 1392));
  EXPECT_TRUE(network.run_until_idle(1s));
  EXPECT_EQ(network.get_endpoint(0).get_counters().retransmitted_packets, 1);
  return {network.get_time() - start_time, query_count};
}

TEST(HostNetworkTest, RepairsAGapInOneRoundTripAndALastMemberInTwo) {
  EXPECT_THAT(measure_repair(3), testing::Pair(testing::Lt(4200us), 0));
  EXPECT_THAT(measure_repair(7), testing::Pair(testing::Lt(6200us), 1));
}

// The retransmissions in the second of two transfers, of whose packets 360 are late.
std::uint64_t count_later_retransmissions(const std::function<bool(const TestPacket&)>& is_late) {
  TestNetwork network = make_host_network();
  network.set_filter([&](TestPacket& packet) {
    packet.delay = is_late(packet) ? 2ms : 100us;
    return true;
  });
  const Counters& counters = network.get_endpoint(0).get_counters();
  std::uint64_t earlier_count = 0;
  for (int round = 0; round < 2; ++round) {
    earlier_count = counters.retransmitted_packets;
    post_writes(network, 40);
    EXPECT_TRUE(network.run_until_idle(1s));
  }
  return counters.retransmitted_packets - earlier_count;
}

TEST(HostNetworkTest, LearnsTheDelayOfOnePlane) {
  EXPECT_EQ(count_later_retransmissions(
                [](const TestPacket& packet) { return packet.member.plane == 3; }),
            0);
}

TEST(HostNetworkTest, LearnsTheReorderingWithinAPlane) {
  EXPECT_LT(count_later_retransmissions(
                [](const TestPacket& packet) { return packet.member.index == 3; }),
            36);
}

TEST(HostNetworkTest, AvoidsALossyPlaneUnlessAllPlanesAreLossy) {
  for (const PlaneMask lossy_planes : {0x08U, 0xffU}) {
    TestNetwork network = make_host_network();
    std::uint32_t plane_packet_count = 0;
    network.set_filter([&, packet_count = 0](TestPacket& packet) mutable {
      plane_packet_count += packet.is_data() && packet.member.plane == 3 ? 1 : 0;
      return (lossy_planes >> packet.member.plane & 1) == 0 ||
             hash_values(1, ++packet_count) % 50 != 0;
    });
    for (int round = 0; round < 2; ++round) {
      plane_packet_count = 0;
      post_writes(network, 40);
      ASSERT_TRUE(network.run_until_idle(10s));
    }
    EXPECT_EQ(plane_packet_count == 0, lossy_planes == 0x08) << plane_packet_count;
  }
}

TEST(HostNetworkTest, LeavesAVerifiedRouteThatLosesData) {
  TestNetwork network = make_host_network();
  // After an outage, the route of the first probe passes control packets only.
  std::optional<std::pair<std::uint32_t, std::uint32_t>> bad_route;
  network.set_filter([&](TestPacket& packet) {
    const std::pair<std::uint32_t, std::uint32_t> route{packet.member.plane,
                                                        packet.stripe.header.label};
    if (network.get_time() < 500ms) {
      return false;
    }
    if (!bad_route && packet.stripe.header.kind == PacketKind::kProbeReply) {
      bad_route = route;
    }
    return !packet.is_data() || route != bad_route;
  });
  post_writes(network, 1);

  ASSERT_TRUE(network.run_until_idle(20s));
  EXPECT_TRUE(bad_route);
  EXPECT_THAT(network.get_statuses(0), ElementsAre(WriteStatus::kOk));
}

// Plane 1 loses 2% of the packets from NIC 0, and every other plane delays them by three timeouts.
void expect_no_timeout_beside_delayed_planes(std::uint32_t plane_count) {
  TestNetwork network({.mtu = 1392, .timeout = 500ms}, 1, HostNetwork{.plane_count = plane_count});
  network.set_filter([packet_count = 0](TestPacket& packet) mutable {
    if (packet.stripe.header.source != 0) {
      return true;
    }
    packet.delay = packet.member.plane != 1 ? 1500ms : Picoseconds{50us};
    return packet.member.plane != 1 || hash_values(1, ++packet_count) % 50 != 0;
  });
  for (std::size_t index = 0; index < 20'000; ++index) {
    network.post_write(0, TestNetwork::make_request(1, 0, 4096));
    while (network.get_completions(0).size() == index) {
      ASSERT_LT(network.get_time(), 1h);
      network.run_for(200us);
    }
    ASSERT_EQ(network.get_completions(0).back().status, WriteStatus::kOk) << "write " << index;
  }
}

TEST(HostNetworkTest, DelayedPlanesBesideALossyOneTimeOutNoWrite) {
  expect_no_timeout_beside_delayed_planes(2);
  expect_no_timeout_beside_delayed_planes(8);
}

TEST(HostNetworkTest, AQueryLearnsOfARejectionWhoseAcksAreLost) {
  TestNetwork network = make_host_network();
  network.set_filter([](TestPacket& packet) {
    const PacketHeader& header = packet.stripe.header;
    return header.kind != PacketKind::kAck || header.ack.arrived == 0;
  });
  WriteRequest request = TestNetwork::make_request(1, 0, 64);
  ++request.key;
  network.post_write(0, request);

  ASSERT_TRUE(network.run_until_idle(20s));
  EXPECT_THAT(network.get_statuses(0), ElementsAre(WriteStatus::kInvalidKey));
}

TEST(HostNetworkTest, OnePeersPauseDoesNotDelayTheRepairsToAnother) {
  TestNetwork network({.mtu = 1392, .timeout = 5s}, 2, HostNetwork{.plane_count = 8});
  const auto complete_write = [&](NicId peer) {
    network.post_write(0, TestNetwork::make_request(peer, 0, 64));
    EXPECT_TRUE(network.run_until_idle(1s));
  };
  complete_write(2);
  pause_receiver(network, network.get_time() + 500ms);
  complete_write(1);
  bool drops_data = false;
  network.set_filter(
      [&](TestPacket& packet) { return !packet.is_data() || !std::exchange(drops_data, false); });
  for (int index = 0; index < 20; ++index) {
    complete_write(2);
  }

  drops_data = true;
  network.post_write(0, TestNetwork::make_request(2, 0, 64));
  network.run_for(100ms);

  EXPECT_THAT(network.get_statuses(0), AllOf(SizeIs(23), Each(WriteStatus::kOk)));
}

TEST(HostNetworkTest, CompletesUnderRandomDelayLossAndOutages) {
  constexpr std::uint64_t kWriteCount = 8;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Picoseconds delay = 10us * (1 << hash_values(seed, 0) % 14);
    const std::uint64_t loss_percent = hash_values(seed, 1) % 25;
    TestNetwork network = make_host_network();
    network.set_filter([&, packet_count = 0](TestPacket& packet) mutable {
      const std::uint64_t draw = hash_values(seed, 2, ++packet_count);
      packet.delay = delay + delay / 16 * (mix_bits(draw) % 16);
      const bool is_outage = hash_values(seed, 3, network.get_time() / 100ms) % 4 == 0;
      return !is_outage && draw % 100 >= loss_percent;
    });
    post_writes(network, kWriteCount);

    ASSERT_TRUE(network.run_until_idle(100s)) << "seed " << seed;
    ASSERT_THAT(network.get_statuses(0), AllOf(SizeIs(kWriteCount), Each(WriteStatus::kOk)))
        << "seed " << seed;
    ASSERT_TRUE(network.is_range_copied(0, 1, 0, kWriteCount * kWriteSize)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace spray::transport
