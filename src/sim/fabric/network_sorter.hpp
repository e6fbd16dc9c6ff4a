#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "sim/fabric/buffer.hpp"
#include "sim/fabric/lane.hpp"

namespace spray::fabric {

// Orders short lanes with bitonic sorting networks in AVX-512 registers. Requires
// InstructionSet::kAvx512.
//
// A network sorts 32-bit words: the leading bits of a packet's key within the time range, above
// the packet's index. The result is checked against the whole keys, and an insertion sort repairs
// it where the leading bits tied, or where a packet was outside the range.
class NetworkSorter {
 public:
  static constexpr std::uint32_t kMaxPacketCount = 128;
  // Leaves room for the held packets that fresh ones can overtake.
  static constexpr std::uint32_t kMaxFreshCount = kMaxPacketCount - 16;

  // Each of `fresh_parts` is the end of a Lane whose earlier packets are in order.
  void sort_lanes(std::span<const std::span<Packet>> fresh_parts, TimeRange range,
                  const StripeTable& stripes);

 private:
  static constexpr std::uint32_t kGroupSize = 8;

  // By the number of groups of packets to sort, less one. Parts of one size are sorted one after
  // another, which makes the branches predictable.
  std::array<Buffer<std::span<Packet>>, kMaxPacketCount / kGroupSize> parts_by_size_;
};

}  // namespace spray::fabric
