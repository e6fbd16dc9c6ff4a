#pragma once

#include <cstdint>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// The links, switches or hosts that match the coordinates of a fault table, numbered from 0.
class TargetSet {
 public:
  // `topology` must outlive the set.
  TargetSet(const TableReader& table, FaultTarget target, const Topology& topology);

  [[nodiscard]] std::uint64_t get_size() const;

  // Sets the coordinates of `fault` to those of target `index`.
  void assign_target(std::uint64_t index, Fault& fault) const;

 private:
  struct Axis {
    std::uint32_t Fault::*member;
    std::uint32_t first;
    std::uint32_t count;
  };

  void restrict_to_cabled_ports(const TableReader& table);

  const Topology* topology_;
  std::vector<Axis> axes_;
  std::vector<NicId> one_plane_nics_;  // Replaces axes_ for the links of one-plane NICs.
};

}  // namespace spray
