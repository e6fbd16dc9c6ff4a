#pragma once

#include "analysis/metrics/result_chunk.hpp"
#include "base/topology.hpp"
#include "scenario/scenario.hpp"

namespace spray::metrics {

// Judges again the p99 of each incast that exceeds the limit for its receiver's ports, now with the
// other traffic on its senders' ports and its leaves' links, as docs/verdicts.md defines it.
// `chunk` has the rows of all leaves, in their order.
void judge_contended_incasts(const Scenario& scenario, const Topology& topology,
                             ResultChunk& chunk);

}  // namespace spray::metrics
