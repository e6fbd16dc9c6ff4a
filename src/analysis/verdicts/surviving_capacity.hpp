#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "analysis/metrics/capacity.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"

namespace spray::metrics {

// The fabric's capacities at one instant, with every flapping link down. Rates are wire bytes per
// picosecond. It only caches, and has no state to save.
class SurvivingCapacity {
 public:
  struct Connection {
    float rate = -1.0F;  // By compute_connection_capacities.
    PlaneMask dead_planes = 0;
  };

  SurvivingCapacity(const LeafContext& context, const FaultList& faults, Picoseconds time);
  SurvivingCapacity(const SurvivingCapacity&) = delete;
  SurvivingCapacity& operator=(const SurvivingCapacity&) = delete;

  // Of the ports of NIC `index`, or of the fabric links of leaf `index`.
  [[nodiscard]] PlaneCapacities compute_capacities(ResourceKind kind, std::uint32_t index) const;
  [[nodiscard]] double compute_rate(ResourceKind kind, std::uint32_t index,
                                    PlaneMask excluded_planes = 0) const;

  // `destination` must be on the context's leaf.
  [[nodiscard]] Connection get_connection(NicId source, NicId destination);

 private:
  [[nodiscard]] Connection compute_connection(NicId source, NicId destination) const;

  const Topology* topology_;
  Picoseconds time_;
  std::vector<Fault> active_faults_;
  FaultList faults_;                // Points into active_faults_.
  std::vector<NicId> faulty_nics_;  // With a fault that their leaf's other NICs lack. Sorted.
  // Between the other NICs, by the destination's first plane and the source's leaf.
  std::vector<Connection> connections_;
  std::unordered_map<std::uint64_t, Connection> faulty_connections_;  // By both NIC ids.
};

}  // namespace spray::metrics
