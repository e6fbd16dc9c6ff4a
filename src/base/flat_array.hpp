#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"

namespace spray {

// A vector whose capacity is part of its saved state. Memory use is a result of a simulation, so
// it must not change across a save and restore.
template <typename Value>
class FlatArray : public std::vector<Value> {
 public:
  [[nodiscard]] std::size_t get_memory_size() const { return this->capacity() * sizeof(Value); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    std::uint64_t capacity = this->capacity();
    archive(capacity);
    if constexpr (Archive::kIsReader) {
      *this = {};
      this->reserve(capacity);
    }
    archive(static_cast<std::vector<Value>&>(*this));
  }
};

inline constexpr std::uint32_t kNoIndex = 0xffff'ffff;

// Objects addressed by index. The slot released last is reused first, and keeps its contents.
template <typename Value>
class Pool {
 public:
  [[nodiscard]] std::uint32_t allocate() {
    if (free_indices_.empty()) {
      if (values_.size() == values_.capacity()) [[unlikely]] {
        values_.reserve(values_.size() + values_.size() / 4 + 1);
      }
      values_.emplace_back();
      return static_cast<std::uint32_t>(values_.size() - 1);
    }
    const std::uint32_t index = free_indices_.back();
    free_indices_.pop_back();
    return index;
  }

  void release(std::uint32_t index) { free_indices_.push_back(index); }
  void reserve(std::size_t count) { values_.reserve(count); }

  Value& operator[](std::uint32_t index) { return values_[index]; }
  const Value& operator[](std::uint32_t index) const { return values_[index]; }

  // `index` may be get_slot_count().
  void prefetch_value(std::uint32_t index) const {
    prefetch_line<CacheLevel::kL2>(values_.data() + index);
  }

  // Slots ever allocated, released ones included.
  [[nodiscard]] std::uint32_t get_slot_count() const {
    return static_cast<std::uint32_t>(values_.size());
  }
  [[nodiscard]] std::size_t get_live_count() const { return values_.size() - free_indices_.size(); }
  [[nodiscard]] std::size_t get_memory_size() const {
    return values_.get_memory_size() + free_indices_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(values_, free_indices_);
  }

 private:
  FlatArray<Value> values_;
  FlatArray<std::uint32_t> free_indices_;
};

// A FIFO queue in a ring buffer that doubles when full.
template <typename Value>
class RingQueue {
 public:
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] std::uint32_t get_size() const { return size_; }

  // Position 0 is the front.
  Value& operator[](std::uint32_t position) { return values_[(head_ + position) & mask_]; }
  const Value& operator[](std::uint32_t position) const {
    return values_[(head_ + position) & mask_];
  }

  // The returned element has unspecified contents.
  Value& append() {
    if (size_ == values_.size()) [[unlikely]] {
      grow();
    }
    return (*this)[size_++];
  }

  // The `count` slots from `position` on, which may be beyond the back.
  void prefetch_slots(std::uint32_t position, std::uint32_t count) const {
    const std::uint32_t begin = (head_ + position) & mask_;
    const std::uint32_t total_count = std::min(count, mask_ + 1);
    const std::uint32_t unwrapped_count = std::min(total_count, mask_ + 1 - begin);
    prefetch_bytes(values_.data() + begin, unwrapped_count * sizeof(Value));
    if (unwrapped_count != total_count) {
      prefetch_bytes(values_.data(), (total_count - unwrapped_count) * sizeof(Value));
    }
  }

  // An emptied queue restarts at the first slot, which is likely to be cached.
  void pop_front(std::uint32_t count = 1) {
    size_ -= count;
    head_ = (head_ + count) & -static_cast<std::uint32_t>(size_ != 0);
  }

  [[nodiscard]] std::size_t get_memory_size() const { return values_.size() * sizeof(Value); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(values_, head_, size_, mask_);
  }

 private:
  [[gnu::noinline]] void grow() {
    std::vector<Value> values(std::max<std::size_t>(1, 2 * values_.size()));
    for (std::uint32_t position = 0; position < size_; ++position) {
      values[position] = (*this)[position];
    }
    values_ = std::move(values);
    head_ = 0;
    mask_ = static_cast<std::uint32_t>(values_.size() - 1);
  }

  std::vector<Value> values_;
  std::uint32_t head_ = 0;
  std::uint32_t size_ = 0;
  std::uint32_t mask_ = 0;
};

// An index, and its position among the entries of an IndexHeap that have equal keys.
struct RankedIndex {
  std::uint32_t index;
  std::uint32_t rank = index;
};

// A min-heap of indices, ordered by key and then by rank.
template <typename Key>
class IndexHeap {
 public:
  struct Entry {
    Key key;
    std::uint32_t index;
    std::uint32_t rank;
  };

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t get_size() const { return entries_.size(); }
  [[nodiscard]] const Entry& get_top() const { return entries_.front(); }

  // Up to `count` entries that are near the top, in no order.
  [[nodiscard]] std::span<const Entry> get_first_entries(std::size_t count) const {
    return {entries_.data(), std::min(count, entries_.size())};
  }

  void push(Key key, std::uint32_t index) { push(key, RankedIndex{index}); }
  void push(Key key, RankedIndex value) {
    entries_.push_back({key, value.index, value.rank});
    std::push_heap(entries_.begin(), entries_.end(), IsLater{});
  }

  Entry pop() {
    const Entry entry = entries_.front();
    const Entry last = entries_.back();
    entries_.pop_back();
    // As std::pop_heap, whose choice of the child is an unpredictable branch.
    std::size_t hole = 0;
    for (std::size_t child = 1; child + 1 < entries_.size(); child = 2 * hole + 1) {
      child += static_cast<std::size_t>(IsLater{}(entries_[child], entries_[child + 1]));
      entries_[std::exchange(hole, child)] = entries_[child];
    }
    if (2 * hole + 2 == entries_.size()) {
      entries_[std::exchange(hole, 2 * hole + 1)] = entries_.back();
    }
    if (!entries_.empty()) {
      entries_[hole] = last;
      std::push_heap(entries_.data(), &entries_[hole] + 1, IsLater{});
    }
    return entry;
  }

  // Frees the storage that a burst of entries has left unused.
  void shrink_storage() {
    constexpr std::size_t kMinCapacity = 64;
    if (entries_.capacity() > kMinCapacity && 16 * entries_.size() < entries_.capacity())
        [[unlikely]] {
      reallocate_entries();
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const { return entries_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(entries_);
  }

 private:
  struct IsLater {
    bool operator()(const Entry& left, const Entry& right) const {
      return static_cast<int>(left.key > right.key) + static_cast<int>(left.key >= right.key) +
                 static_cast<int>(left.rank > right.rank) >=
             2;  // No branch.
    }
  };

  [[gnu::noinline]] void reallocate_entries() {
    FlatArray<Entry> entries;
    entries.reserve(2 * entries_.size());
    entries.assign(entries_.begin(), entries_.end());
    entries_ = std::move(entries);
  }

  FlatArray<Entry> entries_;
};

}  // namespace spray
