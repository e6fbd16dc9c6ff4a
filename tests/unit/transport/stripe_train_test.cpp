#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "test_network.hpp"

namespace spray::transport {
namespace {

constexpr std::uint64_t kTrainWriteSize = kMebibyte;
constexpr std::uint32_t kTrainStripeCount = 32;

class StripeTrainTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  // Sends one write of a large all-to-all. `filter` sees each packet.
  void run_write(std::uint64_t size, const std::function<bool(TestPacket&)>& filter) {
    network_.set_filter([&](TestPacket& packet) {
      ack_count_ += packet.stripe.header.kind == PacketKind::kAck ? 1 : 0;
      return filter(packet);
    });
    WriteRequest request = TestNetwork::make_request(kReceiver, 0, size);
    request.all_to_all = {.group_size = 512, .rank = 0, .peer_rank = 1, .root = kSender};
    network_.post_write(kSender, request);
    ASSERT_TRUE(network_.run_until_idle());
    EXPECT_THAT(network_.get_statuses(kSender), testing::ElementsAre(WriteStatus::kOk));
    EXPECT_TRUE(network_.is_range_copied(kSender, kReceiver, 0, size));
    EXPECT_EQ(network_.get_endpoint(kSender).get_unacknowledged_count(), 0);
  }
  std::uint64_t count_retransmissions() {
    return network_.get_endpoint(kSender).get_counters().retransmitted_packets;
  }

  // Parity packets would count as stripes of their own.
  TestNetwork network_{
      {.tail_parity = false, .initial_sequence = UINT32_MAX - 20, .train_length = GetParam()}};
  std::uint32_t ack_count_ = 0;
};

TEST_P(StripeTrainTest, ATrainHasOneRouteAndOneAck) {
  std::map<std::uint32_t, std::set<std::uint16_t>> labels;
  run_write(kTrainWriteSize, [&](TestPacket& packet) {
    if (packet.is_data()) {
      labels[packet.get_packet_index() / (kMaxStripeSize * GetParam())].insert(
          packet.stripe.header.label);
    }
    return true;
  });
  EXPECT_EQ(ack_count_, (kTrainStripeCount + GetParam() - 1) / GetParam());
  EXPECT_THAT(labels, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
  EXPECT_EQ(count_retransmissions(), 0);
}

TEST_P(StripeTrainTest, OnlyTheMissingPacketsAreRetransmitted) {
  // One packet in each position of a train, trimmed and lost, and the last stripe of another.
  std::set<std::uint32_t> trimmed_indices = {3, 41, 84, 127};
  std::set<std::uint32_t> lost_indices = {130, 173, 184, 185, 186, 187, 188, 189, 190, 191};
  const std::size_t expected_count = trimmed_indices.size() + lost_indices.size();
  run_write(kTrainWriteSize + 100, [&](TestPacket& packet) {
    if (packet.is_data() && trimmed_indices.erase(packet.get_packet_index()) != 0) {
      packet.member.marks = PacketMarks::kTrimmed;
    }
    return !packet.is_data() || lost_indices.erase(packet.get_packet_index()) == 0;
  });
  EXPECT_EQ(count_retransmissions(), expected_count);
}

TEST_P(StripeTrainTest, TheLossOfTheLastAckRetransmitsNothing) {
  bool is_dropped = false;
  run_write(kTrainWriteSize, [&](TestPacket& packet) {
    const PacketHeader& header = packet.stripe.header;
    return header.kind != PacketKind::kAck ||
           header.sequence != UINT32_MAX - 20 + kTrainStripeCount * kMaxStripeSize ||
           std::exchange(is_dropped, true);
  });
  EXPECT_TRUE(is_dropped);
  EXPECT_EQ(count_retransmissions(), 0);
}

TEST_P(StripeTrainTest, AShortWriteHasAnAckForEachStripe) {
  run_write(kTrainWriteSize / 4, [](TestPacket& /*packet*/) { return true; });
  EXPECT_EQ(ack_count_, kTrainStripeCount / 4);
}

INSTANTIATE_TEST_SUITE_P(Lengths, StripeTrainTest, testing::Range(1U, kMaxTrainLength + 1));

}  // namespace
}  // namespace spray::transport
