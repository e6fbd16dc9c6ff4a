#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Decides whether a port whose route is retired takes another spine, and which. A slot that the NIC
// leaves unused on an uplink is credit for one detour there, so detours fill exactly the links that
// retired routes and local peers relieve. Detours without credit use what other NICs leave, but at
// full load they build a queue that never drains. Each plane's share of those therefore rises with
// its retired slots, and falls with its marks and trims.
class DetourLimiter {
 public:
  // Until this is called, nothing is recorded and no detour is admitted.
  void allocate_state(const Profile& profile) {
    spine_count_ = profile.label_count;
    shares_.resize(profile.plane_count);
    credits_.resize(std::size_t{profile.plane_count} * profile.label_count);
  }

  // The rotation has given `spine` to the ports of `planes`, and they send nothing through it.
  void record_unused_slots(std::uint32_t spine, PlaneMask planes, std::uint32_t slot_count = 1) {
    if (!shares_.empty()) [[unlikely]] {
      visit_planes(planes, [&](std::uint32_t plane) {
        add_credit(plane, spine, kDetourCost * static_cast<int>(slot_count));
      });
    }
  }

  // The `members` of a stripe through `spine` on `stripe_planes` were marked or trimmed.
  void record_marks(std::uint32_t spine, PlaneMask stripe_planes, MemberMask members) {
    if (!shares_.empty()) [[unlikely]] {
      visit_planes(get_member_planes(stripe_planes, members), [&](std::uint32_t plane) {
        shares_[plane] *= 1 - kMargin;
        add_credit(plane, spine, -1);
      });
    }
  }

  // Starts loading what record_marks will touch.
  void prefetch_marks(std::uint32_t spine, PlaneMask stripe_planes, MemberMask members) const {
    if (!shares_.empty() && members != 0) [[unlikely]] {
      prefetch_line(shares_.data());
      visit_planes(get_member_planes(stripe_planes, members), [&](std::uint32_t plane) {
        prefetch_line(credits_.data() + get_index(plane, spine));
      });
    }
  }

  // Returns the spine with the most credit in `plane` for which `is_usable` holds, or kNoIndex.
  template <typename Predicate>
  [[nodiscard]] std::uint32_t find_spine(NicContext& nic, std::uint32_t plane,
                                         Predicate is_usable) const {
    std::uint32_t best_spine = kNoIndex;
    int best_credit = kMinCredit - 1;
    std::uint32_t spine = nic.draw_label();
    const std::uint32_t spine_count = nic.profile->label_count;
    const std::uint32_t stride = nic.profile->port_stride % spine_count;
    const std::int8_t* const credits = shares_.empty() ? nullptr : &credits_[get_index(plane, 0)];
    std::int8_t max_credit = credits == nullptr ? 0 : kMinCredit;
    for (std::uint32_t index = 0; credits != nullptr && index < spine_count; ++index) {
      max_credit = std::max(max_credit, credits[index]);
    }
    for (std::uint32_t count = 0; count < spine_count && best_credit < max_credit; ++count) {
      const int credit = credits == nullptr ? 0 : credits[spine];
      if (credit > best_credit && is_usable(spine)) {
        best_spine = spine;
        best_credit = credit;
      }
      spine += stride - (spine + stride >= spine_count ? spine_count : 0);
    }
    return best_spine;
  }

  // Takes a slot whose route is retired in `plane`, and returns whether it may use `spine`.
  [[nodiscard]] bool admit_detour(NicContext& nic, std::uint32_t plane, std::uint32_t spine) {
    if (shares_.empty()) {
      return false;
    }
    shares_[plane] = std::min(shares_[plane] + nic.profile->detour_gain, 1 + kMargin);
    const bool is_admitted =
        credits_[get_index(plane, spine)] > 0 || shares_[plane] > kMargin + nic.draw_fraction();
    add_credit(plane, spine, is_admitted ? -kDetourCost : 0);
    return is_admitted;
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return shares_.get_memory_size() + credits_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(spine_count_, shares_, credits_);
  }

 private:
  static constexpr int kDetourCost = 2;  // In marks.
  static constexpr int kMinCredit = -2 * kDetourCost;
  // Added to each share, since a short queue marks only a few packets.
  static constexpr float kMargin = 0.25F;

  [[nodiscard]] std::size_t get_index(std::uint32_t plane, std::uint32_t spine) const {
    return std::size_t{plane} * spine_count_ + spine;
  }
  void add_credit(std::uint32_t plane, std::uint32_t spine, int amount) {
    std::int8_t& credit = credits_[get_index(plane, spine)];
    credit = static_cast<std::int8_t>(std::clamp(credit + amount, kMinCredit, INT8_MAX));
  }

  std::uint32_t spine_count_ = 0;
  FlatArray<float> shares_;         // By plane.
  FlatArray<std::int8_t> credits_;  // By plane, then spine.
};

}  // namespace spray::transport
