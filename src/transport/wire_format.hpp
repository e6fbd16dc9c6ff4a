#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "transport/packet.hpp"

// The byte encoding of one packet: kHeaderSize header bytes, then the payload. docs/protocol.md
// specifies it.
namespace spray::transport {

// Encodes the header of member `member_index` of `header`, with the checksum of `payload`.
void encode_header(const PacketHeader& header, std::uint32_t member_index,
                   std::span<const std::byte> payload, std::span<std::byte, kHeaderSize> output);

struct DecodedPacket {
  PacketHeader header;
  Member member;  // `marks` is kCorruptPayload or 0.
};

// Returns nothing if the header's checksum, version or a field is invalid. A `payload` with the
// wrong size or checksum, such as that of a trimmed packet, sets kCorruptPayload.
std::optional<DecodedPacket> decode_packet(std::span<const std::byte, kHeaderSize> header_bytes,
                                           std::span<const std::byte> payload, std::uint32_t mtu);

}  // namespace spray::transport
