#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "analysis/metrics/critical_path.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"

// The time that each fault costs a run, as docs/outputs.md defines it.
namespace spray::report {

struct FaultCost {
  std::uint64_t failed_step_count = 0;
  // These three are over the successful steps.
  std::uint64_t delayed_step_count = 0;
  Picoseconds ideal_cost{0};
  Picoseconds repair_cost{0};

  void merge(const FaultCost& other);
};

using FaultCosts = metrics::KeyedTable<std::uint32_t, FaultCost>;  // By fault index.

// The costs in the step of `chunk`, which has all leaves. `step_time` is kNever if a write failed.
FaultCosts compute_fault_costs(const Scenario& scenario, const metrics::ResultChunk& chunk,
                               const metrics::CriticalPath& path, Picoseconds step_time);

// The indices of the `limit` costliest of `fault_count` faults, the costliest first: by failed
// steps, then by time, then by lost packets.
std::vector<std::uint32_t> rank_faults(const FaultCosts& costs, const metrics::Totals& totals,
                                       std::size_t fault_count, std::size_t limit);

}  // namespace spray::report
