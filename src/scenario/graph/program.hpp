#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.hpp"
#include "scenario/graph/collective.hpp"

namespace spray::graph {

using NodeIndex = std::uint32_t;

// A node ends, in this order: after its duration; when its write has completed, whether or not the
// receive has started; when the data has arrived; when the rank's part of the schedule is complete.
enum class NodeKind : std::uint8_t { kCompute, kSend, kReceive, kCollective };

// What a node does.
struct Operation {
  Picoseconds duration{0};  // Of a compute node. One of 0 without a stream only joins edges.
  // Of the other kinds. A send or a receive is a kMessage on a communicator of two ranks.
  Collective collective;
  std::uint32_t slot = 0;  // Of the other kinds: which of the rank's communicators it uses.
  // A rank runs the compute nodes of one stream one at a time, the lowest ready index first.
  // Stream 0 has no such limit.
  std::uint16_t stream = 0;
  NodeKind kind = NodeKind::kCompute;

  [[nodiscard]] bool is_communication() const { return kind != NodeKind::kCompute; }
  bool operator==(const Operation&) const = default;
};

// A view into a Program.
struct Node {
  const Operation* operation;
  // The number of earlier nodes with the same slot. The nodes with equal sequence numbers on the
  // members of a communicator are one message or collective.
  std::uint32_t sequence;
  // Node i starts when all nodes i - d have ended. Ascending, without duplicates or zeros.
  std::span<const std::uint32_t> predecessor_distances;
  std::span<const std::uint32_t> successor_distances;  // The nodes i + d wait for it.
};

// The nodes of a program before Program folds them, in a topological order.
class NodeList {
 public:
  // `predecessors` are earlier nodes, in any order.
  NodeIndex add_node(const Operation& operation, std::span<const NodeIndex> predecessors);

  [[nodiscard]] std::uint32_t get_node_count() const {
    return static_cast<std::uint32_t>(operations_.size());
  }
  [[nodiscard]] const Operation& get_operation(NodeIndex index) const { return operations_[index]; }
  [[nodiscard]] std::span<const std::uint32_t> get_predecessor_distances(NodeIndex index) const {
    return std::span(distances_).subspan(offsets_[index], offsets_[index + 1] - offsets_[index]);
  }

 private:
  std::vector<Operation> operations_;
  std::vector<std::uint32_t> offsets_{0};  // By node, into `distances_`.
  std::vector<std::uint32_t> distances_;
};

// One iteration of a rank: a dependency graph whose node indexes are a topological order. A run of
// nodes that repeats is stored once, and each repetition has its own indexes.
class Program {
 public:
  // `length` nodes from `first_node`, which occur `repeat_count` times in a row.
  struct Section {
    NodeIndex first_node;
    std::uint32_t length;
    std::uint32_t repeat_count;
    std::uint32_t first_stored;

    bool operator==(const Section&) const = default;
  };

  Program() = default;
  explicit Program(const NodeList& nodes);

  [[nodiscard]] std::uint32_t get_node_count() const { return node_count_; }
  // Logarithmic in the number of sections.
  [[nodiscard]] Node get_node(NodeIndex index) const;
  // The nodes without predecessors, ascending.
  [[nodiscard]] std::span<const NodeIndex> get_roots() const { return roots_; }
  [[nodiscard]] std::span<const Section> get_sections() const { return sections_; }
  // The streams that the nodes use, and stream 0, have consecutive indexes from 0.
  [[nodiscard]] std::uint32_t get_stream_count() const {
    return static_cast<std::uint32_t>(streams_.size());
  }
  [[nodiscard]] std::uint16_t find_stream_index(std::uint16_t stream) const {
    return static_cast<std::uint16_t>(std::ranges::lower_bound(streams_, stream) -
                                      streams_.begin());
  }
  // Above the slot of each node.
  [[nodiscard]] std::uint32_t get_slot_count() const {
    return static_cast<std::uint32_t>(slot_offsets_.size() - 1);
  }
  [[nodiscard]] std::uint32_t count_slot_nodes(std::uint32_t slot) const;
  // Requires `sequence` < count_slot_nodes(`slot`).
  [[nodiscard]] NodeIndex find_node(std::uint32_t slot, std::uint32_t sequence) const;

  // Of every collective.
  void set_algorithm(CollectiveAlgorithm algorithm, std::uint32_t channel_count);

  [[nodiscard]] std::uint64_t compute_memory_size() const {
    return sections_.size() * sizeof(Section) + stored_nodes_.size() * sizeof(StoredNode) +
           (distances_.size() + roots_.size() + slot_offsets_.size() + slot_nodes_.size()) *
               sizeof(std::uint32_t);
  }
  [[nodiscard]] std::uint64_t compute_hash() const;
  bool operator==(const Program&) const = default;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(node_count_, streams_, sections_, stored_nodes_, distances_, roots_, slot_offsets_,
            slot_nodes_);
  }

 private:
  struct StoredNode {
    Operation operation;
    std::uint32_t section = 0;
    std::uint32_t first_sequence = 0;   // In the section's first repetition.
    std::uint32_t sequence_stride = 0;  // The nodes of its slot in one repetition.
    // Into `distances_`.
    std::uint32_t predecessors_begin = 0;
    std::uint32_t successors_begin = 0;
    std::uint32_t successors_end = 0;

    bool operator==(const StoredNode&) const = default;
  };

  [[nodiscard]] std::span<const std::uint32_t> get_slot_nodes(std::uint32_t slot) const;
  void index_slots();

  std::uint32_t node_count_ = 0;
  std::vector<std::uint16_t> streams_{0};  // Ascending.
  std::vector<Section> sections_;
  std::vector<StoredNode> stored_nodes_;
  std::vector<std::uint32_t> distances_;
  std::vector<NodeIndex> roots_;
  std::vector<std::uint32_t> slot_offsets_;  // By slot, into `slot_nodes_`.
  std::vector<std::uint32_t> slot_nodes_;    // Ascending indexes of `stored_nodes_`.
};

}  // namespace spray::graph
