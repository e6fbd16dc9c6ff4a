#pragma once

#include <cstdint>

#include "sim/fabric/buffer.hpp"
#include "sim/fabric/packet_word.hpp"
#include "sim/fabric/stripe_table.hpp"

namespace spray::fabric {

// The full-size data packets that the ports of a PortMatrix keep for their next run: rows of packet
// words for each group of `width` ports. A port's column is in order of arrival, and ends in
// padding. The other members are valid only if `words` is not empty.
struct HeldRows {
  [[nodiscard]] bool empty() const { return words.empty(); }
  void clear() { words.clear(); }
  // Appends the packets to `output`.
  void copy_packets(std::uint32_t plane, Buffer<Packet>& output) const;
  void mark_stripes(StripeTable& stripes) const;

  Buffer<std::int64_t> words;
  Buffer<std::uint8_t> row_counts;  // By group.
  Buffer<std::uint32_t> cursors;    // By port: LaneMatrix::cursors after its held packets.
  std::uint32_t width = 0;
  Picoseconds horizon{0};        // Gives the origin of `words`.
  Picoseconds first_arrival{0};  // No held packet has arrived earlier.
};

}  // namespace spray::fabric
