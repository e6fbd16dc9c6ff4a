#pragma once

#include <chrono>
#include <cstddef>
#include <optional>

namespace spray::sweep {

// Limits the runs in progress once the system has refused the coordinator a thread for one. The
// limit grows by one run a second, because other processes may have caused the refusal.
class ThreadBudget {
 public:
  [[nodiscard]] bool admits_run(std::size_t active_run_count) const {
    return !max_run_count_ || active_run_count < *max_run_count_;
  }

  // Returns false if the sweep should stop, because not even a single run gets its threads.
  [[nodiscard]] bool record_refusal(std::size_t other_run_count) {
    constexpr int kMaxIdleRefusalCount = 10;
    max_run_count_ = other_run_count;
    limit_age_ = {};
    return other_run_count != 0 || ++idle_refusal_count_ < kMaxIdleRefusalCount;
  }

  // For a run that got its threads.
  void record_ended_run() { idle_refusal_count_ = 0; }

  // Returns whether the limit has grown. `has_starting_run`: a run has yet to start its second
  // thread, which a further run could take from it.
  bool advance_time(std::chrono::milliseconds tick, bool has_starting_run) {
    if (has_starting_run) {
      return false;
    }
    limit_age_ += tick;
    if (!max_run_count_ || limit_age_ < std::chrono::seconds{1}) {
      return false;
    }
    limit_age_ = {};
    ++*max_run_count_;
    return true;
  }

 private:
  std::optional<std::size_t> max_run_count_;  // Unset before the first refusal.
  std::chrono::milliseconds limit_age_{0};
  int idle_refusal_count_ = 0;  // With no other run in progress, since a run last ended.
};

}  // namespace spray::sweep
