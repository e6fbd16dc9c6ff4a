#include "sim/nic/corruption.hpp"

#include <array>

#include "transport/wire_format.hpp"

namespace spray::nic {

std::optional<CorruptPacket> corrupt_packet(const transport::PacketHeader& header,
                                            transport::Member member,
                                            std::span<const std::byte> payload,
                                            std::uint32_t flipped_bit, std::uint32_t mtu) {
  std::array<std::byte, kHeaderSize> header_bytes{};
  transport::encode_header(header, member.index, payload, header_bytes);
  std::vector<std::byte> payload_bytes(payload.begin(), payload.end());

  const std::uint32_t byte_index = flipped_bit / 8;
  const auto bit_mask = static_cast<std::byte>(1U << (flipped_bit % 8));
  const bool is_in_payload = byte_index >= kHeaderSize && byte_index - kHeaderSize < payload.size();
  if (byte_index < kHeaderSize) {
    header_bytes.at(byte_index) ^= bit_mask;
  } else if (is_in_payload) {
    payload_bytes[byte_index - kHeaderSize] ^= bit_mask;
  }

  const auto decoded = transport::decode_packet(header_bytes, payload_bytes, mtu);
  if (!decoded.has_value()) {
    return std::nullopt;
  }
  // The switches' marks are outside the checksums, and explain a trimmed packet's missing payload.
  if ((member.marks & transport::PacketMarks::kTrimmed) == 0) {
    member.marks |= decoded->member.marks;
  }
  member.index = decoded->member.index;
  return CorruptPacket{.header = decoded->header,
                       .member = member,
                       .payload = std::move(payload_bytes),
                       .has_corrupt_payload = is_in_payload};
}

}  // namespace spray::nic
