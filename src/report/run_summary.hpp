#pragma once

#include <cstdint>
#include <future>
#include <vector>

#include "analysis/suspects/suspects.hpp"
#include "base/topology.hpp"
#include "report/output_writer.hpp"
#include "report/run_results.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::report {

// Of summary.json, the CSV files and the data in report.html.
inline constexpr std::uint32_t kOutputFormatVersion = 1;

// Everything that the summary, the report and the result table are made from. Not owned.
struct RunSummary {
  const Scenario& scenario;
  const Topology& topology;
  const workload::TrafficPlan& plan;
  const RunResults& results;
  RunStatus status;
  RunCost cost;
  const ControlResults* control = nullptr;  // Null if none was run.
  std::uint32_t thread_count = 1;
  // Their search can still be running, so each user reads them last.
  std::shared_future<std::vector<suspects::Suspect>> suspects;
};

}  // namespace spray::report
