#include "scenario/trace/rank_trace.hpp"

#include <algorithm>
#include <functional>
#include <numeric>
#include <queue>

namespace spray::trace {

Adjacency::Adjacency(std::size_t node_count, std::span<const Edge> edges, NodeIndex Edge::*key,
                     NodeIndex Edge::*value)
    : offsets_(node_count + 2), neighbors_(edges.size()) {
  for (const Edge& edge : edges) {
    ++offsets_[edge.*key + 2];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  for (const Edge& edge : edges) {
    neighbors_[offsets_[edge.*key + 1]++] = edge.*value;
  }
}

std::vector<NodeIndex> invert_order(std::span<const NodeIndex> order) {
  std::vector<NodeIndex> positions(order.size());
  for (NodeIndex position = 0; position < order.size(); ++position) {
    positions[order[position]] = position;
  }
  return positions;
}

std::vector<NodeIndex> RankTrace::sort_topologically() const {
  const Adjacency successors = list_successors();
  std::vector<std::uint32_t> pending_counts(nodes.size());
  for (const Edge& edge : edges) {
    ++pending_counts[edge.successor];
  }
  std::priority_queue<NodeIndex, std::vector<NodeIndex>, std::greater<>> ready_nodes;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (pending_counts[index] == 0) {
      ready_nodes.push(index);
    }
  }
  std::vector<NodeIndex> order;
  while (!ready_nodes.empty()) {
    order.push_back(ready_nodes.top());
    ready_nodes.pop();
    for (const NodeIndex successor : successors.get_neighbors(order.back())) {
      if (--pending_counts[successor] == 0) {
        ready_nodes.push(successor);
      }
    }
  }
  return order;
}

std::vector<NodeIndex> RankTrace::find_cycle(std::span<const NodeIndex> order) const {
  const Adjacency predecessors = list_predecessors();
  std::vector<bool> is_blocked(nodes.size(), true);
  for (const NodeIndex index : order) {
    is_blocked[index] = false;
  }
  std::vector<bool> is_visited(nodes.size());
  std::vector<NodeIndex> path;
  auto index = static_cast<NodeIndex>(std::find(is_blocked.begin(), is_blocked.end(), true) -
                                      is_blocked.begin());
  while (!is_visited[index]) {
    is_visited[index] = true;
    path.push_back(index);
    index = *std::ranges::find_if(predecessors.get_neighbors(index),
                                  [&](NodeIndex other) { return is_blocked[other]; });
  }
  path.erase(path.begin(), std::ranges::find(path, index));
  return path;
}

// Exact within each segment of the order, where every node has a bit set of its ancestors. It keeps
// the edges between segments.
void RankTrace::reduce_edges(std::span<const NodeIndex> order) {
  constexpr std::size_t kSegmentSize = 1 << 15;  // The bit sets then take 64 MiB.
  constexpr std::size_t kWordSize = 64;
  const std::vector<NodeIndex> positions = invert_order(order);
  const Adjacency predecessors = list_predecessors();
  std::vector<std::vector<std::uint64_t>> ancestor_sets(std::min(order.size(), kSegmentSize));
  std::vector<NodeIndex> candidates;
  edges.clear();
  for (NodeIndex position = 0; position < order.size(); ++position) {
    const std::size_t begin = position - position % kSegmentSize;
    std::vector<std::uint64_t>& ancestors = ancestor_sets[position - begin];
    ancestors.assign((position - begin) / kWordSize + 1, 0);
    candidates.clear();
    for (const NodeIndex predecessor : predecessors.get_neighbors(order[position])) {
      candidates.push_back(positions[predecessor]);
    }
    std::ranges::sort(candidates, std::greater{});
    for (const NodeIndex candidate : candidates) {
      if (candidate >= begin) {
        std::uint64_t& word = ancestors[(candidate - begin) / kWordSize];
        const std::uint64_t bit = std::uint64_t{1} << candidate % kWordSize;
        if ((word & bit) != 0) {
          continue;
        }
        word |= bit;
        const std::vector<std::uint64_t>& inherited = ancestor_sets[candidate - begin];
        std::transform(inherited.begin(), inherited.end(), ancestors.begin(), ancestors.begin(),
                       std::bit_or{});
      }
      edges.push_back({order[candidate], order[position]});
    }
  }
}

}  // namespace spray::trace
