#pragma once

#include "analysis/metrics/step_bounds.hpp"

namespace spray::metrics {

// Sets the ready times and trigger times of `bounds`, for all NICs. Takes time proportional to the
// writes of the blocks that have triggers or that another block waits for.
void propagate_dependencies(StepBounds& bounds);

}  // namespace spray::metrics
