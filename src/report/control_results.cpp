#include "report/control_results.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "metrics/failure_period.hpp"
#include "report/output_directory.hpp"
#include "report/summary_json.hpp"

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
  return scenario;
}

std::optional<Scenario> make_background_scenario(const Scenario& scenario) {
  std::vector<Fault> other_faults;
  Picoseconds first_other_start = kNever;
  Picoseconds last_failure_start = metrics::kUnset;
  for (const Fault& fault : scenario.faults) {
    if (metrics::is_judged_failure(fault, scenario.fabric)) {
      last_failure_start = std::max(last_failure_start, fault.start);
    } else {
      first_other_start = std::min(first_other_start, fault.start);
      other_faults.push_back(fault);
    }
  }
  if (first_other_start > last_failure_start) {
    return std::nullopt;
  }
  // Later ones start after all judging has ended.
  std::erase_if(other_faults, [&](const Fault& fault) { return fault.start > last_failure_start; });
  Scenario background = make_control_scenario(scenario);
  background.faults = std::move(other_faults);
  return background;
}

ControlResults read_control_results(const AnchoredPath& output_directory) {
  const Json summary = Json::parse(read_regular_file(output_directory / kSummaryName));
  ControlResults results;
  for (const Json& step : summary.at("steps")) {
    results.slowest_times.push_back(parse_time_json(step.at("slowest_ns")));
  }
  if (summary.at("writes").at("failed") != 0) {
    return results;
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
