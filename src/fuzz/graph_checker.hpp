#pragma once

#include "analysis/metrics/result_chunk.hpp"
#include "sim/engine/model.hpp"

namespace spray::fuzz {

// Checks the records of one step's graphs against their programs: each node starts when its
// predecessors and its stream allow, and ends with its compute time or its transfers, and the
// critical path adds up to the step's time. `chunk` holds all leaves, with its rows in leaf order.
// Throws RunError on a violation.
void check_graph_records(const engine::Model& model, const metrics::ResultChunk& chunk);

}  // namespace spray::fuzz
