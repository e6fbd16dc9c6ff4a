#include "transport/path/component_health.hpp"

#include <utility>

namespace spray::transport {
namespace {

// Each relapse multiplies the hold time by four, up to this many round trips.
constexpr std::int64_t kMaxHoldRttCount = 4096;
constexpr std::uint8_t kMaxFailureCount = 8;
constexpr std::uint8_t kMaxBackoffLevel = 7;
constexpr std::int64_t kFirstRetestRttCount = 256;
// The excess delay forgets a peak within about this many samples.
constexpr float kDelayDecay = 1.0F / 64;

// A port that fails sooner has carried less than its outage costs: half a round trip of all n.
Picoseconds compute_min_up_time(const ComponentHealth::Scale& scale) {
  return scale.sibling_count * scale.min_rtt / 2;
}

// Doing without one of n like components for this long after its repair costs as much as the
// longest hold-down of all.
Picoseconds compute_max_test_interval(const ComponentHealth::Scale& scale) {
  return kMaxHoldRttCount * scale.min_rtt * scale.sibling_count;
}

}  // namespace

// A failure delays a write by about a round trip and the penalty. Doing without one of n like
// components costs the same in n times that.
Picoseconds ComponentHealth::compute_hold_time(const Scale& scale, std::uint32_t level) const {
  const Picoseconds max_time = kMaxHoldRttCount * scale.min_rtt;
  const Picoseconds break_even_time =
      std::min((scale.min_rtt + get_penalty(scale.min_rtt)) * scale.sibling_count, max_time);
  return std::min(break_even_time, max_time / (1 << 2 * level)) * (1 << 2 * level);
}

// Only a failed test extends a penalty for losses beyond the time of the first retest.
Picoseconds ComponentHealth::compute_penalty_time(const Scale& scale, std::uint32_t level) const {
  const Picoseconds time = compute_hold_time(scale, level);
  return is_lossy_ && scale.has_loss_tests ? std::min(time, kFirstRetestRttCount * scale.min_rtt)
                                           : time;
}

void ComponentHealth::count_failure() {
  failure_count_ = std::min<std::uint8_t>(failure_count_ + 1, kMaxFailureCount);
}

void ComponentHealth::resume_use(const Scale& scale, Picoseconds now) {
  if (is_retired()) {
    change_time_ = now;
  }
  state_ = State::kInUse;
  is_held_for_loss_ = is_tested_ = false;
  due_time_ = now + compute_penalty_time(scale, failure_count_);
}

void ComponentHealth::hold_down(const Scale& scale, Picoseconds now) {
  failure_count_ = std::max<std::uint8_t>(failure_count_, 2);
  state_ = State::kHeld;
  is_held_for_loss_ = is_tested_ = false;
  due_time_ = now + compute_hold_time(scale, failure_count_ - 2U);
}

void ComponentHealth::record_failure(const Scale& scale, Evidence evidence,
                                     Picoseconds failure_time, Picoseconds now) {
  if (state_ == State::kInUse) {
    const bool is_quick_relapse = failure_count_ != 0 && evidence != Evidence::kDoubtfulLoss &&
                                  failure_time - change_time_ < compute_min_up_time(scale);
    quick_relapse_count_ = is_quick_relapse ? std::min(quick_relapse_count_ + 1, 2) & 3 : 0;
    count_failure();
    state_ = evidence == Evidence::kDoubtfulLoss || evidence == Evidence::kReport ? State::kSuspect
                                                                                  : State::kDown;
    evidence_ = evidence;
    is_tested_ = false;
    probe_count_ = 0;
    due_time_ = now;
  } else if (state_ == State::kSuspect && (scale.has_paired_probes || is_reported()) &&
             (evidence == Evidence::kLoss || evidence == Evidence::kOutage)) {
    // Beside many dead links, the probes of a suspect port are far apart.
    state_ = State::kDown;
    evidence_ = evidence;
  }
}

void ComponentHealth::cancel_failure(const Scale& scale, Picoseconds now) {
  if (state_ != State::kInUse) {
    failure_count_ = 0;
    quick_relapse_count_ = 0;
    failed_test_count_ = 0;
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
  if (is_reported() ||
      (probe_count_ <= kInitialProbeCount &&
       evidence_ == (scale.sibling_count >= kMinDispensableCount ? Evidence::kOutage
                                                                 : Evidence::kDoubtfulLoss))) {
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
    is_unconfirmed_ = false;
    if (!is_loss_confirmed()) {
      due_time_ = now + compute_penalty_time(scale, failure_count_ + (is_lossy_ ? 1U : 2U));
    }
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

void ComponentHealth::begin_probation(const Scale& /*scale*/, Picoseconds now) {
  state_ = State::kHeld;
  is_held_for_loss_ = true;
  is_tested_ = is_unconfirmed_ = false;
  due_time_ = now;
}

// A restoration and a test each begin up to two round trips after the port is up.
Picoseconds ComponentHealth::get_test_duration(const Scale& scale) const {
  return state_ == State::kHeld && scale.has_paired_probes
             ? (2 * compute_min_up_time(scale) + 4 * scale.min_rtt) * int{quick_relapse_count_}
             : Picoseconds{0};
}

// The tests of a lasting fault back off.
void ComponentHealth::record_failed_test(const Scale& scale, Picoseconds now) {
  is_tested_ = false;
  if (get_test_duration(scale).count() != 0) {
    due_time_ = now;
    return;
  }
  is_held_for_loss_ = scale.sibling_count >= kMinDispensableCount;
  is_lossy_ = !is_held_for_loss_;
  state_ = is_held_for_loss_ ? State::kHeld : State::kInUse;
  due_time_ = now + std::min(kFirstRetestRttCount * scale.min_rtt * (1 << failed_test_count_ * 2),
                             compute_max_test_interval(scale));
  failed_test_count_ = std::min<std::uint8_t>(failed_test_count_ + 1, kMaxBackoffLevel) & 7;
}

void ComponentHealth::record_remote_failure(const Scale& scale, std::uint8_t phase,
                                            Picoseconds now) {
  failed_test_count_ = kMaxBackoffLevel;
  record_failed_test(scale, now);
  due_time_ += compute_max_test_interval(scale) / 256 * phase;
}

void ComponentHealth::record_passed_test(const Scale& scale, Picoseconds now) {
  // Short writes still avoid a port that has flapped.
  is_lossy_ = get_test_duration(scale).count() != 0;
  is_unconfirmed_ = has_sporadic_loss_ = false;
  failed_test_count_ = 0;
  resume_use(scale, now);
}

void ComponentHealth::record_lossless_test(const Scale& scale, Picoseconds now) {
  if (state_ == State::kHeld && failure_count_ <= 2) {
    resume_use(scale, now);
  }
}

bool ComponentHealth::expire(const Scale& scale, Picoseconds now) {
  if (is_healthy()) {
    return false;
  }
  failed_test_count_ = 0;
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
