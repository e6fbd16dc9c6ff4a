#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/error.hpp"

// LEB128: seven bits in each byte, lowest first, and bit 7 set if another byte follows.
namespace spray {

inline constexpr std::size_t kMaxVarintSize = 10;

inline void append_varint(std::uint64_t value, std::vector<std::byte>& output) {
  for (; value >= 0x80; value >>= 7) {
    output.push_back(static_cast<std::byte>(value | 0x80));
  }
  output.push_back(static_cast<std::byte>(value));
}

// Advances `position`. Throws RunError if the number is too long, or continues beyond `end`.
template <typename Iterator>
std::uint64_t read_varint(Iterator& position, const Iterator& end) {
  std::uint64_t value = 0;
  for (unsigned shift = 0;; shift += 7) {
    SPRAY_CHECK(position != end && shift < 64);
    const auto byte = std::to_integer<std::uint64_t>(*position++);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) {
      return value;
    }
  }
}

}  // namespace spray
