#pragma once

#include <cstdint>
#include <initializer_list>

#include "base/hash.hpp"
#include "base/portable_math.hpp"
#include "base/units.hpp"

namespace spray::fuzz {

// A sequence of draws that is the same on every platform. Ranges are inclusive.
class RandomStream {
 public:
  explicit RandomStream(std::uint64_t seed) : seed_(seed) {}

  std::uint32_t draw_index(std::uint32_t count) { return reduce_to_range(draw_bits(), count); }

  std::uint32_t draw_integer(std::uint32_t low, std::uint32_t high) {
    return low + draw_index(high - low + 1);
  }

  bool draw_boolean(double probability) {
    return convert_to_unit_interval(draw_bits()) < probability;
  }

  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[draw_index(static_cast<std::uint32_t>(values.size()))];
  }

  // Requires 0 < `low` <= `high`.
  std::uint64_t draw_log_uniform(std::uint64_t low, std::uint64_t high) {
    const double log_ratio = compute_log(static_cast<double>(high + 1) / static_cast<double>(low));
    return static_cast<std::uint64_t>(
        static_cast<double>(low) * compute_exp(log_ratio * convert_to_unit_interval(draw_bits())));
  }

  // Log-uniform. Requires 0 < `low` <= `high`.
  Picoseconds draw_duration(Picoseconds low, Picoseconds high) {
    return Picoseconds{draw_log_uniform(low.count(), high.count())};
  }

 private:
  std::uint64_t draw_bits() { return hash_values(seed_, draw_count_++); }

  std::uint64_t seed_;
  std::uint64_t draw_count_ = 0;
};

}  // namespace spray::fuzz
