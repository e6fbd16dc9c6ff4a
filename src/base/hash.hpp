#pragma once

#include <array>
#include <cstdint>

// Stateless random draws: each is a function of the seed and of what it is drawn for, so no result
// depends on the order of evaluation.
namespace spray {

inline constexpr std::array<std::uint64_t, 2> kMixFactors = {0xbf58476d1ce4e5b9,
                                                             0x94d049bb133111eb};

// A bijective mixer (the SplitMix64 finalizer).
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * kMixFactors[0];
  value = (value ^ (value >> 27)) * kMixFactors[1];
  return value ^ (value >> 31);
}

// hash_values(`seed`, value) is mix_bits(the result + value).
constexpr std::uint64_t get_hash_offset(std::uint64_t seed) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return (seed + kGoldenRatio) * kGoldenRatio;
}

// Hashes integers or enumerators, in order.
template <typename... Values>
constexpr std::uint64_t hash_values(std::uint64_t seed, Values... values) {
  ((seed = mix_bits(get_hash_offset(seed) + static_cast<std::uint64_t>(values))), ...);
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
