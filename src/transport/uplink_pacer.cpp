#include "transport/uplink_pacer.hpp"

namespace spray::transport {
namespace {

// The equal share, less room for ACKs. Queues elsewhere must not hold a NIC below it.
constexpr float kMinRate = 0.98F;

// The change of the rate in one round trip, for a backlog of `backlog` instead of `target_backlog`.
// A backlog is a rate times a queueing delay.
float compute_rate_change(float rate, float backlog, float target_backlog, float round_trip) {
  constexpr float kBacklogGain = 0.3F;
  // Where a queue drains in a small part of a round trip, the first term alone is slow to ramp up.
  constexpr float kIdleGain = 0.1F;
  return kBacklogGain * (target_backlog - backlog) / round_trip +
         kIdleGain * std::max(1 - 2 * backlog / target_backlog, 0.0F) * rate;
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
  // Makes up for the turns of peers on the NIC's own leaf.
  constexpr std::int64_t kMaxBurstStripeCount = 4;
  plane_count_ = static_cast<float>(plane_count);
  slot_count_ += kSlotsPerStripe / plane_count * slot_count;
  const float slot_time = convert_to_float(profile.slot_time) / compute_rate(profile);
  next_send_time_ = std::max(next_send_time_, now - kMaxBurstStripeCount * profile.slot_time) +
                    convert_to_duration(slot_time * static_cast<float>(slot_count) / plane_count_);
}

void UplinkPacer::handle_feedback(const Profile& profile, const CongestionFeedback& feedback) {
  const float rate = compute_rate(profile);
  const float round_trip = convert_to_float(profile.round_trip) + queueing_delay_;
  const float slot_time = convert_to_float(profile.slot_time);
  // The parts of a round trip's packets that the report covers.
  const float packet_share = slot_time / (rate * plane_count_ * round_trip);
  const float arrived_share = static_cast<float>(feedback.arrived_count) * packet_share;
  const float dropped_share = static_cast<float>(feedback.count_fabric_drops()) * packet_share;

  // The average covers a third of a round trip, and at least two reports.
  queueing_delay_ += std::min(3 * arrived_share, 0.5F) *
                     (std::max(feedback.queueing_delay, 1.0F) - queueing_delay_);

  // A NIC that has lost a port needs more of each other plane, and those are the busier ones.
  const float port_ratio = static_cast<float>(profile.port_count) / plane_count_;
  const float target_backlog =
      convert_to_float(profile.uplink_target_delay) * std::min(port_ratio * port_ratio, 2.0F);
  base_rate_ += std::min(arrived_share, 1.0F) *
                    compute_rate_change(rate, rate * queueing_delay_, target_backlog, round_trip) -
                kLossGain * std::min(dropped_share, 1.0F) * rate;
  // Just above the line rate, so that a short queue does not lower that.
  const float max_rate = 1.1F * slot_time / convert_to_float(profile.packet_time);
  base_rate_ = std::clamp(base_rate_, kMinRate, max_rate);
}

}  // namespace spray::transport
