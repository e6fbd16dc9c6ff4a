#pragma once

#include "fuzz/run_record.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Throws RunError unless the post times in `record` follow `after`, `compute`, `window` and
// `post_interval`: none is early, and no block starts late.
void check_post_times(const Scenario& scenario, const RunRecord& record);

// Throws RunError if a step or a block with no failed write beat an ideal time that is exact.
void check_ideal_times(const Scenario& scenario, const metrics::ResultChunk& chunk);

}  // namespace spray::fuzz
