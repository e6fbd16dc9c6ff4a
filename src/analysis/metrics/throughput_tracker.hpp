#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "base/prefetch.hpp"

namespace spray::metrics {

// Sorts one leaf's placed bytes into the bins of throughput.csv.
class ThroughputTracker {
 public:
  explicit ThroughputTracker(const LeafContext& context);

  // Closes the NIC's open bin into `chunk` if it ends at or before `time`, and returns the end of
  // the bin that holds `time`. `placed_size` counts the step's placements before `time`.
  Picoseconds advance_time(std::uint32_t nic_index, Picoseconds time, std::uint64_t placed_size,
                           ResultChunk& chunk);

  void prefetch_bin(std::uint32_t nic_index) const { prefetch_line(&open_bins_[nic_index]); }

  // Appends the watched NIC's bins to `rows`. A bin that the next step shares stays open, so
  // that it has one row. `placed_size` restarts from 0 afterwards.
  void end_step(std::uint32_t nic_index, Picoseconds next_start_time, std::uint64_t placed_size,
                ResultChunk& chunk, LeafRows& rows);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(open_bins_, closed_bins_);
  }

 private:
  struct OpenBin {
    Picoseconds end_time{0};
    std::uint64_t start_size = 0;  // The step's placed bytes at the bin's start, modulo 2^64.
  };

  struct ClosedBin {
    Picoseconds start_time;
    std::uint64_t size;
  };

  void close_bin(std::uint32_t nic_index, std::uint64_t placed_size, ResultChunk& chunk);

  LeafContext context_;
  std::vector<bool> is_watched_;
  std::vector<OpenBin> open_bins_;
  std::vector<std::vector<ClosedBin>> closed_bins_;  // By NIC; empty unless it is watched.
};

}  // namespace spray::metrics
