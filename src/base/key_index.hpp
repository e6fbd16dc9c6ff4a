#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/flat_array.hpp"
#include "base/linear_probing.hpp"

namespace spray {

// A hash index over an array that only grows, by the distinct 32-bit Element::get_key(). It stores
// no keys, so it takes 6 bytes an element where a FlatMap of indices takes 16, and each probe reads
// an element. Every call takes the current array.
template <typename Element>
class KeyIndex {
 public:
  // The index of the element with `key`, or null.
  [[nodiscard]] const std::uint32_t* find(std::span<const Element> elements,
                                          std::uint32_t key) const {
    if (slots_.empty()) {
      return nullptr;
    }
    const std::uint32_t& index = slots_[probe_slots(key, slots_.size(), [&](std::size_t slot) {
      return slots_[slot] == kNoIndex || elements[slots_[slot]].get_key() == key;
    })];
    return index == kNoIndex ? nullptr : &index;
  }

  // Call after giving element `index` its key. Elements with the key kNoIndex have no slot.
  void insert_index(std::span<const Element> elements, std::uint32_t index) {
    if (compute_slot_count(elements.size()) > slots_.size()) {
      reserve(elements, 2 * elements.size() - 1);
    } else {
      insert_element(elements, index);
    }
  }

  [[gnu::noinline]] void reserve(std::span<const Element> elements, std::size_t count) {
    if (count != 0 && compute_slot_count(count) > slots_.size()) {
      slots_.assign(compute_slot_count(count), kNoIndex);
      for (std::uint32_t index = 0; index < elements.size(); ++index) {
        if (elements[index].get_key() != kNoIndex) {
          insert_element(elements, index);
        }
      }
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return slots_.size() * sizeof(std::uint32_t);
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(slots_);
  }

 private:
  void insert_element(std::span<const Element> elements, std::uint32_t index) {
    slots_[probe_slots(elements[index].get_key(), slots_.size(),
                       [&](std::size_t slot) { return slots_[slot] == kNoIndex; })] = index;
  }

  std::vector<std::uint32_t> slots_;  // Indices of elements, or kNoIndex.
};

}  // namespace spray
