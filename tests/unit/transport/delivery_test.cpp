#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

TEST(DeliveryTest, PlacesWritesOfEverySizeAndCompletesThemInOrder) {
  TestNetwork network;
  const std::vector<std::uint64_t> sizes = {0, 1, 4095, 4096, 4097, 0, 32'768, kMebibyte + 1};
  std::uint64_t offset = 0;
  for (const std::uint64_t size : sizes) {
    network.post_write(
        kSender, TestNetwork::make_request(kReceiver, std::exchange(offset, offset + size), size));
  }
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, 0, offset));
  EXPECT_FALSE(network.is_range_copied(kSender, kReceiver, offset, 8));
  for (const NicId nic : {kSender, kReceiver}) {
    ASSERT_EQ(network.get_completions(nic).size(), sizes.size());
    for (std::size_t index = 0; index < sizes.size(); ++index) {
      EXPECT_EQ(network.get_completions(nic)[index].size, sizes[index]);
      EXPECT_EQ(network.get_completions(nic)[index].status, WriteStatus::kOk);
    }
  }
}

TEST(DeliveryTest, GivesTheReceiverNoCompletionWithoutAnImmediate) {
  TestNetwork network;
  WriteRequest request = TestNetwork::make_request(kReceiver, 0, 100);
  request.has_immediate = false;
  network.post_write(kSender, request);
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_TRUE(network.get_completions(kReceiver).empty());
}

TEST(DeliveryTest, SendsOneAckForEachStripe) {
  TestNetwork network;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_EQ(network.get_endpoint(kSender).get_counters().data_packets, 256);
  EXPECT_EQ(network.get_endpoint(kReceiver).get_counters().control_packets, 32);
}

TEST(DeliveryTest, HoldsLaterCompletionsBehindAGapAcrossSequenceWraparound) {
  TestNetwork network({.initial_sequence = 0xffff'fff0});
  bool is_dropping = true;
  network.set_filter([&](TestPacket& packet) {
    return !(is_dropping && packet.is_data() && packet.stripe.header.data.remote_offset == 0);
  });
  constexpr std::uint32_t kWriteCount = 200;
  for (std::uint64_t index = 0; index < kWriteCount; ++index) {
    network.post_write(kSender, TestNetwork::make_request(kReceiver, index * 100, 100));
  }
  network.run_for(100us);
  EXPECT_TRUE(
      network.is_range_copied(kSender, kReceiver, 100, std::uint64_t{kWriteCount - 1} * 100));
  EXPECT_TRUE(network.get_completions(kReceiver).empty());
  EXPECT_TRUE(network.get_completions(kSender).empty());

  is_dropping = false;
  ASSERT_TRUE(network.run_until_idle());
  ASSERT_EQ(network.get_completions(kReceiver).size(), kWriteCount);
  for (std::uint32_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(network.get_completions(kReceiver)[index].immediate, index * 100);
  }
}

TEST(DeliveryTest, LateDuplicateLeavesAReusedBufferAlone) {
  TestNetwork network;
  network.set_filter([&](TestPacket& packet) {
    network.inject_packet({packet.stripe, packet.member, 500us});
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 65'536));
  network.run_for(100us);
  ASSERT_THAT(network.get_statuses(kReceiver), ElementsAre(WriteStatus::kOk));
  std::ranges::fill(network.get_memory(kReceiver), 0);
  ASSERT_TRUE(network.run_until_idle(5ms));

  EXPECT_EQ(std::ranges::count(network.get_memory(kReceiver), 0), TestNetwork::kMemorySize);
  EXPECT_EQ(network.get_endpoint(kReceiver).get_counters().spurious_packets, 16);
  EXPECT_EQ(network.get_completions(kReceiver).size(), 1);
}

TEST(DeliveryTest, RepeatedWritesDoNotWaitForEachOther) {
  TestNetwork network;
  WriteRequest request = TestNetwork::make_request(2, 0, 4096);
  network.post_write(0, request);
  network.post_write(0, request);
  request.source_address = 4096;
  network.post_write(0, request);
  network.run_for(network.get_profile().round_trip / 2);

  EXPECT_EQ(network.get_endpoint(0).get_counters().data_packets, 2);
  ASSERT_TRUE(network.run_until_idle());
  EXPECT_EQ(network.get_statuses(0), std::vector(3, WriteStatus::kOk));
}

TEST(DeliveryTest, OverlappingWritesEndWithTheLastOnePosted) {
  TestNetwork network;
  bool has_dropped = false;
  network.set_filter(
      [&](TestPacket& packet) { return !packet.is_data() || std::exchange(has_dropped, true); });
  WriteRequest first = TestNetwork::make_request(kReceiver, 0, 65'536);
  first.source_address = kMebibyte;
  network.post_write(kSender, first);
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 2 * kMebibyte, 100));
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 10'000));
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, 0, 10'000));
}

TEST(DeliveryTest, ShortWriteDoesNotWaitForALongOne) {
  // Alone, the short write takes 20 us.
  for (const auto& [priority, max_time] :
       {std::pair{Priority::kNormal, 50us}, {Priority::kHigh, 23us}}) {
    TestNetwork network({}, 3);
    network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 4 * kMebibyte));
    WriteRequest request = TestNetwork::make_request(4, 0, kMebibyte);
    request.priority = priority;
    network.post_write(kSender, request);
    network.run_for(max_time);
    ASSERT_EQ(network.get_completions(kSender).size(), 1);
    EXPECT_EQ(network.get_completions(kSender)[0].peer, 4);
  }
}

TEST(DeliveryTest, WritesOfSimilarSizesFinishTogether) {
  TestNetwork network({}, 3);
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 13 * kMebibyte / 4));
  network.post_write(kSender, TestNetwork::make_request(4, 0, 7 * kMebibyte / 4));
  network.run_for(50us);
  EXPECT_TRUE(network.get_completions(kSender).empty());
  network.run_for(15us);
  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk, WriteStatus::kOk));
}

