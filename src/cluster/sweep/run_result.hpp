#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/anchored_path.hpp"
#include "base/units.hpp"

namespace spray::sweep {

struct StepResult {
  Picoseconds slowest_time{0};  // Until the last completion or error; 0 if the step has no write.
  Picoseconds fault_free_ideal_time{0};
  bool has_failed = false;
};

// The figures of a run that finished. Times are whole nanoseconds.
struct RunResult {
  static constexpr std::size_t kMaxListedStepCount = 48;

  // A step with a failed write has the time kNever, so it is the slowest.
  std::optional<Picoseconds> slowest_time;  // Nothing if no step had a write.
  Picoseconds ideal_time = kNever;          // Of the slowest step.
  Picoseconds p99_step_time = kNever;
  std::optional<double> slowdown;         // The largest of any step; nothing if a write failed.
  std::vector<Picoseconds> step_times;    // Of each step that had a write, in ascending order.
  double fault_free_ideal_seconds = 0.0;  // The sum over those steps.
  std::uint64_t failed_step_count = 0;    // Steps with a failed write.
  std::uint64_t failed_write_count = 0;
  std::uint64_t data_packet_count = 0;
  std::uint64_t retransmitted_packet_count = 0;
  std::uint64_t trimmed_packet_count = 0;
  std::uint64_t lost_packet_count = 0;
  std::uint64_t timeout_count = 0;
  std::vector<StepResult> steps;  // In order, for a run of up to kMaxListedStepCount.
  std::string digest;
  std::string version;  // Of the release that computed the run.
};

// Reads summary.json, of any release. Returns nothing unless it describes a finished run.
std::optional<RunResult> read_run_result(const AnchoredPath& run_directory);

}  // namespace spray::sweep
