#pragma once

#include <cstddef>
#include <map>
#include <tuple>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/verdicts/competing_write.hpp"

namespace spray::metrics {

// Caches whether compute_covered_duration is above 0. The result is the same for writes between
// NICs under the same faults that are open across the same starts and ends of faults.
class FaultCoverage {
 public:
  // The arguments must outlive the object.
  FaultCoverage(const Topology& topology, const FaultList& faults);

  // At any time from the post of `write` to its placement.
  bool has_faults_on_all_paths(const CompetingWrite& write);

  [[nodiscard]] std::size_t get_result_count() const { return results_.size(); }

 private:
  const Topology* topology_;
  const FaultList* faults_;
  std::vector<Picoseconds> change_times_;  // Sorted.
  std::vector<NicId> equivalent_nics_;     // By NIC: the first of its leaf under the same faults.
  // By the two equivalent NICs, and the range of `change_times_`.
  std::map<std::tuple<NicId, NicId, std::ptrdiff_t, std::ptrdiff_t>, bool> results_;
};

}  // namespace spray::metrics
