#pragma once

#include "base/flat_array.hpp"

namespace spray::transport {

// Orders connections by virtual time. Connections of equal weight return in key order, so they
// stay in a FIFO queue at constant cost; only the others go through a heap.
class TurnQueue {
 public:
  using Entry = IndexHeap<std::uint64_t>::Entry;

  [[nodiscard]] bool is_empty() const { return ordered_.is_empty() && unordered_.is_empty(); }

  // The connection with the lowest key. Requires !is_empty().
  [[nodiscard]] const Entry& get_first() const {
    return is_first_ordered() ? ordered_[0] : unordered_.get_top();
  }

  // Calls `visit` with connections that are likely to have one of the next `turn_count` turns.
  template <typename Visitor>
  void visit_next_connections(std::uint32_t turn_count, Visitor visit) const {
    const std::uint32_t ordered_count = std::min(turn_count, ordered_.get_size());
    const std::uint64_t max_key =
        ordered_count == turn_count ? ordered_[turn_count - 1].key : UINT64_MAX;
    for (std::uint32_t position = 0; position < ordered_count; ++position) {
      visit(ordered_[position].index);
    }
    for (const Entry& entry : unordered_.get_first_entries(turn_count)) {
      if (entry.key <= max_key) {
        visit(entry.index);
      }
    }
  }

  void prefetch_order(std::uint32_t turn_count) const {
    ordered_.prefetch_slots(0, turn_count);
    ordered_.prefetch_slots(ordered_.get_size() - 1, turn_count);
    prefetch_elements(unordered_.get_first_entries(2 * turn_count));
  }

  void push(std::uint64_t key, RankedIndex connection) {
    if (ordered_.is_empty() || ordered_[ordered_.get_size() - 1].key <= key) {
      ordered_.append() = {key, connection.index, connection.rank};
    } else {
      unordered_.push(key, connection);
    }
  }

  Entry pop_first() {
    if (!is_first_ordered()) {
      unordered_.shrink_storage();
      return unordered_.pop();
    }
    const Entry entry = ordered_[0];
    ordered_.pop_front();
    return entry;
  }

  // Replaces each key by `get_key` of its entry.
  template <typename Function>
  void update_keys(Function get_key) {
    TurnQueue updated;
    while (!is_empty()) {
      const Entry entry = pop_first();
      updated.push(get_key(entry), {entry.index, entry.rank});
    }
    *this = std::move(updated);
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
