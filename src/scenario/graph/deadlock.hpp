#pragma once

#include <cstddef>
#include <vector>

#include "scenario/graph/graph.hpp"

namespace spray::graph {

struct RankNode {
  Rank rank;
  NodeIndex index;

  bool operator==(const RankNode&) const = default;
};

// Returns nothing if every node of `graph` can end, with each collective as a barrier. Otherwise it
// returns up to `max_count` nodes, each of which waits for the next; if those close a cycle, the
// last is the first. Requires that the members of each communicator agree on its operations.
//
// It runs one rank of each class of ranks that cannot be told apart by their programs and peers.
std::vector<RankNode> find_deadlock(const Graph& graph, std::size_t max_count);

}  // namespace spray::graph
