#pragma once

#include <cstddef>
#include <cstdint>
#include <ranges>

// Hints that start loading memory into the cache. They never fault and never change a result.
namespace spray {

inline constexpr std::size_t kCacheLineSize = 64;

// GCC takes a function whose only effect is __builtin_prefetch for pure, and deletes calls to it.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// For a sequential pass, which the hardware prefetcher abandons at each page boundary.
[[gnu::always_inline]] inline void prefetch_ahead(const void* address,
                                                  std::size_t distance = 2048) {
  prefetch_line(
      reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(address) + distance));
}

[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size) {
  const auto begin = reinterpret_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = begin & -kCacheLineSize; line < begin + size; line += kCacheLineSize) {
    prefetch_line(reinterpret_cast<const void*>(line));
  }
}

// Touches every line of `object`, with no branch on its alignment.
template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(Object); offset += kCacheLineSize) {
    prefetch_line(bytes + offset);
  }
  if constexpr (alignof(Object) < kCacheLineSize) {
    prefetch_line(bytes + sizeof(Object) - 1);
  }
}

template <std::ranges::contiguous_range Range>
[[gnu::always_inline]] inline void prefetch_elements(const Range& elements) {
  prefetch_bytes(std::ranges::data(elements),
                 std::ranges::size(elements) * sizeof(std::ranges::range_value_t<Range>));
}

}  // namespace spray
