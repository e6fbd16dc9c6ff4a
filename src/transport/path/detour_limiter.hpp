#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Decides whether a port whose spine is retired takes another spine, or idles for that slot.
// Detours use spare capacity, but at full load they build a queue that never drains. Each plane's
// share of detours therefore rises with its retired slots, and falls with its marks and trims.
class DetourLimiter {
 public:
  // Takes a slot in which the spine is retired in `planes`, and returns those that take a detour.
  [[nodiscard]] PlaneMask draw_detours(NicContext& nic, PlaneMask planes) {
    planes_ |= planes;
    const float threshold = kMargin + nic.draw_fraction();
    PlaneMask detour_planes = 0;
    visit_planes(planes, [&](std::uint32_t plane) {
      shares_[plane] = std::min(shares_[plane] + nic.profile->detour_gain, 1 + kMargin);
      detour_planes |= PlaneMask{shares_[plane] > threshold} << plane;
    });
    return detour_planes;
  }

  // The `members` of a stripe on `stripe_planes` were marked or trimmed.
  void record_queues(PlaneMask stripe_planes, MemberMask members) {
    if (planes_ != 0) [[unlikely]] {
      visit_planes(get_member_planes(stripe_planes, members) & planes_,
                   [&](std::uint32_t plane) { shares_[plane] *= 1 - kMargin; });
    }
  }

 private:
  // Added to each share, since a short queue marks only a few packets.
  static constexpr float kMargin = 0.25F;

  PlaneMask planes_ = 0;  // That have had a retired slot.
  std::array<float, kMaxPlaneCount> shares_{};
};

}  // namespace spray::transport
