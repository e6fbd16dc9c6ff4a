#include "cluster/sweep/page.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "report/derived_metrics.hpp"
#include "report/html_report.hpp"
#include "report/summary_json.hpp"

namespace spray::sweep {
namespace {

using report::Json;
using report::make_time_json;

constexpr std::size_t kMaxPagePointCount = 240;

// Points of (time, steps that took at most this time) from the sorted `times`. The stride shrinks
// towards the slowest steps, which the logarithmic view shows one by one.
Json make_step_distribution(std::span<const Picoseconds> times) {
  constexpr std::size_t kBodyPointCount = 150;
  constexpr std::size_t kTailStrideDivisor = 8;
  Json points = Json::array();
  for (std::size_t index = 0; index < times.size();) {
    points.push_back({make_time_json(times[index]), index + 1});
    index += std::max<std::size_t>(
        1, std::min(times.size() / kBodyPointCount, (times.size() - index) / kTailStrideDivisor));
  }
  return points;
}

// `times` is sorted and not empty. A statistic that a failed step determines is null.
Json make_step_statistics(const std::vector<Picoseconds>& times, double ideal_seconds) {
  const auto count = static_cast<double>(times.size());
  std::chrono::duration<double, std::nano> total_time{0};
  for (const Picoseconds time : times) {
    total_time += time;
  }
  Json statistics{{"mean", times.back() == kNever ? Json() : Json(total_time.count() / count)},
                  {"mean_fault_free_ideal", 1e9 * ideal_seconds / count},
                  {"min", make_time_json(times.front())},
                  {"max", make_time_json(times.back())}};
  for (const std::size_t percent : {25, 50, 75, 90, 99}) {
    statistics["p" + std::to_string(percent)] =
        make_time_json(report::get_percentile(times, percent));
  }
  return statistics;
}

Json make_point(const SweepPoint& point, std::span<const SweepRun> runs) {
  std::vector<Picoseconds> times;
  double ideal_seconds = 0.0;
  std::uint64_t finished_count = 0;
  std::uint64_t failed_step_count = 0;
  const SweepRun* slowest_run = nullptr;
  for (const SweepRun& run : runs) {
    if (run.result) {
      ++finished_count;
      times.insert(times.end(), run.result->step_times.begin(), run.result->step_times.end());
      ideal_seconds += run.result->fault_free_ideal_seconds;
      failed_step_count += run.result->failed_step_count;
      if (slowest_run == nullptr || run.result->slowest_time > slowest_run->result->slowest_time) {
        slowest_run = &run;
      }
    }
  }
  std::ranges::sort(times);
  Json data{{"values", point.swept_values},
            {"finished_runs", finished_count},
            {"steps", times.size()},
            {"failed_steps", failed_step_count},
            {"distribution",
             make_step_distribution(std::span(times).first(times.size() - failed_step_count))}};
  if (!times.empty()) {
    data["step_ns"] = make_step_statistics(times, ideal_seconds);
    data["slowest_run"] = {{"name", slowest_run->name},
                           {"seed", std::to_string(slowest_run->seed)}};
  }
  return data;
}

}  // namespace

std::string format_sweep_page(const Sweep& sweep) {
  const SweepPlan& plan = sweep.plan;
  Json points = Json::array();
  for (std::size_t index = 0; index < std::min(plan.points.size(), kMaxPagePointCount); ++index) {
    points.push_back(make_point(plan.points[index], sweep.get_point_runs(index)));
  }
  const Json data{
      {"keys", plan.swept_keys},
      {"combination_count", plan.points.size()},
      {"run_count", sweep.runs.size()},
      {"finished_run_count",
       std::ranges::count_if(sweep.runs, [](const auto& run) { return run.result.has_value(); })},
      {"versions", sweep.list_versions()},
      {"combinations", points}};
  // A swept value can be a file name that is not UTF-8.
  return report::fill_page_template(get_page_template(),
                                    data.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace spray::sweep
