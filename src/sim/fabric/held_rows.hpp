#pragma once

#include <cstdint>

#include "sim/fabric/buffer.hpp"
#include "sim/fabric/packet_word.hpp"
#include "sim/fabric/stripe_table.hpp"

namespace spray::fabric {

// The packets that the ports of a PortMatrix keep for their next run. A group of `width` ports has
// rows of packet words: its control packets, then its data. Each port's column is in order of
// arrival, and ends in padding.
struct HeldRows {
  struct RowCounts {
    std::uint8_t control;
    std::uint8_t data;
  };

  [[nodiscard]] bool empty() const { return words.empty(); }
  void clear() {
    words.clear();
    row_counts.clear();
  }
  // Appends the packets to `output`.
  void copy_packets(std::uint32_t plane, Buffer<Packet>& output) const;
  void mark_stripes(StripeTable& stripes) const;

  Buffer<std::int64_t> words;
  Buffer<RowCounts> row_counts;  // By group.
  std::uint32_t width = 0;
  Picoseconds horizon{0};        // Gives the origin of `words`.
  Picoseconds first_arrival{0};  // The earliest of all.
};

}  // namespace spray::fabric