TEST(DeliveryTest, RestoredEndpointContinues) {
  TestNetwork network;
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, kMebibyte));
  network.run_for(7us);
  for (const NicId nic : {kSender, kReceiver}) {
    std::vector<std::byte> state;
    ArchiveWriter writer(state);
    writer(network.get_endpoint(nic));
    Endpoint restored(network.get_profile(), nic);
    ArchiveReader reader(state);
    reader(restored);
    EXPECT_EQ(restored.get_memory_size(), network.get_endpoint(nic).get_memory_size());
    network.get_endpoint(nic) = std::move(restored);
  }
  ASSERT_TRUE(network.run_until_idle());

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, 0, kMebibyte));
  EXPECT_EQ(network.get_endpoint(kSender).get_counters().retransmitted_packets, 0);
}

// Behind a lost packet, each write arrives after those that follow it in its group of eight. A
// search of the waiting deliveries for each would make 10^10 comparisons.
TEST(WaitingDeliveryTest, ReorderedWritesBehindALostOneAreDeliveredInOrder) {
  const Profile profile({.mtu = 256}, HostNetwork{.buffer_size = 1 << 30}, 1);
  const std::uint32_t round_size = profile.sequence_range - kMaxStripeSize;
  Endpoint receiver(profile, 0);
  ASSERT_TRUE(receiver.register_region(1, 0, 8, RegionLifetime::kUntilReset));
  const auto receive_write = [&](std::uint32_t first_sequence, std::uint32_t index) {
    PacketHeader header{};
    header.source = 1;
    header.plane_mask = 1;
    header.flags = HeaderFlags::kHasImmediate;
    header.sequence = first_sequence + index;
    header.data = {};
    header.data.key = 1;
    header.data.immediate = header.sequence;
    header.data.unacknowledged_count = static_cast<std::uint16_t>(index);
    return receiver.handle_packet(header, {0, 0, 0}, Picoseconds{0}).has_value();
  };
  for (std::uint32_t first = 0; first < 20 * round_size; first += round_size) {
    for (std::uint32_t index = 8; index < round_size + 8; ++index) {
      ASSERT_TRUE(receive_write(first, (index % round_size) ^ 7));
    }
    for (std::uint32_t index = 0; index < round_size; ++index) {
      ASSERT_EQ(receiver.poll_completion().value().immediate, first + index);
    }
    for (Stripe ack{}; receiver.poll_stripe(Picoseconds{0}, ack);) {
    }
  }
}

}  // namespace
}  // namespace spray::transport
