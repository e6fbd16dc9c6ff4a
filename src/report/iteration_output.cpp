#include "report/iteration_output.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "analysis/metrics/csv_row.hpp"
#include "report/block_times.hpp"
#include "report/derived_metrics.hpp"

namespace spray::report {
namespace {

// One iteration of all ranks. If a rank did not end it, all times but `start` are kNever.
struct Iteration {
  std::uint32_t step = 0;
  std::uint32_t index = 0;
  Picoseconds start = kNever;
  Picoseconds end = kNever;
  Picoseconds duration = kNever;  // From the previous iteration's end, or from `start`.
  // Means over the ranks.
  Picoseconds compute = kNever;
  Picoseconds overlap = kNever;
  Picoseconds exposed = kNever;
  std::uint32_t last_rank = 0;

  [[nodiscard]] bool has_ended() const { return end != kNever; }
};

std::vector<std::uint32_t> list_jobs(const Scenario& scenario) {
  std::vector<std::uint32_t> jobs;
  for (std::uint32_t index = 0; index < scenario.traffic.size(); ++index) {
    if (scenario.traffic[index].pattern == TrafficPattern::kGraph) {
      jobs.push_back(index);
    }
  }
  return jobs;
}

std::vector<Iteration> list_iterations(const RunSummary& summary, std::uint32_t traffic_block) {
  const TrafficBlock& block = summary.scenario.traffic[traffic_block];
  const std::uint32_t rank_count = block.graph->get_rank_count();
  const auto compute_mean = [&](std::uint64_t sum_ns) -> Picoseconds {
    return std::chrono::nanoseconds{sum_ns / rank_count};
  };
  std::vector<Iteration> iterations;
  for (std::uint32_t step = 0; step < summary.results.steps.size(); ++step) {
    if (!summary.plan.is_posted(step, traffic_block)) {
      continue;
    }
    const std::vector<metrics::IterationTotals>& started =
        summary.results.steps[step].graphs.get_value(traffic_block).iterations;
    for (std::uint32_t index = 0; index < block.iteration_count; ++index) {
      const metrics::IterationTotals totals =
          index < started.size() ? started[index] : metrics::IterationTotals{};
      Iteration iteration{.step = step, .index = index, .start = totals.start};
      if (totals.ended_rank_count == rank_count) {
        iteration.end = totals.end;
        iteration.duration = totals.end - (index == 0 ? totals.start : iterations.back().end);
        iteration.compute = compute_mean(totals.compute_ns);
        iteration.overlap = compute_mean(totals.overlap_ns);
        iteration.exposed = compute_mean(totals.duration_ns - totals.compute_ns);
        iteration.last_rank = totals.last_rank;
      }
      iterations.push_back(iteration);
    }
  }
  return iterations;
}

// kNever if an iteration did not end, since the others alone would look faster. kUnset if there is
// none.
Picoseconds compute_mean_time(std::span<const Iteration> iterations,
                              Picoseconds Iteration::*member) {
  Picoseconds sum{0};
  for (const Iteration& iteration : iterations) {
    if (!iteration.has_ended()) {
      return kNever;
    }
    sum += iteration.*member;
  }
  return iterations.empty() ? metrics::kUnset : sum / std::ssize(iterations);
}

std::vector<Picoseconds> sort_durations(std::span<const Iteration> iterations) {
  std::vector<Picoseconds> durations;
  for (const Iteration& iteration : iterations) {
    durations.push_back(iteration.duration);
  }
  std::ranges::sort(durations);
  return durations;
}

Json make_mean_times_json(std::span<const Iteration> iterations) {
  return {{"compute_ns", make_time_json(compute_mean_time(iterations, &Iteration::compute))},
          {"overlapped_ns", make_time_json(compute_mean_time(iterations, &Iteration::overlap))},
          {"exposed_communication_ns",
           make_time_json(compute_mean_time(iterations, &Iteration::exposed))}};
}

}  // namespace

Json make_job_json(const RunSummary& summary, std::uint32_t traffic_block) {
  const TrafficBlock& block = summary.scenario.traffic[traffic_block];
  if (block.pattern != TrafficPattern::kGraph) {
    return nullptr;
  }
  std::uint64_t intra_host_size = 0;
  for (const StepResult& step : summary.results.steps) {
    intra_host_size += step.graphs.get_value(traffic_block).intra_host_size;
  }
  const std::vector<Iteration> iterations = list_iterations(summary, traffic_block);
  const std::vector<Picoseconds> durations = sort_durations(iterations);
  Json json{{"ranks", block.graph->get_rank_count()},
            {"intra_host_bytes", intra_host_size},
            {"iteration_ns",
             {{"count", durations.size()},
              {"mean", make_time_json(compute_mean_time(iterations, &Iteration::duration))},
              {"p50", make_time_json(get_percentile(durations, 50))},
              {"p99", make_time_json(get_percentile(durations, 99))},
              {"max", make_time_json(get_percentile(durations, 100))},
              {"failed", std::ranges::count(durations, kNever)}}}};
  json.update(make_mean_times_json(iterations));
  return json;
}

Json make_job_page_data(const RunSummary& summary) {
  constexpr std::size_t kMaxJobCount = 16;
  constexpr std::size_t kMaxPointCount = 120;
  const std::vector<std::uint32_t> jobs = list_jobs(summary.scenario);
  Json rows = Json::array();
  for (const std::uint32_t job : std::span(jobs).first(std::min(jobs.size(), kMaxJobCount))) {
    Json& row = rows.emplace_back(make_job_json(summary, job));
    row["index"] = job;
    row["name"] = describe_block(summary.scenario.traffic[job]);
    const std::vector<Iteration> iterations = list_iterations(summary, job);
    const std::size_t group_size = (iterations.size() + kMaxPointCount - 1) / kMaxPointCount;
    row["group_size"] = group_size;
    row["series"] = Json::array();
    for (std::size_t begin = 0; begin < iterations.size(); begin += group_size) {
      row["series"].push_back(make_mean_times_json(
          std::span(iterations).subspan(begin, std::min(group_size, iterations.size() - begin))));
    }
  }
  return {{"count", jobs.size()}, {"first", rows}};
}

std::string format_job_table(const RunSummary& summary) {
  constexpr std::size_t kMaxRowCount = 12;
  constexpr std::string_view kRow = "{:>5}  {:>10}  {:>13}  {:>13}  {:>13}  {:>13}  {}\n";
  const std::vector<std::uint32_t> jobs = list_jobs(summary.scenario);
  if (jobs.empty()) {
    return {};
  }
  std::string text =
      fmt::format(kRow, "job", "iterations", "mean time", "slowest", "compute", "exposed", "name");
  for (const std::uint32_t job : std::span(jobs).first(std::min(jobs.size(), kMaxRowCount))) {
    const std::vector<Iteration> iterations = list_iterations(summary, job);
    const std::vector<Picoseconds> durations = sort_durations(iterations);
    const std::size_t failed_count = std::ranges::count(durations, kNever);
    text += fmt::format(kRow, job,
                        failed_count == 0
                            ? format_count(durations.size())
                            : fmt::format("{} of {}", format_count(durations.size() - failed_count),
                                          format_count(durations.size())),
                        format_outcome_time(compute_mean_time(iterations, &Iteration::duration)),
                        format_outcome_time(get_percentile(durations, 100)),
                        format_outcome_time(compute_mean_time(iterations, &Iteration::compute)),
                        format_outcome_time(compute_mean_time(iterations, &Iteration::exposed)),
                        describe_block(summary.scenario.traffic[job]));
  }
  if (jobs.size() > kMaxRowCount) {
    text += fmt::format("       (the first {} of {} jobs)\n", kMaxRowCount, jobs.size());
  }
  return text + '\n';
}

std::string format_iterations_csv(const RunSummary& summary) {
  std::string text =
      "traffic,step,iteration,status,start_ns,end_ns,duration_ns,compute_ns,overlapped_ns,"
      "exposed_communication_ns,last_rank\n";
  metrics::CsvRow row;
  for (const std::uint32_t job : list_jobs(summary.scenario)) {
    for (const Iteration& iteration : list_iterations(summary, job)) {
      row.add_integer(job);
      row.add_integer(iteration.step);
      row.add_integer(iteration.index);
      row.add_word(iteration.has_ended() ? "ok" : "failed");
      for (const Picoseconds time : {iteration.start, iteration.end, iteration.duration,
                                     iteration.compute, iteration.overlap, iteration.exposed}) {
        row.add_time(time);
      }
      row.add_integer(iteration.has_ended() ? iteration.last_rank : UINT64_MAX);
      row.append_to(text);
    }
  }
  return text;
}

}  // namespace spray::report
