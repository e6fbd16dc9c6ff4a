#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "scenario/graph/program.hpp"

namespace spray::metrics {

// The pairs of compute nodes that a stream runs in one order, whatever the network does. A stream
// selects its lowest ready node, so a node precedes a higher one if all its predecessors do.
class StreamOrder {
 public:
  // Finds no pair in a program with more than kMaxNodeCount nodes.
  explicit StreamOrder(const graph::Program& program);

  // The nodes that start after `node` has ended, besides its successors in the program.
  [[nodiscard]] std::span<const graph::NodeIndex> get_successors(graph::NodeIndex node) const {
    return successors_.empty() ? std::span<const graph::NodeIndex>() : successors_[node];
  }
  [[nodiscard]] std::uint32_t get_predecessor_count(graph::NodeIndex node) const {
    return predecessor_counts_.empty() ? 0 : predecessor_counts_[node];
  }

 private:
  // The search keeps a bit for each pair of nodes: 64 MiB at this size.
  static constexpr std::uint32_t kMaxNodeCount = 32'768;

  std::vector<std::vector<graph::NodeIndex>> successors_;
  std::vector<std::uint32_t> predecessor_counts_;
};

}  // namespace spray::metrics
