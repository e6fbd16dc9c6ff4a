#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "host/messaging/limits.hpp"

namespace spray::messaging {

// Tells an endpoint that waits from one that is slow to take its buffered messages.
class StallDetector {
 public:
  using Clock = std::chrono::steady_clock;

  // An empty peek or a refused post, which the application may be repeating.
  void record_retry() { has_retried_operation_ = true; }

  // For a receive that takes a buffered message, and for a poll while no peer's inject is refused.
  void reset_stall() {
    stall_duration_ = {};
    has_retried_operation_ = false;
  }

  // Returns true once for each kMaxReceiverStall. `has_operation`: a receive or a transmit is
  // outstanding.
  [[nodiscard]] bool record_poll(bool has_operation, Clock::time_point now) {
    const Clock::duration interval = now - std::exchange(poll_time_, now);
    if (has_operation || has_retried_operation_) {
      stall_duration_ += std::min(interval, kMaxPollInterval);
    }
    if (stall_duration_ < kMaxReceiverStall) {
      return false;
    }
    reset_stall();
    return true;
  }

 private:
  // During the rest of a longer interval, the application computes.
  static constexpr Clock::duration kMaxPollInterval = kMaxReceiverStall / 10;

  Clock::time_point poll_time_;
  Clock::duration stall_duration_{};
  bool has_retried_operation_ = false;
};

}  // namespace spray::messaging
