#include "transport/adaptive_window.hpp"

namespace spray::transport {
namespace {

// Share of the relative delay error that a window corrects in one round trip.
constexpr float kDelayGain = 0.5F;
// Share of the fair window that is added in one round trip; this equalizes competing windows.
constexpr float kAdditiveGain = 0.03F;
constexpr float kAverageGain = 0.25F;
constexpr float kMinWindow = 1.0F / 256;

// Receiver reports above which a window jumps to the fair share, or to the rate in use.
constexpr float kOverloadTrimShare = 0.25F;
constexpr float kCongestedTrimShare = 0.08F;
constexpr float kCongestedMarkShare = 0.9F;

// The relative window change, per round trip, that moves the queueing delay to `target_delay`.
float compute_correction(const Profile& profile, const CongestionFeedback& feedback,
                         std::uint32_t dropped_count, Picoseconds target_delay) {
  const float target = convert_to_float(target_delay);
  float arrived_error = target - feedback.queueing_delay;
  // Without a mark the delay is spread over several short queues, or is not queueing at all.
  if (profile.has_ecn && !feedback.is_marked) {
    arrived_error = std::max(arrived_error, 0.0F);
  }
  const float target_round_trip = feedback.base_round_trip + target;
  const float arrived_correction = std::max(arrived_error / target_round_trip, -1.0F);
  constexpr float kDropCorrection = -0.5F;
  const auto arrived = static_cast<float>(feedback.arrived_count);
  const auto dropped = static_cast<float>(dropped_count);
  return kDelayGain * (arrived * arrived_correction + dropped * kDropCorrection) /
         (arrived + dropped);
}

}  // namespace

void AdaptiveWindow::record_transmission(const Profile& profile, std::uint32_t packet_count,
                                         Picoseconds now) {
  const auto count = static_cast<float>(packet_count);
  const float gap = packet_gap_ == 0 ? 1 : convert_to_float(now - last_send_time_) / count;
  packet_gap_ +=
      kAverageGain * (gap - packet_gap_) * count / static_cast<float>(profile.stripe_size);
  last_send_time_ = now;
  // A wait for a port or for another connection is made up, to a bound.
  next_send_time_ = std::max(next_send_time_, now - profile.ack_delay - profile.send_ahead_time) +
                    Picoseconds{static_cast<std::int64_t>(count * round_trip_ / size_)};
}

void AdaptiveWindow::handle_feedback(NicContext& nic, const CongestionFeedback& feedback,
                                     Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (feedback.arrived_count != 0) {
    const float gain = size_ < static_cast<float>(2 * kMaxStripeSize) ? 1 : kAverageGain;
    round_trip_ += gain * (feedback.base_round_trip + feedback.queueing_delay - round_trip_);
  }
  if (feedback.sender_count != 0) {
    // The senders that have finished leave their share to the rest.
    if (feedback.sender_count < sender_count_) {
      size_ *= static_cast<float>(sender_count_) / static_cast<float>(feedback.sender_count);
    }
    sender_count_ = static_cast<std::uint16_t>(feedback.sender_count);
    is_receiver_overloaded_ = feedback.trim_share >= kOverloadTrimShare;
  }
  const float target_round_trip = feedback.base_round_trip + convert_to_float(profile.target_delay);
  const float fair_size = std::max(
      kMinWindow, profile.bandwidth_delay_product * target_round_trip /
                      (convert_to_float(profile.round_trip) * static_cast<float>(sender_count_)));
  const bool is_congested =
      feedback.is_marked || feedback.arrived_count == 0 || feedback.dropped_count != 0;

  const std::uint32_t packet_count = feedback.arrived_count + feedback.dropped_count;
  if (is_receiver_overloaded_ && is_congested && size_ > 1.25F * fair_size) {
    size_ = fair_size;
    round_trip_ = target_round_trip;
    last_cut_time_ = now;
    // All senders cut at once; a random phase keeps them from sending at once too.
    constexpr std::uint32_t kPhaseCount = 1024;
    const float interval = static_cast<float>(get_burst_limit(profile, 0)) * round_trip_ / size_;
    next_send_time_ = now + Picoseconds{static_cast<std::int64_t>(interval)} *
                                nic.draw_below(kPhaseCount) / kPhaseCount;
  } else if (packet_count != 0 && feedback.send_time >= last_cut_time_) {
    const float correction =
        compute_correction(profile, feedback, feedback.dropped_count, profile.target_delay);
    // A connection that shares its NIC with many uses a small part of its window, which would
    // take many round trips to start binding.
    if (correction < 0 && (feedback.trim_share >= kCongestedTrimShare ||
                           feedback.mark_share >= kCongestedMarkShare)) {
      size_ = std::min(size_, std::max(fair_size, round_trip_ / packet_gap_));
    }
    const float acknowledged_share = std::min(static_cast<float>(packet_count) / size_, 1.0F);
    size_ += acknowledged_share * (size_ * correction + kAdditiveGain * fair_size);
  }
  size_ = std::clamp(size_, kMinWindow, std::max(profile.max_window, kMinWindow));
}

void NicWindow::handle_feedback(const Profile& profile, const CongestionFeedback& feedback) {
  const std::uint32_t dropped_count = feedback.is_dropped_at_last_hop ? 0 : feedback.dropped_count;
  const auto packet_count = static_cast<float>(feedback.arrived_count + dropped_count);
  if (packet_count == 0) {
    return;
  }
  const float correction =
      compute_correction(profile, feedback, dropped_count, profile.nic_target_delay);
  // One packet more in each round trip equalizes the NICs that share a bottleneck.
  size_ += std::min(packet_count / size_, 1.0F) * (size_ * correction + 1);
  size_ = std::clamp(size_, 1.0F, profile.max_nic_window);
}

}  // namespace spray::transport
