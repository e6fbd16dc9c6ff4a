#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "scenario/graph/graph.hpp"

namespace spray::graph {

// How a message names a node, such as "node 12".
using NodeFormatter = std::function<std::string(Rank, NodeIndex)>;

// Such as "send" or "all-reduce". Requires communication.
std::string_view get_operation_name(const Operation& operation);
// Such as "all-reduce of 1MiB".
std::string describe_operation(const Operation& operation);

// Returns the limit that a graph of this size exceeds, if any. Repetitions count.
std::optional<std::string> check_graph_size(std::uint64_t program_node_count,
                                            std::uint64_t node_count, std::uint64_t edge_count);

// Throws an InputError with the rank and the node if the members of a communicator disagree on an
// operation, if a transfer is too large for a write, or if ranks wait for each other. A collective
// counts as a barrier of its members. By default a node is named by its index.
void validate_graph(const Graph& graph, const NodeFormatter& format_node = {});

}  // namespace spray::graph
