#include "cli/sweep_table.hpp"

#include <csv.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "report/derived_metrics.hpp"

namespace spray::cli {
namespace {

using Row = std::vector<std::string>;

// A leading apostrophe keeps a spreadsheet from evaluating the user's text as a formula.
std::string format_csv_text(std::string text) {
  if (text.find_first_of("=+-@") == 0) {
    text.insert(0, "'");
  }
  std::string field(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(field.data(), field.size(), text.data(), text.size());
  return field;
}

std::string format_csv_prefix(const Row& texts) {
  std::string prefix;
  for (const std::string& text : texts) {
    prefix += format_csv_text(text) + ',';
  }
  return prefix;
}

std::string format_csv_figures(const SweepResult& result) {
  const auto format_nanoseconds = [](Picoseconds time) {
    return time == kNever ? "" : std::to_string(time / std::chrono::nanoseconds{1});
  };
  return fmt::format("{},{},{},{},{},{},{},{},{},{},{},{:016x}",
                     result.failed_write_count == 0 ? "ok" : "writes_failed",
                     format_nanoseconds(result.slowest_time), format_nanoseconds(result.ideal_time),
                     format_nanoseconds(result.p99_step_time),
                     result.slowdown ? fmt::format("{:.6f}", *result.slowdown) : "",
                     result.failed_write_count, result.counters.data_packets,
                     result.counters.retransmitted_packets, result.trimmed_packet_count,
                     result.lost_packet_count, result.counters.timeouts, result.digest);
}

Row summarize_runs(std::span<const SweepRun> runs) {
  std::vector<Picoseconds> slowest_times;
  std::optional<double> max_slowdown;
  std::uint64_t failed_write_count = 0;
  std::uint64_t max_lost_count = 0;
  double max_retransmitted_share = 0.0;
  for (const SweepRun& run : runs) {
    if (const std::optional<SweepResult>& result = run.result) {
      slowest_times.push_back(result->slowest_time);
      max_slowdown = std::max(max_slowdown, result->slowdown);
      failed_write_count += result->failed_write_count;
      max_lost_count = std::max(max_lost_count, result->lost_packet_count);
      max_retransmitted_share = std::max(
          max_retransmitted_share,
          static_cast<double>(result->counters.retransmitted_packets) /
              static_cast<double>(std::max<std::uint64_t>(result->counters.data_packets, 1)));
    }
  }
  if (slowest_times.empty()) {
    return {fmt::format("0 of {}", runs.size())};
  }
  std::sort(slowest_times.begin(), slowest_times.end());
  return {fmt::format("{} of {}", slowest_times.size(), runs.size()),
          report::format_time(slowest_times[slowest_times.size() / 2]),
          report::format_time(slowest_times.back()),
          failed_write_count == 0 && max_slowdown ? fmt::format("{:.3f}", *max_slowdown) : "-",
          fmt::format("{:.2f}%", 100 * max_retransmitted_share),
          report::format_count(max_lost_count),
          report::format_count(failed_write_count)};
}

// The first `text_column_count` columns are aligned left, the others right.
std::string align_columns(const std::vector<Row>& rows, std::size_t text_column_count) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      text += column < text_column_count ? fmt::format("{:<{}}", row[column], widths[column])
                                         : fmt::format("{:>{}}", row[column], widths[column]);
      text += column + 1 == row.size() ? "\n" : "  ";
    }
  }
  return text;
}

}  // namespace

SweepResult::SweepResult(const report::RunResults& results)
    : p99_step_time(results.collect_step_times().get_percentile(99).value_or(kNever)),
      counters(results.totals.counters),
      trimmed_packet_count(results.sum_ports().trimmed_packets),
      lost_packet_count(results.sum_fault_losses()),
      digest(results.totals.digest) {
  const metrics::WriteTotals writes = results.sum_writes();
  failed_write_count = writes.get_write_count() - writes.get_ok_count();
  for (const report::StepResult& step : results.steps) {
    if (step.slowest_time > slowest_time) {
      slowest_time = step.slowest_time;
      ideal_time = step.ideal.duration;
    }
    if (failed_write_count == 0) {
      slowdown = std::max(slowdown, step.get_slowdown());
    }
  }
}

std::string format_sweep_csv(const SweepPlan& plan, std::span<const SweepRun> runs) {
  std::string text = fmt::format(
      "run,{}seed,status,slowest_ns,ideal_ns,p99_step_ns,slowdown,failed_writes,data_packets,"
      "retransmitted_packets,trimmed_packets,lost_packets,timeouts,digest\n",
      format_csv_prefix(plan.swept_keys));
  for (const SweepRun& run : runs) {
    text += fmt::format("{},{}{},{}\n", run.name,
                        format_csv_prefix(plan.points[run.point_index].swept_values), run.seed,
                        run.result ? format_csv_figures(*run.result) : "unfinished,,,,,,,,,,,");
  }
  return text;
}

std::string format_sweep_table(const SweepPlan& plan, std::span<const SweepRun> runs) {
  std::vector<Row> rows{plan.swept_keys};
  rows.front().insert(rows.front().end(), {"runs", "median slowest", "worst slowest", "slowdown",
                                           "retransmitted", "lost", "failed writes"});
  const std::size_t seed_count = runs.size() / plan.points.size();
  for (std::size_t index = 0; index < plan.points.size(); ++index) {
    Row& row = rows.emplace_back(plan.points[index].swept_values);
    const Row figures = summarize_runs(runs.subspan(index * seed_count, seed_count));
    row.insert(row.end(), figures.begin(), figures.end());
  }
  return align_columns(rows, plan.swept_keys.size());
}

}  // namespace spray::cli
