#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/fabric_config.hpp"

namespace spray {

struct NicLocation {
  std::uint32_t leaf;    // Leaf index, the same in every plane that the NIC has.
  std::uint32_t index;   // Position in Topology::get_leaf_nics(leaf).
  std::uint32_t port;    // Downlink of the leaf switch, below nics_per_leaf.
  PlaneMask plane_mask;  // Planes in which the NIC has a port.
};

// The link between a core and the spine of its index in one pod, in any plane.
struct CoreLink {
  std::uint32_t spine;
  std::uint32_t pod;
  std::uint32_t core;
};

// Where each NIC attaches. A leaf index stands for one leaf switch in each plane. Each pod has
// equally many consecutive hosts and leaf indices, and is cabled by itself.
class Topology {
 public:
  explicit Topology(const FabricConfig& config);

  [[nodiscard]] const FabricConfig& get_config() const { return config_; }
  [[nodiscard]] std::uint32_t get_leaf_count() const {
    return static_cast<std::uint32_t>(leaf_nics_.size());
  }
  [[nodiscard]] const NicLocation& get_location(NicId nic) const { return locations_[nic]; }

  // The NICs on leaf index `leaf`, in id order. With one-plane NICs, those of all planes.
  [[nodiscard]] std::span<const NicId> get_leaf_nics(std::uint32_t leaf) const {
    return leaf_nics_[leaf];
  }

  [[nodiscard]] std::uint32_t get_pod_leaf_count() const { return pod_leaf_count_; }
  [[nodiscard]] std::uint32_t get_pod_nic_count() const { return pod_nic_count_; }
  [[nodiscard]] std::uint32_t get_pod(std::uint32_t leaf) const { return leaf / pod_leaf_count_; }
  [[nodiscard]] Distance get_leaf_distance(std::uint32_t first, std::uint32_t second) const {
    if (first == second) {
      return Distance::kLeaf;
    }
    return !config_.has_pods() || get_pod(first) == get_pod(second) ? Distance::kPod
                                                                    : Distance::kFabric;
  }
  [[nodiscard]] Distance get_distance(NicId first, NicId second) const {
    return get_leaf_distance(locations_[first].leaf, locations_[second].leaf);
  }

  // The core links of a spine index belong to one leaf index, which numbers its own from 0.
  [[nodiscard]] std::uint32_t get_core_owner(std::uint32_t spine) const {
    return static_cast<std::uint32_t>(std::uint64_t{spine} * get_leaf_count() /
                                      config_.spine_count);
  }
  [[nodiscard]] std::uint32_t count_core_ports(std::uint32_t leaf) const {
    return (get_first_owned_spine(leaf + 1) - get_first_owned_spine(leaf)) * config_.pod_count *
           config_.core_count;
  }
  [[nodiscard]] std::uint32_t get_core_port(const CoreLink& link) const {
    return get_core_port(get_first_owned_spine(get_core_owner(link.spine)), link);
  }
  // `first_spine` is the lowest spine index of the link's owner.
  [[nodiscard]] std::uint32_t get_core_port(std::uint32_t first_spine, const CoreLink& link) const {
    return ((link.spine - first_spine) * config_.pod_count + link.pod) * config_.core_count +
           link.core;
  }
  [[nodiscard]] CoreLink get_core_link(std::uint32_t leaf, std::uint32_t port) const {
    const std::uint32_t bundle = port / config_.core_count;
    return {.spine = get_first_owned_spine(leaf) + bundle / config_.pod_count,
            .pod = bundle % config_.pod_count,
            .core = port % config_.core_count};
  }

 private:
  [[nodiscard]] std::uint32_t get_first_owned_spine(std::uint32_t leaf) const {
    return static_cast<std::uint32_t>(
        (std::uint64_t{leaf} * config_.spine_count + get_leaf_count() - 1) / get_leaf_count());
  }

  FabricConfig config_;
  std::uint32_t pod_nic_count_;
  std::uint32_t pod_leaf_count_ = 0;
  std::vector<NicLocation> locations_;
  std::vector<std::vector<NicId>> leaf_nics_;
};

}  // namespace spray
