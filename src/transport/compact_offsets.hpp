#pragma once

#include "transport/packet.hpp"

// ArrivalOffsets in a source-routed ACK: their square roots, 4 bits each, in the last two entries
// of `retired_links`.
namespace spray::transport {

// Does nothing if `header` advertises more than two links.
void insert_compact_offsets(PacketHeader& header, const ArrivalOffsets& offsets);

// All 0 if `header` has no offsets.
[[nodiscard]] ArrivalOffsets extract_compact_offsets(const PacketHeader& header);

// The links that the ACK `header` advertises, without the offsets.
[[nodiscard]] inline std::array<LinkCode, 4> extract_retired_links(const PacketHeader& header) {
  std::array<LinkCode, 4> links = header.ack.advertisement.retired_links;
  if ((header.flags & HeaderFlags::kHasCompactOffsets) != 0) [[unlikely]] {
    links[2] = links[3] = kNoLink;
  }
  return links;
}

}  // namespace spray::transport
