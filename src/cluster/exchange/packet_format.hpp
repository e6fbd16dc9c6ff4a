#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "cluster/exchange/byte_stream.hpp"
#include "sim/engine/model.hpp"
#include "sim/fabric/buffer.hpp"

namespace spray::cluster {

// The wire format of the packets of one stripe in a batch.
//
// Regular packets are one control packet on its header's lowest plane, or full-size data packets on
// ascending planes that differ only in their ECN marks and in short delays. They take the first
// one's key, and for data a mask of planes, one of marks, one of long delays, and each delay from
// the previous packet. Irregular packets are a count and all fields of each.
class PacketFormat {
 public:
  static constexpr std::size_t kMaxOverheadSize = 16;
  static constexpr std::size_t kMaxPacketSize = 12;
  static constexpr std::size_t kBaseKeySize = 3;

  // `base_code` is get_base_code of the batch's first packet.
  PacketFormat(const engine::Model& model, std::uint64_t base_code)
      : label_format_(model.network.label_format),
        plane_count_(model.scenario.fabric.plane_count),
        spine_count_(model.scenario.fabric.spine_count),
        plane_mask_size_((plane_count_ + 7) / 8),
        base_key_(base_code << (64 - 8 * kBaseKeySize)),
        time_unit_(std::max<std::int64_t>(model.network.header_duration.count(), 1)),
        inverse_time_unit_((std::int64_t{1} << 32) / time_unit_) {}

  static std::uint64_t get_base_code(const fabric::Packet& packet) {
    return packet.key >> (64 - 8 * kBaseKeySize);
  }

  // Consumes the leading packets of [`packet`, `end`) that have the stripe `index`. Returns whether
  // they were regular.
  template <bool kData>
  [[gnu::always_inline]] bool write_packets(ByteWriter& writer,
                                            const transport::PacketHeader& header,
                                            std::uint32_t index, const fabric::Packet*& packet,
                                            const fabric::Packet* end) const {
    const fabric::Packet* const first = packet;
    const ByteWriter start = writer;
    if (packet != end && packet->stripe == index) [[likely]] {
      const std::uint64_t key_offset = packet->key - base_key_;
      std::uint64_t excess = (key_offset + (std::uint64_t{1} << 47)) >> 48;
      writer.write_field(key_offset, kKeySize);
      if constexpr (kData) {
        excess |= write_members(writer, make_fields<true>(header, index), packet, end);
      } else {
        excess |= get_fields(*packet++) ^ make_control_fields(header, index);
      }
      if (excess == 0 && (packet == end || packet->stripe != index)) [[likely]] {
        return true;
      }
    }
    packet = std::find_if(first, end,
                          [index](const fabric::Packet& other) { return other.stripe != index; });
    writer = start;
    writer.write_field(packet - first, kCountSize);
    for (const fabric::Packet& member : std::span(first, packet)) {
      writer.write_field(member.key, sizeof(member.key));
      writer.write_field(get_fields(member) >> kPlaneShift, 4);
    }
    return false;
  }

  // Continues the reader's record. Throws RunError for a plane or port outside the fabric.
  template <bool kData>
  [[gnu::always_inline]] void read_regular_packets(ByteReader& reader,
                                                   const transport::PacketHeader& header,
                                                   std::uint32_t index,
                                                   fabric::Buffer<fabric::Packet>& packets) const {
    SPRAY_CHECK(label_format_.get_spine(header.label) < spine_count_);
    fabric::OrderKey key = base_key_ + extend_sign(reader.read_word(kKeySize), kKeySize);
    fabric::Packet* packet = packets.reserve_tail(transport::kMaxStripeSize);
    if constexpr (kData) {
      const std::uint64_t fields = make_fields<true>(header, index);
      std::uint64_t planes = reader.read_field(plane_mask_size_);
      SPRAY_CHECK(planes != 0 && planes >> plane_count_ == 0 &&
                  std::popcount(planes) <= int{transport::kMaxStripeSize});
      // Bit 0 is the next packet's mark, and bit 8 is set if the delay after it is long.
      for (std::uint64_t masks = reader.read_word(2);; masks >>= 1) {
        const auto plane = static_cast<std::uint64_t>(std::countr_zero(planes));
        fabric::store_words({key, fields | plane << kPlaneShift | (masks & 1) << kFlagsShift},
                            *packet++);
        planes &= planes - 1;
        if (planes == 0) {
          break;
        }
        const std::uint64_t is_long = masks >> 8 & 1;
        const std::uint64_t code = reader.read_word(1 + 2 * is_long);
        const std::uint64_t short_delay = extend_sign(code, 1) * time_unit_;
        key += (short_delay ^ ((short_delay ^ extend_sign(code, 3)) & -is_long))
               << fabric::kSaltBitCount;
      }
    } else {
      SPRAY_CHECK(std::countr_zero(header.plane_mask) < static_cast<int>(plane_count_));
      fabric::store_words({key, make_control_fields(header, index)}, *packet++);
    }
    packets.set_end(packet);
  }

