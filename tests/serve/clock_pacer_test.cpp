#include "cluster/worker/clock_pacer.hpp"

#include <gtest/gtest.h>

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;

class ClockPacerTest : public testing::Test {
 protected:
  static constexpr Picoseconds kTime = 1s;
  static constexpr Clock::time_point kStart{1h};

  void start_waiting(const GatewayStatus& status, Picoseconds next_event_time,
                     std::uint64_t open_write_count = 0) {
    pacer_.handle_gateway_status(status, kStart);
    pacer_.handle_round({kTime, next_event_time, 0, open_write_count}, false, kStart);
  }

  // How far a round that ends after `delay` may advance the clock; negative: not even busy time.
  [[nodiscard]] Picoseconds compute_step(Clock::duration delay) const {
    return pacer_.compute_time_limit(kTime, true, kStart + delay) - kTime;
  }

  ClockPacer pacer_;
};

TEST_F(ClockPacerTest, SkipsIdleTimeOnlyAfterAsMuchWallTime) {
  start_waiting({}, kTime + 3ms);
  EXPECT_EQ(pacer_.get_wake_time(kStart), kStart + 3ms);
  EXPECT_EQ(compute_step(2ms), 0ms);
  EXPECT_EQ(compute_step(3ms), 3ms);
}

TEST_F(ClockPacerTest, WaitsForActiveClientsUnlessWriteIsOpen) {
  start_waiting({.is_active = 1}, kNever);
  EXPECT_EQ(compute_step(ClockPacer::kGracePeriod), 0ms);
  EXPECT_EQ(compute_step(ClockPacer::kGracePeriod + ClockPacer::kTick), ClockPacer::kTick);

  start_waiting({.is_active = 1}, kNever, 1);
  EXPECT_EQ(compute_step(ClockPacer::kTick), ClockPacer::kTick);
}

TEST_F(ClockPacerTest, HoldsBusyTimeForUploadButNotForStalledOne) {
  start_waiting({.is_active = 1, .upload_hold = ClockPacer::kGracePeriod}, kTime);
  EXPECT_LT(compute_step(0ms), 0ms);
  EXPECT_EQ(compute_step(ClockPacer::kGracePeriod), 0ms);
}

TEST_F(ClockPacerTest, EndsGracePeriodThatActivityWithoutWritesProlongs) {
  start_waiting({.is_active = 1}, kNever);
  Clock::duration delay{0};
  for (; delay < ClockPacer::kMaxGraceDuration + ClockPacer::kTick; delay += 1ms) {
    ASSERT_EQ(compute_step(delay), 0ms);
    pacer_.handle_gateway_status({.is_active = 1}, kStart + delay);
  }
  EXPECT_EQ(compute_step(delay), ClockPacer::kTick);
}

TEST_F(ClockPacerTest, RunsTimerOfOpenWriteAlthoughInputsAreAlwaysInTransit) {
  start_waiting({}, kTime + 3ms, 1);
  pacer_.handle_gateway_status({.input_count = 1, .is_active = 1}, kStart);
  EXPECT_EQ(compute_step(3ms), 0ms);
  EXPECT_EQ(compute_step(3ms + ClockPacer::kTick), 3ms);
}

TEST_F(ClockPacerTest, HoldsUntilOwnersHaveAttachedClients) {
  start_waiting({.input_count = 1}, kTime);
  EXPECT_LT(compute_step(1h), 0ms);
}

TEST_F(ClockPacerTest, ReturnsToClientTimeAtOnceAfterRollback) {
  start_waiting({.client_time = kTime + 1min}, kNever);
  EXPECT_EQ(compute_step(0ms), 1min);
}

}  // namespace
}  // namespace spray::cluster
