#include "transport/plane_balancer.hpp"

#include <algorithm>

namespace spray::transport {

void PlaneBalancer::update_skip_shares(const Profile& profile) {
  constexpr float kMarkGain = 0.05F;
  // Behind an oversubscribed leaf the other ports can take over what a plane gives up.
  const float mark_tolerance = profile.paces_uplinks ? 0.2F : 0.5F;
  constexpr float kDropGain = 0.5F;
  constexpr float kMargin = 0.05F;
  constexpr float kMaxSkipShare = 0.95F;
  std::uint32_t marked_count = 0;
  std::uint32_t dropped_count = 0;
  for (std::uint32_t index = 0; index < profile.plane_count; ++index) {
    marked_count += planes_[index].marked_count;
    dropped_count += planes_[index].dropped_count;
  }
  throttled_planes_ = 0;
  for (std::uint32_t index = 0; index < profile.plane_count; ++index) {
    Plane& plane = planes_[index];
    // The plane's share of `total_count`, less that of the other planes.
    const auto compute_excess = [&](std::uint32_t count, std::uint32_t total_count) {
      const std::uint32_t other_packet_count = packet_count_ - plane.packet_count;
      return plane.packet_count == 0 || other_packet_count == 0
                 ? 0.0F
                 : static_cast<float>(count) / plane.packet_count -
                       static_cast<float>(total_count - count) /
                           static_cast<float>(other_packet_count);
    };
    float share = static_cast<float>(plane.skip_share) / kShareScale;
    share += kMarkGain * (compute_excess(plane.marked_count, marked_count) - mark_tolerance) +
             kDropGain * (1 - share) * compute_excess(plane.dropped_count, dropped_count);
    share = std::clamp(share, -kMargin, kMaxSkipShare);
    plane = {.skip_share = static_cast<std::int16_t>(share * kShareScale)};
    throttled_planes_ |= plane.skip_share > 0 ? PlaneMask{1} << index : 0;
  }
  packet_count_ = 0;
}

PlaneMask PlaneBalancer::draw_skipped_planes(PlaneMask planes) {
  // Steps of the golden ratio space the skips evenly, with no period that spines could share.
  phase_ += 0x9e37'79b9;
  const auto threshold = static_cast<std::int32_t>(phase_ >> 18);
  PlaneMask skipped_planes = 0;
  for (PlaneMask rest = planes & throttled_planes_; rest != 0; rest &= rest - 1) {
    skipped_planes |= planes_[find_lowest_bit(rest)].skip_share > threshold ? rest & -rest : 0;
  }
  return skipped_planes == planes ? 0 : skipped_planes;
}

}  // namespace spray::transport
