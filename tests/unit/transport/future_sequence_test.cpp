#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr std::uint32_t kSequenceOffset = 100;

// The copy of a data packet with a higher sequence precedes the original, at `packet_index`.
void expect_intact_write(std::uint64_t size, std::uint32_t packet_index) {
  SCOPED_TRACE(::testing::Message() << "size " << size << ", packet_index " << packet_index);
  TestNetwork network({.timeout = 1ms});
  bool has_copy = false;
  network.set_filter([&](TestPacket& packet) {
    if (packet.is_data() && packet.get_packet_index() == packet_index && !has_copy) {
      has_copy = true;
      TestPacket copy = packet;
      copy.stripe.header.sequence += kSequenceOffset;
      network.inject_packet(copy);
    }
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, size));
  ASSERT_TRUE(network.run_until_idle(10ms));

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kOk));
  EXPECT_TRUE(network.is_range_copied(kSender, kReceiver, 0, size));
  EXPECT_EQ(network.get_endpoint(kReceiver).get_counters().rejected_packets, 1);
}

TEST(FutureSequenceTest, DataPacketDoesNotAdvanceTheCumulativeSequence) {
  for (const std::uint64_t size : {kMebibyte / 8, kMebibyte}) {
    expect_intact_write(size, 0);
    expect_intact_write(size, 9);
  }
}

TEST(FutureSequenceTest, AcksOfUnsentPacketsEndInATimeout) {
  TestNetwork network({.timeout = 1ms});
  network.set_filter([](TestPacket& packet) {
    packet.stripe.header.sequence +=
        packet.stripe.header.destination == kSender ? kSequenceOffset : 0;
    return true;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 100));
  ASSERT_TRUE(network.run_until_idle(20ms));

  EXPECT_THAT(network.get_statuses(kSender), ElementsAre(WriteStatus::kTimeout));
}

}  // namespace
}  // namespace spray::transport
