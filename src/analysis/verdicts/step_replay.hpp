#pragma once

#include <span>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "analysis/verdicts/placement_series.hpp"

namespace spray::metrics {

// Adds the pace score of each failure to `chunk`, as verdicts/README.md defines it, and the
// undecided windows that fail to the recovery time of their period's first fault. `chunk` has all
// leaves of a step in which no write failed. `records` has every receiver's wire bytes by write,
// from the first judged slot to the step's end. Ignores `context.leaf`.
void replay_step(const LeafContext& context, std::span<const ReceiverRecord> records,
                 ResultChunk& chunk);

}  // namespace spray::metrics
