#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>
#include <utility>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

TEST(ErrorTest, RejectedWriteChangesNoByteAndFlushesLaterWrites) {
  for (const WriteStatus expected : {WriteStatus::kInvalidKey, WriteStatus::kOutOfBounds}) {
    TestNetwork network;
    WriteRequest rejected = TestNetwork::make_request(kReceiver, 0, kMebibyte);
    rejected.remote_offset = TestNetwork::kMemorySize - kMebibyte;
    if (expected == WriteStatus::kInvalidKey) {
      ++rejected.key;
    } else {
      ++rejected.remote_offset;
    }
    const std::vector<std::uint8_t> original = network.get_memory(kReceiver);
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 0));
    const std::uint32_t incarnation = network.post_write(kSender, rejected);
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 0));
    ASSERT_TRUE(network.run_until_idle());
    EXPECT_TRUE(network.get_memory(kReceiver) == original);

    EXPECT_GT(network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100)),
              incarnation);
    ASSERT_TRUE(network.run_until_idle());
    EXPECT_THAT(network.get_statuses(kSender),
                ElementsAre(WriteStatus::kOk, expected, WriteStatus::kFlushed, WriteStatus::kOk));
    EXPECT_EQ(network.get_completions(kReceiver).size(), 2);
  }
}

TEST(ErrorTest, AckReportsNoPacketBehindARejectedWriteAsPlaced) {
  TestNetwork network;
  int arrived_count = 0;
  int placed_count = 0;
  network.set_filter([&](TestPacket& packet) {
    const PacketHeader& header = packet.stripe.header;
    if (header.kind == PacketKind::kAck && header.ack.status == 0) {
      arrived_count += std::popcount(header.ack.arrived);
      placed_count += std::popcount(header.ack.placed);
    }
    return true;
  });
  WriteRequest rejected = TestNetwork::make_request(kReceiver, 0, 64 << 10);
  rejected.remote_offset = TestNetwork::kMemorySize;
  network.post_write(kSender, rejected);
  network.post_write(kSender, TestNetwork::make_request(kReceiver, kMebibyte, kMebibyte));
  ASSERT_TRUE(network.run_until_idle());
  EXPECT_THAT(network.get_statuses(kSender),
              ElementsAre(WriteStatus::kOutOfBounds, WriteStatus::kFlushed));
  EXPECT_GT(arrived_count, 0);
  EXPECT_EQ(placed_count, 0);
}

TEST(ErrorTest, RevokedRegionRejectsWrites) {
  TestNetwork network;
  ASSERT_TRUE(network.get_endpoint(kReceiver).revoke_region(TestNetwork::kKey));
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kInvalidKey));
}

TEST(ErrorTest, SilentPeerTimesOutAfterFewProbesAndBlocksNoOtherPeer) {
  TestNetwork network({}, 3);
  network.set_filter(
      [](TestPacket& packet) { return packet.stripe.header.destination != kReceiver; });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 4 * kMebibyte));
  network.run_for(100us);
  network.post_write(kSender, TestNetwork::make_request(4, 0, kMebibyte));
  network.run_for(21us);
  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));

  ASSERT_TRUE(network.run_until_idle(200ms));
  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kTimeout));
  EXPECT_EQ(network.get_time(), 100ms);
  EXPECT_LT(network.get_endpoint(kSender).get_counters().control_packets, 2000);
}

// Their stripes outnumber the ids that a header can hold.
TEST(ErrorTest, ManyDeadPeersBlockNoOtherPeer) {
  constexpr std::uint32_t kDeadPeerCount = 4000;
  TestNetwork network({.timeout = 5s}, 1, HostNetwork{.plane_count = 8});
  bool has_dropped = false;
  network.set_filter([&](TestPacket& packet) {
    return packet.stripe.header.destination <= 1 &&
           (!packet.is_data() || std::exchange(has_dropped, true));
  });
  for (std::uint32_t index = 0; index < 24 * kDeadPeerCount; ++index) {
    network.post_write(0, TestNetwork::make_request(2 + index % kDeadPeerCount, 8 * index, 8));
  }
  network.run_for(1ms);
  EXPECT_GT(network.get_endpoint(0).get_unacknowledged_count(), 1U << 16);
  network.post_write(0, TestNetwork::make_request(1, 0, kMebibyte));
  network.run_for(500ms);
  EXPECT_THAT(network.get_statuses(0), ElementsAre(WriteStatus::kOk));
  EXPECT_TRUE(network.is_range_copied(0, 1, 0, kMebibyte));

  ASSERT_TRUE(network.run_until_idle(6s));
  EXPECT_EQ(std::ranges::count(network.get_statuses(0), WriteStatus::kTimeout),
            24 * kDeadPeerCount);
}

