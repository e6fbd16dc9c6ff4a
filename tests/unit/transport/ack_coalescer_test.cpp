#include "transport/ack_coalescer.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "base/hash.hpp"

namespace spray::transport {
namespace {

PacketHeader make_header(std::uint32_t sequence) {
  PacketHeader header{};
  header.source = sequence % 5;
  header.sequence = sequence;
  return header;
}

TEST(AckCoalescerTest, KeepsTheOldestOpenAckFirstInAnyOrderOfClosing) {
  constexpr Picoseconds kDelay{1000};
  AckCoalescer acks;
  std::uint32_t sequence = 0;
  for (std::uint32_t round = 0; round < 400; ++round) {
    std::vector<std::uint32_t> open_sequences;
    while (open_sequences.size() <= round % AckCoalescer::kMaxPendingCount) {
      const PacketHeader header = make_header(++sequence);
      acks.open(header, [&](PendingAck& ack) {
        ack = {};
        ack.source = header.source;
        ack.sequence = sequence;
        ack.open_time = Picoseconds{sequence};
      });
      open_sequences.push_back(sequence);
    }
    while (!open_sequences.empty()) {
      ASSERT_EQ(acks.get_deadline(kDelay), Picoseconds{open_sequences.front()} + kDelay);
      const auto count = static_cast<std::uint32_t>(open_sequences.size());
      // Closing the newest first makes the last call remove the whole queue.
      const auto closed =
          open_sequences.begin() +
          (round % 3 == 0 ? count - 1 : reduce_to_range(hash_values(round, count), count));
      PendingAck* const ack = acks.find(make_header(*closed));
      ASSERT_NE(ack, nullptr);
      acks.close(*ack);
      ASSERT_EQ(acks.find(make_header(*closed)), nullptr);
      open_sequences.erase(closed);
    }
    ASSERT_TRUE(acks.is_empty());
    ASSERT_EQ(acks.get_deadline(kDelay), kNever);
  }
}

}  // namespace
}  // namespace spray::transport
