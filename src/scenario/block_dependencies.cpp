#include "scenario/block_dependencies.hpp"

#include <algorithm>

namespace spray {

std::vector<std::vector<std::uint32_t>> list_successors(std::span<const TrafficBlock> blocks) {
  std::vector<std::vector<std::uint32_t>> successors(blocks.size());
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    for (const std::uint32_t predecessor : blocks[index].predecessors) {
      successors[predecessor].push_back(index);
    }
  }
  return successors;
}

std::vector<std::uint32_t> sort_blocks_topologically(std::span<const TrafficBlock> blocks) {
  const std::vector<std::vector<std::uint32_t>> successors = list_successors(blocks);
  std::vector<std::size_t> unsorted_predecessor_counts;
  std::vector<std::uint32_t> order;
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    unsorted_predecessor_counts.push_back(blocks[index].predecessors.size());
    if (blocks[index].predecessors.empty()) {
      order.push_back(index);
    }
  }
  for (std::size_t position = 0; position < order.size(); ++position) {
    for (const std::uint32_t successor : successors[order[position]]) {
      if (--unsorted_predecessor_counts[successor] == 0) {
        order.push_back(successor);
      }
    }
  }
  return order;
}

std::vector<std::uint32_t> find_dependency_cycle(std::span<const TrafficBlock> blocks) {
  std::vector<bool> is_sorted(blocks.size());
  for (const std::uint32_t index : sort_blocks_topologically(blocks)) {
    is_sorted[index] = true;
  }
  const auto first_unsorted = std::find(is_sorted.begin(), is_sorted.end(), false);
  if (first_unsorted == is_sorted.end()) {
    return {};
  }
  // Every unsorted block has an unsorted predecessor, so this walk ends in a cycle.
  std::vector<std::uint32_t> path;
  auto index = static_cast<std::uint32_t>(first_unsorted - is_sorted.begin());
  while (std::ranges::find(path, index) == path.end()) {
    path.push_back(index);
    index = *std::ranges::find_if(blocks[index].predecessors,
                                  [&](std::uint32_t other) { return !is_sorted[other]; });
  }
  path.erase(path.begin(), std::ranges::find(path, index));
  return path;
}

}  // namespace spray
