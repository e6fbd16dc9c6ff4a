#pragma once

#include <array>
#include <cstdint>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/keyed_table.hpp"

namespace spray::metrics {

// Finds the faults on the paths of a NIC without a pass over all faults.
class FaultIndex {
 public:
  // `topology` and the faults must outlive the index.
  FaultIndex(const Topology& topology, const FaultList& faults);

  // Includes each fault that covers a port of either NIC or a link of its leaf, once.
  [[nodiscard]] FaultList select_faults(NicId source, NicId destination) const;
  [[nodiscard]] bool covers_connection(NicId source, NicId destination) const;
  // Whether a fault covers `nic` and not the other NICs of its leaf.
  [[nodiscard]] bool has_own_fault(NicId nic) const { return nic_faults_.contains(nic); }

 private:
  [[nodiscard]] std::array<const FaultList*, 5> get_lists(NicId source, NicId destination) const;

  const Topology* topology_;
  FaultList global_faults_;
  HashedTable<std::uint32_t, FaultList> leaf_faults_;
  HashedTable<NicId, FaultList> nic_faults_;
};

}  // namespace spray::metrics
