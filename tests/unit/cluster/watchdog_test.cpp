#include "cluster/system/watchdog.hpp"

#include <gtest/gtest.h>

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Liveness kLiveness{1s, 4s};
constexpr std::uint32_t kLeavesPerThread = 2;
constexpr int kSampleLimit = 10'000;

// Returns the second in which the detector reports a hang, or 0.
template <typename Function>
int find_hang_time(Function get_activity, std::uint32_t restart_count = 0) {
  HangDetector detector(kLiveness, kLeavesPerThread, restart_count);
  for (int second = 1; second < kSampleLimit; ++second) {
    if (detector.add_sample(get_activity(second))) {
      return second;
    }
  }
  return 0;
}

TEST(HangDetectorTest, ABlockedThreadHangsAfterTwoTimeouts) {
  const auto blocks_after_5_seconds = [](int second) {
    return ThreadActivity{0, false, std::min(second, 5) + 1e-5 * (second % 2)};
  };
  EXPECT_EQ(find_hang_time(blocks_after_5_seconds), 5 + 8);
  EXPECT_EQ(find_hang_time(blocks_after_5_seconds, /*restart_count=*/2), 5 + 32);
}

TEST(HangDetectorTest, AThreadThatSpinsHangsAfterTheLimitOfARound) {
  EXPECT_EQ(find_hang_time([](int second) { return ThreadActivity{0, false, 1.0 * second}; }), 48);
}

TEST(HangDetectorTest, WaitingForAPeerIsNoHang) {
  EXPECT_EQ(find_hang_time([](int /*second*/) { return ThreadActivity{0, true, 0.0}; }), 0);
}

TEST(HangDetectorTest, AStarvedThreadWithSlowRoundsIsNoHang) {
  EXPECT_EQ(find_hang_time([](int second) {
              return ThreadActivity{static_cast<std::uint64_t>(second / 40), false, 5e-4 * second};
            }),
            0);
}

TEST(HangDetectorTest, RoundsOverTheLimitCauseFewRestarts) {
  const auto takes_150_seconds_a_round = [](int second) {
    return ThreadActivity{static_cast<std::uint64_t>(second / 150), false, 1.0 * second};
  };
  EXPECT_NE(find_hang_time(takes_150_seconds_a_round, /*restart_count=*/1), 0);
  EXPECT_EQ(find_hang_time(takes_150_seconds_a_round, /*restart_count=*/2), 0);
}

}  // namespace
}  // namespace spray::cluster