  // As read_regular_packets. Returns the number of packets with an attachment.
  [[gnu::always_inline]] std::size_t read_irregular_packets(
      ByteReader& reader, std::uint32_t index, fabric::Buffer<fabric::Packet>& packets) const {
    std::size_t attached_count = 0;
    for (std::uint64_t count = reader.read_field(kCountSize); count != 0; --count) {
      reader.begin_record();
      fabric::Packet& packet = packets.append_element();
      const fabric::OrderKey key = reader.read_word(sizeof(key));
      fabric::store_words({key, index | reader.read_word(4) << kPlaneShift}, packet);
      SPRAY_CHECK(packet.port < spine_count_ && packet.plane < plane_count_);
      attached_count += (packet.flags & fabric::PacketFlags::kHasAttachment) != 0 ? 1 : 0;
    }
    return attached_count;
  }

 private:
  static constexpr std::size_t kKeySize = 6;
  static constexpr std::size_t kCountSize = 4;
  static constexpr int kPlaneShift = fabric::get_field_shift(offsetof(fabric::Packet, plane));
  static constexpr int kFlagsShift = fabric::get_field_shift(offsetof(fabric::Packet, flags));
  static constexpr int kPortShift = fabric::get_field_shift(offsetof(fabric::Packet, port));
  static_assert(kPlaneShift == 32 && fabric::PacketFlags::kEcn == 1 && kMaxPlaneCount <= 32);

  // The two's complement of the signed number in the low `size` bytes of `word`.
  static std::uint64_t extend_sign(std::uint64_t word, std::size_t size) {
    return static_cast<std::int64_t>(word << (64 - 8 * size)) >> (64 - 8 * size);
  }

  static std::uint64_t get_fields(const fabric::Packet& packet) {
    return std::bit_cast<fabric::PacketWords>(packet).fields;
  }

  // PacketWords::fields of a regular packet on plane 0, without a mark.
  template <bool kData>
  [[nodiscard]] std::uint64_t make_fields(const transport::PacketHeader& header,
                                          std::uint32_t index) const {
    constexpr std::uint64_t kFlags =
        kData ? fabric::PacketFlags::kFullSize : fabric::PacketFlags::kControl;
    return index | kFlags << kFlagsShift |
           std::uint64_t{label_format_.get_spine(header.label)} << kPortShift;
  }

  [[nodiscard]] std::uint64_t make_control_fields(const transport::PacketHeader& header,
                                                  std::uint32_t index) const {
    return make_fields<false>(header, index) |
           static_cast<std::uint64_t>(std::countr_zero(header.plane_mask)) << kPlaneShift;
  }

  // Writes up to a stripe of the packets that have the `expected_fields`, whatever their planes and
  // marks, and advances `packet` past them. Returns nonzero if they cannot be restored from that.
  //
  // Members leave together and mostly queue behind whole packets, whose durations are multiples of
  // a header's. A short delay is one byte of those units, and a long one 3 bytes of picoseconds.
  [[gnu::always_inline]] std::uint64_t write_members(ByteWriter& writer,
                                                     std::uint64_t expected_fields,
                                                     const fabric::Packet*& packet,
                                                     const fabric::Packet* end) const {
    constexpr std::uint64_t kCommonFields =
        ~(std::uint64_t{0xff} << kPlaneShift | std::uint64_t{1} << kFlagsShift);
    constexpr std::uint64_t kDelayBits = std::uint64_t{0xffffff} << fabric::kSaltBitCount;
    constexpr std::uint64_t kDelayBias = std::uint64_t{0x800000} << fabric::kSaltBitCount;
    std::byte* const mask_position = writer.position;
    writer.position += plane_mask_size_ + 2;
    end = packet + std::min<std::ptrdiff_t>(end - packet, transport::kMaxStripeSize);
    std::uint64_t excess = (get_fields(*packet) & kCommonFields) ^ expected_fields;
    std::uint64_t planes = std::uint64_t{1} << packet->plane % 64;
    std::uint32_t masks = packet->flags & 1U;
    ++packet;
    for (std::uint32_t bit = 2;
         packet != end && (get_fields(*packet) & kCommonFields) == expected_fields;
         ++packet, bit *= 2) {
      const std::uint64_t difference = packet->key - packet[-1].key;
      const auto delay =
          std::int64_t{static_cast<std::int32_t>(difference >> fabric::kSaltBitCount)};
      const auto unit_count = std::int64_t{
          static_cast<std::int8_t>((delay * inverse_time_unit_ + (std::int64_t{1} << 31)) >> 32)};
      const std::uint64_t is_long = unit_count * time_unit_ != delay ? 1 : 0;
      writer.write_field(unit_count ^ ((unit_count ^ delay) & -is_long), 1 + 2 * is_long);
      excess |= ((difference + kDelayBias) & ~kDelayBits) | planes >> packet->plane % 64;
      planes |= std::uint64_t{1} << packet->plane % 64;
      masks |= bit * ((packet->flags & 1U) | static_cast<std::uint32_t>(is_long) << 7);
    }
    for (std::size_t index = 0; index < plane_mask_size_; ++index) {
      mask_position[index] = static_cast<std::byte>(planes >> 8 * index);
    }
    std::memcpy(mask_position + plane_mask_size_, &masks, 2);
    return excess | planes >> plane_count_;
  }

  RouteLabelFormat label_format_;
  std::uint32_t plane_count_;
  std::uint32_t spine_count_;
  std::size_t plane_mask_size_;
  fabric::OrderKey base_key_;
  std::int64_t time_unit_;
  std::int64_t inverse_time_unit_;  // Times 2^32.
};

}  // namespace spray::cluster
