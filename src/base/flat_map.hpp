#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"

namespace spray {

// An open-addressing hash table from 32-bit keys to trivially copyable values. Key and value share
// a slot, so a lookup costs one cache miss and can be prefetched, and the table is one array that
// a checkpoint copies. Insertion and erasure invalidate pointers.
template <typename Value>
class FlatMap {
 public:
  [[nodiscard]] const Value* find(std::uint32_t key) const {
    if (slots_.empty()) {
      return nullptr;
    }
    const Slot& slot = slots_[find_index(key)];
    return slot.is_used ? &slot.value : nullptr;
  }

  [[nodiscard]] Value* find(std::uint32_t key) {
    return const_cast<Value*>(std::as_const(*this).find(key));  // NOLINT(*-const-cast)
  }

  // As find, without a search if `slot_hint` is right. Corrects the hint, which may have any value.
  [[nodiscard]] Value* find(std::uint32_t key, std::uint32_t& slot_hint) {
    if (slot_hint >= slots_.size() || slots_[slot_hint].key != key || !slots_[slot_hint].is_used)
        [[unlikely]] {
      if (slots_.empty()) {
        return nullptr;
      }
      slot_hint = static_cast<std::uint32_t>(find_index(key));
      return slots_[slot_hint].is_used ? &slots_[slot_hint].value : nullptr;
    }
    return &slots_[slot_hint].value;
  }

  // Returns null unless `key` is in the slot `slot_hint`, which find has set.
  [[nodiscard]] Value* find_at(std::uint32_t key, std::uint32_t slot_hint) {
    Slot* const slot = slots_.data() + slot_hint;
    return slot < std::to_address(slots_.end()) && slot->key == key && slot->is_used ? &slot->value
                                                                                     : nullptr;
  }

  // Iterates: the key in the first used slot from `slot_index` on, which is left behind that slot.
  [[nodiscard]] std::optional<std::uint32_t> find_next_key(std::uint32_t& slot_index) const {
    while (slot_index < slots_.size()) {
      if (const Slot& slot = slots_[slot_index++]; slot.is_used) {
        return slot.key;
      }
    }
    return std::nullopt;
  }

  // Requires that `key` is absent.
  Value& insert(std::uint32_t key, const Value& value) {
    if (compute_slot_count(size_ + 1) > slots_.size()) {
      reserve(2 * size_ + 1);
    }
    ++size_;
    Slot& slot = slots_[find_index(key)];
    slot = {key, true, value};
    return slot.value;
  }

  // Returns false if `key` is absent.
  bool erase(std::uint32_t key) {
    if (find(key) == nullptr) {
      return false;
    }
    std::size_t index = find_index(key);
    slots_[index].is_used = false;
    --size_;
    // Reinsert the rest of the cluster, so that no probe sequence crosses an empty slot.
    for (index = get_next_index(index); slots_[index].is_used; index = get_next_index(index)) {
      const Slot moved = slots_[index];
      slots_[index].is_used = false;
      slots_[find_index(moved.key)] = moved;
    }
    return true;
  }

  void reserve(std::size_t count) {
    if (count == 0 || compute_slot_count(count) <= slots_.size()) {
      return;
    }
    const std::vector<Slot> old_slots =
        std::exchange(slots_, std::vector<Slot>(compute_slot_count(count)));
    for (const Slot& slot : old_slots) {
      if (slot.is_used) {
        slots_[find_index(slot.key)] = slot;
      }
    }
  }

  // Three lines, since a probe sequence often leaves the first.
  void prefetch(std::uint32_t key) const {
    const Slot* slot = slots_.data() + get_home_index(key);
    prefetch_line(slot);
    prefetch_ahead(slot, kCacheLineSize);
    prefetch_ahead(slot, 2 * kCacheLineSize);
  }

  void prefetch_slot(std::uint32_t slot_hint) const {
    if (slot_hint < slots_.size()) {
      prefetch_object(slots_[slot_hint]);
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const { return slots_.size() * sizeof(Slot); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(slots_, size_);
  }

 private:
  struct Slot {
    std::uint32_t key;
    bool is_used;
    Value value;
  };

  // The load factor stays below 2/3.
  static std::size_t compute_slot_count(std::size_t count) { return count + count / 2 + 1; }

  [[nodiscard]] std::size_t get_home_index(std::uint32_t key) const {
    constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    return (((key * kGoldenRatio) >> 32) * slots_.size()) >> 32;
  }

  [[nodiscard]] std::size_t get_next_index(std::size_t index) const {
    return index + 1 == slots_.size() ? 0 : index + 1;
  }

  // The slot that holds `key`, or the empty slot that would.
  [[nodiscard]] std::size_t find_index(std::uint32_t key) const {
    std::size_t index = get_home_index(key);
    while (slots_[index].is_used && slots_[index].key != key) {
      index = get_next_index(index);
    }
    return index;
  }

  std::vector<Slot> slots_;
  std::size_t size_ = 0;
};

}  // namespace spray
