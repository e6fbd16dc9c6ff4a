#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "scenario/scenario.hpp"

// The graph that the `after` keys of the traffic blocks form.
namespace spray {

// For each block, the ascending indexes of the blocks that wait for it.
std::vector<std::vector<std::uint32_t>> list_successors(std::span<const TrafficBlock> blocks);

// The block indexes in topological order. Omits the blocks that are in a cycle or wait for one.
std::vector<std::uint32_t> sort_blocks_topologically(std::span<const TrafficBlock> blocks);

// The blocks of one cycle, each of which waits for the next; empty if there is no cycle.
std::vector<std::uint32_t> find_dependency_cycle(std::span<const TrafficBlock> blocks);

}  // namespace spray
