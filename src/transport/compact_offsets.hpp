#pragma once

#include "transport/packet.hpp"

// ArrivalOffsets in a source-routed ACK: their square roots, 4 bits each, in the last two entries
// of `retired_links`.
namespace spray::transport {

// Does nothing if `header` advertises more than two links.
void insert_compact_offsets(PacketHeader& header, const ArrivalOffsets& offsets);

// All 0 if `header` has no offsets.
[[nodiscard]] ArrivalOffsets extract_compact_offsets(const PacketHeader& header);

// The advertisement of the ACK `header`, without the offsets.
[[nodiscard]] inline PathAdvertisement extract_advertisement(const PacketHeader& header) {
  PathAdvertisement advertisement = header.ack.advertisement;
  if ((header.flags & HeaderFlags::kHasCompactOffsets) != 0) [[unlikely]] {
    advertisement.retired_links[2] = advertisement.retired_links[3] = kNoLink;
  }
  return advertisement;
}

}  // namespace spray::transport
