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

TEST(SequenceTrackerTest, MovesASetToALargerBitmapAndReusesBoth) {
  SequenceTracker tracker(128, 1024);
  SequenceSet set = {.cumulative = 0xffff'ff90};
  for (int round = 0; round < 3; ++round) {
    const std::uint32_t first = set.cumulative;
    tracker.insert(set, first + 100);
    EXPECT_FALSE(tracker.contains(set, first + 100 + 128));
    tracker.insert(set, first + 1000);
    for (std::uint32_t offset = 0; offset < 1000; ++offset) {
      ASSERT_EQ(tracker.contains(set, first + offset), offset == 100);
      if (offset != 100) {
        tracker.insert(set, first + offset);
      }
    }
    EXPECT_EQ(set.cumulative, first + 1001);
    EXPECT_EQ(set.bitmap_index, kNoIndex);
  }
  EXPECT_LE(tracker.get_memory_size(), 2 * (128 + 1024) / 8);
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
