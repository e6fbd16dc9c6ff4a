#include "transport/wire_format.hpp"

#include <cstring>

#include "transport/bits.hpp"
#include "transport/checksum.hpp"
#include "transport/config.hpp"
#include "transport/parity/parity_code.hpp"
#include "transport/work.hpp"

namespace spray::transport {
namespace {

// The wire format is little-endian, and its first 56 bytes are the layout of PacketHeader.
static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(DataFields) == 32 && sizeof(AckFields) == 32);

constexpr std::size_t kKindOffset = offsetof(PacketHeader, kind);
constexpr std::size_t kPayloadChecksumOffset = sizeof(PacketHeader);
constexpr std::size_t kHeaderChecksumOffset = kPayloadChecksumOffset + 4;

// The kind byte holds the version in bits 6-7, the member index in bits 3-5 and the kind in 0-2.
constexpr std::uint32_t kVersion = 3;
constexpr int kVersionShift = 6;
constexpr int kMemberShift = 3;
constexpr std::uint32_t kFieldMask = 7;

bool has_checksum(std::span<const std::byte> header_bytes, std::size_t offset,
                  std::span<const std::byte> covered_bytes) {
  const std::uint32_t checksum = compute_checksum(covered_bytes.data(), covered_bytes.size());
  return std::memcmp(&header_bytes[offset], &checksum, sizeof(checksum)) == 0;
}

void store_checksum(std::span<std::byte> header_bytes, std::size_t offset,
                    std::span<const std::byte> covered_bytes) {
  const std::uint32_t checksum = compute_checksum(covered_bytes.data(), covered_bytes.size());
  std::memcpy(&header_bytes[offset], &checksum, sizeof(checksum));
}

bool has_valid_fields(const PacketHeader& header, std::uint32_t member_index, std::uint32_t mtu) {
  const std::uint32_t member_count = count_bits(header.plane_mask);
  if (member_index >= member_count || member_count > kMaxStripeSize) {
    return false;
  }
  switch (header.kind) {
    case PacketKind::kData:
      return header.data.write_size <= kMaxWriteSize &&
             (is_parity(header) ? header.data.stripe_id + member_count
                                : header.data.parity_row_count) <= kMaxParityRowCount &&
             get_write_offset(header, member_count - 1, mtu) <
                 std::max<std::uint64_t>(header.data.write_size, 1);
    case PacketKind::kAck:
      return header.ack.sender_count != 0 && header.ack.last_member < kMaxStripeSize &&
             (header.ack.status <= static_cast<std::uint8_t>(WriteStatus::kOutOfBounds) ||
              header.ack.status == static_cast<std::uint8_t>(WriteStatus::kHostCrashed));
    case PacketKind::kQuery:
      return header.query.member_count <= kMaxStripeSize;
    case PacketKind::kProbe:
    case PacketKind::kProbeReply:
    case PacketKind::kLossReport:
    case PacketKind::kLinkNotice:
    case PacketKind::kDemand:
      return true;
  }
  return false;
}

}  // namespace

void encode_header(const PacketHeader& header, std::uint32_t member_index,
                   std::span<const std::byte> payload, std::span<std::byte, kHeaderSize> output) {
  std::memcpy(output.data(), &header, sizeof(header));
  output[kKindOffset] |=
      static_cast<std::byte>((kVersion << kVersionShift) | (member_index << kMemberShift));
  store_checksum(output, kPayloadChecksumOffset, payload);
  store_checksum(output, kHeaderChecksumOffset, output.first(kHeaderChecksumOffset));
}

std::optional<DecodedPacket> decode_packet(std::span<const std::byte, kHeaderSize> header_bytes,
                                           std::span<const std::byte> payload, std::uint32_t mtu) {
  const auto kind_byte = std::to_integer<std::uint32_t>(header_bytes[kKindOffset]);
  if (!has_checksum(header_bytes, kHeaderChecksumOffset,
                    header_bytes.first(kHeaderChecksumOffset)) ||
      kind_byte >> kVersionShift != kVersion) {
    return std::nullopt;
  }
  PacketHeader header{};
  std::memcpy(&header, header_bytes.data(), sizeof(header));
  header.kind = static_cast<PacketKind>(kind_byte & kFieldMask);
  const std::uint32_t member_index = (kind_byte >> kMemberShift) & kFieldMask;
  if (!has_valid_fields(header, member_index, mtu)) {
    return std::nullopt;
  }
  const bool is_intact = payload.size() == get_payload_size(header, member_index, mtu) &&
                         has_checksum(header_bytes, kPayloadChecksumOffset, payload);
  const std::uint32_t plane =
      find_lowest_bit(get_member_planes(header.plane_mask, 1U << member_index));
  return DecodedPacket{header,
                       {.index = static_cast<std::uint8_t>(member_index),
                        .plane = static_cast<std::uint8_t>(plane),
                        .marks = is_intact ? std::uint8_t{0} : PacketMarks::kCorruptPayload}};
}

}  // namespace spray::transport
