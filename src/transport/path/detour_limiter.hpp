#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Decides whether a port whose spine is retired takes another spine, or idles for that slot.
// Detours use spare capacity, but at full load they build a queue that never drains. Their share
// therefore rises over several round trips, and the first mark in their plane resets it.
class DetourLimiter {
 public:
  // Takes a slot in which the spine is retired in `planes`.
  [[nodiscard]] bool draw_detour(NicContext& nic, PlaneMask planes) {
    planes_ |= planes;
    share_ = std::min(share_ + nic.profile->detour_gain * static_cast<float>(count_bits(planes)) /
                                   static_cast<float>(count_bits(planes_)),
                      1.0F);
    saturated_planes_ = share_ < 1 ? saturated_planes_ : 0;
    return nic.draw_fraction() < share_;
  }

  // The `members` of a stripe on `stripe_planes` were marked or trimmed.
  void record_queues(PlaneMask stripe_planes, MemberMask members) {
    if (planes_ == 0) [[likely]] {
      return;
    }
    if (const PlaneMask planes = get_member_planes(stripe_planes, members) & planes_) {
      saturated_planes_ |= planes;
      planes_ = 0;
      share_ = kInitialShare;
    }
  }

  // The planes with a retired spine that have had a queue since the share was last 1.
  [[nodiscard]] PlaneMask get_saturated_planes() const { return saturated_planes_; }

 private:
  static constexpr float kInitialShare = -0.25F;  // A short queue marks only a few packets.

  PlaneMask planes_ = 0;  // With a retired slot since the last reset.
  PlaneMask saturated_planes_ = 0;
  float share_ = kInitialShare;
};

}  // namespace spray::transport
