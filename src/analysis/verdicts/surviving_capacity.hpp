#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "analysis/verdicts/fault_index.hpp"

namespace spray::metrics {

// The fabric's capacities under a list of faults, with a flapping link down throughout. Rates are
// wire bytes per picosecond.
class SurvivingCapacity {
 public:
  // A time in which no fault starts or ends.
  struct Epoch {
    std::uint32_t index = 0;
    Picoseconds start{0};
    Picoseconds end{0};
  };

  struct Connection {
    float rate;  // By compute_connection_capacities.
    PlaneMask dead_planes;
  };

  // `topology` must outlive the object.
  SurvivingCapacity(const Topology& topology, const FaultList& faults);
  SurvivingCapacity(const SurvivingCapacity&) = delete;
  SurvivingCapacity& operator=(const SurvivingCapacity&) = delete;

  [[nodiscard]] Epoch find_epoch(Picoseconds time) const;
  // Of the ports of `nic`, the fabric links of its leaf, or the core links of its pod.
  [[nodiscard]] double compute_rate(const Epoch& epoch, ResourceKind kind, NicId nic,
                                    PlaneMask excluded_planes) const;
  [[nodiscard]] Connection get_connection(const Epoch& epoch, NicId source, NicId destination);

 private:
  // Equal for two NICs that have the same capacities.
  [[nodiscard]] std::uint32_t get_nic_class(NicId nic) const;

  const Topology* topology_;
  std::vector<Fault> faults_;
  FaultIndex index_;                       // Points into `faults_`.
  std::vector<Picoseconds> change_times_;  // Sorted, from 0 to kNever.
  // By the epoch and the classes of the two NICs.
  HashedTable<std::array<std::uint32_t, 3>, Connection> connections_;
};

}  // namespace spray::metrics
