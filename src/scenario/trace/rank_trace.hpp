#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "scenario/graph/graph.hpp"

namespace spray::trace {

using graph::NodeIndex;
using graph::NodeKind;
using graph::Rank;

// Only a receive may have these.
inline constexpr Rank kAnyRank = UINT32_MAX;
inline constexpr std::uint64_t kAnyTag = UINT64_MAX;

// A node as a trace has it: a message has a peer and a tag, and is not yet matched.
struct TraceNode {
  graph::Operation operation;  // Without a slot.
  std::uint64_t id = 0;        // What the trace's reader needs to name the node.
  std::uint64_t tag = 0;
  std::uint32_t peer = 0;  // Of a message: a rank. Of a collective: an index of Trace::groups.
  std::uint32_t context =
      0;  // Of a message: an index of Trace::context_names. Its match has the same.
};

struct Edge {
  NodeIndex predecessor;
  NodeIndex successor;
};

// The edges of a graph, grouped by one of their ends.
class Adjacency {
 public:
  Adjacency() = default;
  Adjacency(std::size_t node_count, std::span<const Edge> edges, NodeIndex Edge::*key,
            NodeIndex Edge::*value);

  [[nodiscard]] std::span<const NodeIndex> get_neighbors(NodeIndex index) const {
    return std::span(neighbors_).subspan(offsets_[index], offsets_[index + 1] - offsets_[index]);
  }

 private:
  std::vector<std::uint32_t> offsets_;
  std::vector<NodeIndex> neighbors_;
};

// The nodes of one rank, in the order of the file.
struct RankTrace {
  std::vector<TraceNode> nodes;
  std::vector<Edge> edges;

  [[nodiscard]] Adjacency list_predecessors() const {
    return {nodes.size(), edges, &Edge::successor, &Edge::predecessor};
  }
  [[nodiscard]] Adjacency list_successors() const {
    return {nodes.size(), edges, &Edge::predecessor, &Edge::successor};
  }

  // The indexes in topological order, the lowest ready index first. It omits the nodes that
  // are in a cycle or wait for one.
  [[nodiscard]] std::vector<NodeIndex> sort_topologically() const;
  // The nodes of one cycle, each of which waits for the next. `order` is an incomplete result of
  // sort_topologically.
  [[nodiscard]] std::vector<NodeIndex> find_cycle(std::span<const NodeIndex> order) const;
  // Removes most edges that other paths imply, in linear time. `order` is a topological order.
  void reduce_edges(std::span<const NodeIndex> order);
};

// The index of each element of `order`, which is a permutation.
std::vector<NodeIndex> invert_order(std::span<const NodeIndex> order);

}  // namespace spray::trace
