#include "report/control_results.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/files.hpp"
#include "report/summary_json.hpp"
#include "store/names.hpp"

namespace spray::report {
namespace {

Picoseconds parse_time_json(const Json& time) {
  return time.is_null() ? metrics::kUnset : std::chrono::nanoseconds{time.get<std::int64_t>()};
}

}  // namespace

Scenario make_control_scenario(Scenario scenario) {
  scenario.control_faults = std::exchange(scenario.faults, {});
  scenario.output = {};
  scenario.output.write_share = 0.0;
  scenario.output.finds_suspects = false;
  return scenario;
}

ControlResults read_control_results(const AnchoredPath& output_directory) {
  const Json summary = Json::parse(read_regular_file(output_directory / store::kSummaryName));
  ControlResults results;
  for (const Json& step : summary.at("steps")) {
    results.slowest_times.push_back(parse_time_json(step.at("slowest_ns")));
    if (step.at("failed_writes") != 0) {
      results.job_time = kNever;
    } else if (!step.at("slowest_ns").is_null()) {  // As in RunResults::compute_job_time.
      results.job_time = std::max(
          results.job_time, parse_time_json(step.at("start_ns")) + results.slowest_times.back());
    }
  }
  for (const Json& fault : summary.at("faults")) {
    const Json& pace = fault.at("pace");
    results.faults.push_back(
        {parse_time_json(fault.at("isolated_recovery_ns")),
         pace.is_null() ? std::nullopt : std::optional(pace.at("score").get<double>())});
  }
  return results;
}

}  // namespace spray::report
