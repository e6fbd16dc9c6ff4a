#include "transport/congestion/dcqcn_rate.hpp"

#include <algorithm>

namespace spray::transport {
namespace {

// In the order of DcqcnRate::kGains.
enum DcqcnGain : std::uint8_t {
  kAlphaGain,
  kAlphaPeriod,
  kNotificationInterval,
  kIncreasePeriod,
  kIncreaseBytes,
  kFastRecoverySteps,
  kAdditiveIncrease,
  kHyperIncrease
};

// The paper has no minimum rate. This is 100 Mbit/s of 100 Gbit/s.
constexpr float kMinDcqcnShare = 1e-3F;

void increment_saturating(std::uint16_t& count) {
  count = std::min<std::uint16_t>(count, UINT16_MAX - 1) + 1;
}

}  // namespace

void DcqcnRate::record_transmission(const Profile& profile, float wire_size, Picoseconds now) {
  run_timers(profile, now);
  for (sent_size_ += wire_size; sent_size_ >= profile.gains[kIncreaseBytes];
       sent_size_ -= profile.gains[kIncreaseBytes]) {
    increment_saturating(byte_period_count_);
    increase_rate(profile);
  }
  // The wait for a port is made up, for up to one packet time. The ports pace the line rate.
  const float byte_rate = profile.byte_rate * static_cast<float>(profile.connection_port_count) /
                          static_cast<float>(profile.port_count);
  next_send_time_ = share_ == 1 ? now
                                : std::max(next_send_time_, now - profile.packet_time) +
                                      convert_to_duration(wire_size / (share_ * byte_rate));
}

void DcqcnRate::handle_ack(const Profile& profile, bool is_marked, Picoseconds now) {
  run_timers(profile, now);
  if (is_marked && now >= notification_time_) {
    decrease_rate(profile, now);
  } else if (is_marked) {
    is_notification_due_ = 1;
  }
}

void DcqcnRate::run_timers(const Profile& profile, Picoseconds now) {
  if (is_notification_due_ != 0 && now >= notification_time_) {
    advance_periods(profile, notification_time_);
    decrease_rate(profile, notification_time_);
  }
  advance_periods(profile, now);
}

void DcqcnRate::advance_periods(const Profile& profile, Picoseconds now) {
  while (alpha_time_ <= now) {
    alpha_ *= 1 - profile.gains[kAlphaGain];
    alpha_time_ = alpha_ < kMinShare
                      ? kNever
                      : alpha_time_ + convert_to_duration(profile.gains[kAlphaPeriod]);
  }
  while (increase_time_ <= now) {
    increment_saturating(period_count_);
    increase_rate(profile);
    increase_time_ =
        share_ == 1 ? kNever : increase_time_ + convert_to_duration(profile.gains[kIncreasePeriod]);
  }
}

void DcqcnRate::decrease_rate(const Profile& profile, Picoseconds now) {
  target_share_ = share_;
  share_ = std::max(share_ * (1 - alpha_ / 2), kMinDcqcnShare);
  alpha_ += profile.gains[kAlphaGain] * (1 - alpha_);
  notification_time_ = now + convert_to_duration(profile.gains[kNotificationInterval]);
  alpha_time_ = now + convert_to_duration(profile.gains[kAlphaPeriod]);
  increase_time_ = now + convert_to_duration(profile.gains[kIncreasePeriod]);
  sent_size_ = 0;
  period_count_ = byte_period_count_ = 0;
  is_notification_due_ = 0;
}

void DcqcnRate::increase_rate(const Profile& profile) {
  const auto [min_count, max_count] = std::minmax(period_count_, byte_period_count_);
  const float hyper_count = static_cast<float>(min_count) - profile.gains[kFastRecoverySteps];
  if (hyper_count > 0) {
    target_share_ += hyper_count * profile.gains[kHyperIncrease];
  } else if (static_cast<float>(max_count) > profile.gains[kFastRecoverySteps]) {
    target_share_ += profile.gains[kAdditiveIncrease];
  }
  target_share_ = std::min(target_share_, 1.0F);
  share_ = target_share_ - share_ < kMinShare ? target_share_ : (share_ + target_share_) / 2;
}

}  // namespace spray::transport
