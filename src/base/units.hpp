#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdint>

namespace spray {

// A duration, or an instant counted from the start of the run. The range is 106 days.
using Picoseconds = std::chrono::duration<std::int64_t, std::pico>;

// An instant later than every event. Adding to it overflows.
inline constexpr Picoseconds kNever = Picoseconds::max();

using NicId = std::uint32_t;

// Bit p is set if plane p is in the set.
using PlaneMask = std::uint32_t;
inline constexpr std::uint32_t kMaxPlaneCount = 32;

// std::max for operands whose order the processor cannot predict. GCC compiles std::max to a branch
// wherever that lets it skip a store or an addition.
[[gnu::always_inline]] inline Picoseconds select_max_time(Picoseconds first, Picoseconds second) {
  std::int64_t count = std::max(first.count(), second.count());
  asm("" : "+r"(count));
  return Picoseconds{count};
}

[[gnu::always_inline]] inline Picoseconds select_min_time(Picoseconds first, Picoseconds second) {
  std::int64_t count = std::min(first.count(), second.count());
  asm("" : "+r"(count));
  return Picoseconds{count};
}

template <typename... Times>
[[gnu::always_inline]] inline Picoseconds select_min_time(Picoseconds first, Picoseconds second,
                                                          Times... others) {
  return select_min_time(select_min_time(first, second), others...);
}

// Calls `visit` with each of `planes`, in ascending order. Unrolled for the usual 8 planes.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_planes(PlaneMask planes, Visitor visit) {
  if (planes == 0xff) {
#pragma GCC unroll 8
    for (std::uint32_t plane = 0; plane < 8; ++plane) {
      visit(plane);
    }
    return;
  }
  for (; planes != 0; planes &= planes - 1) {
    visit(static_cast<std::uint32_t>(std::countr_zero(planes)));
  }
}

// Wire bytes of a data packet beyond its payload; also the size of a trimmed or control packet.
inline constexpr std::uint32_t kHeaderSize = 64;

// A link rate, held as time per byte so that a serialization delay needs no division.
class LinkRate {
 public:
  // Requires `bits_per_second` >= 1 Mbit/s.
  constexpr explicit LinkRate(std::uint64_t bits_per_second)
      : bits_per_second_(bits_per_second),
        scaled_byte_time_((kBitPicosecondsPerByte << kFractionBits) / bits_per_second) {}

  [[nodiscard]] constexpr std::uint64_t get_bits_per_second() const { return bits_per_second_; }

  [[nodiscard]] constexpr double get_bytes_per_picosecond() const {
    return static_cast<double>(bits_per_second_) / static_cast<double>(kBitPicosecondsPerByte);
  }

  // Rounds up to one picosecond. Requires `size` <= 1 MiB.
  [[nodiscard]] constexpr Picoseconds compute_serialization_delay(std::uint32_t size) const {
    constexpr std::uint64_t kRoundUp = (std::uint64_t{1} << kFractionBits) - 1;
    return Picoseconds{
        static_cast<std::int64_t>((size * scaled_byte_time_ + kRoundUp) >> kFractionBits)};
  }

  constexpr bool operator==(const LinkRate&) const = default;

 private:
  static constexpr std::uint64_t kBitPicosecondsPerByte = 8'000'000'000'000;
  static constexpr int kFractionBits = 20;

  std::uint64_t bits_per_second_;
  std::uint64_t scaled_byte_time_;
};

static_assert(LinkRate{400'000'000'000}.compute_serialization_delay(4096) == Picoseconds{81'920});

}  // namespace spray
