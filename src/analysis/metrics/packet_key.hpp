#pragma once

#include <cstdint>

#include "transport/packet.hpp"

namespace spray::metrics {

// Identifies a data packet and its retransmissions.
struct PacketKey {
  NicId destination;
  NicId source;
  std::uint32_t incarnation;
  std::uint32_t sequence;

  auto operator<=>(const PacketKey&) const = default;
};

inline PacketKey make_packet_key(const transport::PacketHeader& header,
                                 std::uint32_t member_index) {
  return {header.destination, header.source, header.incarnation, header.sequence + member_index};
}

}  // namespace spray::metrics
