#include "transport/sequence_tracker.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.hpp"

namespace spray::transport {
namespace {

TEST(SequenceTrackerTest, AgreesWithASetAcrossWraparound) {
  constexpr std::uint32_t kRange = 256;
  constexpr std::uint32_t kFirstSequence = 0xffff'f000;
  SequenceTracker tracker(kRange);
  SequenceSet set = {.cumulative = kFirstSequence};
  std::set<std::uint32_t> expected_offsets;
  std::uint32_t expected_cumulative = 0;
  for (std::uint32_t step = 0; step < 200'000; ++step) {
    // Alternates between gaps that fit in the inline word and gaps that need a bitmap.
    const std::uint32_t spread = step / 5000 % 2 == 0 ? 8 : kRange;
    const std::uint32_t offset =
        expected_cumulative + reduce_to_range(hash_values(1, step), spread);
    const bool is_new = expected_offsets.insert(offset).second;
    ASSERT_EQ(tracker.contains(set, kFirstSequence + offset), !is_new);
    if (is_new) {
      tracker.insert(set, kFirstSequence + offset);
    }
    while (expected_offsets.erase(expected_cumulative) != 0) {
      ++expected_cumulative;
    }
    ASSERT_EQ(set.cumulative, kFirstSequence + expected_cumulative);
  }
  EXPECT_GT(expected_cumulative, 0x1000);
  EXPECT_LE(tracker.get_memory_size(), kRange / 8 + sizeof(std::uint32_t));
}

TEST(SequenceTrackerTest, InsertsAPrefixBeyondTheRange) {
  SequenceTracker tracker(128);
  SequenceSet set;
  tracker.insert(set, 100);
  tracker.insert_prefix(set, 99);
  EXPECT_EQ(tracker.find_members(set, 97, 5), 0b01011);
  tracker.insert_prefix(set, 1'000'000);
  EXPECT_EQ(set.cumulative, 1'000'000);
  EXPECT_EQ(set.bitmap_index, kNoIndex);
}

}  // namespace
}  // namespace spray::transport
