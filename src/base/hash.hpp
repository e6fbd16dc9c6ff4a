#pragma once

#include <cstdint>

// Stateless random draws: each is a function of the seed and of what it is drawn for, so no result
// depends on the order of evaluation.
namespace spray {

// A bijective mixer (the SplitMix64 finalizer).
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Hashes integers or enumerators, in order.
template <typename... Values>
constexpr std::uint64_t hash_values(std::uint64_t seed, Values... values) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  ((seed = mix_bits((seed + kGoldenRatio) * kGoldenRatio + static_cast<std::uint64_t>(values))),
   ...);
  return seed;
}

// Maps `hash` uniformly to [0, `bound`), using its upper 32 bits.
constexpr std::uint32_t reduce_to_range(std::uint64_t hash, std::uint32_t bound) {
  return static_cast<std::uint32_t>(((hash >> 32) * bound) >> 32);
}

// Maps `hash` uniformly to [0, 1).
constexpr double convert_to_unit_interval(std::uint64_t hash) {
  return static_cast<double>(hash >> 11) * 0x1p-53;
}

}  // namespace spray
