#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "scenario/graph/graph.hpp"
#include "scenario/trace/rank_trace.hpp"

// What the readers of other simulators' traces have in common.
namespace spray::trace {

struct Trace {
  std::string name;  // For messages.
  // From TraceNode::id: the node's name in the trace, such as "l7", and a phrase for messages,
  // such as "l7 in line 12".
  std::function<std::string(std::uint64_t)> format_name;
  std::function<std::string(std::uint64_t)> format_phrase;
  std::vector<std::vector<Rank>>
      groups;  // Each is used, and only by its ranks, which are distinct.
  // The names of the process groups that messages use. The first is the default one.
  std::vector<std::string> context_names{""};
  std::vector<RankTrace> ranks;
  // Above 1, `ranks` has one rank, without messages, which stands for this many in every group.
  std::uint32_t replica_count = 1;
  bool has_host_ranks = false;  // A rank stands for a host, not for one of its GPUs.
  std::vector<std::string> warnings;
  std::uint64_t node_count = 0;
  std::uint64_t edge_count = 0;

  // Appends to `ranks`. Refuses a cycle, and a trace past the limits.
  void add_rank(RankTrace rank);
  // A topological order of the nodes of `rank`. Refuses a cycle.
  [[nodiscard]] std::vector<NodeIndex> sort_nodes(Rank rank) const;
  // Throws an InputError with the rank and the node.
  [[noreturn]] void throw_error(Rank rank, const TraceNode& node, std::string_view problem) const;
};

struct ConvertedTrace {
  graph::Graph graph;
  std::vector<std::string> warnings;
  std::string node_map;  // CSV: each node's rank, index in the graph, and name in the trace.
  bool has_host_ranks = false;
};

// Matches the messages and the collectives, and returns a validated graph. Throws InputError.
ConvertedTrace convert_trace(Trace trace, bool maps_nodes = false);

}  // namespace spray::trace
