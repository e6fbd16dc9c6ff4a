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

// Where each NIC attaches. A leaf index stands for one leaf switch in each plane.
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

 private:
  FabricConfig config_;
  std::vector<NicLocation> locations_;
  std::vector<std::vector<NicId>> leaf_nics_;
};

}  // namespace spray
