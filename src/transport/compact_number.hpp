#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace spray::transport {

// A header field for a value from 1 to 2^63: 6 exponent bits above 10 fraction bits. Integers up to
// 2,048 are exact.
struct CompactNumber {
  static constexpr int kDroppedBitCount = 13;
  static constexpr std::uint32_t kBitsOfOne = std::bit_cast<std::uint32_t>(1.0F);

  // Rounds `value` down, into the range.
  static constexpr CompactNumber encode(float value) {
    const auto float_bits = std::bit_cast<std::uint32_t>(std::clamp(value, 1.0F, 0x1p63F));
    return {static_cast<std::uint16_t>((float_bits - kBitsOfOne) >> kDroppedBitCount)};
  }

  [[nodiscard]] constexpr float decode() const {
    return std::bit_cast<float>((std::uint32_t{bits} << kDroppedBitCount) + kBitsOfOne);
  }
  [[nodiscard]] constexpr std::uint64_t decode_integer() const {
    return static_cast<std::uint64_t>(decode());
  }

  std::uint16_t bits;
};

}  // namespace spray::transport
