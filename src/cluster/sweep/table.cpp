#include "cluster/sweep/table.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "report/derived_metrics.hpp"

namespace spray::sweep {
namespace {

// A leading apostrophe keeps a spreadsheet from evaluating the user's text as a formula.
std::string format_csv_text(std::string text) {
  if (text.find_first_of("=+-@") == 0) {
    text.insert(0, "'");
  }
  std::string field(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(field.data(), field.size(), text.data(), text.size());
  return field;
}

std::string format_csv_figures(const RunResult& result) {
  const auto format_nanoseconds = [](Picoseconds time) {
    return time == kNever ? "" : std::to_string(time / std::chrono::nanoseconds{1});
  };
  return fmt::format(
      "{},{},{},{},{},{},{},{},{},{},{},{},{}",
      result.failed_write_count == 0 ? "ok" : "writes_failed",
      format_nanoseconds(result.slowest_time.value_or(kNever)),
      format_nanoseconds(result.ideal_time), format_nanoseconds(result.p99_step_time),
      result.slowdown ? fmt::format("{:.6f}", *result.slowdown) : "", result.failed_write_count,
      result.data_packet_count, result.retransmitted_packet_count, result.trimmed_packet_count,
      result.lost_packet_count, result.timeout_count, result.digest, result.version);
}

Row summarize_runs(std::span<const SweepRun> runs) {
  std::vector<Picoseconds> slowest_times;
  std::size_t finished_count = 0;
  std::optional<double> max_slowdown;
  std::uint64_t failed_write_count = 0;
  std::uint64_t max_lost_count = 0;
  double max_retransmitted_share = 0.0;
  for (const SweepRun& run : runs) {
    if (const std::optional<RunResult>& result = run.result) {
      ++finished_count;
      if (result->slowest_time) {
        slowest_times.push_back(*result->slowest_time);
      }
      max_slowdown = std::max(max_slowdown, result->slowdown);
      failed_write_count += result->failed_write_count;
      max_lost_count = std::max(max_lost_count, result->lost_packet_count);
      max_retransmitted_share =
          std::max(max_retransmitted_share,
                   static_cast<double>(result->retransmitted_packet_count) /
                       static_cast<double>(std::max<std::uint64_t>(result->data_packet_count, 1)));
    }
  }
  if (finished_count == 0) {
    return {fmt::format("0 of {}", runs.size())};
  }
  // The median is by nearest rank, as are the percentiles of the page and of summary.json.
  std::sort(slowest_times.begin(), slowest_times.end());
  return {fmt::format("{} of {}", finished_count, runs.size()),
          slowest_times.empty()
              ? "-"
              : report::format_outcome_time(report::get_percentile(slowest_times, 50)),
          slowest_times.empty() ? "-" : report::format_outcome_time(slowest_times.back()),
          failed_write_count == 0 && max_slowdown ? fmt::format("{:.3f}", *max_slowdown) : "-",
          fmt::format("{:.2f}%", 100 * max_retransmitted_share),
          report::format_count(max_lost_count),
          report::format_count(failed_write_count)};
}

}  // namespace

std::string format_csv_prefix(const Row& texts) {
  std::string prefix;
  for (const std::string& text : texts) {
    prefix += format_csv_text(text) + ',';
  }
  return prefix;
}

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

std::string format_sweep_csv(const Sweep& sweep) {
  const SweepPlan& plan = sweep.plan;
  std::string text = fmt::format(
      "run,{}seed,status,slowest_ns,ideal_ns,p99_step_ns,slowdown,failed_writes,data_packets,"
      "retransmitted_packets,trimmed_packets,lost_packets,timeouts,digest,version\n",
      format_csv_prefix(plan.swept_keys));
  for (const SweepRun& run : sweep.runs) {
    text += fmt::format("{},{}{},{}\n", run.name,
                        format_csv_prefix(plan.points[run.point_index].swept_values), run.seed,
                        run.result ? format_csv_figures(*run.result) : "unfinished,,,,,,,,,,,,");
  }
  return text;
}

std::string format_sweep_table(const Sweep& sweep) {
  const SweepPlan& plan = sweep.plan;
  std::vector<Row> rows{plan.swept_keys};
  rows.front().insert(rows.front().end(), {"runs", "median slowest", "worst slowest", "slowdown",
                                           "retransmitted", "lost", "failed writes"});
  for (std::size_t index = 0; index < plan.points.size(); ++index) {
    Row& row = rows.emplace_back(plan.points[index].swept_values);
    const Row figures = summarize_runs(sweep.get_point_runs(index));
    row.insert(row.end(), figures.begin(), figures.end());
  }
  std::string text = align_columns(rows, plan.swept_keys.size());
  if (const std::set<std::string> versions = sweep.list_versions(); versions.size() > 1) {
    text += fmt::format(
        "These runs are of spray {}, whose transports may differ; --overwrite recomputes them "
        "all.\n",
        fmt::join(versions, " and "));
  }
  return text;
}

}  // namespace spray::sweep
