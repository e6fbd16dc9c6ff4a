#pragma once

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"

namespace spray::metrics {

// Sets IncastStep::obstacle for each incast of `chunk` that exceeds a limit of promise 4. `chunk`
// has all leaves of one step. Ignores `context.leaf`.
void check_incast_preconditions(const LeafContext& context, ResultChunk& chunk);

}  // namespace spray::metrics
