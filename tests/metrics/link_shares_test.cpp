#include "metrics/link_shares.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace spray::metrics {
namespace {

TEST(LinkSharesTest, BlocksReuseTheLoadOfEachInterval) {
  constexpr NicId kBlockCount = 100;
  constexpr Picoseconds kEndTime{100'000};
  constexpr int kIntervalCount = 10;
  std::vector<LinkShares::Transfer> transfers;
  transfers.reserve(kBlockCount);
  for (NicId block = 0; block < kBlockCount; ++block) {
    const Picoseconds post_time{0};
    transfers.push_back({kBlockCount, block, block, block, 1000.0, post_time, post_time, kEndTime});
  }
  int load_count = 0;
  const auto get_capacity = [&](Picoseconds) {
    ++load_count;
    return 1.0;
  };
  LinkShares shares(transfers, get_capacity, 1.0);
  for (LinkShares::Transfer& transfer : transfers) {
    transfer.post_time = Picoseconds{transfer.destination};
    const std::vector<Picoseconds> durations =
        shares.compute_fair_durations({&transfer, 1}, Picoseconds{0}, kEndTime / kIntervalCount);
    EXPECT_LT(std::chrono::abs(durations.front() - kEndTime), kEndTime / 100);
  }
  EXPECT_LE(load_count, kIntervalCount + 1);
}

TEST(LinkSharesTest, EndsWithTheLastWriteThatNeedsADuration) {
  constexpr Picoseconds kStartTime{0};
  constexpr Picoseconds kResolution{1000};
  const std::vector<LinkShares::Transfer> transfers{
      {1, 0, 0, 0, 100.0, kStartTime, kStartTime, kResolution, /*needs_duration=*/true},
      {1, 0, 1, 0, 1e6, kStartTime, kStartTime, 1000 * kResolution, /*needs_duration=*/false}};
  int load_count = 0;
  const auto get_capacity = [&](Picoseconds) {
    ++load_count;
    return 1.0;
  };
  LinkShares shares(transfers, get_capacity, 1.0);
  EXPECT_EQ(shares.compute_fair_durations(transfers, kStartTime, kResolution).front(),
            Picoseconds{100});
  EXPECT_EQ(load_count, 1);
}

}  // namespace
}  // namespace spray::metrics
