#pragma once

#include <cstdint>

#include "cluster/coordinator/membership.hpp"

namespace spray::cluster {

// Notices an epoch in which every worker answers, but each owner waits for another. A worker's own
// watchdog cannot tell that from a slow peer. It counts its checks, so time for which the
// coordinator was stopped or busy does not count.
class DeadlockDetector {
 public:
  DeadlockDetector(const Plan& plan, const Membership& membership)
      : plan_(plan), membership_(membership) {}

  void start_epoch() { wait_duration_ = {}; }

  // Call often. Each result of true doubles the limit, because the cause may be a very slow link.
  bool poll_deadlock(Clock::time_point now);

 private:
  const Plan& plan_;
  const Membership& membership_;
  Clock::time_point next_check_time_;
  Milliseconds wait_duration_{0};
  std::uint64_t round_sum_ = 0;  // Of the replicas at the last check.
  std::int64_t limit_in_timeouts_ = 10;
};

}  // namespace spray::cluster
