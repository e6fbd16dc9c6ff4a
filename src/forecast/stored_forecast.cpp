#include "forecast/stored_forecast.hpp"

#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/files.hpp"
#include "forecast/incident_stream.hpp"
#include "report/summary_json.hpp"

namespace spray::forecast {
namespace {

using report::Json;
using report::make_time_json;

bool describes_job(const Json& combination, const Job& job) {
  std::set<std::pair<Json, Json>> unmatched_times;
  for (const Json& incident : combination.at("worst_incidents")) {
    unmatched_times.emplace(incident.at("start_ns"), incident.at("end_ns"));
  }
  std::uint64_t fault_count = 0;
  for (IncidentStream stream(job.get_classes()); stream.get_next_start() < job.get_duration();
       ++fault_count) {
    const Fault fault = stream.pop_incident().fault;
    unmatched_times.erase({make_time_json(fault.start), make_time_json(fault.end)});
  }
  return combination.at("duration_ns") == make_time_json(job.get_duration()) &&
         combination.at("seed") == job.get_scenario().seed &&
         combination.at("fault_count") == fault_count && unmatched_times.empty();
}

}  // namespace

bool holds_other_job(const AnchoredPath& directory, const Comparison& comparison) try {
  const Json combinations =
      Json::parse(read_regular_file(directory / kSummaryName)).at("combinations");
  if (combinations.size() != comparison.forecasts.size()) {
    return true;
  }
  for (std::size_t index = 0; index < combinations.size(); ++index) {
    if (!describes_job(combinations.at(index), comparison.forecasts[index]->get_job())) {
      return true;
    }
  }
  return false;
} catch (const Json::exception&) {
  return false;
}

}  // namespace spray::forecast
