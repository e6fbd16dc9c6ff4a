#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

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

  [[nodiscard]] bool is_ok() const { return status == "ok"; }
};

// What a user sees of a run.
struct RunRecord {
  bool is_finished = false;  // False: the run passed its time limit.
  std::vector<WriteRow> writes;
  std::string throughput_rows;  // Those of the watched NICs.
  metrics::Totals totals;
};

// Simulates `scenario` until it ends or the simulated time passes `time_limit`. Throws RunError if
// a self-check fails or the run is stuck.
RunRecord record_run(const Scenario& scenario, Picoseconds time_limit,
                     std::uint32_t thread_count = 1);

// Splits the first row off `rows` and returns its fields.
std::vector<std::string_view> pop_csv_row(std::string_view& rows);

}  // namespace spray::fuzz
