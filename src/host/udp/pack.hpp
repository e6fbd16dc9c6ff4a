#pragma once

#include <cstdint>

#include "transport/packet.hpp"

// A pack is a write of the transport, one packet long, that carries several small writes of the
// application with one key. Its immediate is their number. README.md specifies the format.
namespace spray::udp {

// Marks a pack in DataFields::remote_offset. The other bits only keep packs from overlapping.
inline constexpr std::uint64_t kPackOffsetBit = std::uint64_t{1} << 63;

// Precedes the bytes of each write in a pack. Entries are not aligned.
struct PackEntry {
  std::uint64_t remote_offset;
  std::uint16_t size;
  std::uint16_t has_immediate;
  std::uint32_t immediate;
};
static_assert(std::has_unique_object_representations_v<PackEntry>);

inline bool is_pack(const transport::PacketHeader& header) {
  return transport::is_data_class(header) && (header.data.remote_offset & kPackOffsetBit) != 0;
}

}  // namespace spray::udp
