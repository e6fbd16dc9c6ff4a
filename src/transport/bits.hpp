#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <numeric>

#include "transport/packet.hpp"

// Sequence-number and mask arithmetic.
namespace spray::transport {

// Signed distance from `origin` to `sequence`, valid across wraparound.
constexpr std::int32_t compute_distance(std::uint32_t origin, std::uint32_t sequence) {
  return static_cast<std::int32_t>(sequence - origin);
}

constexpr std::uint32_t count_bits(std::uint32_t mask) {
  return static_cast<std::uint32_t>(std::popcount(mask));
}

// Requires `mask` != 0.
constexpr std::uint32_t find_lowest_bit(std::uint32_t mask) {
  return static_cast<std::uint32_t>(std::countr_zero(mask));
}

// 1 << `index`, for `index` < 32. Without BMI2, a load is cheaper than a variable shift.
inline std::uint32_t get_bit(std::size_t index) {
  static constexpr auto kBits = [] {
    std::array<std::uint32_t, 32> bits{};
    for (std::size_t position = 0; position < bits.size(); ++position) {
      bits[position] = 1U << position;
    }
    return bits;
  }();
  return kBits[index];
}

// Members 0 to `count` - 1.
constexpr MemberMask make_member_mask(std::uint32_t count) {
  return static_cast<MemberMask>((1U << count) - 1);
}

// The planes of `members` in a stripe that spans `stripe_planes`.
constexpr PlaneMask get_member_planes(PlaneMask stripe_planes, std::uint32_t members) {
  if ((stripe_planes & (stripe_planes + 1)) == 0) {
    return members & stripe_planes;
  }
  if (members == make_member_mask(count_bits(stripe_planes))) {
    return stripe_planes;
  }
  PlaneMask planes = 0;
  for (; members != 0; members >>= 1, stripe_planes &= stripe_planes - 1) {
    planes |= (members & 1) * (stripe_planes & -stripe_planes);
  }
  return planes;
}

// Calls `visit(member_index, plane)` for each of `members`.
template <typename Visitor>
void visit_members(PlaneMask stripe_planes, MemberMask members, Visitor visit) {
  for (std::uint32_t index = 0; stripe_planes != 0; stripe_planes &= stripe_planes - 1, ++index) {
    if ((members >> index & 1) != 0) {
      visit(index, find_lowest_bit(stripe_planes));
    }
  }
}

constexpr std::uint32_t sum_offsets(const ArrivalOffsets& offsets) {
  return std::accumulate(offsets.begin(), offsets.end(), 0U);
}

// The first plane of `planes` at or after `start`, cyclically. Requires `planes` != 0.
constexpr std::uint32_t find_next_plane(PlaneMask planes, std::uint32_t start) {
  return (find_lowest_bit(std::rotr(planes, static_cast<int>(start % kMaxPlaneCount))) + start) %
         kMaxPlaneCount;
}

// The first integer from `value` up that is coprime to `modulus`, and at least 1.
constexpr std::uint32_t find_coprime(std::uint32_t value, std::uint32_t modulus) {
  while (value == 0 || std::gcd(value, modulus) != 1) {
    ++value;
  }
  return value;
}

// A stride near `count` over the square of the golden ratio that visits all `count` indices. Any
// run of its steps is spread evenly.
inline std::uint32_t find_golden_stride(std::uint32_t count) {
  return find_coprime(count * 382 / 1000, count);
}

// `preferred` if it is not empty, else `fallback`.
constexpr PlaneMask select_nonempty(PlaneMask preferred, PlaneMask fallback) {
  return preferred != 0 ? preferred : fallback;
}

}  // namespace spray::transport
