#include "transport/uplink_pacer.hpp"

#include <cmath>
#include <utility>

namespace spray::transport {
namespace {

// Just above the line rate, so that a short queue does not lower that.
float compute_max_rate(const Profile& profile) {
  return 1.1F * convert_to_float(profile.slot_time) / convert_to_float(profile.packet_time);
}

// Falls from 1 with no queue to 0 at `max_delay`.
float compute_idle_share(float delay, float max_delay) {
  return std::max(1 - delay / max_delay, 0.0F);
}

}  // namespace

float UplinkPacer::compute_target_delay(const Profile& profile, float total_rate) {
  constexpr float kMaxBufferShare = 0.9F;
  const float base_delay = convert_to_float(profile.uplink_target_delay);
  if (total_rate >= 1) {
    const float unloaded_delay = convert_to_float(profile.uplink_unloaded_delay);
    return unloaded_delay + (base_delay - unloaded_delay) / std::sqrt(total_rate);
  }
  // A NIC that has lost a port lengthens the queues of the other planes until its neighbors move
  // their load.
  const float squared_rate = total_rate * total_rate;
  return std::max(base_delay, std::min(base_delay / (squared_rate * squared_rate),
                                       kMaxBufferShare * convert_to_float(profile.drain_time)));
}

void UplinkPacer::restart(const Profile& profile) {
  // A lone write then loses little, and the queues take much of the excess if all NICs start.
  constexpr float kInitialRate = 2.2F;
  phase_ = Phase::kStarting;
  queueing_delay_ = 0;
  fair_share_ = active_share_ = 1;
  rate_ = base_rate_ = std::min({kInitialRate, compute_max_rate(profile), rate_limit_});
}

bool UplinkPacer::has_short_backlog(const Profile& profile) const {
  return static_cast<float>(posted_weight_sum_) <
         2 * profile.bandwidth_delay_product * static_cast<float>(profile.config.mtu);
}

void UplinkPacer::relax_rate_limit(const Profile& profile, Picoseconds now) {
  constexpr float kGrowthPerRoundTrip = 0.01F;
  const float round_trip_count = convert_to_float(now - std::exchange(last_send_time_, now)) /
                                 convert_to_float(profile.round_trip);
  rate_limit_ =
      has_short_backlog(profile)
          ? std::min(rate_limit_ * (1 + kGrowthPerRoundTrip * round_trip_count), kNoRateLimit)
          : kNoRateLimit;
}

void UplinkPacer::resume_at_share(const Profile& profile, Picoseconds now) {
  phase_ = Phase::kSteady;
  next_send_time_ = now;
  round_turn_count_ = 0;
  rate_ = base_rate_ = compute_min_rate(profile);
}

void UplinkPacer::record_transmission(const Profile& profile, const Transmission& transmission,
                                      Picoseconds now) {
  // Makes up for the turns of peers on the NIC's own leaf.
  constexpr std::int64_t kMaxBurstStripeCount = 4;
  relax_rate_limit(profile, now);
  if (next_send_time_ < now - profile.loss_deadline) {
    restart(profile);
    phase_start_time_ = now;
  }
  const auto peer_count = static_cast<float>(transmission.peer_count);
  plane_count_ = static_cast<float>(transmission.plane_count);
  plane_share_ +=
      (plane_count_ / static_cast<float>(profile.port_count) - plane_share_) / (2 * peer_count);
  has_backlog_ = transmission.has_backlog;
  if (round_turn_count_ == 0) {
    round_turn_count_ = transmission.peer_count;
    const float weight_share =
        static_cast<float>(weight_sum_) / static_cast<float>(posted_weight_sum_);
    active_share_ = std::max(weight_share, std::min(fair_share_ * peer_count, 1.0F));
  }
  --round_turn_count_;
  const float stripe_share = static_cast<float>(transmission.slot_count) / plane_count_;
  next_send_time_ = std::max(next_send_time_, now - kMaxBurstStripeCount * profile.slot_time) +
                    convert_to_duration(stripe_share * compute_stripe_interval(profile));
}

void UplinkPacer::handle_feedback(const Profile& profile, const CongestionFeedback& feedback,
                                  Picoseconds now) {
  // Any lag of the average makes the queues oscillate, so it covers a small part of a round trip.
  constexpr float kAveragesPerRoundTrip = 16;
  constexpr float kDropGain = 0.7F;
  const float round_trip = convert_to_float(profile.round_trip) + queueing_delay_;
  // The parts of a round trip's packets that the report covers.
  const float packet_share = compute_stripe_interval(profile) / (plane_count_ * round_trip);
  const float arrived_share =
      std::min(static_cast<float>(feedback.arrived_count) * packet_share, 1.0F);
  const float dropped_share =
      std::min(static_cast<float>(feedback.count_fabric_drops()) * packet_share, 1.0F);
  queueing_delay_ += std::min(kAveragesPerRoundTrip * arrived_share, 0.5F) *
                     (std::max(feedback.queueing_delay, 1.0F) - queueing_delay_);
  if (feedback.sender_count != 0) {
    fair_share_ += (feedback.equal_share - fair_share_) / 4;
  }
  // A silent loss stalls a short write for about its own duration, and its successor would soon
  // ramp up to the same loss.
  if (!profile.has_trimming && dropped_share > 0 && has_short_backlog(profile)) {
    rate_limit_ = std::min(rate_limit_, std::max(rate_, 1.0F));
  }

  if (phase_ == Phase::kStarting) {
    update_start(profile, arrived_share, dropped_share > 0, now);
  } else if (phase_ == Phase::kMeasuring) {
    measure_delivery_rate(profile, feedback.arrived_count, now);
  } else {
    base_rate_ += arrived_share * compute_rate_change(profile, round_trip) -
                  kDropGain * dropped_share * rate_;
    if (now > phase_start_time_ + profile.loss_deadline) {
      phase_ = Phase::kSteady;
    }
  }
  update_rate(profile);
  if (plane_count_ == static_cast<float>(profile.port_count) &&
      feedback.arrived_count == profile.stripe_size) {
    constexpr float kHealthyRateGain = 0.25F;
    healthy_rate_ += kHealthyRateGain * arrived_share * (std::max(rate_, 1.0F) - healthy_rate_);
  }
}

// The rate about doubles in a round trip, until a queue shows that the last step was too much.
void UplinkPacer::update_start(const Profile& profile, float arrived_share, bool has_drops,
                               Picoseconds now) {
  constexpr float kStartGain = 0.7F;
  constexpr float kMaxTargetShare = 0.75F;
  const float idle_share = compute_idle_share(
      queueing_delay_, std::max(kMaxTargetShare * convert_to_float(profile.uplink_target_delay),
                                convert_to_float(profile.uplink_unloaded_delay)));
  if (idle_share > 0 && !has_drops) {
    base_rate_ *= 1 + kStartGain * arrived_share * idle_share;
    // The first queue after a long time at the line rate has another cause than the start.
    if (rate_ >= compute_max_rate(profile) && now > phase_start_time_ + profile.loss_deadline) {
      phase_ = Phase::kSteady;
    }
    return;
  }
  base_rate_ /= 2;
  phase_ = Phase::kMeasuring;
  phase_start_time_ = now;
  measured_packet_count_ = 0;
}

void UplinkPacer::measure_delivery_rate(const Profile& profile, std::uint32_t arrived_count,
                                        Picoseconds now) {
  constexpr float kMinStripeCount = 12;
  constexpr float kRateMargin = 0.9F;
  measured_packet_count_ += arrived_count;
  const float stripe_count = static_cast<float>(measured_packet_count_) / plane_count_;
  const Picoseconds duration = now - phase_start_time_;
  if (stripe_count >= kMinStripeCount && 2 * duration > profile.round_trip) {
    const float delivery_rate =
        stripe_count * convert_to_float(profile.slot_time) / convert_to_float(duration);
    base_rate_ = std::min(kRateMargin * delivery_rate, 2 * base_rate_);
    phase_ = Phase::kDraining;
  }
}

// Whether most of the NIC's traffic lacks a plane because of a failed port, at either end.
bool UplinkPacer::is_compensating_port(const Profile& profile) const {
  return has_port_fault_ && (1 - plane_share_) * static_cast<float>(profile.port_count) > 0.5F;
}

// A longer queue makes the neighbors yield, unless the whole leaf has lost the plane.
float UplinkPacer::select_target_delay(const Profile& profile) const {
  const float total_rate = rate_ * plane_share_;
  if (!is_compensating_port(profile) || total_rate >= healthy_rate_) {
    return compute_target_delay(profile, std::max(total_rate, std::min(rate_, 1.0F)));
  }
  return compute_target_delay(profile, healthy_rate_) *
         compute_target_delay(profile, total_rate / healthy_rate_) /
         convert_to_float(profile.uplink_target_delay);
}

float UplinkPacer::compute_rate_change(const Profile& profile, float round_trip) const {
  constexpr float kDelayGain = 0.14F;
  // Where a queue drains in a small part of a round trip, the first term alone is slow to ramp up.
  constexpr float kIdleGain = 0.12F;
  constexpr float kIdleTargetShare = 0.7F;
  // A NIC with a failed port is a small part of the load, so its higher gain is stable.
  constexpr float kPortFaultGainMultiple = 8;
  const float delay_gain =
      kDelayGain * (is_compensating_port(profile) ? kPortFaultGainMultiple : 1);
  const float target_delay = select_target_delay(profile);
  const float idle_delay =
      kIdleTargetShare * std::min(target_delay, convert_to_float(profile.uplink_target_delay));
  const float change =
      delay_gain * std::sqrt(rate_) / plane_share_ * (target_delay - queueing_delay_) / round_trip +
      kIdleGain * compute_idle_share(queueing_delay_, idle_delay) * rate_;
  // A queue that grows fast takes that share of the throughput from the NICs at their floor.
  constexpr float kMaxLoadedIncrease = 0.04F;
  const bool is_loaded =
      phase_ == Phase::kSteady && queueing_delay_ > convert_to_float(profile.uplink_unloaded_delay);
  return is_loaded && !is_compensating_port(profile) ? std::min(change, kMaxLoadedIncrease * rate_)
                                                     : change;
}

// With entropy labels no route is retired, and only a standing queue shows a dead link. The share
// is at most that of one link, so that other causes of a queue cost the NIC little.
float UplinkPacer::estimate_dead_link_share(const Profile& profile) const {
  constexpr float kDelayGain = 1.5F;
  if (!profile.balances_labels || plane_count_ < static_cast<float>(profile.port_count)) {
    return 0;
  }
  const float excess_delay = queueing_delay_ - convert_to_float(profile.uplink_target_delay);
  const float round_trip = convert_to_float(profile.round_trip) + queueing_delay_;
  const std::uint32_t uplink_count =
      profile.port_count * profile.topology->get_config().spine_count;
  return std::clamp(kDelayGain * excess_delay / round_trip, 0.0F,
                    1 / static_cast<float>(std::max(uplink_count, 2U)));
}

// Queues elsewhere must not hold a NIC below its equal share, less the room for ACKs. Only a long
// queue lowers that floor: by much if the start has caused it, and otherwise slightly.
float UplinkPacer::compute_min_rate(const Profile& profile) const {
  constexpr float kMaxUtilization = 0.988F;
  constexpr float kLongQueueMultiple = 1.7F;  // Of the target delay.
  constexpr float kDrainGain = 0.3F;
  constexpr float kMaxStartDrainShare = 0.25F;
  constexpr float kMaxSteadyDrainShare = 0.04F;
  const float excess_delay =
      queueing_delay_ - kLongQueueMultiple * convert_to_float(profile.uplink_target_delay);
  const float round_trip = convert_to_float(profile.round_trip) + queueing_delay_;
  const float ack_share = convert_to_float(profile.header_time) /
                          (convert_to_float(profile.packet_time) * plane_count_);
  const float drain_share =
      std::clamp(kDrainGain * excess_delay / round_trip, 0.0F,
                 phase_ == Phase::kSteady ? kMaxSteadyDrainShare : kMaxStartDrainShare);
  return (kMaxUtilization - drain_share) * (1 - estimate_dead_link_share(profile)) /
         (1 + ack_share);
}

// As with a window, a longer round trip lowers the rate at once, which damps the queue.
void UplinkPacer::update_rate(const Profile& profile) {
  constexpr float kDelayResponse = 0.9F;
  const float round_trip = convert_to_float(profile.round_trip + profile.uplink_target_delay);
  const float excess_delay = queueing_delay_ - convert_to_float(profile.uplink_target_delay);
  const float factor =
      phase_ == Phase::kStarting ? 1 : round_trip / (round_trip + kDelayResponse * excess_delay);
  const float min_rate = compute_min_rate(profile);
  const float max_rate = compute_max_rate(profile) / (share_multiple_ != 0 ? share_multiple_ : 1);
  base_rate_ = std::clamp(std::min(base_rate_, rate_limit_ / factor), min_rate,
                          max_rate / std::min(factor, 1.0F));
  rate_ = std::max(base_rate_ * factor, min_rate);
}

}  // namespace spray::transport
