#pragma once

#include <cstdint>

#include "analysis/metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"

// Samples the rows of writes.csv if the default sample of connections exceeds kDefaultMaxRowCount.
namespace spray::metrics {

// The share of the sampled connections' rows that writes.csv keeps. It is 1 if they all fit.
double compute_row_share(const Scenario& scenario, const workload::TrafficPlan& plan);

// Keeps `row_share` of `rows.write_rows`, by a hash of `seed`, `step`, the leaf and the row index.
void sample_write_rows(LeafRows& rows, double row_share, std::uint64_t seed, std::uint64_t step);

}  // namespace spray::metrics
