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
    // Integers are clamped without a branch, and floats have the order of their bits.
    const std::uint32_t float_bits =
        std::min(std::max(std::bit_cast<std::int32_t>(value), std::int32_t{kBitsOfOne}),
                 std::bit_cast<std::int32_t>(0x1p63F));
    return {static_cast<std::uint16_t>((float_bits - kBitsOfOne) >> kDroppedBitCount)};
  }

  [[nodiscard]] constexpr float decode() const {
    return std::bit_cast<float>((std::uint32_t{bits} << kDroppedBitCount) + kBitsOfOne);
  }
  // The integer part of decode().
  [[nodiscard]] constexpr std::uint64_t decode_integer() const {
    constexpr int kFractionBitCount = 10;
    const std::uint64_t mantissa = (std::uint64_t{bits} | 1U << kFractionBitCount)
                                   << (63 - kFractionBitCount);
    return mantissa >> (63 - (bits >> kFractionBitCount));
  }

  std::uint16_t bits;
};

}  // namespace spray::transport
