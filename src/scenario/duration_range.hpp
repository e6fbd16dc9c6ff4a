#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray {

// A time that a scenario gives as one value or as [low, high]: a uniform draw, bounds included.
struct DurationRange {
  Picoseconds min{0};
  Picoseconds max{0};

  [[nodiscard]] constexpr bool is_zero() const { return max == Picoseconds{0}; }

  // Maps 64 uniform `random_bits` to the range.
  [[nodiscard]] constexpr Picoseconds draw_duration(std::uint64_t random_bits) const {
    const auto value_count = static_cast<std::uint64_t>((max - min).count()) + 1;
    return min + Picoseconds{static_cast<std::int64_t>(
                     (static_cast<__uint128_t>(random_bits) * value_count) >> 64)};
  }

  bool operator==(const DurationRange&) const = default;
};

}  // namespace spray
