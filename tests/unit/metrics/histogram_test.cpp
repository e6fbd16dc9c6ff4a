#include "analysis/metrics/histogram.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/hash.hpp"

namespace spray::metrics {
namespace {

TEST(HistogramTest, HasNoPercentileWhenEmpty) { EXPECT_FALSE(Histogram().get_percentile(50)); }

TEST(HistogramTest, MergedPercentilesAreAtMostOneBucketAboveTheExactOnes) {
  std::vector<Picoseconds> values;
  std::vector<Histogram> parts(3);
  for (std::uint64_t index = 0; index < 10'000; ++index) {
    const std::uint64_t draw = hash_values(1, index);
    values.emplace_back(draw >> (2 + draw % 62));
    parts[index % parts.size()].add_value(values.back());
  }
  std::sort(values.begin(), values.end());
  Histogram histogram;
  for (const Histogram& part : parts) {
    histogram.merge(part);
  }

  EXPECT_EQ(histogram.get_count(), values.size());
  EXPECT_EQ(histogram.get_percentile(100), values.back());
  for (std::uint32_t percent = 1; percent < 100; ++percent) {
    const Picoseconds exact = values[percent * 100 - 1];
    EXPECT_GE(histogram.get_percentile(percent), exact) << percent;
    EXPECT_LE(histogram.get_percentile(percent), exact + exact / 256) << percent;
  }
}

}  // namespace
}  // namespace spray::metrics
