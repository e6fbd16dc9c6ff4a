#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/rank_record.hpp"

namespace spray::metrics {

// One iteration of a graph block, over a set of ranks.
struct IterationTotals {
  Picoseconds start = kNever;  // Of the first rank.
  Picoseconds end{0};          // Of the last of those that ended it.
  std::uint32_t last_rank = 0;
  std::uint32_t ended_rank_count = 0;
  // Sums over the ranks that ended it. Picoseconds would overflow.
  std::uint64_t duration_ns = 0;
  std::uint64_t compute_ns = 0;
  std::uint64_t overlap_ns = 0;

  void merge(const IterationTotals& other);
};

// One graph block in one step, over a set of ranks.
struct GraphTotals {
  std::vector<IterationTotals> iterations;  // Those that a rank started.
  std::uint64_t intra_host_size = 0;

  void add_rank(const RankRecord& record);
  void merge(const GraphTotals& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(iterations, intra_host_size);
  }
};

}  // namespace spray::metrics
