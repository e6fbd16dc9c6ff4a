#pragma once

#include <cstdint>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// The components that match the target and the coordinates of a fault table, numbered from 0.
class TargetSet {
 public:
  TargetSet(const TableReader& table, const Topology& topology);

  // A transceiver is kFabricLink: it fails as its lanes do.
  [[nodiscard]] FaultTarget get_target() const { return target_; }
  [[nodiscard]] bool is_transceiver() const { return lane_count_ != 0; }
  // Whether the table gives a coordinate as a range of several values.
  [[nodiscard]] bool has_range() const { return has_range_; }
  [[nodiscard]] std::uint64_t get_size() const;

  // Sets the coordinates of `fault` to those of target `index`, or of its first lane. Returns the
  // number of links with consecutive spines that fail together, which is 1 for other targets.
  std::uint32_t assign_target(std::uint64_t index, Fault& fault) const;

 private:
  struct Axis {
    std::uint32_t Fault::*member;
    std::uint32_t first;
    std::uint32_t count;
  };

  void parse_target(const TableReader& table);
  // `count` is the number of values that the fabric has.
  void add_axis(const TableReader& table, std::string_view key, std::uint32_t Fault::*member,
                std::uint32_t count);
  void restrict_to_cabled_ports(const TableReader& table, const FabricConfig& fabric);
  // The selected ports of the one-plane NICs below `nic`, also of those before the selected NICs.
  [[nodiscard]] std::uint32_t count_cabled_ports(NicId nic) const;

  FaultTarget target_ = FaultTarget::kFabricLink;
  std::uint32_t spine_count_;
  std::uint32_t lane_count_ = 0;  // Of a transceiver, whose spine axis counts groups of lanes.
  bool has_range_ = false;
  std::vector<Axis> axes_;
  // Only for the links of one-plane NICs.
  std::uint32_t nics_per_host_ = 0;
  std::uint32_t plane_count_ = 0;
};

}  // namespace spray
