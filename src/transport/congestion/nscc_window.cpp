#include "transport/congestion/nscc_window.hpp"

#include <algorithm>

#include "transport/packet.hpp"

namespace spray::transport {

// NSCC's gains are stated for 100 Gbit/s and a 12 us round trip, and scale from there.
struct NsccWindow::Constants {
  static constexpr float kReferenceBytes = 150'000;
  static constexpr float kReferenceDelay = 12e6F;

  explicit Constants(const Profile& profile)
      : round_trip(convert_to_float(profile.round_trip)),
        target_delay(profile.gains[kTargetDelay] *
                     (profile.has_trimming ? 0.75F * round_trip : round_trip)),
        rate_scale(profile.bandwidth_delay_product *
                   static_cast<float>(profile.config.mtu + kHeaderSize) / kReferenceBytes) {}

  float round_trip;
  float target_delay;
  float rate_scale;
};

std::uint32_t NsccWindow::get_burst_limit(const Profile& profile,
                                          std::uint32_t in_flight_count) const {
  const auto size = static_cast<std::uint32_t>(size_);
  return in_flight_count >= size ? 0 : std::min(size - in_flight_count, profile.stripe_size);
}

Picoseconds NsccWindow::get_max_queue_time(const Profile& profile) const {
  const float round_trip_count =
      static_cast<float>(sender_count_) * get_max_size(profile) / profile.bandwidth_delay_product;
  return sender_count_ == 0
             ? profile.drain_time
             : std::min(
                   convert_to_duration(round_trip_count * convert_to_float(profile.round_trip)),
                   profile.drain_time);
}

void NsccWindow::handle_feedback(const Profile& profile, const CongestionFeedback& feedback,
                                 Picoseconds now) {
  last_overload_time_ = feedback.trim_share >= kOverloadTrimShare ? now : last_overload_time_;
  // The first report can precede the other senders' first packets.
  if (feedback.sender_count != 0 && period_end_time_.count() != 0) {
    sender_count_ = static_cast<std::uint16_t>(feedback.sender_count);
  }
  if (feedback.arrived_count + feedback.dropped_count == 0) {
    return;
  }
  const Constants constants(profile);
  constexpr float kAverageGain = 0.0125F;
  float delay =
      feedback.arrived_count != 0 ? feedback.queueing_delay : convert_to_float(profile.drain_time);
  if (feedback.arrived_count != 0 && !feedback.is_marked && delay > constants.target_delay) {
    delay = constants.round_trip / 4;
  }
  average_delay_ += kAverageGain *
                    static_cast<float>(feedback.arrived_count + feedback.dropped_count) *
                    (delay - average_delay_);

  if (!run_quick_adapt(profile, constants, feedback, now)) {
    size_ -= static_cast<float>(feedback.dropped_count);
    size_ = std::max(size_, 1.0F);
    if (feedback.arrived_count != 0) {
      handle_arrivals(profile, constants, feedback, now);
    }
  }
  size_ = std::clamp(size_, 1.0F, get_max_size(profile));
}

bool NsccWindow::run_quick_adapt(const Profile& profile, const Constants& constants,
                                 const CongestionFeedback& feedback, Picoseconds now) {
  period_delivered_count_ += feedback.arrived_count;
  is_quick_adapt_triggered_ |=
      feedback.dropped_count != 0 || feedback.queueing_delay > 4 * constants.target_delay;
  if (ignored_count_ != 0) {
    ignored_count_ -= std::min(ignored_count_, feedback.arrived_count + feedback.dropped_count);
    if (feedback.is_marked || feedback.dropped_count != 0) {
      return true;
    }
  }
  if (now < period_end_time_) {
    return false;
  }
  const auto delivered_count = static_cast<float>(period_delivered_count_);
  const bool is_adapting = period_end_time_.count() != 0 && is_quick_adapt_triggered_ &&
                           delivered_count < get_max_size(profile) / 8;
  if (is_adapting) {
    size_ = delivered_count;
    ignored_count_ = feedback.in_flight_count;
  }
  is_quick_adapt_triggered_ = false;
  period_delivered_count_ = 0;
  period_end_time_ =
      now + Picoseconds{static_cast<std::int64_t>(constants.round_trip + constants.target_delay)};
  return is_adapting;
}

void NsccWindow::handle_arrivals(const Profile& profile, const Constants& constants,
                                 const CongestionFeedback& feedback, Picoseconds now) {
  constexpr float kFastIncreaseDelay = 1e6F;
  const auto count = static_cast<float>(feedback.arrived_count);
  const float delay = feedback.queueing_delay;
  const float target = constants.target_delay;
  uncongested_count_ =
      !feedback.is_marked && delay < kFastIncreaseDelay ? uncongested_count_ + count : 0;
  if (uncongested_count_ > size_) {
    size_ += profile.gains[kFastIncrease] * constants.rate_scale * count;
  } else if (!feedback.is_marked) {
    pending_increase_ += constants.rate_scale * count *
                         (delay < target ? profile.gains[kProportionalIncrease] * (target - delay) /
                                               Constants::kReferenceDelay
                                         : profile.gains[kFairIncrease]);
  } else if (delay >= target && average_delay_ > target &&
             now - last_decrease_time_ > profile.round_trip) {
    size_ *=
        std::max(0.5F, 1 - profile.gains[kDecrease] * (average_delay_ - target) / average_delay_);
    last_decrease_time_ = now;
  }

  constexpr std::uint32_t kAdjustmentPacketCount = 8;
  unadjusted_count_ += feedback.arrived_count;
  const bool is_period_over = now - last_adjustment_time_ >= profile.round_trip;
  if (unadjusted_count_ >= kAdjustmentPacketCount || is_period_over) {
    size_ += pending_increase_ / std::max(size_, 1.0F);
    pending_increase_ = 0;
    unadjusted_count_ = 0;
  }
  if (is_period_over) {
    size_ += 0.15F * constants.rate_scale;
    last_adjustment_time_ = now;
  }
}

}  // namespace spray::transport
