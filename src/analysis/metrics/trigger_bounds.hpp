#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/step_bounds.hpp"

namespace spray::metrics {

// For each row of list `traffic_block`, a lower bound on the offset at which its trigger releases
// it: 0 without a trigger, and kNever if a write that it waits for cannot end. Requires the block's
// ready times in `bounds`.
std::vector<Picoseconds> compute_trigger_times(const StepBounds& bounds,
                                               std::uint32_t traffic_block);

}  // namespace spray::metrics
