#include "transport/recovery/rtt_estimator.hpp"

#include <utility>

namespace spray::transport {
namespace {

void update_peak(float& peak, float sample, float decay) {
  peak = std::max(sample, peak + decay * (sample - peak));
}

// The queue that can build before samples show it. A deep buffer does not fill that quickly.
float compute_initial_queueing_delay(const Profile& profile) {
  return convert_to_float(std::min(profile.drain_time, 4 * profile.round_trip));
}

float compute_initial_peak_rtt(const Profile& profile) {
  return convert_to_float(profile.round_trip) + compute_initial_queueing_delay(profile) / 2;
}

}  // namespace

RttEstimator::RttEstimator(const Profile& profile)
    : ack_margin_(profile.ack_delay + profile.reorder_margin / 2),
      peak_rtt_(compute_initial_peak_rtt(profile)),
      // Only a source route makes the members of a stripe meet the same traffic.
      peak_skew_(profile.config.path_label == PathLabel::kEntropy && profile.is_fabric()
                     ? compute_initial_queueing_delay(profile) / 2
                     : 0),
      max_skew_step_(profile.paths.weighs_delays ? compute_initial_queueing_delay(profile) / 2
                                                 : convert_to_float(kNever)),
      is_unmeasured_(!profile.is_fabric()) {
  // The first answer of a host can take long: it may be meeting thousands of senders.
  if (is_unmeasured_) {
    peak_rtt_ = convert_to_float(std::min(2 * profile.loss_deadline, profile.config.timeout / 16));
  }
}

// A peak above the loss deadline came from a fault, which may have ended if nothing has shown it
// for two loss timeouts. It is suspended until a round trip shows that fault again.
void RttEstimator::revalidate_peak(const Profile& profile, Picoseconds send_time, Picoseconds now) {
  const Picoseconds idle_time = start_time_ - std::exchange(last_sample_time_, now);
  if (indicates_fault(profile, now - send_time)) [[unlikely]] {
    last_delay_time_ = now;
  }
  if (has_fault_peak(profile) &&
      std::max(idle_time, now - last_delay_time_) > 2 * get_loss_timeout(profile)) [[unlikely]] {
    suspended_peak_rtt_ = std::exchange(peak_rtt_, compute_initial_peak_rtt(profile));
  }
  if (now - send_time > profile.loss_deadline) [[unlikely]] {
    restore_peak();
  }
}

void RttEstimator::restore_peak() {
  peak_rtt_ = std::max(peak_rtt_, std::exchange(suspended_peak_rtt_, 0.0F));
}

void RttEstimator::record_sample(const Sample& sample) {
  constexpr float kMaxSkewGrowth = 1.05F;
  constexpr float kSmoothingGain = 0.125F;
  // One slow link must not hide behind the skew that it causes. A frequent skew counts in steps.
  const float skew = std::min(sample.skew, std::max(max_skew_step_, kMaxSkewGrowth * peak_skew_));
  const float decay = sample.keeps_peaks ? 0 : 1.0F / kPeakSampleCount;
  if (is_unmeasured_) [[unlikely]] {
    is_unmeasured_ = false;
    peak_rtt_ = 0;
  }
  update_peak(peak_rtt_, sample.first_rtt + skew, decay);
  if (data_peak_rtt_ != 0) [[unlikely]] {
    update_peak(data_peak_rtt_, sample.first_rtt + skew, decay);
  }
  // The constants keep the values from decaying into the slow subnormal range.
  update_peak(peak_skew_, std::max(skew, 1.0F), decay);
  update_peak(suspended_peak_rtt_, 1.0F, decay);
  smoothed_queueing_delay_ +=
      kSmoothingGain * (sample.queueing_delay + 1 - smoothed_queueing_delay_);
}

void RttEstimator::record_probe_rtt(const Profile& profile, Picoseconds rtt, Picoseconds now) {
  if (data_peak_rtt_ == 0) {
    data_peak_rtt_ = peak_rtt_;
  }
  if (indicates_fault(profile, rtt)) {
    last_delay_time_ = now;
  }
  record_slow_route(profile, rtt);
}

void RttEstimator::discard_probe_rtts() {
  if (data_peak_rtt_ != 0) {
    peak_rtt_ = std::min(peak_rtt_, std::exchange(data_peak_rtt_, 0.0F));
  }
}

void RttEstimator::record_slow_route(const Profile& profile, Picoseconds rtt) {
  // The reply to a long-delayed duplicate must not stretch the timers past the timeout.
  peak_rtt_ = std::max(peak_rtt_, convert_to_float(std::min(rtt, profile.config.timeout / 8)));
}

// A stripe that was declared lost gives no sample, so nothing else would show its delay.
void RttEstimator::record_duplicate(const Profile& profile, Picoseconds now) {
  next_backoff_time_ = now + 4 * profile.loss_deadline;
  const float max_delay = convert_to_float(profile.loss_deadline) / 2;
  peak_rtt_ = std::max(peak_rtt_, std::min(1.5F * peak_rtt_, max_delay));
  peak_skew_ = std::min(1.125F * peak_skew_ + convert_to_float(profile.ack_delay) / 4, max_delay);
}

void RttEstimator::back_off(const Profile& profile, Picoseconds now, bool is_every_ack_late) {
  if (now >= next_backoff_time_) {
    const Picoseconds timeout = get_loss_timeout(profile);
    next_backoff_time_ = now + timeout;
    last_delay_time_ = now;
    if (is_every_ack_late) {
      peak_rtt_ = convert_to_float(timeout);
    } else {
      record_slow_route(profile, timeout);
    }
    restore_peak();
  }
}

}  // namespace spray::transport
