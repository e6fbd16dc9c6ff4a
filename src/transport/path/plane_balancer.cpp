#include "transport/path/plane_balancer.hpp"

#include <algorithm>

namespace spray::transport {
namespace {

// A plane whose members mostly miss their stripe's ACK has a standing queue, so its `relative_rate`
// of arrivals is its capacity. Marks and drops would take tens of round trips to find that, and
// would then overshoot while the queue drains.
float limit_to_capacity(float skip_share, float relative_load, float relative_rate) {
  constexpr float kOverloadFactor = 4.0F / 3;  // A smaller excess may be chance.
  constexpr float kTargetLoad = 0.9F;
  constexpr float kMinLoad = 0.7F;
  if (relative_load > kOverloadFactor * relative_rate) {
    skip_share = std::max(skip_share, 1 - kTargetLoad * relative_rate);
  }
  return std::min(skip_share, 1 - kMinLoad * relative_rate);
}

}  // namespace

void PlaneBalancer::update_skip_shares(const Profile& profile) {
  constexpr float kMarkGain = 0.05F;
  constexpr float kMarkTolerance = 0.5F;
  constexpr float kDropGain = 0.5F;
  constexpr float kMaxChanceExcess = 0.4F;
  constexpr float kMargin = 0.05F;
  constexpr float kMaxSkipShare = 0.95F;
  std::uint32_t marked_count = 0;
  std::uint32_t dropped_count = 0;
  int max_arrived_count = 0;
  for (std::uint32_t index = 0; index < profile.plane_count; ++index) {
    marked_count += marked_counts_[index];
    dropped_count += dropped_counts_[index];
    max_arrived_count = std::max(max_arrived_count, packet_counts_[index] - dropped_counts_[index]);
  }
  throttled_planes_ = 0;
  const float max_offered_count = std::ranges::max(offered_counts_);
  for (std::uint32_t index = 0; index < profile.plane_count; ++index) {
    // The plane's share of `total_count`, less that of the other planes.
    const auto compute_excess = [&](std::uint32_t count, std::uint32_t total_count) {
      const std::uint32_t other_packet_count = packet_count_ - packet_counts_[index];
      return packet_counts_[index] == 0 || other_packet_count == 0
                 ? 0.0F
                 : static_cast<float>(count) / packet_counts_[index] -
                       static_cast<float>(total_count - count) /
                           static_cast<float>(other_packet_count);
    };
    float share = static_cast<float>(skip_shares_[index]) / kShareScale;
    // The slower a plane, the longer the same queue delays a write's last packets, so fewer marks
    // are tolerated. A plane that has had none for some time returns at the full speed.
    std::uint8_t& history = mark_histories_[index];
    history = static_cast<std::uint8_t>(history << 1 | (marked_counts_[index] != 0 ? 1 : 0));
    const float tolerance = kMarkTolerance * (history != 0 ? 1 - std::max(share, 0.0F) : 1);
    const float drop_excess = compute_excess(dropped_counts_[index], dropped_count);
    const bool is_significant = !has_noisy_drops_ || drop_excess > kMaxChanceExcess;
    share += kMarkGain * (compute_excess(marked_counts_[index], marked_count) - tolerance) +
             (is_significant ? kDropGain * (1 - share) * drop_excess : 0);
    // Without a mark, late members show a longer path rather than a queue.
    if (const int arrived_count = packet_counts_[index] - dropped_counts_[index];
        !has_noisy_drops_ && ((queued_planes_ >> index) & 1) != 0 &&
        2 * late_counts_[index] > arrived_count) {
      // Senders also leave a plane out where its spine is retired.
      const float load =
          std::min(1 - static_cast<float>(skip_shares_[index]) / kShareScale,
                   (static_cast<float>(offered_counts_[index]) + 1) / (max_offered_count + 1));
      share = limit_to_capacity(
          share, load, static_cast<float>(arrived_count) / static_cast<float>(max_arrived_count));
    }
    share = std::clamp(share, -kMargin, kMaxSkipShare);
    skip_shares_[index] = static_cast<std::int16_t>(share * kShareScale);
    packet_counts_[index] = marked_counts_[index] = dropped_counts_[index] = late_counts_[index] =
        0;
    throttled_planes_ |= skip_shares_[index] > 0 ? PlaneMask{1} << index : 0;
  }
  offered_counts_ = {};
  queued_planes_ = 0;
  packet_count_ = 0;
  has_noisy_drops_ = false;
}

PlaneMask PlaneBalancer::draw_skipped_planes(PlaneMask planes) {
  // Steps of the golden ratio space the skips evenly, with no period that spines could share.
  phase_ += 0x9e37'79b9;
  const auto threshold = static_cast<std::int32_t>(phase_ >> 18);
  PlaneMask skipped_planes = 0;
  for (PlaneMask rest = planes & throttled_planes_; rest != 0; rest &= rest - 1) {
    skipped_planes |= skip_shares_[find_lowest_bit(rest)] > threshold ? rest & -rest : 0;
  }
  return skipped_planes == planes ? 0 : skipped_planes;
}

}  // namespace spray::transport
