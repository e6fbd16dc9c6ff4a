#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "report/run_summary.hpp"

// Each traffic block's time beside its own ideal time.
namespace spray::report {

// Of the first step in which the block failed, or else the one in which it ended latest.
struct BlockTime {
  std::uint32_t step = 0;
  metrics::BlockIdeal ideal;
  // These two are kNever if a write failed, and metrics::kUnset if the block has none.
  Picoseconds end_time = metrics::kUnset;  // Offset in the step.
  Picoseconds duration = metrics::kUnset;  // From `ideal.start_time`.
  Picoseconds ideal_duration = kNever;
  std::optional<double> slowdown;  // Unset if a write of the block failed.
};

BlockTime compute_block_time(const RunResults& results, std::uint32_t block_index);

// The ascending indexes of the `limit` blocks that exceed their ideal time by the most.
std::vector<std::uint32_t> select_slowest_blocks(const RunSummary& summary, std::size_t limit);

// The block's name, or its pattern if it has none.
std::string describe_block(const TrafficBlock& block);

// For the terminal. Empty unless the scenario has several blocks.
std::string format_block_table(const RunSummary& summary);

}  // namespace spray::report
