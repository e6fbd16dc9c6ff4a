#include "analysis/verdicts/link_shares.hpp"

#include <gtest/gtest.h>

#include <stdexcept>
#include <vector>

namespace spray::metrics {
namespace {

constexpr int kIntervalDivisor = 16;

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
    const std::vector<Picoseconds> durations = shares.compute_fair_durations(
        {&transfer, 1}, Picoseconds{0}, kEndTime / kIntervalCount, kIntervalDivisor);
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
  EXPECT_EQ(
      shares.compute_fair_durations(transfers, kStartTime, kResolution, kIntervalDivisor).front(),
      Picoseconds{100});
  EXPECT_EQ(load_count, 1);
}

constexpr Picoseconds kLongWriteEndTime{1'000'000'000'000};

// Of 100 bytes that follow a write of 10^9 intervals on their connection. A competitor takes half
// of the capacity of 1 byte per picosecond. Throws if the model computes over 1,000 intervals.
Picoseconds compute_duration_after_long_write(Picoseconds post_time) {
  constexpr Picoseconds kStartTime{0};
  constexpr Picoseconds kResolution{1000};
  const std::vector<LinkShares::Transfer> writes{
      {1, 0, 0, 0, 5e11, kStartTime, kStartTime, kLongWriteEndTime, /*needs_duration=*/false},
      {1, 0, 1, 0, 100.0, post_time, post_time, post_time + kResolution, /*needs_duration=*/true}};
  const LinkShares::Transfer competitor{1,    2,          2,          2,
                                        4e12, kStartTime, kStartTime, 4 * kLongWriteEndTime};
  int load_count = 0;
  const auto get_capacity = [&](Picoseconds) {
    if (++load_count > 1000) {
      throw std::runtime_error("load_count exceeds 1000");
    }
    return 1.0;
  };
  LinkShares shares({competitor}, get_capacity, 1.0);
  return shares.compute_fair_durations(writes, kStartTime, kResolution, kIntervalDivisor).back();
}

TEST(LinkSharesTest, BoundsTheIntervalCountBeforeAPost) {
  EXPECT_EQ(compute_duration_after_long_write(kLongWriteEndTime + Picoseconds{1}),
            Picoseconds{200});
  EXPECT_EQ(compute_duration_after_long_write(2 * kLongWriteEndTime), Picoseconds{200});
}

TEST(LinkSharesTest, BoundsTheIntervalCountBehindABacklog) {
  for (const Picoseconds post_time :
       {Picoseconds{1}, kLongWriteEndTime / 2, kLongWriteEndTime - Picoseconds{5000}}) {
    EXPECT_EQ(compute_duration_after_long_write(post_time),
              kLongWriteEndTime - post_time + Picoseconds{200});
  }
}

TEST(LinkSharesTest, KeepsTheResolutionAtEachPostThatNeedsADuration) {
  constexpr Picoseconds kStartTime{0};
  constexpr Picoseconds kResolution{1000};
  constexpr Picoseconds kPostTime = 100'001 * kResolution;
  constexpr Picoseconds kEndTime = kPostTime + kResolution;
  const std::vector<LinkShares::Transfer> writes{
      {1, 0, 0, 0, 1e9, kStartTime, kStartTime, 10 * kPostTime},
      {2, 0, 0, 0, 100.0, kPostTime, kPostTime, kEndTime}};
  const LinkShares::Transfer burst{3, 4, 1, 1, 1000.0, kPostTime, kPostTime, kEndTime};
  LinkShares shares(
      {burst}, [](Picoseconds) { return 1.5; }, 1.0);
  EXPECT_EQ(shares.compute_fair_durations(writes, kStartTime, kResolution, kIntervalDivisor).back(),
            Picoseconds{200});
}

TEST(LinkSharesTest, GrownIntervalsUseTheMeanCapacity) {
  constexpr Picoseconds kStartTime{0};
  constexpr Picoseconds kResolution{1000};
  constexpr Picoseconds kEndTime{1'000'000};
  const LinkShares::Transfer write{1, 0, 0, 0, 750'000.0, kStartTime, kStartTime, kEndTime};
  const auto get_capacity = [](Picoseconds time) { return time.count() % 2000 < 1000 ? 0.5 : 1.0; };
  LinkShares shares({}, get_capacity, 1.0);
  const Picoseconds duration =
      shares.compute_fair_durations({&write, 1}, kStartTime, kResolution, kIntervalDivisor).back();
  EXPECT_LE(std::chrono::abs(duration - kEndTime), kEndTime / 10);
}

}  // namespace
}  // namespace spray::metrics
