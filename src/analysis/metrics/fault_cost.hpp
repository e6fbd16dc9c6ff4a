#pragma once

#include <cstdint>
#include <map>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/resource_load.hpp"

// What each fault adds to the ideal time of a step. Only the resources that a fault touches are
// evaluated for it, each from its fault-free busy periods.
namespace spray::metrics {

// `time` * `numerator` / `denominator`, for a ratio of at most 1. kNever stays, unless the ratio is
// 0, and a ratio of two kNever is 1.
Picoseconds scale_time(Picoseconds time, Picoseconds numerator, Picoseconds denominator);

// A builder that merges into `delays` what the faults of `schedule` add to each resource. The
// references must outlive it.
ResourceLoadBuilder make_fault_delay_recorder(const LeafContext& context,
                                              const StepBounds& fault_free_bounds,
                                              const StepFaults& schedule, FaultDelayTable& delays);

// The positive costs in the step of `chunk`, which has all leaves, by fault index. A cost is kNever
// if the step cannot end.
std::map<std::uint32_t, Picoseconds> compute_ideal_costs(const ResultChunk& chunk);

}  // namespace spray::metrics
