#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/units.hpp"
#include "sim/workload/graph_layout.hpp"

namespace spray::metrics {

class StepBounds;

// Lower bounds on the times of one graph block, as offsets in the step. kNever for what cannot
// happen.
struct GraphBounds {
  std::vector<std::uint64_t> node_offsets;  // By rank, into `node_starts`.
  std::vector<Picoseconds> node_starts;     // Of a rank: by iteration, then by node.
  std::vector<Picoseconds> rank_starts;
  std::vector<Picoseconds> rank_ends;
};

// `ready_times`: when the predecessors of the block end, by rank; empty if it has none.
GraphBounds compute_graph_bounds(const StepBounds& bounds, std::uint32_t traffic_block,
                                 std::span<const Picoseconds> ready_times);

// The peak of one process that holds `bounds_count` GraphBounds of `layout`.
std::uint64_t estimate_graph_bounds_size(const workload::GraphLayout& layout, int bounds_count);

}  // namespace spray::metrics
