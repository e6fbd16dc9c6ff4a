#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Rows round their times down to this.
inline constexpr Picoseconds kRowResolution = std::chrono::nanoseconds{1};

// A row of writes.csv, parsed from its text. Times are whole nanoseconds; an empty one is kNever.
struct WriteRow {
  std::uint32_t step = 0;
  NicId source = 0;
  NicId destination = 0;
  std::uint64_t connection = 0;
  std::uint64_t message = 0;
  std::uint64_t size = 0;
  Picoseconds post_time = kNever;
  Picoseconds first_placement_time = kNever;
  Picoseconds placement_time = kNever;
  Picoseconds delivery_time = kNever;
  Picoseconds completion_time = kNever;
  Picoseconds max_gap = kNever;
  std::string status;
  std::uint32_t traffic_block = 0;

  [[nodiscard]] bool is_ok() const { return status == "ok"; }
};

// Throws a RunError with `problem` and the row, unless `condition` holds.
void require_row(bool condition, const WriteRow& row, std::string_view problem);

// What a user sees of a run.
struct RunRecord {
  std::vector<WriteRow> writes;
  std::vector<Picoseconds> step_start_times;
  std::string throughput_rows;  // Those of the watched NICs.
  metrics::Totals totals;
};

// Simulates `scenario` on the calling thread. Throws RunError if a self-check fails, or the run is
// stuck or passes a limit of run_limits.hpp.
RunRecord record_run(const Scenario& scenario);

// Splits the first row off `rows` and returns its fields.
std::vector<std::string_view> pop_csv_row(std::string_view& rows);

}  // namespace spray::fuzz
