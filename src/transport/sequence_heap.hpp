#pragma once

#include <utility>

#include "base/flat_array.hpp"
#include "transport/bits.hpp"

namespace spray::transport {

struct HeapLinks {
  std::uint32_t child = kNoIndex;
  std::uint32_t sibling = kNoIndex;
};

// Orders one connection's records in a shared pool by sequence number. It is a pairing heap: a push
// takes constant time, and a pop amortized logarithmic time. A record has the members `sequence`
// and `links`, and all sequences must be within 2^31 of each other.
class SequenceHeap {
 public:
  [[nodiscard]] bool is_empty() const { return root_ == kNoIndex; }
  // The record with the lowest sequence. This and pop_first require !is_empty().
  [[nodiscard]] std::uint32_t get_first_index() const { return root_; }

  template <typename Records>
  void push_record(Records& records, std::uint32_t index) {
    records[index].links = {};
    root_ = merge_trees(records, root_, index);
  }

  // Returns the index of the removed record.
  template <typename Records>
  std::uint32_t pop_first(Records& records) {
    const auto take_sibling = [&](std::uint32_t index) {
      return index == kNoIndex ? kNoIndex : std::exchange(records[index].links.sibling, kNoIndex);
    };
    // Merges the children in pairs from the left, and then the pairs from the right.
    std::uint32_t last_pair = kNoIndex;
    for (std::uint32_t next = records[root_].links.child; next != kNoIndex;) {
      const std::uint32_t first = next;
      const std::uint32_t second = take_sibling(first);
      next = take_sibling(second);
      const std::uint32_t pair = merge_trees(records, first, second);
      records[pair].links.sibling = std::exchange(last_pair, pair);
    }
    const std::uint32_t removed_index = std::exchange(root_, kNoIndex);
    while (last_pair != kNoIndex) {
      const std::uint32_t pair = last_pair;
      last_pair = take_sibling(pair);
      root_ = merge_trees(records, root_, pair);
    }
    return removed_index;
  }

 private:
  // Either root can be kNoIndex. Neither has a sibling.
  template <typename Records>
  static std::uint32_t merge_trees(Records& records, std::uint32_t first, std::uint32_t second) {
    if (first == kNoIndex || second == kNoIndex) {
      return first == kNoIndex ? second : first;
    }
    if (compute_distance(records[first].sequence, records[second].sequence) < 0) {
      std::swap(first, second);
    }
    records[second].links.sibling = std::exchange(records[first].links.child, second);
    return first;
  }

  std::uint32_t root_ = kNoIndex;
};

}  // namespace spray::transport
