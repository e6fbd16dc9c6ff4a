#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <span>
#include <type_traits>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

// Hints that start loading memory into the cache. They never fault and never change a result.
namespace spray {

inline constexpr std::size_t kCacheLineSize = 64;

// The values are the locality argument of __builtin_prefetch. L2 suits scattered state that is used
// microseconds later: on Intel's processors it can have more misses open than L1.
enum class CacheLevel : std::uint8_t { kL2 = 2, kL1 = 3 };

// GCC takes a function whose only effect is __builtin_prefetch for pure, and deletes calls to it.
template <CacheLevel kLevel = CacheLevel::kL1>
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, 0, static_cast<int>(kLevel));
  asm volatile("");
}

// For a sequential pass, which the hardware prefetcher abandons at each page boundary.
template <CacheLevel kLevel = CacheLevel::kL1>
[[gnu::always_inline]] inline void prefetch_ahead(const void* address,
                                                  std::size_t distance = 2048) {
  prefetch_line<kLevel>(
      reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(address) + distance));
}

[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size) {
  const auto begin = reinterpret_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = begin & -kCacheLineSize; line < begin + size; line += kCacheLineSize) {
    prefetch_line<CacheLevel::kL2>(reinterpret_cast<const void*>(line));
  }
}

// Touches every line of `object`, with no branch on its alignment.
template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(Object); offset += kCacheLineSize) {
    prefetch_line<CacheLevel::kL2>(bytes + offset);
  }
  if constexpr (alignof(Object) < kCacheLineSize) {
    prefetch_line<CacheLevel::kL2>(bytes + sizeof(Object) - 1);
  }
}

template <std::ranges::contiguous_range Range>
[[gnu::always_inline]] inline void prefetch_elements(const Range& elements) {
  prefetch_bytes(std::ranges::data(elements),
                 std::ranges::size(elements) * sizeof(std::ranges::range_value_t<Range>));
}

// Loads the address translations of `elements`. A TLB miss stalls even a prefetch, for 150 ns in a
// virtual machine, but the misses of a burst overlap.
template <std::ranges::contiguous_range Range>
inline void prefetch_pages(const Range& elements) {
  constexpr std::size_t kPageSize = 4096;
  const std::span<const std::byte> bytes = std::as_bytes(std::span(elements));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPageSize) {
    prefetch_line(&bytes[offset]);
  }
}

// Overwrites `destination`, which is aligned to 16 bytes and not read soon, without loading it
// first. Call finish_streaming before another thread reads it.
template <typename Object>
[[gnu::always_inline]] inline void stream_object(Object& destination, const Object& source) {
#if defined(__SSE2__)
  static_assert(std::is_trivially_copyable_v<Object> && sizeof(Object) % sizeof(__m128i) == 0);
  for (std::size_t index = 0; index < sizeof(Object) / sizeof(__m128i); ++index) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(&destination) + index,
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&source) + index));
  }
#else
  destination = source;
#endif
}

inline void finish_streaming() {
#if defined(__SSE2__)
  _mm_sfence();
#endif
}

// Loads a range of bytes, one line a call. After its end, it loads the last line again.
class LineCursor {
 public:
  LineCursor() : LineCursor(std::span(&kPlaceholder, 1)) {}
  explicit LineCursor(std::span<const std::byte> bytes)
      : address_(reinterpret_cast<std::uintptr_t>(bytes.data())), end_(address_ + bytes.size()) {}

  [[gnu::always_inline]] void load_next_line() {
    address_ += kCacheLineSize;
    prefetch_line<CacheLevel::kL2>(reinterpret_cast<const void*>(std::min(address_, end_)));
  }

 private:
  static constexpr std::byte kPlaceholder{};  // An unmapped address would cost a page walk.

  std::uintptr_t address_;
  std::uintptr_t end_;
};

// Address ranges that a loop with work of its own loads a few lines at a time. A processor drops
// most of a burst of prefetches beyond its two dozen outstanding misses.
class PrefetchQueue {
 public:
  // Ignored if the queue is full.
  template <std::ranges::contiguous_range Range>
  void add_elements(const Range& elements) {
    if (range_count_ < ranges_.size() && !std::ranges::empty(elements)) {
      const auto begin = reinterpret_cast<std::uintptr_t>(std::ranges::data(elements));
      prefetch_pages(elements);
      ranges_[range_count_++] = {
          begin, begin + std::ranges::size(elements) * sizeof(std::ranges::range_value_t<Range>)};
    }
  }

  void clear() {
    range_count_ = 0;
    current_ = {};
  }

  // Loads the next lines. The range that was added last comes first.
  template <CacheLevel kLevel = CacheLevel::kL1, std::size_t kLineCount = 8>
  [[gnu::always_inline]] void load_lines() {
    constexpr std::size_t kStepSize = kLineCount * kCacheLineSize;
    if (current_.begin >= current_.end) {
      if (range_count_ == 0) {
        return;
      }
      current_ = ranges_[--range_count_];
    }
    for (std::size_t offset = 0; offset < kStepSize; offset += kCacheLineSize) {
      prefetch_line<kLevel>(reinterpret_cast<const void*>(current_.begin + offset));
    }
    current_.begin += kStepSize;
  }

 private:
  struct AddressRange {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
  };

  AddressRange current_;
  std::size_t range_count_ = 0;
  std::array<AddressRange, 8> ranges_;
};

}  // namespace spray
