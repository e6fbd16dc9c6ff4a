#include "scenario/fault_time_index.hpp"

#include <gtest/gtest.h>

#include <random>

namespace spray {
namespace {

TEST(FaultTimeIndexTest, FindsTheOverlappingFaultsInTheirOrder) {
  std::mt19937_64 random(1);
  const auto draw_time = [&](std::uint64_t bound) {
    return Picoseconds{static_cast<std::int64_t>(random() % bound)};
  };
  std::vector<Fault> faults;
  FaultTimeIndex index;
  for (const std::size_t count : {0, 1, 16, 17, 300, 4096, 4097, 70'000}) {
    while (faults.size() < count) {
      const Picoseconds start = draw_time(1000) + Picoseconds{faults.size() % 5000};
      faults.push_back(
          {.start = start, .end = random() % 500 == 0 ? kNever : start + draw_time(50)});
      index.add_fault(faults.back());
    }
    for (int query = 0; query < 50; ++query) {
      const Picoseconds begin = draw_time(6100) - Picoseconds{50};
      const Picoseconds end = begin + draw_time(30);
      std::vector<std::uint32_t> expected_indices;
      for (std::uint32_t position = 0; position < faults.size(); ++position) {
        if (faults[position].start < end && faults[position].end > begin) {
          expected_indices.push_back(position);
        }
      }

      std::vector<std::uint32_t> indices;
      index.visit_faults(begin, end, [&](std::uint32_t position) { indices.push_back(position); });

      ASSERT_EQ(indices, expected_indices) << count;
    }
  }
}

}  // namespace
}  // namespace spray
