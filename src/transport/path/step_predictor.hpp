#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Predicts when a NIC's next step starts, from the period of its last two, and so when to scan its
// links. A step starts with a post after Profile::hold_down_time without one.
class StepPredictor {
 public:
  // Returns the time of the next scan if the post starts a step, and otherwise `scan_time`.
  [[nodiscard]] Picoseconds record_post(const Profile& profile, Picoseconds scan_time,
                                        Picoseconds now) {
    const Picoseconds last_post_time = std::exchange(last_post_time_, now);
    if (step_time_ == kNever) {
      step_time_ = now;
    }
    if (last_post_time == kNever || now - last_post_time < profile.hold_down_time) {
      return scan_time;
    }
    const Picoseconds period = now - std::exchange(step_time_, now);
    const Picoseconds error = period_.count() == 0 ? period_ : std::chrono::abs(period - period_);
    period_ = period;
    error_ = std::max(error, error_ - error_ / 4);
    return now + period - std::min(kLeadRttCount * profile.round_trip + error_, period / 2);
  }

  [[nodiscard]] bool is_step_start(const Profile& profile, Picoseconds now) const {
    return last_post_time_ == kNever || now - last_post_time_ >= profile.hold_down_time;
  }
  // 0 before the second step.
  [[nodiscard]] Picoseconds get_period() const { return period_; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(last_post_time_, step_time_, period_, error_);
  }

 private:
  // For a scan, its notices and their way to the peers, with round trips of twice the nominal one.
  static constexpr std::int64_t kLeadRttCount = 32;

  Picoseconds last_post_time_ = kNever;
  Picoseconds step_time_ = kNever;
  Picoseconds period_{0};
  Picoseconds error_{0};  // A decaying maximum of the predictions' errors.
};

}  // namespace spray::transport
