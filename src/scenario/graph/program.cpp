#include "scenario/graph/program.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "scenario/graph/repeat_finder.hpp"

namespace spray::graph {
namespace {

// The edges of a NodeList, by their earlier node.
class SuccessorTable {
 public:
  explicit SuccessorTable(const NodeList& nodes) : offsets_(nodes.get_node_count() + 2) {
    for (NodeIndex index = 0; index < nodes.get_node_count(); ++index) {
      for (const std::uint32_t distance : nodes.get_predecessor_distances(index)) {
        ++offsets_[index - distance + 2];
      }
    }
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    distances_.resize(offsets_.back());
    for (NodeIndex index = 0; index < nodes.get_node_count(); ++index) {
      for (const std::uint32_t distance : nodes.get_predecessor_distances(index)) {
        distances_[offsets_[index - distance + 1]++] = distance;
      }
    }
  }

  [[nodiscard]] std::span<const std::uint32_t> get_distances(NodeIndex index) const {
    return std::span(distances_).subspan(offsets_[index], offsets_[index + 1] - offsets_[index]);
  }

 private:
  std::vector<std::uint32_t> offsets_;
  std::vector<std::uint32_t> distances_;
};

std::uint64_t hash_distances(std::uint64_t hash, std::span<const std::uint32_t> distances) {
  for (const std::uint32_t distance : distances) {
    hash = hash_values(hash, distance);
  }
  return hash_values(hash, distances.size());
}

std::uint64_t hash_operation(std::uint64_t hash, const Operation& operation) {
  return hash_values(operation.collective.compute_hash(hash), operation.duration.count(),
                     operation.slot, operation.stream, operation.kind);
}

}  // namespace

NodeIndex NodeList::add_node(const Operation& operation, std::span<const NodeIndex> predecessors) {
  const NodeIndex index = get_node_count();
  for (const NodeIndex predecessor : predecessors) {
    SPRAY_CHECK(predecessor < index);
    distances_.push_back(index - predecessor);
  }
  const auto begin = distances_.begin() + offsets_.back();
  std::sort(begin, distances_.end());
  distances_.erase(std::unique(begin, distances_.end()), distances_.end());
  offsets_.push_back(static_cast<std::uint32_t>(distances_.size()));
  operations_.push_back(operation);
  return index;
}

Program::Program(const NodeList& nodes) : node_count_(nodes.get_node_count()) {
  const SuccessorTable successors(nodes);
  std::vector<std::uint64_t> hashes(node_count_);
  for (NodeIndex index = 0; index < node_count_; ++index) {
    hashes[index] = hash_distances(hash_distances(hash_operation(0, nodes.get_operation(index)),
                                                  nodes.get_predecessor_distances(index)),
                                   successors.get_distances(index));
    if (nodes.get_predecessor_distances(index).empty()) {
      roots_.push_back(index);
    }
  }
  const auto is_equal = [&](NodeIndex left, NodeIndex right) {
    return nodes.get_operation(left) == nodes.get_operation(right) &&
           std::ranges::equal(nodes.get_predecessor_distances(left),
                              nodes.get_predecessor_distances(right)) &&
           std::ranges::equal(successors.get_distances(left), successors.get_distances(right));
  };
  const auto append_distances = [&](std::span<const std::uint32_t> distances) {
    const auto begin = static_cast<std::uint32_t>(distances_.size());
    distances_.insert(distances_.end(), distances.begin(), distances.end());
    return begin;
  };
  std::set<std::uint16_t> streams{0};
  for (const Repeat& repeat : find_repeats(hashes, is_equal)) {
    const auto section = static_cast<std::uint32_t>(sections_.size());
    sections_.push_back({repeat.begin, repeat.length, repeat.count,
                         static_cast<std::uint32_t>(stored_nodes_.size())});
    for (NodeIndex index = repeat.begin; index < repeat.begin + repeat.length; ++index) {
      stored_nodes_.push_back(
          {.operation = nodes.get_operation(index),
           .section = section,
           .predecessors_begin = append_distances(nodes.get_predecessor_distances(index)),
           .successors_begin = append_distances(successors.get_distances(index)),
           .successors_end = static_cast<std::uint32_t>(distances_.size())});
      streams.insert(nodes.get_operation(index).stream);
    }
  }
  streams_.assign(streams.begin(), streams.end());
  stored_nodes_.shrink_to_fit();
  distances_.shrink_to_fit();
  index_slots();
}

void Program::index_slots() {
  for (std::uint32_t index = 0; index < stored_nodes_.size(); ++index) {
    if (stored_nodes_[index].operation.is_communication()) {
      slot_nodes_.push_back(index);
    }
  }
  const auto get_slot = [&](std::uint32_t index) { return stored_nodes_[index].operation.slot; };
  std::ranges::stable_sort(slot_nodes_, {}, get_slot);
  std::uint32_t sequence = 0;
  for (std::uint32_t begin = 0, end = 0; begin < slot_nodes_.size(); begin = end) {
    const std::uint32_t slot = get_slot(slot_nodes_[begin]);
    const std::uint32_t section = stored_nodes_[slot_nodes_[begin]].section;
    if (slot >= slot_offsets_.size()) {
      slot_offsets_.resize(slot + 1, begin);
      sequence = 0;
    }
    while (end < slot_nodes_.size() && get_slot(slot_nodes_[end]) == slot &&
           stored_nodes_[slot_nodes_[end]].section == section) {
      ++end;
    }
    for (std::uint32_t position = begin; position < end; ++position) {
      stored_nodes_[slot_nodes_[position]].first_sequence = sequence + position - begin;
      stored_nodes_[slot_nodes_[position]].sequence_stride = end - begin;
    }
    sequence += (end - begin) * sections_[section].repeat_count;
  }
  slot_offsets_.push_back(static_cast<std::uint32_t>(slot_nodes_.size()));
}

Node Program::get_node(NodeIndex index) const {
  const Section& section =
      *(std::ranges::upper_bound(sections_, index, {}, &Section::first_node) - 1);
  const std::uint32_t offset = index - section.first_node;
  const StoredNode& node = stored_nodes_[section.first_stored + offset % section.length];
  const std::uint32_t* distances = distances_.data();
  return {&node.operation,
          node.first_sequence + offset / section.length * node.sequence_stride,
          {distances + node.predecessors_begin, distances + node.successors_begin},
          {distances + node.successors_begin, distances + node.successors_end}};
}

std::span<const std::uint32_t> Program::get_slot_nodes(std::uint32_t slot) const {
  return std::span(slot_nodes_)
      .subspan(slot_offsets_[slot], slot_offsets_[slot + 1] - slot_offsets_[slot]);
}

std::uint32_t Program::count_slot_nodes(std::uint32_t slot) const {
  if (get_slot_nodes(slot).empty()) {
    return 0;
  }
  const StoredNode& last = stored_nodes_[get_slot_nodes(slot).back()];
  return last.first_sequence + 1 +
         (sections_[last.section].repeat_count - 1) * last.sequence_stride;
}

NodeIndex Program::find_node(std::uint32_t slot, std::uint32_t sequence) const {
  const auto get_sequence = [&](std::uint32_t index) {
    return stored_nodes_[index].first_sequence;
  };
  // The node itself or, for a later repetition, the last one of the slot in its section.
  const std::span<const std::uint32_t> indexes = get_slot_nodes(slot);
  const auto match = std::ranges::upper_bound(indexes, sequence, {}, get_sequence) - 1;
  const StoredNode& node = stored_nodes_[*match];
  const std::uint32_t excess = sequence - node.first_sequence;
  const std::uint32_t repetition = (excess + node.sequence_stride - 1) / node.sequence_stride;
  const std::uint32_t stored_index = *(match - (repetition * node.sequence_stride - excess));
  const Section& section = sections_[node.section];
  return section.first_node + repetition * section.length + stored_index - section.first_stored;
}

void Program::set_algorithm(CollectiveAlgorithm algorithm, std::uint32_t channel_count) {
  for (StoredNode& node : stored_nodes_) {
    if (node.operation.kind == NodeKind::kCollective) {
      node.operation.collective.algorithm = algorithm;
      node.operation.collective.channel_count = static_cast<std::uint16_t>(channel_count);
    }
  }
}

std::uint64_t Program::compute_hash() const {
  std::uint64_t hash = hash_distances(node_count_, distances_);
  for (const StoredNode& node : stored_nodes_) {
    hash = hash_values(hash_operation(hash, node.operation), node.successors_begin,
                       sections_[node.section].repeat_count);
  }
  return hash;
}

}  // namespace spray::graph
