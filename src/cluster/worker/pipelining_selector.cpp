#include "cluster/worker/pipelining_selector.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace spray::cluster {
namespace {

// A round varies by 30% on virtual machines, so one trial's ratio varies by about 10%.
constexpr std::size_t kBlockRoundCount = 12;
constexpr double kDelayPerTrialCost = 50.0;
constexpr double kMaxDelaySeconds = 60.0;

}  // namespace

void PipeliningSelector::add_round(bool was_pipelined, double seconds) {
  // The first round of a mode fills or drains the pipeline.
  if (std::exchange(was_pipelined_, was_pipelined) != was_pipelined ||
      was_pipelined != selects_pipelining()) {
    return;
  }
  if (delay_seconds_ > 0.0) {
    delay_seconds_ -= seconds;
    return;
  }
  block_seconds_.push_back(seconds);
  if (block_seconds_.size() > kBlockRoundCount) {
    finish_block();
  }
}

void PipeliningSelector::finish_block() {
  // The longest round may have waited for a checkpoint.
  const double mean_seconds = (std::reduce(block_seconds_.begin(), block_seconds_.end()) -
                               std::ranges::max(block_seconds_)) /
                              kBlockRoundCount;
  block_seconds_.clear();
  if (phase_ == Phase::kBeforeTrial) {
    before_seconds_ = mean_seconds;
    phase_ = Phase::kTrial;
    return;
  }
  if (phase_ == Phase::kTrial) {
    trial_seconds_ = mean_seconds;
    phase_ = Phase::kAfterTrial;
    return;
  }
  const double selected_seconds = std::midpoint(before_seconds_, mean_seconds);
  const double log_ratio =
      std::log(trial_seconds_ / selected_seconds) * (prefers_pipelining_ ? -1.0 : 1.0);
  log_ratio_ = std::exchange(has_ratio_, true) ? std::midpoint(log_ratio_, log_ratio) : log_ratio;
  prefers_pipelining_ = log_ratio_ < 0.0;
  const double cost_seconds = std::min(selected_seconds, trial_seconds_) * kBlockRoundCount *
                              std::expm1(std::abs(log_ratio_));
  delay_seconds_ = std::min(kDelayPerTrialCost * cost_seconds, kMaxDelaySeconds);
  phase_ = Phase::kBeforeTrial;
}

}  // namespace spray::cluster
