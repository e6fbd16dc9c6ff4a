#include "cluster/coordinator/start_policy.hpp"

#include <algorithm>

namespace spray::cluster {
namespace {

// Machines tend to fail together: one plan serves the losses that are closer than this.
constexpr Milliseconds kLossSettleDuration{100};

// How long a run waits after the last join for workers that are missing at its start.
constexpr int kAbsenceLimitInTimeouts = 5;

}  // namespace

// A worker that keeps restarting must not postpone the start, but a restart of most workers does.
void StartPolicy::handle_join(std::size_t connected_count) {
  if (has_started_ || connected_count > last_join_count_ ||
      2 * (connected_count - 1) < last_join_count_) {
    last_join_time_ = time_;
    last_join_count_ = connected_count;
  }
}

void StartPolicy::handle_start() {
  has_started_ = true;
  time_ = {};
  last_join_time_.reset();
  last_loss_time_.reset();
}

StartDecision StartPolicy::advance_time(Milliseconds tick, bool is_complete) {
  time_ += tick;
  const Milliseconds absence_limit = kAbsenceLimitInTimeouts * worker_timeout_;
  // A short `join_timeout_` is meant for the start, and must not end a run whose workers reconnect.
  if (time_ >= (has_started_ ? std::max(absence_limit, join_timeout_) : join_timeout_)) {
    return StartDecision::kStartOrFail;
  }
  if (last_loss_time_ && time_ < *last_loss_time_ + kLossSettleDuration) {
    return StartDecision::kWait;
  }
  if (is_complete) {
    return StartDecision::kStartOrFail;
  }
  if (!has_started_) {
    return last_join_time_ && time_ >= *last_join_time_ + absence_limit
               ? StartDecision::kStartIfPossible
               : StartDecision::kWait;
  }
  // After an outage the workers, and the images that they hold, come back over a few seconds. A
  // join at time 0 happened while the last epoch ran.
  const bool are_workers_returning =
      last_join_time_ > Milliseconds{0} && time_ < *last_join_time_ + worker_timeout_ / 2;
  return are_workers_returning ? StartDecision::kWait : StartDecision::kStartIfPossible;
}

}  // namespace spray::cluster
