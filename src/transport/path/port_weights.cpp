#include "transport/path/port_weights.hpp"

#include <algorithm>
#include <utility>

#include "transport/congestion_feedback.hpp"

namespace spray::transport {

PlaneMask PortWeights::find_empty_planes(std::uint32_t plane_count) const {
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < plane_count; ++plane) {
    planes |= PlaneMask{packet_counts_[plane] == 0} << plane;
  }
  return planes;
}

// One sender takes the planes in rotation, so one round of them shows which it omits.
PlaneMask PortWeights::find_silent_planes(const Profile& profile) const {
  return find_empty_planes(profile.plane_count) &
         (packet_count_ >= profile.port_count ? ~PlaneMask{0} : silent_planes_);
}

PlaneMask PortWeights::finish_sample(const Profile& profile, Shape shape,
                                     std::uint32_t sender_count) {
  const PlaneMask planes = find_empty_planes(shape.plane_count);
  update_weights(profile, shape, sender_count);
  return planes & ~std::exchange(silent_planes_, planes);
}

// A proportional-integral controller of each plane's excess of marks over the other planes.
void PortWeights::update_weights(const Profile& profile, Shape shape, std::uint32_t sender_count) {
  // In a round trip, a change of the weight moves the mark share by round_trip / drain_time times
  // as much. With a constant gain, a shallow queue would alternate between empty and full.
  const float gain_scale =
      std::min(convert_to_float(profile.drain_time) / convert_to_float(profile.round_trip), 1.0F);
  // Senders that share the receiver move the load of a skipped port to the other n - 1, so the
  // excess changes by n / (n - 1) times as much. The gains are those for eight ports.
  const auto port_count = static_cast<float>(shape.port_count);
  const float plane_scale =
      sender_count > 1 ? std::min((port_count - 1) / port_count * 8 / 7, 1.0F) : 1;
  // Behind oversubscribed uplinks, the senders respond to each plane's queues themselves.
  const float proportional_gain = profile.balances_uplinks() ? 0 : 0.4F * gain_scale * plane_scale;
  // The change of the integral in one round trip. An excess share of trims lowers it by as much.
  constexpr float kMarkGain = 0.1F;
  // The excess share of marks that keeps a slow port busy.
  constexpr float kTargetMarkExcess = 0.5F;
  // A port keeps some packets, which show when it recovers. Above 1 is a margin against chance.
  constexpr float kMinIntegral = 0.05F;
  constexpr float kMaxIntegral = 1.1F;
  // A sender applies an advertisement in its next turn. If that is several samples away, a weight
  // would fall far below the port's capacity before it acts. What the congested port delivers is
  // that capacity, so the weight stays above this share of it.
  constexpr float kMinPlacedShare = 0.92F;
  const bool has_late_response = sender_count * profile.stripe_size > shape.sample_size;
  throttled_planes_ = 0;
  const auto sum_counts = [&](const PlaneCounts& counts) {
    return static_cast<float>(std::reduce(counts.begin(), counts.begin() + shape.plane_count, 0));
  };
  const float marked_count = sum_counts(marked_counts_);
  const float trimmed_count = sum_counts(trimmed_counts_);
  for (std::uint32_t plane = 0; plane < shape.plane_count; ++plane) {
    const float own_count = packet_counts_[plane];
    const float other_count = static_cast<float>(packet_count_) - own_count;
    // The share of the plane's packets that `count` is, less the same of the other planes.
    const auto compute_excess = [&](float count, float total_count) {
      return own_count == 0 || other_count == 0
                 ? 0
                 : count / own_count - (total_count - count) / other_count;
    };
    const float mark_excess = compute_excess(marked_counts_[plane], marked_count);
    // In an overload the trims differ by chance, in proportion to their share.
    const float trim_excess = compute_excess(trimmed_counts_[plane], trimmed_count) -
                              trimmed_count / static_cast<float>(packet_count_);
    float integral =
        kMaxIntegral - static_cast<float>(integral_deficits_[plane]) / (1 << kShareBits);
    integral -= plane_scale * kMarkGain * (mark_excess - kTargetMarkExcess) +
                integral * std::max(trim_excess, 0.0F);
    const float other_placed_count = other_count - (trimmed_count - trimmed_counts_[plane]);
    const float placed_ratio = (own_count - trimmed_counts_[plane]) * (port_count - 1) /
                               std::max(other_placed_count, 1.0F);
    const float min_weight =
        has_late_response && mark_excess > 0 ? kMinPlacedShare * std::min(placed_ratio, 1.0F) : 0;
    integral = std::clamp(integral, std::max(kMinIntegral, min_weight), kMaxIntegral);
    const float weight =
        std::max(integral * (1 - proportional_gain * std::max(mark_excess, 0.0F)), min_weight);
    integral_deficits_[plane] =
        static_cast<std::int16_t>((kMaxIntegral - integral) * (1 << kShareBits));
    skip_shares_[plane] = static_cast<std::int16_t>((1 - weight) * (1 << kShareBits));
    throttled_planes_ |= PlaneMask{skip_shares_[plane] > 0} << plane;
  }
  packet_counts_ = marked_counts_ = trimmed_counts_ = {};
  packet_count_ = 0;
}

PlaneMask PortWeights::draw_skipped_planes(PlaneMask planes) {
  // Steps of the golden ratio space the skips evenly, with no period that spines could share.
  phase_ += 0x9e37'79b9;
  const auto threshold = static_cast<std::int32_t>(phase_ >> (32 - kShareBits));
  PlaneMask skipped_planes = 0;
  for (PlaneMask rest = planes & throttled_planes_; rest != 0; rest &= rest - 1) {
    skipped_planes |= skip_shares_[find_lowest_bit(rest)] > threshold ? rest & -rest : 0;
  }
  return skipped_planes;
}

}  // namespace spray::transport
