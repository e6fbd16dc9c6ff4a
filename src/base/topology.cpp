#include "base/topology.hpp"

#include <algorithm>

namespace spray {

Topology::Topology(const FabricConfig& config)
    : config_(config),
      pod_nic_count_(config.get_nic_count() / config.pod_count),
      locations_(config.get_nic_count()) {
  const bool is_one_plane = config.nic_ports == NicPorts::kOnePlane;
  const auto all_planes = static_cast<PlaneMask>((std::uint64_t{1} << config.plane_count) - 1);
  std::vector<std::uint32_t> attached_counts(config.plane_count);
  const std::uint32_t pod_host_count = config.host_count / config.pod_count;
  for (std::uint32_t rank = 0; rank < pod_nic_count_; ++rank) {
    const NicId nic = config.cabling == Cabling::kRailOptimized
                          ? (rank % pod_host_count) * config.nics_per_host + rank / pod_host_count
                          : rank;
    const std::uint32_t plane =
        is_one_plane ? (nic % config.nics_per_host) % config.plane_count : 0;
    const std::uint32_t position = attached_counts[plane]++;
    locations_[nic] = {.leaf = position / config.nics_per_leaf,
                       .index = 0,
                       .port = position % config.nics_per_leaf,
                       .plane_mask = is_one_plane ? PlaneMask{1} << plane : all_planes};
  }

  const std::uint32_t max_count = *std::max_element(attached_counts.begin(), attached_counts.end());
  pod_leaf_count_ = (max_count + config.nics_per_leaf - 1) / config.nics_per_leaf;
  leaf_nics_.resize(std::size_t{pod_leaf_count_} * config.pod_count);
  for (NicId nic = 0; nic < config.get_nic_count(); ++nic) {
    if (nic >= pod_nic_count_) {
      locations_[nic] = locations_[nic - pod_nic_count_];
      locations_[nic].leaf += pod_leaf_count_;
    }
    std::vector<NicId>& nics = leaf_nics_[locations_[nic].leaf];
    locations_[nic].index = static_cast<std::uint32_t>(nics.size());
    nics.push_back(nic);
  }
}

}  // namespace spray
