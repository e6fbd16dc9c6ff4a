#include "base/topology.hpp"

#include <algorithm>

namespace spray {

Topology::Topology(const FabricConfig& config)
    : config_(config), locations_(config.get_nic_count()) {
  const bool is_one_plane = config.nic_ports == NicPorts::kOnePlane;
  const auto all_planes = static_cast<PlaneMask>((std::uint64_t{1} << config.plane_count) - 1);
  std::vector<std::uint32_t> attached_counts(config.plane_count);
  for (std::uint32_t rank = 0; rank < config.get_nic_count(); ++rank) {
    const NicId nic =
        config.cabling == Cabling::kRailOptimized
            ? (rank % config.host_count) * config.nics_per_host + rank / config.host_count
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
  leaf_nics_.resize((max_count + config.nics_per_leaf - 1) / config.nics_per_leaf);
  for (NicId nic = 0; nic < config.get_nic_count(); ++nic) {
    std::vector<NicId>& nics = leaf_nics_[locations_[nic].leaf];
    locations_[nic].index = static_cast<std::uint32_t>(nics.size());
    nics.push_back(nic);
  }
}

}  // namespace spray
