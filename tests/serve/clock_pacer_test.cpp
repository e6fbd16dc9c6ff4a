#include "cluster/worker/clock_pacer.hpp"

#include <gtest/gtest-spi.h>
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

  // Runs a round in each millisecond of kRunDuration, and returns the simulated time that passes.
  // `status` arrives once in each `period`. `state` is that of the rounds in which it arrives.
  Picoseconds run_idle_rounds(const GatewayStatus& status, Clock::duration period,
                              const ClockPacer::RoundState& state = {}) {
    start_waiting({}, kNever);
    Picoseconds time = kTime;
    for (Clock::duration delay{0}; delay < kRunDuration; delay += 1ms) {
      ClockPacer::RoundState round;
      if (delay % period == 0ms) {
        pacer_.handle_gateway_status(status, kStart + delay);
        round = state;
      }
      round.is_held = round.is_held && pacer_.allows_holds();
      const Picoseconds step = pacer_.compute_time_limit(time, true, kStart + delay) - time;
      const bool has_waited = round.is_held || step <= 0ms;
      time += has_waited ? 0ms : step;
      round.time = time;
      pacer_.handle_round(round, has_waited, kStart + delay);
    }
    return time - kTime;
  }

  // The same, for a write in each `period` that completes in two busy rounds. The scenario has a
  // step at each multiple of `step_period`.
  Picoseconds run_periodic_writes(const GatewayStatus& status, Clock::duration period,
                                  Picoseconds step_period = kNever) {
    const auto make_state = [&](Picoseconds time, std::uint64_t open_write_count) {
      return ClockPacer::RoundState{.time = time,
                                    .open_write_count = open_write_count,
                                    .scheduled_time = time - time % step_period + step_period};
    };
    pacer_ = {};
    start_waiting({}, kNever);
    Picoseconds time = kTime;
    for (Clock::duration delay{0}; delay < kRunDuration; delay += 1ms) {
      const Clock::time_point now = kStart + delay;
      if (delay % period == 0ms) {
        pacer_.handle_gateway_status(status, now);
        pacer_.handle_gateway_status({.is_active = 1, .is_measuring = status.is_measuring}, now);
        pacer_.handle_round(make_state(time, 1), false, now);
        pacer_.handle_round(make_state(time, 0), false, now);
      }
      const Picoseconds step =
          std::max(pacer_.compute_time_limit(time, true, now) - time, Picoseconds{0});
      time += step;
      pacer_.handle_round(make_state(time, 0), step == 0ms, now);
    }
    return time - kTime;
  }

  static constexpr Clock::duration kRunDuration = 60s;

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

TEST_F(ClockPacerTest, AdvancesBesideActivityOfAnyPeriod) {
  for (Clock::duration period = 1ms; period <= 250ms; period += 2ms) {
    pacer_ = {};
    EXPECT_GT(run_idle_rounds({.is_active = 1}, period), kRunDuration / 3) << period.count();
  }
}

TEST_F(ClockPacerTest, AdvancesBesideUploadsThatOverlapWithoutEnd) {
  EXPECT_GT(run_idle_rounds({.is_active = 1, .upload_hold = ClockPacer::kGracePeriod}, 1ms),
            kRunDuration / 3);
}

TEST_F(ClockPacerTest, AdvancesBesideReceiverThatIsAlwaysBehind) {
  EXPECT_GT(run_idle_rounds({.is_active = 1}, 1ms,
                            {.open_write_count = 1, .is_held = true, .has_slow_receiver = true}),
            kRunDuration / 3);
}

TEST_F(ClockPacerTest, GrantsNoHoldWhileClientRetriesOnCrashedHost) {
  EXPECT_GT(run_idle_rounds({.is_active = 1, .upload_hold = ClockPacer::kGracePeriod}, 50ms,
                            {.crashed_write_count = 1}),
            kRunDuration * 9 / 10);
}

