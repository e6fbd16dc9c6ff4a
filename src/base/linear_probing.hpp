#pragma once

#include <cstddef>
#include <cstdint>

// The probe sequences of the open-addressing hash tables with 32-bit keys.
namespace spray {

// The load factor stays below 2/3.
constexpr std::size_t compute_slot_count(std::size_t key_count) {
  return key_count + key_count / 2 + 1;
}

constexpr std::size_t get_home_slot(std::uint32_t key, std::size_t slot_count) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return (((key * kGoldenRatio) >> 32) * slot_count) >> 32;
}

constexpr std::size_t get_next_slot(std::size_t slot, std::size_t slot_count) {
  return slot + 1 == slot_count ? 0 : slot + 1;
}

// The first slot in the probe sequence of `key` for which `is_end` holds.
template <typename Predicate>
std::size_t probe_slots(std::uint32_t key, std::size_t slot_count, Predicate is_end) {
  std::size_t slot = get_home_slot(key, slot_count);
  while (!is_end(slot)) {
    slot = get_next_slot(slot, slot_count);
  }
  return slot;
}

}  // namespace spray
