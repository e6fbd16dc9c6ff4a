#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "transport/packet.hpp"

// The erasure code of a parity block, which is the last packets of one write. Each parity packet,
// or row, is the XOR of a subset of their payloads. Row 0 has all of them. Eight rows form a
// shortened cyclic Hamming code: they repair any three of 127 consecutive packets, any eight
// consecutive ones, and most other sets of up to six.
namespace spray::transport {

inline constexpr std::uint32_t kMaxParityRowCount = 8;
// The accumulators of one MTU that a NIC has for each direction.
inline constexpr std::uint32_t kParityAccumulatorCount = 64;

// Bit r is set if row r is in the set.
using RowMask = std::uint8_t;

// The rows that hold the packet which `later_count` packets of its write follow.
inline RowMask get_parity_column(std::uint32_t later_count) {
  static constexpr auto kColumns = [] {
    std::array<RowMask, 127> columns{};
    unsigned state = 0x55;  // A shift register with the primitive polynomial x^7 + x^3 + 1.
    for (RowMask& column : columns) {
      column = static_cast<RowMask>(state << 1 | 1);
      state = state >> 1 | ((state ^ state >> 3) & 1) << 6;
    }
    return columns;
  }();
  return kColumns[later_count % kColumns.size()];
}

// Requires `input` to be no longer than `output`. A short payload counts as padded with zeros.
void add_payload(std::span<std::byte> output, std::span<const std::byte> input);

// Calls `visit` with the offset in the block and the size of each payload in member `member_index`
// of the parity stripe `header`.
template <typename Visitor>
void visit_parity_row(const PacketHeader& header, std::uint32_t member_index, std::uint32_t mtu,
                      Visitor visit) {
  const std::uint64_t size = header.data.write_size - get_write_offset(header, 0, mtu);
  const std::uint32_t row = header.data.stripe_id + member_index;
  std::uint32_t later_count = size == 0 ? 1 : static_cast<std::uint32_t>((size - 1) / mtu + 1);
  for (std::uint64_t offset = 0; later_count-- != 0; offset += mtu) {
    if ((get_parity_column(later_count) >> row & 1) != 0) {
      visit(offset, static_cast<std::uint32_t>(std::min<std::uint64_t>(mtu, size - offset)));
    }
  }
}

}  // namespace spray::transport
