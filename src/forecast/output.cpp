#include "forecast/output.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "cluster/sweep/table.hpp"
#include "report/derived_metrics.hpp"
#include "report/html_report.hpp"
#include "report/summary_json.hpp"

namespace spray::forecast {
namespace {

using report::Json;
using sweep::Row;

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxPrintedClassCount = 12;
constexpr std::size_t kMaxPageClassCount = 100;
constexpr std::size_t kMaxChartedClassCount = 6;

constexpr auto kEventNames = std::to_array<std::string_view>(
    {"healthy", "remembered", "aftermath", "steady", "unnoticed", "onset", "stall", "failure"});

std::int64_t round_to_nanoseconds(double time) { return std::llround(time / 1e3); }

double get_duration(const Forecast& forecast) {
  return static_cast<double>(forecast.get_job().get_duration().count());
}

double get_transport_time(const ClassCost& cost) {
  return cost.lost_time - cost.ideal_time - cost.restart_time;
}

ClassCost sum_classes(const Forecast& forecast) {
  ClassCost sum{.binned_lost_times = std::vector<double>(kTimeBinCount)};
  for (const ClassCost& cost : forecast.get_timeline().classes) {
    sum.lost_time += cost.lost_time;
    sum.ideal_time += cost.ideal_time;
    sum.restart_time += cost.restart_time;
    for (std::size_t bin = 0; bin < cost.binned_lost_times.size(); ++bin) {
      sum.binned_lost_times[bin] += cost.binned_lost_times[bin];
    }
  }
  return sum;
}

std::uint64_t count_incidents(const Forecast& forecast) {
  const std::vector<std::uint64_t>& counts = forecast.get_incident_counts();
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

// The costliest first.
std::vector<std::size_t> rank_classes(const Forecast& forecast, std::size_t limit) {
  const std::vector<ClassCost>& costs = forecast.get_timeline().classes;
  std::vector<std::size_t> indices(costs.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, [&](std::size_t index) { return -costs[index].lost_time; });
  indices.resize(std::min(indices.size(), limit));
  return indices;
}

template <typename Converter>
Json make_interval_json(const Interval& interval, Converter convert) {
  return {{"estimate", convert(interval.estimate)},
          {"low", convert(interval.low)},
          {"high", convert(interval.high)}};
}

Json make_totals_json(const Forecast& forecast) {
  const Interval lost_time = forecast.compute_lost_time();
  const ClassCost sum = sum_classes(forecast);
  return {
      {"duration_ns", report::make_time_json(forecast.get_job().get_duration())},
      {"seed", forecast.get_job().get_scenario().seed},
      {"step_count", std::llround(forecast.count_steps())},
      {"simulated_step_count", forecast.count_simulated_steps()},
      {"fault_count", count_incidents(forecast)},
      {"healthy_step_ns", round_to_nanoseconds(forecast.compute_healthy_step_time())},
      {"lost_ns", make_interval_json(lost_time, round_to_nanoseconds)},
      {"lost_share",
       make_interval_json(lost_time, [&](double time) { return time / get_duration(forecast); })},
      {"restarts", make_interval_json(forecast.compute_restart_count(), std::identity{})},
      {"ideal_lost_ns", round_to_nanoseconds(sum.ideal_time)},
      {"transport_lost_ns", round_to_nanoseconds(get_transport_time(sum))},
      {"restart_lost_ns", round_to_nanoseconds(sum.restart_time)}};
}

// The keys are the columns of lost_time.csv.
Json make_class_json(const Forecast& forecast, std::size_t index) {
  const FaultClass& fault_class = forecast.get_job().get_classes()[index];
  const ClassCost& cost = forecast.get_timeline().classes[index];
  return {{"class", fault_class.table},
          {"name", fault_class.name},
          {"fault_count", forecast.get_incident_counts()[index]},
          {"lost_ns", round_to_nanoseconds(cost.lost_time)},
          {"lost_share", cost.lost_time / get_duration(forecast)},
          {"ideal_lost_ns", round_to_nanoseconds(cost.ideal_time)},
          {"transport_lost_ns", round_to_nanoseconds(get_transport_time(cost))},
          {"restart_lost_ns", round_to_nanoseconds(cost.restart_time)},
          {"restarts", cost.restart_count}};
}

Json make_incidents_json(const Forecast& forecast) {
  Json incidents = Json::array();
  for (const auto& [incident, lost_time, restart_count] : forecast.get_timeline().worst_incidents) {
    const FaultClass& fault_class = forecast.get_job().get_classes()[incident.fault_class];
    incidents.push_back(
        {{"class", fault_class.table},
         {"name", fault_class.name},
         {"description", describe_fault(incident.fault) +
                             (incident.lane_count == 1 ? ""
                                                       : fmt::format(" and the next {} spines",
                                                                     incident.lane_count - 1))},
         {"start_ns", report::make_time_json(incident.fault.start)},
         {"end_ns", report::make_time_json(incident.fault.end)},
         {"lost_ns", round_to_nanoseconds(lost_time)},
         {"restarts", restart_count}});
  }
  return incidents;
}

Json make_samples_json(const Comparison& comparison, std::size_t point_index) {
  const Forecast& forecast = *comparison.forecasts[point_index];
  Json samples = Json::array();
  for (const sweep::SweepRun& run : comparison.sweep.runs) {
    if (run.point_index != point_index || run.ordinal >= forecast.get_results().size()) {
      continue;
    }
    const Sample& sample = forecast.get_samples()[run.ordinal];
    const StepRecord& step = sample.steps.back();
    const sweep::StepResult& result = forecast.get_results()[run.ordinal].back();
    samples.push_back(
        {{"run", run.name},
         {"step", step.index},
         {"start_ns", report::make_time_json(step.start)},
         {"step_count", sample.steps.size()},
         {"event", sample.probed_incident
                       ? "probe"
                       : kEventNames.at(sample.is_control ? 0 : static_cast<int>(step.kind.event))},
         {"fault_count", sample.faults.size()},
         {"slowest_ns", report::make_time_json(result.slowest_time)},
         {"ideal_ns", report::make_time_json(result.fault_free_ideal_time +
                                             (sample.is_control ? Picoseconds{0} : step.overrun))},
         {"failed", result.has_failed}});
  }
  return samples;
}

Json make_point_json(const Comparison& comparison, std::size_t point_index) {
  const sweep::SweepPlan& plan = comparison.sweep.plan;
  const Forecast& forecast = *comparison.forecasts[point_index];
  Json point{{"values", Json::object()}};
  for (std::size_t key = 0; key < plan.swept_keys.size(); ++key) {
    point["values"][plan.swept_keys[key]] = plan.points[point_index].swept_values[key];
  }
  point.update(make_totals_json(forecast));
  point["worst_incidents"] = make_incidents_json(forecast);
  point["samples"] = make_samples_json(comparison, point_index);
  return point;
}

// A swept value can be a file name that is not UTF-8.
std::string dump_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json make_summary_json(const Comparison& comparison) {
  Json summary{{"format_version", kFormatVersion},
               {"status", comparison.is_finished ? "finished" : "unfinished"}};
  summary.update(make_totals_json(*comparison.forecasts.front()));
  summary["versions"] = comparison.sweep.list_versions();
  for (std::size_t index = 0; index < comparison.forecasts.size(); ++index) {
    summary["combinations"].push_back(make_point_json(comparison, index));
  }
  return summary;
}

std::string format_class_csv(const Comparison& comparison) {
  const sweep::SweepPlan& plan = comparison.sweep.plan;
  std::string text = sweep::format_csv_prefix(plan.swept_keys) +
                     "class,name,fault_count,lost_ns,lost_share,ideal_lost_ns,transport_lost_ns,"
                     "restart_lost_ns,restarts\n";
  for (std::size_t point_index = 0; point_index < plan.points.size(); ++point_index) {
    const Forecast& forecast = *comparison.forecasts[point_index];
    for (const std::size_t index : rank_classes(forecast, SIZE_MAX)) {
      text += sweep::format_csv_prefix(plan.points[point_index].swept_values);
      for (const Json& value : make_class_json(forecast, index)) {
        text += value.is_string() ? sweep::format_csv_prefix({value}) : value.dump() + ',';
      }
      text.back() = '\n';
    }
  }
  return text;
}

std::string format_page(const Comparison& comparison, Json data) {
  const auto make_series = [](const ClassCost& cost) {
    std::vector<std::int64_t> times(kTimeBinCount);
    std::ranges::transform(cost.binned_lost_times, times.begin(), round_to_nanoseconds);
    return times;
  };
  for (std::size_t point_index = 0; point_index < comparison.forecasts.size(); ++point_index) {
    const Forecast& forecast = *comparison.forecasts[point_index];
    Json& point = data["combinations"][point_index];
    point["binned_lost_ns"] = make_series(sum_classes(forecast));
    point["class_count"] = forecast.get_timeline().classes.size();
    Json& classes = point["classes"] = Json::array();
    for (const std::size_t index : rank_classes(forecast, kMaxPageClassCount)) {
      classes.push_back(make_class_json(forecast, index));
      if (classes.size() <= kMaxChartedClassCount) {
        classes.back()["binned_lost_ns"] = make_series(forecast.get_timeline().classes[index]);
      }
    }
  }
  return report::fill_page_template(get_page_template(), dump_json(data, -1));
}

// Three digits, such as "4.21 h".
std::string format_span(double time) {
  constexpr std::array<std::pair<double, std::string_view>, 6> kUnits{
      {{86400e12, "d"}, {3600e12, "h"}, {60e12, "min"}, {1e12, "s"}, {1e9, "ms"}, {1e6, "us"}}};
  const auto* const unit = std::find_if(kUnits.begin(), kUnits.end() - 1, [&](const auto& entry) {
    return std::abs(time) >= 0.9995 * entry.first;
  });
  return std::abs(time) < 1e3 ? "0" : fmt::format("{:.3g} {}", time / unit->first, unit->second);
}

std::string format_share(double share) {
  const double percent = 100 * share;
  int digit_count = 1;
  for (double value = std::abs(percent); value != 0.0 && value < 10 && digit_count < 12;
       value *= 10) {
    ++digit_count;
  }
  return fmt::format("{:.{}f}%", percent, digit_count);
}

std::string format_mean_count(double count) {
  return count == std::round(count) || count >= 100 ? report::format_count(std::llround(count))
                                                    : fmt::format("{:.1f}", count);
}

std::string format_point_heading(const Comparison& comparison, std::size_t point_index) {
  const sweep::SweepPlan& plan = comparison.sweep.plan;
  std::string text;
  for (std::size_t key = 0; key < plan.swept_keys.size(); ++key) {
    text += fmt::format("{}={}{}", plan.swept_keys[key], plan.points[point_index].swept_values[key],
                        key + 1 == plan.swept_keys.size() ? "\n" : ", ");
  }
  return text;
}

std::string format_class_table(const Forecast& forecast) {
  const double total_time = forecast.get_timeline().lost_time.mean;
  std::vector<Row> rows{
      {"class", "table", "faults", "lost time", "of total", "capacity", "transport", "restarts"}};
  for (const std::size_t index : rank_classes(forecast, kMaxPrintedClassCount)) {
    const FaultClass& fault_class = forecast.get_job().get_classes()[index];
    const ClassCost& cost = forecast.get_timeline().classes[index];
    rows.push_back(
        {fault_class.name, fault_class.table,
         report::format_count(forecast.get_incident_counts()[index]), format_span(cost.lost_time),
         total_time > 0 ? fmt::format("{:.1f}%", 100 * cost.lost_time / total_time) : "-",
         format_span(cost.ideal_time), format_span(get_transport_time(cost)),
         format_span(cost.restart_time)});
  }
  const std::size_t omitted_count = forecast.get_timeline().classes.size() + 1 - rows.size();
  return rows.size() == 1
             ? ""
             : '\n' + sweep::align_columns(rows, 2) +
                   (omitted_count == 0
                        ? ""
                        : fmt::format("({} more in {})\n", omitted_count, kClassTableName));
}

std::string format_point_summary(const Forecast& forecast) {
  const double duration = get_duration(forecast);
  const Interval lost_time = forecast.compute_lost_time();
  const Interval restarts = forecast.compute_restart_count();
  const ClassCost sum = sum_classes(forecast);
  return fmt::format(
             "lost time     {} of {}, {} (95% interval: {} to {})\n"
             "of which      {} lost capacity, {} transport, {} restarts and lost work\n"
             "restarts      {} ({} to {})\n"
             "healthy step  {}\n"
             "sampled       {} of {} steps, in {} runs\n",
             format_span(lost_time.estimate), format_span(duration),
             format_share(lost_time.estimate / duration), format_share(lost_time.low / duration),
             format_share(lost_time.high / duration), format_span(sum.ideal_time),
             format_span(get_transport_time(sum)), format_span(sum.restart_time),
             format_mean_count(restarts.estimate), format_mean_count(restarts.low),
             format_mean_count(restarts.high), format_span(forecast.compute_healthy_step_time()),
             report::format_count(forecast.count_simulated_steps()),
             report::format_count(std::llround(forecast.count_steps())),
             forecast.get_results().size()) +
         format_class_table(forecast);
}

std::string format_point_table(const Comparison& comparison) {
  const sweep::SweepPlan& plan = comparison.sweep.plan;
  std::vector<Row> rows{plan.swept_keys};
  rows.front().insert(rows.front().end(),
                      {"healthy step", "lost time", "lost share", "low", "high", "restarts"});
  for (std::size_t index = 0; index < plan.points.size(); ++index) {
    const Forecast& forecast = *comparison.forecasts[index];
    const double duration = get_duration(forecast);
    const Interval lost_time = forecast.compute_lost_time();
    Row& row = rows.emplace_back(plan.points[index].swept_values);
    row.insert(row.end(),
               {format_span(forecast.compute_healthy_step_time()), format_span(lost_time.estimate),
                format_share(lost_time.estimate / duration), format_share(lost_time.low / duration),
                format_share(lost_time.high / duration),
                format_mean_count(forecast.compute_restart_count().estimate)});
  }
  return sweep::align_columns(rows, plan.swept_keys.size());
}

}  // namespace

std::vector<ScenarioFile> format_output_files(const Comparison& comparison) {
  const Json summary = make_summary_json(comparison);
  return {{kClassTableName, format_class_csv(comparison)},
          {kPageName, format_page(comparison, summary)},
          {kSummaryName, dump_json(summary, 2) + '\n'}};
}

std::string format_timeline_summary(const Comparison& comparison, std::size_t point_index) {
  const Forecast& forecast = *comparison.forecasts[point_index];
  const double lost_time = forecast.get_timeline().lost_time.mean;
  return fmt::format(
      "{}timeline      {}; steps: {}; faults: {}\n"
      "ideal times   {} lost, {}; restarts: {}\n\n",
      format_point_heading(comparison, point_index), format_span(get_duration(forecast)),
      report::format_count(std::llround(forecast.count_steps())),
      report::format_count(count_incidents(forecast)), format_span(lost_time),
      format_share(lost_time / get_duration(forecast)),
      format_mean_count(forecast.compute_restart_count().estimate));
}

std::string format_summary(const Comparison& comparison) {
  if (comparison.forecasts.size() == 1) {
    return format_point_summary(*comparison.forecasts.front());
  }
  std::string text;
  for (std::size_t index = 0; index < comparison.forecasts.size(); ++index) {
    text += format_point_heading(comparison, index) +
            format_point_summary(*comparison.forecasts[index]) + '\n';
  }
  return text + format_point_table(comparison);
}

}  // namespace spray::forecast
