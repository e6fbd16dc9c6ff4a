#pragma once

#include <array>

#include "transport/bits.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Lets a receiver's senders leave a plane out of some stripes, if it is far more congested than the
// others: it has lost capacity, or it carries the load of NICs that have lost a port. Congestion
// that all planes share is left to the windows.
class PlaneBalancer {
 public:
  struct Report {
    PlaneMask arrived;
    PlaneMask marked;  // Of `arrived`.
    PlaneMask dropped;
  };

  void record_report(const Profile& profile, Report report) {
    for_each_plane(report.arrived | report.dropped, [](Plane& plane) { ++plane.packet_count; });
    for_each_plane(report.marked | report.dropped, [](Plane& plane) { ++plane.marked_count; });
    for_each_plane(report.dropped, [](Plane& plane) { ++plane.dropped_count; });
    packet_count_ += count_bits(report.arrived | report.dropped);
    if (packet_count_ >= profile.balance_packet_count) {
      update_skip_shares(profile);
    }
  }

  // The subset of `planes` that the next ACK advertises as retired; never all of them.
  [[nodiscard]] PlaneMask take_skipped_planes(PlaneMask planes) {
    return (planes & throttled_planes_) == 0 ? 0 : draw_skipped_planes(planes);
  }

 private:
  struct Plane {
    std::uint16_t packet_count = 0;  // Since the last update.
    std::uint16_t marked_count = 0;
    std::uint16_t dropped_count = 0;
    std::int16_t skip_share = 0;  // In 1/kShareScale. Below 0 it is a margin against chance.
  };
  static constexpr std::int32_t kShareScale = 1 << 14;

  template <typename Visitor>
  void for_each_plane(PlaneMask planes, Visitor visit) {
    visit_planes(planes, [&](std::uint32_t plane) { visit(planes_[plane]); });
  }
  void update_skip_shares(const Profile& profile);
  PlaneMask draw_skipped_planes(PlaneMask planes);

  std::uint32_t packet_count_ = 0;
  PlaneMask throttled_planes_ = 0;
  std::uint32_t phase_ = 0;
  std::array<Plane, kMaxPlaneCount> planes_{};
};

}  // namespace spray::transport
