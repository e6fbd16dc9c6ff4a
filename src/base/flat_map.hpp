#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/flat_array.hpp"
#include "base/linear_probing.hpp"
#include "base/prefetch.hpp"

namespace spray {

// An open-addressing hash table from 32-bit keys to trivially copyable values. The values are a
// separate array in order of insertion, so a probe sequence is 8 bytes a slot, and keys that recur
// in that order have neighbouring values. Insertion invalidates pointers.
template <typename Value>
class FlatMap {
 public:
  [[nodiscard]] const Value* find(std::uint32_t key) const {
    const std::uint32_t index = find_value_index(key);
    return index != kNoIndex ? &values_[index] : nullptr;
  }

  [[nodiscard]] Value* find(std::uint32_t key) {
    return const_cast<Value*>(std::as_const(*this).find(key));  // NOLINT(*-const-cast)
  }

  // The index of a `value` in the table stays valid until its key is erased.
  [[nodiscard]] std::uint32_t get_value_index(const Value& value) const {
    return static_cast<std::uint32_t>(&value - &values_[0]);
  }
  [[nodiscard]] Value& get_value(std::uint32_t value_index) { return values_[value_index]; }

  // Iterates: the key in the first used slot from `slot_index` on, which is left behind that slot.
  [[nodiscard]] std::optional<std::uint32_t> find_next_key(std::uint32_t& slot_index) const {
    while (slot_index < slots_.size()) {
      if (const Slot& slot = slots_[slot_index++]; slot.is_used()) {
        return slot.key;
      }
    }
    return std::nullopt;
  }

  // Calls `visit` with each value, in order of insertion. Requires that no key was erased.
  template <typename Visitor>
  void visit_values(Visitor visit) {
    SPRAY_CHECK(values_.get_live_count() == values_.get_slot_count());
    for (std::uint32_t index = 0; index < values_.get_slot_count(); ++index) {
      visit(values_[index]);
    }
  }

  // Requires that `key` is absent.
  Value& insert(std::uint32_t key, const Value& value) {
    if (compute_slot_count(values_.get_live_count() + 1) > slots_.size()) {
      reserve(2 * values_.get_live_count() + 1);
    }
    const std::uint32_t index = values_.allocate();
    slots_[find_slot_index(key)] = {key, index};
    return values_[index] = value;
  }

  // Returns false if `key` is absent.
  bool erase(std::uint32_t key) {
    if (find(key) == nullptr) {
      return false;
    }
    std::size_t index = find_slot_index(key);
    values_.release(std::exchange(slots_[index], {}).value_index);
    // Reinsert the rest of the cluster, so that no probe sequence crosses an empty slot.
    for (index = get_next_slot(index, slots_.size()); slots_[index].is_used();
         index = get_next_slot(index, slots_.size())) {
      const Slot moved = std::exchange(slots_[index], {});
      slots_[find_slot_index(moved.key)] = moved;
    }
    return true;
  }

  [[gnu::noinline]] void reserve(std::size_t count) {
    if (count == 0 || compute_slot_count(count) <= slots_.size()) {
      return;
    }
    values_.reserve(count);
    const std::vector<Slot> old_slots =
        std::exchange(slots_, std::vector<Slot>(compute_slot_count(count)));
    for (const Slot& slot : old_slots) {
      if (slot.is_used()) {
        slots_[find_slot_index(slot.key)] = slot;
      }
    }
  }

  // The first three slots of the probe sequence of `key`.
  void prefetch_slots(std::uint32_t key) const {
    const Slot* slot = slots_.data() + get_home_slot(key, slots_.size());
    prefetch_line<CacheLevel::kL2>(slot);
    prefetch_ahead<CacheLevel::kL2>(slot, 2 * sizeof(Slot));
  }

  // Reads the slots. If `key` is absent, loads the value that an insertion would take.
  void prefetch_value(std::uint32_t key) const {
    values_.prefetch_value(std::min(find_value_index(key), values_.get_slot_count()));
  }

  [[nodiscard]] std::size_t get_size() const { return values_.get_live_count(); }
  [[nodiscard]] std::size_t get_memory_size() const {
    return slots_.size() * sizeof(Slot) + values_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(slots_, values_);
  }

 private:
  struct Slot {
    std::uint32_t key = 0;
    std::uint32_t value_index = kNoIndex;

    [[nodiscard]] bool is_used() const { return value_index != kNoIndex; }
  };

  // The slot that holds `key`, or the empty slot that would.
  [[nodiscard]] std::size_t find_slot_index(std::uint32_t key) const {
    return probe_slots(key, slots_.size(), [&](std::size_t index) {
      return slots_[index].key == key || !slots_[index].is_used();
    });
  }

  // kNoIndex if `key` is absent.
  [[nodiscard]] std::uint32_t find_value_index(std::uint32_t key) const {
    if (slots_.empty()) {
      return kNoIndex;
    }
    // A quarter of the keys of a full table are beyond their home slot, so that step has no branch.
    std::size_t index = get_home_slot(key, slots_.size());
    index += std::size_t{slots_[index].key != key} & std::size_t{slots_[index].is_used()} &
             std::size_t{index + 1 != slots_.size()};
    while (slots_[index].key != key && slots_[index].is_used()) {
      index = get_next_slot(index, slots_.size());
    }
    return slots_[index].value_index;
  }

  std::vector<Slot> slots_;
  Pool<Value> values_;
};

}  // namespace spray
