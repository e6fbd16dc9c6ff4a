#include "analysis/suspects/time_index.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"

namespace spray::suspects {
namespace {

TEST(TimeIndexTest, CountsAsABinarySearchDoes) {
  for (const std::uint64_t size : {0, 1, 2, 300}) {
    std::vector<Picoseconds> times;
    for (std::uint64_t index = 0; index < size; ++index) {
      // Clusters with equal times, and empty buckets between them.
      times.emplace_back(1000 * (hash_values(1, index) % 3) + hash_values(2, index) % 40);
    }
    std::ranges::sort(times);
    const TimeIndex index(times);

    for (Picoseconds time{-5}; time < Picoseconds{2100}; ++time) {
      ASSERT_EQ(index.count_before(time), std::ranges::lower_bound(times, time) - times.begin());
    }
    EXPECT_EQ(index.count_before(kNever), size);
  }
}

}  // namespace
}  // namespace spray::suspects
