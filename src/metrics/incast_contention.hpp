#pragma once

#include "base/topology.hpp"
#include "metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"

namespace spray::metrics {

// Judges again the p99 of each incast that exceeds the limit for its receiver's ports, now with the
// other traffic on its senders' ports and its leaves' links, as docs/verdicts.md defines it.
// `chunk` has the rows of all leaves, in their order.
void judge_contended_incasts(const Scenario& scenario, const Topology& topology,
                             ResultChunk& chunk);

}  // namespace spray::metrics
