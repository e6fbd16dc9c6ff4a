#pragma once

#include <string>
#include <string_view>

#include "scenario/graph/graph.hpp"

// spray's own text format for graphs. docs/graph-file.md describes it.
namespace spray::graph {

// Equal graphs have equal text. It omits the algorithm and the channels, which are scenario keys.
std::string format_graph(const Graph& graph);

// Returns a validated graph. `text` is from read_text_file. Throws InputError.
Graph parse_graph(std::string_view text, const std::string& file_name);

}  // namespace spray::graph
