#include "analysis/verdicts/backlog_table.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace spray::metrics {

void BacklogTable::add_resource(ResourceKind kind, NicId nic, std::uint32_t excluded_plane) {
  constexpr std::uint32_t kKindCount = 6;
  static_assert(std::uint64_t{kMaxNicCount} * (kMaxPlaneCount + 1) * kKindCount < UINT32_MAX);
  const bool is_pod = kind == ResourceKind::kPodUplinks || kind == ResourceKind::kPodDownlinks;
  const bool is_nic = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kNicInbound;
  const std::uint32_t leaf = topology_->get_location(nic).leaf;
  const std::uint32_t owner = is_nic ? nic : is_pod ? topology_->get_pod(leaf) : leaf;
  const std::uint32_t key =
      (owner * (kMaxPlaneCount + 1) + excluded_plane) * kKindCount +
      (is_pod ? (kind == ResourceKind::kPodUplinks ? 4 : 5) : static_cast<std::uint32_t>(kind));
  const std::uint32_t* index = resource_indexes_.find(key);
  if (index == nullptr) {
    index = &resource_indexes_.insert(key, static_cast<std::uint32_t>(resources_.size()));
    const double rate = capacity_->compute_rate(
        epoch_, kind, nic, static_cast<PlaneMask>(std::uint64_t{1} << excluded_plane));
    resources_.push_back(
        {.byte_time = rate > 0.0 ? 1.0 / rate : std::numeric_limits<double>::infinity()});
  }
  route_resources_.push_back(*index);
  if (!std::exchange(resources_[*index].is_active, true)) {
    active_resources_.push_back(*index);
  }
}

BacklogTable::Route BacklogTable::add_route(NicId source, NicId destination) {
  const auto add_resources = [&](std::uint32_t excluded_plane) {
    add_resource(ResourceKind::kNicOutbound, source, excluded_plane);
    add_resource(ResourceKind::kNicInbound, destination, excluded_plane);
    if (topology_->get_location(source).leaf != topology_->get_location(destination).leaf) {
      add_resource(ResourceKind::kLeafUplinks, source, excluded_plane);
      add_resource(ResourceKind::kLeafDownlinks, destination, excluded_plane);
    }
    if (topology_->get_distance(source, destination) == Distance::kFabric) {
      add_resource(ResourceKind::kPodUplinks, source, excluded_plane);
      add_resource(ResourceKind::kPodDownlinks, destination, excluded_plane);
    }
  };
  const auto begin = static_cast<std::uint32_t>(route_resources_.size());
  const auto [rate, dead_planes] = capacity_->get_connection(epoch_, source, destination);
  add_resources(kMaxPlaneCount);
  for (PlaneMask planes = dead_planes & failed_planes_; planes != 0; planes &= planes - 1) {
    add_resources(std::countr_zero(planes));
  }
  return {begin, static_cast<std::uint32_t>(route_resources_.size()), rate};
}

double BacklogTable::compute_drain_time() {
  double drain_time = 0.0;
  std::erase_if(active_resources_, [&](std::uint32_t index) {
    Resource& resource = resources_[index];
    resource.is_active = resource.backlog != 0;
    if (resource.is_active) {
      drain_time = std::max(drain_time, static_cast<double>(resource.backlog) * resource.byte_time);
    }
    return !resource.is_active;
  });
  return drain_time;
}

}  // namespace spray::metrics
