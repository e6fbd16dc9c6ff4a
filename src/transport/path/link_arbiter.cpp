#include "transport/path/link_arbiter.hpp"

namespace spray::transport {

NicId LinkArbiter::find_arbiter(const Topology& topology, std::uint32_t leaf, std::uint32_t plane,
                                std::uint32_t spine) {
  const std::span<const NicId> nics = topology.get_leaf_nics(leaf);
  std::size_t index =
      reduce_to_range(hash_values(leaf, plane, spine), static_cast<std::uint32_t>(nics.size()));
  while (((topology.get_location(nics[index]).plane_mask >> plane) & 1) == 0) {
    index = (index + 1) % nics.size();
  }
  return nics[index];
}

bool LinkArbiter::record_report(const Profile& profile, const LinkFields& report, Picoseconds now) {
  std::erase_if(reports_,
                [&](const Report& earlier) { return now - earlier.time > profile.hold_down_time; });
  const auto is_same_link = [&](const Report& earlier) {
    return earlier.link.plane == report.plane && earlier.link.spine == report.spine;
  };
  if (std::any_of(reports_.begin(), reports_.end(), [&](const Report& earlier) {
        return is_same_link(earlier) && earlier.link.near_nic != report.near_nic &&
               earlier.link.far_leaf != report.far_leaf;
      })) {
    std::erase_if(reports_, is_same_link);
    return true;
  }
  if (reports_.size() == kMaxReportCount) {
    reports_.erase(reports_.begin());
  }
  reports_.push_back({report, now});
  return false;
}

bool LinkArbiter::is_route_at_fault(const Profile& profile, const LinkFields& report,
                                    Picoseconds now) const {
  constexpr std::ptrdiff_t kMinOtherReportCount = 3;
  return std::ranges::count_if(reports_, [&](const Report& other) {
           return other.link.plane == report.plane && other.link.spine == report.spine &&
                  other.link.far_leaf == report.far_leaf &&
                  other.link.near_nic != report.near_nic &&
                  now - other.time > profile.probe_interval;
         }) >= kMinOtherReportCount;
}

}  // namespace spray::transport
