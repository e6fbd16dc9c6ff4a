#include "transport/adaptive_window.hpp"

#include <utility>

namespace spray::transport {
namespace {

// The multiple of the fair share beyond which a window is open again.
constexpr float kMaxShareMultiple = 4;

// Trim shares, as multiples of Profile::target_trim_share. The fair share is in equilibrium at the
// first. The decrease stops growing at the second, since the report lags and a larger step would
// empty the queues.
constexpr float kFairTrimLevel = 0.5F;
constexpr float kMaxTrimLevel = 4;

// The factor of the additive increase. A NIC with one peer has no backlog to compare with.
float compute_urgency(const CongestionFeedback& feedback) {
  constexpr float kInitialUrgency = 3;  // Between equally loaded NICs.
  return feedback.posted_share >= 1 ? 1
                                    : std::min(kInitialUrgency * feedback.posted_share *
                                                   feedback.remaining_share / feedback.fair_share,
                                               kMaxTrimLevel / kFairTrimLevel);
}

Picoseconds scale_duration(Picoseconds duration, float factor) {
  return convert_to_duration(convert_to_float(duration) * factor);
}

float compute_fair_size(const Profile& profile, const CongestionFeedback& feedback) {
  return profile.packet_rate * (feedback.base_round_trip + convert_to_float(profile.target_delay)) *
         feedback.fair_share;
}

}  // namespace

// Connections with stale feedback cannot regulate, and respond to an overload alone. A heavier one
// among them does the same, or it would yield for all of them.
bool AdaptiveWindow::is_binding(const Profile& profile, const CongestionFeedback& feedback) {
  return feedback.trim_share >= kOverloadTrimShare || feedback.has_excess_share ||
         (feedback.trim_share >= 2 * profile.target_trim_share &&
          !profile.has_stale_feedback(feedback.sender_count));
}

std::uint32_t AdaptiveWindow::get_burst_limit(const Profile& profile, std::uint32_t in_flight_count,
                                              Picoseconds now) const {
  if (fair_size_ == 0 || size_ >= 2 * kMaxStripeSize) {
    // Pacing enforces the window. The in-flight count is a backstop, with room for lost packets.
    return static_cast<float>(in_flight_count) <
                   std::min(2 * size_ / packet_fill_, profile.max_window)
               ? profile.stripe_size
               : 0;
  }
  // A connection that waited for its turn has earned a longer stripe.
  const float earned_count = std::clamp(
      convert_to_float(now - next_send_time_) * size_ / round_trip_, 0.0F, float{kMaxStripeSize});
  return std::min(get_paced_stripe_size(profile) + static_cast<std::uint32_t>(earned_count),
                  profile.stripe_size);
}

void AdaptiveWindow::record_transmission(const Profile& profile, std::uint32_t packet_count,
                                         float wire_size, Picoseconds now) {
  const float count = wire_size / static_cast<float>(profile.config.mtu + kHeaderSize);
  packet_fill_ += (count - packet_fill_ * static_cast<float>(packet_count)) / kMaxStripeSize;
  last_send_time_ = now;
  if (fair_size_ == 0) {
    return;
  }
  // A wait for a port or for another connection is made up, by a stripe at most.
  next_send_time_ =
      std::max(next_send_time_,
               now - std::max(profile.ack_delay,
                              compute_interval(
                                  profile, static_cast<float>(profile.stripe_size -
                                                              get_paced_stripe_size(profile))))) +
      compute_interval(profile, count);
}

void AdaptiveWindow::handle_feedback(NicContext& nic, const CongestionFeedback& feedback,
                                     Picoseconds now) {
  const Profile& profile = *nic.profile;

  const bool is_open = fair_size_ == 0;
  if (feedback.sender_count == 0 || (is_open && !is_binding(profile, feedback))) {
    return;
  }
  if (feedback.arrived_count != 0) {
    update_round_trip(profile, feedback);
  }
  const float fair_size = compute_fair_size(profile, feedback);
  if (is_open) {
    // A receiver with little backlog gives large shares, which a busy leaf could not carry.
    // But a window below half a stripe gets too little feedback to grow.
    size_ = std::min(
        std::max(fair_size * feedback.current_share / feedback.fair_share, kMaxStripeSize / 2.0F),
        fair_size);
    round_trip_ = feedback.base_round_trip + convert_to_float(profile.target_delay);
    last_send_time_ = now;
    fair_size_ = fair_size;
  }
  // The overload is foreseen, so the fair share is known to fill the link.
  if (!std::exchange(has_excess_share_, feedback.has_excess_share) && has_excess_share_) {
    size_ =
        is_open ? fair_size : std::min(size_ * std::max(fair_size / fair_size_, 1.0F), fair_size);
    fair_size_ = fair_size;
    hold_end_time_ = std::max(hold_end_time_, now);
  }
  follow_fair_size(fair_size, now);

  const bool is_overloaded = feedback.trim_share >= kOverloadTrimShare;
  last_overload_time_ = is_overloaded ? now : last_overload_time_;

  if (is_overloaded && (size_ > kExcessShareMultiple * fair_size || !has_seen_overload())) {
    cut_to_fair_size(nic, feedback, fair_size, now);
  } else if (feedback.send_time >= hold_end_time_) {
    if (feedback.count_fabric_drops() != 0 && !is_overloaded) {
      hold_end_time_ = Picoseconds{0};  // The bottleneck is not the receiver's ports.
    }
    adjust_size(profile, feedback);
  }
  // A flow whose packet was trimmed by chance would otherwise fall behind the others.
  if (feedback.dropped_count != 0 && feedback.trim_share < kOverloadTrimShare && size_ < 1) {
    next_send_time_ = std::min(next_send_time_, now);
  }
  size_ = std::min(std::max(size_, profile.min_share_multiple * fair_size), profile.max_window);
  // Among as many peers as the receiver has senders, the scheduler already holds a connection near
  // its fair share, and a window would only keep it from catching up.
  const bool is_redundant = profile.has_stale_feedback(feedback.sender_count) &&
                            2 * feedback.peer_count >= feedback.sender_count &&
                            feedback.peer_count > 1;
  if (feedback.trim_share < profile.target_trim_share && !has_excess_share_ &&
      (is_redundant || size_ >= std::min(kMaxShareMultiple * fair_size, profile.max_window))) {
    size_ = profile.max_window;
    fair_size_ = 0;
    hold_end_time_ = Picoseconds{0};
    next_send_time_ = Picoseconds{0};
  }
}

// In equilibrium the size is proportional to the increase over the trim share, which is the same
// for every connection through a bottleneck. The increase follows the backlog, so that they finish
// together even if their receivers differ.
void AdaptiveWindow::adjust_size(const Profile& profile, const CongestionFeedback& feedback) {
  const float fair_trim_share = kFairTrimLevel * profile.target_trim_share;
  float trim_share = std::min(feedback.trim_share, kMaxTrimLevel * profile.target_trim_share);
  float increase = kLossGain * fair_trim_share * fair_size_ * compute_urgency(feedback);
  // After an overload the fair share is known to fill the link, and only short queues raise it.
  if (has_seen_overload() && size_ >= fair_size_) {
    trim_share = std::max(trim_share - fair_trim_share, 0.0F);
    increase = 0;
  } else if (has_seen_overload()) {
    increase = std::min(increase, fair_size_ - size_ + kLossGain * trim_share * size_);
  }
  const float change =
      size_ * compute_window_correction(trim_share, feedback.mark_share) + increase;
  const auto packet_count = static_cast<float>(feedback.arrived_count + feedback.dropped_count);
  size_ += std::min(packet_count * packet_fill_ / size_, 1.0F) * change;
}

void AdaptiveWindow::update_round_trip(const Profile& profile, const CongestionFeedback& feedback) {
  // The interval must follow the delay, or fixed periods trim the same flow every time. But a
  // sample acts two intervals late, and following it fully makes the senders oscillate together.
  constexpr float kDelayResponse = 0.3F;
  const float response =
      kDelayResponse * std::min(1.0F, size_ / static_cast<float>(get_paced_stripe_size(profile)));
  const float target_delay = convert_to_float(profile.target_delay);
  round_trip_ =
      feedback.base_round_trip + target_delay + response * (feedback.queueing_delay - target_delay);
}

// The bound keeps a connection from being silent for so long that it would time out.
Picoseconds AdaptiveWindow::compute_interval(const Profile& profile, float packet_count) const {
  return convert_to_duration(
      std::min(packet_count * round_trip_ / size_, convert_to_float(profile.config.timeout / 16)));
}

void AdaptiveWindow::follow_fair_size(float fair_size, Picoseconds now) {
  const float ratio = fair_size / std::exchange(fair_size_, fair_size);
  size_ *= ratio;
  if (next_send_time_ > now && ratio > 1) {
    next_send_time_ =
        last_send_time_ + scale_duration(next_send_time_ - last_send_time_, 1 / ratio);
  }
}

void AdaptiveWindow::cut_to_fair_size(NicContext& nic, const CongestionFeedback& feedback,
                                      float fair_size, Picoseconds now) {
  const Profile& profile = *nic.profile;
  size_ = std::min(size_, fair_size);
  round_trip_ = feedback.base_round_trip + convert_to_float(profile.target_delay);
  hold_end_time_ = now + profile.overload_hold_time;
  // All senders cut at once; a random phase keeps them from sending at once too.
  constexpr std::uint32_t kPhaseCount = 1024;
  const Picoseconds interval =
      compute_interval(profile, static_cast<float>(get_paced_stripe_size(profile)));
  next_send_time_ = now + interval / kPhaseCount * nic.draw_below(kPhaseCount);
}

}  // namespace spray::transport
