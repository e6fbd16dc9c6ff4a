#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "analysis/metrics/result_chunk.hpp"
#include "sim/engine/model.hpp"
#include "sim/engine/round.hpp"

namespace spray::engine {

struct Progress {
  std::uint32_t step;
  Picoseconds time;
  std::int64_t open_write_count;
  fabric::PacketCounts packets;
};

// The callbacks run on the calling thread.
struct RunOptions {
  std::uint32_t thread_count = 1;
  std::function<void(metrics::ResultChunk)> handle_result;  // For each leaf, at each step's end.
  std::function<void(const Progress&)> handle_progress;     // After each round. Optional.
  const std::atomic<bool>* interrupt_flag = nullptr;        // Read before each round. Optional.
  Picoseconds min_end_time{0};                              // Of the last step.
};

enum class RunOutcome : std::uint8_t { kFinished, kInterrupted };

// Simulates every leaf of `model` in this process. Throws RunError if a self-check fails or the run
// is stuck.
RunOutcome run_simulation(const Model& model, const RunOptions& options);

// The error message for RoundKind::kStuck, from Partition::describe_open_writes.
inline constexpr std::size_t kMaxStuckWriteCount = 10;
std::string format_stuck_message(const RoundCommand& command,
                                 std::span<const std::string> open_writes);

}  // namespace spray::engine
