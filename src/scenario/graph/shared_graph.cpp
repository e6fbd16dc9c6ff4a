#include "scenario/graph/shared_graph.hpp"

#include "base/archive.hpp"
#include "scenario/graph/graph.hpp"

namespace spray::graph {

SharedGraph::SharedGraph(Graph graph, std::vector<std::string> warnings)
    : graph_(std::make_shared<Graph>(std::move(graph))), warnings_(std::move(warnings)) {}

bool SharedGraph::operator==(const SharedGraph& other) const {
  return graph_ == other.graph_ || (graph_ && other.graph_ && *graph_ == *other.graph_);
}

void SharedGraph::visit_state(ArchiveReader& archive) {
  bool has_graph = false;
  archive(has_graph);
  graph_ = has_graph ? std::make_shared<Graph>() : nullptr;
  if (has_graph) {
    archive(*graph_);
  }
}

void SharedGraph::visit_state(ArchiveWriter& archive) {
  bool has_graph = graph_ != nullptr;
  archive(has_graph);
  if (has_graph) {
    archive(*graph_);
  }
}

}  // namespace spray::graph
