#pragma once

#include <memory>
#include <string>
#include <vector>

namespace spray {

class ArchiveReader;
class ArchiveWriter;

namespace graph {

class Graph;

// An immutable graph, or none, that the copies of a scenario share. It compares by value.
class SharedGraph {
 public:
  SharedGraph() = default;
  explicit SharedGraph(Graph graph, std::vector<std::string> warnings = {});

  explicit operator bool() const { return graph_ != nullptr; }
  const Graph& operator*() const { return *graph_; }
  const Graph* operator->() const { return graph_.get(); }
  // From reading its file. They are neither compared nor saved.
  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }
  bool operator==(const SharedGraph& other) const;

  void visit_state(ArchiveReader& archive);
  void visit_state(ArchiveWriter& archive);

 private:
  std::shared_ptr<Graph> graph_;
  std::vector<std::string> warnings_;
};

}  // namespace graph
}  // namespace spray