TEST(ErrorTest, OutageJustShorterThanTheTimeoutCausesNoError) {
  TestNetwork network;
  network.set_filter([&](TestPacket&) { return network.get_time() > 99'950us; });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
  ASSERT_TRUE(network.run_until_idle(200ms));

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
}

TEST(ErrorTest, PeerThatAnswersButGetsNoDataTimesOut) {
  TestNetwork network({.timeout = 1ms});
  network.set_filter([](TestPacket& packet) { return !packet.is_data(); });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
  ASSERT_TRUE(network.run_until_idle(20ms));

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kTimeout));
}

// Returns the whole timeouts until a write fails whose data is always dropped. `filter_reply` takes
// each ACK and probe reply, and the current time.
std::int64_t count_timeouts_until_failure(
    const std::function<bool(TestPacket&, Picoseconds)>& filter_reply) {
  constexpr Picoseconds kTimeout = 10ms;
  TestNetwork network({.timeout = kTimeout});
  network.set_filter([&](TestPacket& packet) {
    return packet.stripe.header.kind == PacketKind::kProbeReply ||
                   packet.stripe.header.kind == PacketKind::kAck
               ? filter_reply(packet, network.get_time())
               : !packet.is_data();
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
  while (network.get_statuses(kSender).empty() && network.get_time() < 17 * kTimeout) {
    network.run_for(kTimeout / 10);
  }
  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kTimeout));
  return network.get_time() / kTimeout;
}

TEST(ErrorTest, WriteWithoutProgressFailsAfterTwoTimeouts) {
  EXPECT_EQ(count_timeouts_until_failure([](TestPacket&, Picoseconds) { return true; }), 2);
}

TEST(ErrorTest, SlowRepliesDoNotPostponeTheProgressTimeout) {
  const std::int64_t timeout_count =
      count_timeouts_until_failure([](TestPacket& packet, Picoseconds) {
        packet.delay += 200us;
        return true;
      });
  EXPECT_EQ(timeout_count, 2);
}

TEST(ErrorTest, LostRepliesDoNotPostponeTheProgressTimeout) {
  const std::int64_t timeout_count =
      count_timeouts_until_failure([](TestPacket&, Picoseconds now) { return now % 2ms < 200us; });
  EXPECT_EQ(timeout_count, 2);
}

// The progress timeout is at least 8 loss timeouts, which follow the round trips of earlier data.
TEST(ErrorTest, LongRoundTripDoesNotPostponeTheProgressTimeout) {
  TestNetwork network({.timeout = 10ms});
  bool drops_data = false;
  network.set_filter([&](TestPacket& packet) {
    if (packet.is_data()) {  // A queue that grows to 8 ms.
      packet.delay += std::min<Picoseconds>(network.get_time() / 16, 8ms);
    }
    return !(drops_data && packet.is_data());
  });
  std::size_t write_count = 0;
  for (; network.get_time() < 150ms; network.run_for(10us)) {
    if (network.get_statuses(kSender).size() == write_count) {
      network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
      ++write_count;
    }
  }
  network.run_for(10ms);
  ASSERT_EQ(network.get_statuses(kSender), std::vector(write_count, WriteStatus::kOk));
  drops_data = true;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
  network.run_for(40ms);

  EXPECT_EQ(network.get_statuses(kSender).back(), WriteStatus::kTimeout);
}

TEST(ErrorTest, ReceiverRestartFailsOnlyWritesWithTheOldKey) {
  for (const Picoseconds crash_time : {8us, 100us}) {
    TestNetwork network;
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
    network.run_for(crash_time);
    network.get_endpoint(kReceiver).reset();
    ASSERT_TRUE(
        network.get_endpoint(kReceiver).register_region(TestNetwork::kKey + 1, 0, kMebibyte));
    ASSERT_TRUE(network.run_until_idle());
    WriteRequest request = TestNetwork::make_request(kReceiver, 0, kMebibyte);
    ++request.key;
    network.post_write(kSender, request);
    ASSERT_TRUE(network.run_until_idle());

    EXPECT_THAT(network.get_statuses(kSender),
                ElementsAre(crash_time == 8us ? WriteStatus::kHostCrashed : WriteStatus::kOk,
                            WriteStatus::kOk));
  }
}

TEST(ErrorTest, RestartedSenderIsNotConfusedWithItsEarlierConnection) {
  TestNetwork network;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
  network.run_for(5us);
  network.get_endpoint(kSender).reset();
  network.post_write(kSender, TestNetwork::make_request(kReceiver, kMebibyte, kMebibyte));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, kMebibyte, kMebibyte));
  ASSERT_EQ(network.get_completions(kReceiver).size(), 1);
  EXPECT_EQ(network.get_completions(kReceiver)[0].immediate, kMebibyte);
}

}  // namespace
}  // namespace spray::transport