// Each write takes 2 s to upload, one round in the fabric, and 2 s to reach its receiver.
TEST_F(ClockPacerTest, SkipsNoIdleTimeInStreamThatExhaustsHoldBudget) {
  start_waiting({}, kNever);
  for (Clock::duration delay{0}; delay < kRunDuration; delay += 1ms) {
    const Clock::duration phase = delay % 4s;
    const bool has_slow_receiver = phase > 2s;
    pacer_.handle_gateway_status(
        {.is_active = 1, .upload_hold = phase < 2s ? ClockPacer::kGracePeriod : 0ms},
        kStart + delay);
    ASSERT_LE(compute_step(delay), 0ms) << delay.count();
    pacer_.handle_round({.time = kTime,
                         .open_write_count = phase == 2s ? 1U : 0U,
                         .is_held = has_slow_receiver && pacer_.allows_holds(),
                         .has_slow_receiver = has_slow_receiver},
                        phase != 2s, kStart + delay);
  }
}

TEST_F(ClockPacerTest, AdvancesIdleClockBesideClientThatWritesPeriodically) {
  EXPECT_GT(run_idle_rounds({.is_active = 1}, 50ms, {.open_write_count = 1}), kRunDuration / 3);
}

TEST_F(ClockPacerTest, AdvancesIdleClockInPausesOfAnyLengthAboveTick) {
  for (Clock::duration period = ClockPacer::kTick + 1ms; period <= 250ms; period += 4ms) {
    for (const Milliseconds upload_hold : {0ms, ClockPacer::kGracePeriod}) {
      EXPECT_GT(run_periodic_writes({.is_active = 1, .upload_hold = upload_hold}, period),
                kRunDuration / 3)
          << period.count();
    }
  }
}

// In each second, its process is delayed four times for 90 ms.
TEST_F(ClockPacerTest, SkipsNoIdleTimeInPingPongWithDelays) {
  start_waiting({}, kNever);
  for (Clock::duration delay{0}; delay < kRunDuration; delay += 1ms) {
    const bool has_write = delay % 250ms < 160ms && delay % 4ms == 0ms;
    if (has_write) {
      pacer_.handle_gateway_status({.is_active = 1}, kStart + delay);
    }
    ASSERT_LE(compute_step(delay), 0ms) << delay.count();
    pacer_.handle_round({.time = kTime, .open_write_count = has_write ? 1U : 0U}, !has_write,
                        kStart + delay);
  }
}

TEST_F(ClockPacerTest, AdvancesIdleClockBesideClientThatWritesWithoutPause) {
  for (const Clock::duration period : {1ms, 5ms, 10ms}) {
    for (const Picoseconds step_period : {10ms, 1000ms, 7000ms}) {
      EXPECT_GT(run_periodic_writes({.is_active = 1}, period, step_period), kRunDuration / 3);
    }
  }
}

TEST_F(ClockPacerTest, SkipsNoIdleTimeInMeasurementForScenario) {
  EXPECT_EQ(run_periodic_writes({.is_active = 1, .is_measuring = 1}, 5ms, 300ms), 0s);
}

// No window need run at an awaited time: a fault's start or end can have no event.
TEST_F(ClockPacerTest, AdvancesIdleClockThatStopsExactlyAtOverdueTime) {
  start_waiting({}, kNever);
  const Clock::duration lag = 2 * ClockPacer::kMaxLag;
  pacer_.handle_gateway_status({.is_active = 1}, kStart + lag);
  pacer_.handle_round({.time = kTime, .scheduled_time = kTime}, true, kStart + lag);

  EXPECT_GT(compute_step(lag + 10s), 0s);
}

TEST_F(ClockPacerTest, SkipsIdleTimeBetweenWritesOnlyUpToOverdueStep) {
  EXPECT_EQ(run_periodic_writes({.is_active = 1}, 5ms, kTime + kRunDuration - ClockPacer::kMaxLag),
            0s);
  EXPECT_EQ(run_periodic_writes({.is_active = 1}, 5ms, 20s), 20s - kTime);
}

using KnownIssueClockPacerTest = ClockPacerTest;

// The gateway sets `is_measuring` for every client that may be measuring, also one that is not.
// journal/bugs/serve-idle-timer-measures-wall-time.md has the reason.
TEST_F(KnownIssueClockPacerTest, ReachesStepsBesideWriterThatMayHaveReadClock) {
  const Picoseconds duration = run_periodic_writes({.is_active = 1, .is_measuring = 1}, 5ms, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(duration, kRunDuration / 3), "duration");
}

}  // namespace
}  // namespace spray::cluster
