#include "analysis/metrics/stream_order.hpp"

#include <algorithm>
#include <bit>

namespace spray::metrics {
namespace {

using graph::NodeIndex;

// A set of the nodes below a limit.
class NodeSet {
 public:
  explicit NodeSet(NodeIndex limit) : words_((limit + 63) / 64) {}

  [[nodiscard]] bool has_node(NodeIndex node) const {
    return (words_[node / 64] >> node % 64 & 1) != 0;
  }
  // `ancestors` has a limit of at most `node`.
  void add_node(NodeIndex node, const NodeSet& ancestors) {
    words_[node / 64] |= std::uint64_t{1} << node % 64;
    for (std::size_t index = 0; index < ancestors.words_.size(); ++index) {
      words_[index] |= ancestors.words_[index];
    }
  }
  // The first node from `begin` on that is not in the set. It can be past the limit.
  [[nodiscard]] NodeIndex find_absent_node(NodeIndex begin) const {
    while (begin / 64 < words_.size()) {
      if (const std::uint64_t absent = ~words_[begin / 64] >> begin % 64; absent != 0) {
        return begin + std::countr_zero(absent);
      }
      begin += 64 - begin % 64;
    }
    return begin;
  }

 private:
  std::vector<std::uint64_t> words_;
};

}  // namespace

StreamOrder::StreamOrder(const graph::Program& program) {
  if (program.get_stream_count() == 1 || program.get_node_count() > kMaxNodeCount) {
    return;
  }
  successors_.resize(program.get_node_count());
  predecessor_counts_.resize(program.get_node_count());
  std::vector<graph::Node> nodes;
  std::vector<NodeSet> ancestors;  // By node: those that have ended when it starts.
  for (NodeIndex node = 0; node < program.get_node_count(); ++node) {
    const graph::Operation& operation = *nodes.emplace_back(program.get_node(node)).operation;
    NodeSet& ended = ancestors.emplace_back(node);
    for (const std::uint32_t distance : nodes[node].predecessor_distances) {
      if (!ended.has_node(node - distance)) {
        ended.add_node(node - distance, ancestors[node - distance]);
      }
    }
    if (operation.is_communication() || operation.stream == 0) {
      continue;
    }
    std::vector<NodeIndex> predecessors;
    for (NodeIndex other = ended.find_absent_node(0); other < node;
         other = ended.find_absent_node(other + 1)) {
      const graph::Operation& candidate = *nodes[other].operation;
      const bool is_join = candidate.stream == 0 && candidate.duration.count() == 0;
      if (!candidate.is_communication() && (is_join || candidate.stream == operation.stream) &&
          std::ranges::all_of(nodes[other].predecessor_distances, [&](std::uint32_t distance) {
            return ended.has_node(other - distance);
          })) {
        ended.add_node(other, ancestors[other]);
        std::erase_if(predecessors,
                      [&](NodeIndex earlier) { return ancestors[other].has_node(earlier); });
        predecessors.push_back(other);
      }
    }
    for (const NodeIndex predecessor : predecessors) {
      successors_[predecessor].push_back(node);
      ++predecessor_counts_[node];
    }
  }
}

}  // namespace spray::metrics
