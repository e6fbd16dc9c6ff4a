#include "transport/path/component_health.hpp"

#include <utility>

namespace spray::transport {
namespace {

// Each relapse multiplies the hold time by four, up to this many round trips.
constexpr std::int64_t kMaxHoldRttCount = 4096;
constexpr std::uint8_t kMaxFailureCount = 8;
// A NIC does without one of this many like components, rather than lose packets to it.
constexpr std::uint32_t kMinDispensableCount = 64;
// The excess delay forgets a peak within about this many samples.
constexpr float kDelayDecay = 1.0F / 64;

}  // namespace

// A failure delays a write by about a round trip and the penalty. Doing without one of n like
// components costs the same in n times that.
Picoseconds ComponentHealth::compute_hold_time(const Scale& scale, std::uint32_t level) const {
  const Picoseconds max_time = kMaxHoldRttCount * scale.min_rtt;
  const Picoseconds break_even_time =
      std::min((scale.min_rtt + get_penalty(scale.min_rtt)) * scale.sibling_count, max_time);
  return std::min(break_even_time, max_time / (1 << 2 * level)) * (1 << 2 * level);
}

void ComponentHealth::count_failure() {
  failure_count_ = std::min<std::uint8_t>(failure_count_ + 1, kMaxFailureCount);
}

void ComponentHealth::resume_use(const Scale& scale, Picoseconds now) {
  if (is_retired()) {
    change_time_ = now;
  }
  state_ = State::kInUse;
  due_time_ = now + compute_hold_time(scale, failure_count_);
}

void ComponentHealth::hold_down(const Scale& scale, Picoseconds now) {
  failure_count_ = std::max<std::uint8_t>(failure_count_, 2);
  state_ = State::kHeld;
  is_tested_ = false;
  due_time_ = now + compute_hold_time(scale, failure_count_ - 2U);
}

void ComponentHealth::record_failure(Evidence evidence, Picoseconds now) {
  if (state_ == State::kInUse) {
    count_failure();
    state_ = evidence == Evidence::kDoubtfulLoss ? State::kSuspect : State::kDown;
    evidence_ = evidence;
    is_tested_ = false;
    probe_count_ = 0;
    due_time_ = now;
  }
}

void ComponentHealth::cancel_failure(const Scale& scale, Picoseconds now) {
  if (state_ != State::kInUse) {
    failure_count_ = 0;
    resume_use(scale, now);
  }
}

void ComponentHealth::withdraw_failure(const Scale& scale, Picoseconds now) {
  if (is_probed()) {
    failure_count_ = 0;
    evidence_ = Evidence::kDoubtfulLoss;
  } else {
    cancel_failure(scale, now);
  }
}

void ComponentHealth::record_probe(Picoseconds due_time) {
  due_time_ = due_time;
  probe_count_ = std::min<std::uint8_t>(probe_count_ + 1, kInitialProbeCount + 1);
  if (probe_count_ > kInitialProbeCount) {
    state_ = State::kDown;
  }
}

void ComponentHealth::postpone_probe(const Scale& scale, Picoseconds delay, Picoseconds now) {
  if (is_probed()) {
    due_time_ = std::max(due_time_, now + std::min(delay, kMaxHoldRttCount * scale.min_rtt));
  }
}

void ComponentHealth::record_answer(const Scale& scale, Picoseconds now) {
  if (!is_probed()) {
    is_lossy_ = is_lossy_ && !is_unconfirmed_;
    is_unconfirmed_ = false;
    return;
  }
  // An early answer refutes an outage. Among few components it also refutes a loss that a full
  // queue explains, since their penalties would fill the others' queues.
  if (probe_count_ <= kInitialProbeCount &&
      evidence_ == (scale.sibling_count >= kMinDispensableCount ? Evidence::kOutage
                                                                : Evidence::kDoubtfulLoss)) {
    failure_count_ = static_cast<std::uint8_t>(std::max(failure_count_ - 1, 0));
    resume_use(scale, now);
    return;
  }
  // Probes cannot show that a rare loss or a series of outages has ended.
  const bool is_unreliable = failure_count_ > 1 || is_lossy_if_answered();
  if (is_unreliable && scale.sibling_count >= kMinDispensableCount) {
    hold_down(scale, now);
  } else {
    // A component that loses most packets looks down too, and answers one probe sooner or later.
    is_unconfirmed_ =
        scale.has_paired_probes && evidence_ == Evidence::kLoss && !is_lossy_ && !is_unreliable;
    is_lossy_ = is_lossy_ || is_unreliable || is_unconfirmed_;
    resume_use(scale, now);
  }
}

void ComponentHealth::record_sporadic_loss(const Scale& scale, Picoseconds now) {
  if (state_ == State::kInUse) {
    is_lossy_ = is_lossy_ || has_sporadic_loss_;
    has_sporadic_loss_ = true;
    is_unconfirmed_ = is_tested_ = false;
    due_time_ = now + compute_hold_time(scale, failure_count_ + (is_lossy_ ? 1U : 2U));
  }
}

void ComponentHealth::record_delay(const Scale& scale, Picoseconds excess_delay, Picoseconds now) {
  const auto sample =
      static_cast<float>(std::min(excess_delay, 2 * scale.max_excess_delay).count());
  excess_delay_ = std::max(sample, excess_delay_ + kDelayDecay * (sample - excess_delay_));
  if (excess_delay > scale.max_excess_delay) {
    hold_down(scale, now);
  } else {
    cancel_failure(scale, now);
    due_time_ = now + compute_hold_time(scale, failure_count_ + 1U);
  }
}

void ComponentHealth::record_timely_packet() {
  if (excess_delay_ != 0) {
    excess_delay_ = std::max(excess_delay_ * (1 - kDelayDecay), 1.0F);
  }
}

void ComponentHealth::record_test_probes(Picoseconds due_time) {
  if (!is_tested_) {
    is_tested_ = true;
    probe_count_ = test_answer_count_ = 0;
  }
  ++probe_count_;
  due_time_ = due_time;
}

void ComponentHealth::record_test_answer() {
  test_answer_count_ = std::min<std::uint8_t>(test_answer_count_ + 1, 2 * kTestPairCount);
}

bool ComponentHealth::expire(const Scale& scale, Picoseconds now) {
  if (is_healthy()) {
    return false;
  }
  if (is_tested_) {
    is_tested_ = false;
    if (test_answer_count_ < 2 * kTestPairCount) {
      due_time_ = now + compute_hold_time(scale, failure_count_ + 1U);
      return true;
    }
  }
  // A penalty that returns is a relapse too.
  if (state_ == State::kInUse) {
    count_failure();
    is_lossy_ = is_unconfirmed_ = false;
  }
  excess_delay_ = 0;
  resume_use(scale, now);
  return true;
}

}  // namespace spray::transport
