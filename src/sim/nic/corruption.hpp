#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "transport/packet.hpp"

namespace spray::nic {

// A packet as the receiver's decoder sees it after a bit error.
struct CorruptPacket {
  transport::PacketHeader header;
  transport::Member member;
  std::vector<std::byte> payload;
  bool has_corrupt_payload;  // The truth, whatever the decoder concluded.
};

// Encodes the packet, flips bit `flipped_bit` of its wire bytes and decodes it again. Returns
// nothing if the decoder rejects the header. `payload` is empty for a trimmed packet, which keeps
// only a flip in its header.
std::optional<CorruptPacket> corrupt_packet(const transport::PacketHeader& header,
                                            transport::Member member,
                                            std::span<const std::byte> payload,
                                            std::uint32_t flipped_bit, std::uint32_t mtu);

}  // namespace spray::nic
