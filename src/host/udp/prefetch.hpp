#pragma once

#include <cstddef>
#include <cstdint>

namespace spray::udp {

// A burst's payloads are consecutive in memory, but the processor's prefetcher stops at each page.
// This requests the bytes that lie a page after the `size` bytes at `address`. They
// may lie outside the write, since a prefetch never faults.
template <bool IsForWrite>
void prefetch_later_payload(std::uintptr_t address, std::size_t size) {
  constexpr std::size_t kPrefetchDistance = 4096;
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const void*>(address + kPrefetchDistance + offset),
                       IsForWrite ? 1 : 0);
  }
}

}  // namespace spray::udp
