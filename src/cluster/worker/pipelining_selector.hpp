#pragma once

#include <vector>

namespace spray::cluster {

// Decides by measurement whether the owners pipeline their windows. That hides stalls and the
// network's latency, but costs computing and messages, and no model predicts the stalls.
//
// The selected mode runs, then a trial of the other, and then the selected one again, so that a
// steady change of the traffic cancels. The next trial waits until this one has cost 2% of the
// time.
class PipeliningSelector {
 public:
  explicit PipeliningSelector(bool prefers_pipelining) : prefers_pipelining_(prefers_pipelining) {}

  // The choice for a coming window. It may take effect some rounds later.
  [[nodiscard]] bool selects_pipelining() const {
    return prefers_pipelining_ != (phase_ == Phase::kTrial);
  }

  // Takes the duration of each window's round, in order.
  void add_round(bool was_pipelined, double seconds);

 private:
  enum class Phase { kBeforeTrial, kTrial, kAfterTrial };

  void finish_block();

  Phase phase_ = Phase::kBeforeTrial;
  bool prefers_pipelining_;
  bool was_pipelined_ = false;
  double delay_seconds_ = 0.0;         // Before the next block is measured.
  std::vector<double> block_seconds_;  // Of the rounds of the current phase.
  double before_seconds_ = 0.0;        // Mean round of each phase.
  double trial_seconds_ = 0.0;
  double log_ratio_ = 0.0;  // Of a pipelined round to another; a moving average of the trials.
  bool has_ratio_ = false;
};

}  // namespace spray::cluster
