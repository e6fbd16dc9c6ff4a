#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "cli/sweep_plan.hpp"
#include "report/run_results.hpp"

namespace spray::cli {

// The figures of a run that finished.
struct SweepResult {
  explicit SweepResult(const report::RunResults& results);

  Picoseconds slowest_time{0};  // Of the slowest step, as is `ideal_time`.
  Picoseconds ideal_time{0};
  Picoseconds p99_step_time;
  std::optional<double> slowdown;  // The largest of any step; nothing if a write failed.
  std::uint64_t failed_write_count;
  transport::Counters counters;
  std::uint64_t trimmed_packet_count;
  std::uint64_t lost_packet_count;
  std::uint64_t digest;
};

struct SweepRun {
  std::string name;  // Of its output directory.
  std::size_t point_index;
  std::uint64_t seed;
  std::optional<SweepResult> result{};
};

// The contents of sweep.csv: one row for each run.
std::string format_sweep_csv(const SweepPlan& plan, std::span<const SweepRun> runs);

// For a terminal: one row for each point, over its seeds. `runs` is ordered by point.
std::string format_sweep_table(const SweepPlan& plan, std::span<const SweepRun> runs);

}  // namespace spray::cli
