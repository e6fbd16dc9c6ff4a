#include "transport/path/link_arbiter.hpp"

namespace spray::transport {

NicId LinkArbiter::find_arbiter(const Topology& topology, std::uint32_t leaf, std::uint32_t plane,
                                std::uint32_t spine) {
  const std::span<const NicId> nics = topology.get_leaf_nics(leaf);
  const auto nic_count = static_cast<std::uint32_t>(nics.size());
  std::size_t index = (std::size_t{spine} + get_offset(leaf, plane, nic_count)) % nic_count;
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

std::optional<NicId> LinkArbiter::draw_remote_nic(NicContext& nic, std::uint32_t plane,
                                                  std::uint32_t offset) {
  const Topology& topology = *nic.profile->topology;
  // Within the pod, a probe crosses no core link.
  const std::uint32_t leaf_count =
      topology.get_pod_leaf_count() > 1 ? topology.get_pod_leaf_count() : topology.get_leaf_count();
  if (leaf_count == 1) {
    return std::nullopt;
  }
  const std::uint32_t leaf = nic.location.leaf / leaf_count * leaf_count +
                             (nic.location.leaf + 1 + offset % (leaf_count - 1)) % leaf_count;
  if (std::ranges::none_of(topology.get_leaf_nics(leaf), [&](NicId other) {
        return (topology.get_location(other).plane_mask >> plane & 1) != 0;
      })) {
    return std::nullopt;
  }
  return find_arbiter(topology, leaf, plane, nic.draw_below(kNoIndex));
}

}  // namespace spray::transport
