#pragma once

#include "base/flat_array.hpp"

namespace spray::transport {

// Orders connections by virtual time. Connections of equal weight return in key order, so they
// stay in a FIFO queue at constant cost; only the others go through a heap.
class Scheduler {
 public:
  using Entry = IndexHeap<std::uint64_t>::Entry;

  [[nodiscard]] bool is_empty() const { return ordered_.is_empty() && unordered_.is_empty(); }

  [[nodiscard]] std::size_t get_size() const { return ordered_.get_size() + unordered_.get_size(); }

  // The connection with the lowest key. Requires !is_empty().
  [[nodiscard]] std::uint32_t get_first() const {
    return is_first_ordered() ? ordered_[0].index : unordered_.get_top().index;
  }

  // A connection that is likely to be first after `position` more turns, or kNoIndex.
  [[nodiscard]] std::uint32_t predict_connection(std::uint32_t position) const {
    return position < ordered_.get_size() ? ordered_[position].index : kNoIndex;
  }

  void prefetch_order() const {
    ordered_.prefetch_ends(8);
    unordered_.prefetch_top();
  }

  void push(std::uint64_t key, std::uint32_t connection_index) {
    if (ordered_.is_empty() || ordered_[ordered_.get_size() - 1].key <= key) {
      ordered_.append() = {key, connection_index};
    } else {
      unordered_.push(key, connection_index);
    }
  }

  void pop_first() {
    if (is_first_ordered()) {
      ordered_.pop_front();
    } else {
      unordered_.pop();
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return ordered_.get_memory_size() + unordered_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ordered_, unordered_);
  }

 private:
  [[nodiscard]] bool is_first_ordered() const {
    return unordered_.is_empty() ||
           (!ordered_.is_empty() && ordered_[0].key <= unordered_.get_top().key);
  }

  RingQueue<Entry> ordered_;
  IndexHeap<std::uint64_t> unordered_;
};

}  // namespace spray::transport
