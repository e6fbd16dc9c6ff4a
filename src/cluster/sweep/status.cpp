#include "cluster/sweep/status.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/machine.hpp"
#include "cluster/sweep/table.hpp"
#include "report/derived_metrics.hpp"

namespace spray::sweep {
namespace {

std::string format_bytes(std::uint64_t size) {
  return report::format_byte_count(static_cast<double>(size));
}

std::string format_run_table(const std::vector<RunStatus>& statuses, const Sweep& sweep,
                             const WorkerPool& pool) {
  std::vector<Row> rows{{"run", "state"}};
  std::ranges::copy(sweep.plan.swept_keys, std::back_inserter(rows.front()));
  const std::size_t text_column_count = rows.front().size();
  rows.front().insert(rows.front().end(), {"seed", "workers", "progress", "restarts", "wall time"});
  for (const RunStatus& status : statuses) {
    const SweepRun& run = sweep.runs[status.run];
    Row& row = rows.emplace_back(Row{run.name, std::string(status.state)});
    std::ranges::copy(sweep.plan.points[run.point_index].swept_values, std::back_inserter(row));
    row.insert(
        row.end(),
        {std::to_string(run.seed), std::to_string(pool.list_members(status.run).size()),
         fmt::format("{:.1f}%", 100 * status.finished_share), std::to_string(status.restart_count),
         fmt::format("{:.1f} s", status.wall_seconds)});
  }
  return align_columns(rows, text_column_count);
}

}  // namespace

void RateMeter::add_steps(double seconds, double step_count) {
  constexpr std::size_t kWindowSeconds = 60;
  total_ = {seconds, total_.step_count + step_count};
  if (seconds >= recent_samples_.back().seconds + 1.0) {
    recent_samples_.push_back(total_);
  }
  if (recent_samples_.size() > kWindowSeconds) {
    recent_samples_.pop_front();
  }
}

std::string RateMeter::format_rates() const {
  const auto compute_rate = [this](const Sample& start) {
    const double seconds = total_.seconds - start.seconds;
    return seconds <= 0.0 ? 0.0 : 3600 * (total_.step_count - start.step_count) / seconds;
  };
  return fmt::format("{:.1f} steps an hour over {:.0f} s, and {:.1f} in the last minute",
                     compute_rate({}), total_.seconds, compute_rate(recent_samples_.front()));
}

std::string format_sweep_status(const SweepStatus& status, const Sweep& sweep,
                                const WorkerPool& pool, const RateMeter& rate_meter) {
  const std::size_t finished_count =
      std::ranges::count_if(sweep.runs, [](const auto& run) { return run.result.has_value(); });
  const std::size_t failed_count =
      std::ranges::count_if(sweep.runs, [](const auto& run) { return !run.error.empty(); });
  const std::size_t active_count = status.active_runs.size();
  std::string text =
      fmt::format("state: {}\nwall time: {:.1f} s\n", status.state, status.wall_seconds);
  text +=
      fmt::format("runs: {} of {} finished, {} in progress, {} queued, {} failed\n", finished_count,
                  sweep.runs.size(), active_count,
                  sweep.runs.size() - finished_count - active_count - failed_count, failed_count);
  text += fmt::format("workers: {}, {} of them idle\n", pool.get_worker_count(),
                      pool.list_idle_workers().size());
  text += fmt::format("rate: {}\n", rate_meter.format_rates());
  text += fmt::format("disk: {} free, about {} needed\n", format_bytes(status.available_disk_size),
                      format_bytes(status.required_disk_size));
  text += fmt::format("coordinator: {:.1f} s of CPU time, at most {} of memory\n",
                      cluster::read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID),
                      format_bytes(get_peak_rss_size()));
  return active_count == 0 ? text : text + '\n' + format_run_table(status.active_runs, sweep, pool);
}

}  // namespace spray::sweep
