#pragma once

#include <optional>
#include <utility>

#include "host/udp/protocol_clock.hpp"

namespace spray::udp {

// Decides whether a thread that has found nothing to do yields and polls again, or sleeps.
class SpinPolicy {
 public:
  // Exceeds a local round trip, and the cost of a wake-up.
  static constexpr std::chrono::microseconds kSpinTime{200};

  // A yield delays the reading of a datagram by about a microsecond, so a wait that is as short as
  // a local round trip has none.
  static constexpr std::chrono::microseconds kYieldDelay{15};
  // A longer yield has run another thread, which may be the peer. The next one then has no delay.
  static constexpr std::chrono::microseconds kMaxEmptyYieldTime{4};

  // A longer yield has lost a time slice to another thread, which a sleeping thread would have
  // preempted on its wake-up. Threads then sleep at once for kContentionTime.
  static constexpr std::chrono::microseconds kMaxYieldTime{500};
  static constexpr std::chrono::milliseconds kContentionTime{50};

  // After this many waits in a row that spinning could not have bridged, threads sleep at once
  // until a wait is short again. Hundreds of waiting senders would starve their receiver.
  static constexpr int kMaxLongWaitCount = 2;

  // The driver has sent or received.
  void record_activity(WallTime now) {
    if (const std::optional<WallTime> start = std::exchange(idle_start_, std::nullopt)) {
      long_wait_count_ =
          now - *start < 2 * kSpinTime ? 0 : std::min(long_wait_count_ + 1, kMaxLongWaitCount);
    }
  }

  // The driver has found nothing to do. Returns whether to poll again.
  [[nodiscard]] bool record_idle_poll(WallTime now) {
    idle_start_ = idle_start_.value_or(now);
    return long_wait_count_ < kMaxLongWaitCount && now >= contention_end_ &&
           now - *idle_start_ < kSpinTime;
  }

  // Follows a record_idle_poll that has returned true.
  [[nodiscard]] bool should_yield(WallTime now) const {
    return shares_processor_ || now - *idle_start_ >= kYieldDelay;
  }

  void record_yield(WallTime start, WallTime end) {
    shares_processor_ = end - start > kMaxEmptyYieldTime;
    if (end - start > kMaxYieldTime) {
      contention_end_ = end + kContentionTime;
    }
  }

 private:
  std::optional<WallTime> idle_start_;
  int long_wait_count_ = kMaxLongWaitCount;
  bool shares_processor_ = false;
  WallTime contention_end_ = WallTime::min();
};

}  // namespace spray::udp
