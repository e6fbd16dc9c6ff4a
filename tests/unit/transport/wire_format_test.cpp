#include "transport/wire_format.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <vector>

namespace spray::transport {
namespace {

constexpr std::uint32_t kMtu = 256;
constexpr PacketHeader kHeader = {.source = 1,
                                  .destination = 2,
                                  .plane_mask = 0b10110,
                                  .label = 9,
                                  .kind = PacketKind::kData,
                                  .flags = 3,
                                  .incarnation = 4,
                                  .sequence = 5,
                                  .data = {.remote_offset = 6,
                                           .write_size = 1000,
                                           .boot_count = 12,
                                           .weight_bits = 11,
                                           .packet_index = 1,
                                           .parity_row_count = 0,
                                           .key = 7,
                                           .immediate = 8,
                                           .unacknowledged_count = 1,
                                           .stripe_id = 10}};

std::vector<std::byte> encode_packet(const PacketHeader& header, std::uint32_t member_index,
                                     std::size_t payload_size) {
  std::vector<std::byte> bytes(kHeaderSize + payload_size, std::byte{0x5a});
  encode_header(header, member_index, std::span(bytes).subspan(kHeaderSize),
                std::span(bytes).first<kHeaderSize>());
  return bytes;
}

std::optional<DecodedPacket> decode_bytes(std::span<const std::byte> bytes) {
  return decode_packet(bytes.first<kHeaderSize>(), bytes.subspan(kHeaderSize), kMtu);
}

TEST(WireFormatTest, DecodesWhatItEncodes) {
  const DecodedPacket packet = decode_bytes(encode_packet(kHeader, 2, 1000 - 3 * kMtu)).value();
  EXPECT_EQ(packet.header.words, std::bit_cast<decltype(packet.header.words)>(kHeader.data));
  EXPECT_EQ(std::memcmp(&packet.header, &kHeader, offsetof(PacketHeader, words)), 0);
  EXPECT_EQ(packet.member.index, 2);
  EXPECT_EQ(packet.member.plane, 4);
  EXPECT_EQ(packet.member.marks, 0);
}

TEST(WireFormatTest, DetectsEveryFlippedBit) {
  const std::vector<std::byte> original = encode_packet(kHeader, 0, kMtu);
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    std::vector<std::byte> bytes = original;
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    if (bit / 8 < kHeaderSize) {
      EXPECT_FALSE(decode_bytes(bytes).has_value()) << bit;
    } else {
      EXPECT_EQ(decode_bytes(bytes).value().member.marks, PacketMarks::kCorruptPayload) << bit;
    }
  }
}

TEST(WireFormatTest, TrimmedHeaderVerifies) {
  const std::vector<std::byte> bytes = encode_packet(kHeader, 0, kMtu);
  EXPECT_EQ(decode_bytes(std::span(bytes).first(kHeaderSize)).value().member.marks,
            PacketMarks::kCorruptPayload);
}

TEST(WireFormatTest, RejectsMembersOutsideTheStripeOrTheWrite) {
  EXPECT_FALSE(decode_bytes(encode_packet(kHeader, 3, kMtu)).has_value());
  PacketHeader header = kHeader;
  header.data.packet_index = 2;
  EXPECT_FALSE(decode_bytes(encode_packet(header, 0, kMtu)).has_value());
}

TEST(WireFormatTest, RejectsRowsOutsideTheParityCode) {
  PacketHeader header = kHeader;
  header.data.parity_row_count = 9;
  EXPECT_FALSE(decode_bytes(encode_packet(header, 0, kMtu)).has_value());
  header.data.parity_row_count = DataFields::kIsParity;
  header.data.stripe_id = 5;
  EXPECT_TRUE(decode_bytes(encode_packet(header, 0, kMtu)).has_value());
  header.data.stripe_id = 6;
  EXPECT_FALSE(decode_bytes(encode_packet(header, 0, kMtu)).has_value());
}

}  // namespace
}  // namespace spray::transport
