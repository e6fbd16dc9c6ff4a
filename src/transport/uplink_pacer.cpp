#include "transport/uplink_pacer.hpp"

#include <cmath>

namespace spray::transport {
namespace {

// The equal share, less room for ACKs. Queues elsewhere must not hold a NIC below it.
constexpr float kMinRate = 0.98F;

// Just above the line rate, so that a short queue does not lower that.
float compute_max_rate(const Profile& profile) {
  return 1.1F * convert_to_float(profile.slot_time) / convert_to_float(profile.packet_time);
}

// Falls from 1 with no queue to 0 at half of `target_delay`.
float compute_idle_share(float delay, float target_delay) {
  return std::max(1 - 2 * delay / target_delay, 0.0F);
}

}  // namespace

// As with a window, a longer round trip lowers the rate at once, which damps the queue.
float UplinkPacer::compute_rate(const Profile& profile) const {
  constexpr float kDelayResponse = 0.7F;
  const float round_trip = convert_to_float(profile.round_trip + profile.uplink_target_delay);
  const float excess_delay = queueing_delay_ - convert_to_float(profile.uplink_target_delay);
  return std::max(base_rate_ * round_trip / (round_trip + kDelayResponse * excess_delay), kMinRate);
}

void UplinkPacer::record_transmission(const Profile& profile, std::uint32_t slot_count,
                                      std::uint32_t plane_count, Picoseconds now) {
  // A lone write then loses little, and the queues take much of the excess if all NICs start.
  constexpr float kInitialRate = 2;
  // Makes up for the turns of peers on the NIC's own leaf.
  constexpr std::int64_t kMaxBurstStripeCount = 4;
  if (next_send_time_ < now - profile.loss_deadline) {
    base_rate_ = std::min(kInitialRate, compute_max_rate(profile));
    queueing_delay_ = 0;
    is_starting_ = true;
  }
  plane_count_ = static_cast<float>(plane_count);
  slot_count_ += kSlotsPerStripe / plane_count * slot_count;
  const float slot_time = convert_to_float(profile.slot_time) / compute_rate(profile);
  next_send_time_ = std::max(next_send_time_, now - kMaxBurstStripeCount * profile.slot_time) +
                    convert_to_duration(slot_time * static_cast<float>(slot_count) / plane_count_);
}

void UplinkPacer::handle_feedback(const Profile& profile, const CongestionFeedback& feedback) {
  const float rate = compute_rate(profile);
  const float round_trip = convert_to_float(profile.round_trip) + queueing_delay_;
  // The parts of a round trip's packets that the report covers.
  const auto compute_share = [&](std::uint32_t packet_count) {
    return std::min(static_cast<float>(packet_count) * convert_to_float(profile.slot_time) /
                        (rate * plane_count_ * round_trip),
                    1.0F);
  };
  const float arrived_share = compute_share(feedback.arrived_count);
  const float dropped_share = compute_share(feedback.count_fabric_drops());
  // The average covers a third of a round trip, and at least two reports.
  queueing_delay_ += std::min(3 * arrived_share, 0.5F) *
                     (std::max(feedback.queueing_delay, 1.0F) - queueing_delay_);

  if (is_starting_) {
    // The rate about doubles in a round trip, until a queue shows that the last step was too much.
    constexpr float kStartGain = 0.7F;
    const float idle_share =
        compute_idle_share(queueing_delay_, convert_to_float(profile.uplink_target_delay));
    is_starting_ = dropped_share == 0 && idle_share > 0;
    base_rate_ *= is_starting_ ? 1 + kStartGain * arrived_share * idle_share : 0.5F;
  } else {
    base_rate_ += arrived_share * compute_rate_change(profile, rate, round_trip) -
                  kLossGain * dropped_share * rate;
  }
  base_rate_ = std::clamp(base_rate_, kMinRate, compute_max_rate(profile));
}

float UplinkPacer::compute_rate_change(const Profile& profile, float rate, float round_trip) const {
  constexpr float kDelayGain = 0.3F;
  // Where a queue drains in a small part of a round trip, the first term alone is slow to ramp up.
  constexpr float kIdleGain = 0.1F;
  constexpr float kMaxBufferShare = 0.7F;
  // A NIC that has lost a port needs more of each other plane, and those are the busier ones. But
  // if a whole leaf has lost it, all its NICs raise their target, which must still fit the buffer.
  const float port_ratio = static_cast<float>(profile.port_count) / plane_count_;
  const float base_delay = convert_to_float(profile.uplink_target_delay);
  const float target_delay =
      std::max(base_delay, std::min(base_delay * port_ratio * port_ratio,
                                    kMaxBufferShare * convert_to_float(profile.drain_time)));
  // With the square root, a few NICs still keep queues that are long enough to fill the links.
  const float scaled_delay = std::sqrt(rate) * queueing_delay_;
  return kDelayGain * (target_delay - scaled_delay) / round_trip +
         kIdleGain * compute_idle_share(scaled_delay, target_delay) * rate;
}

}  // namespace spray::transport
