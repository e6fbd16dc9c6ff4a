#pragma once

#include "analysis/metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::metrics {

// Completes the measurements of promises 3 and 4 that need all leaves of a step, which `chunk` must
// have in leaf order. Takes LeafRows::receivers out of it.
void judge_step(const Scenario& scenario, const Topology& topology,
                const workload::TrafficPlan& plan, ResultChunk& chunk);

}  // namespace spray::metrics
