#pragma once

#include <cstdint>

#include "sim/fabric/packet.hpp"

// A packet in 64 bits, which compare in the order of arrival. From the top: a zero bit, 26 bits of
// picoseconds since an origin, the salt, and 21 bits that identify the packet within its lane.
//
// The range of times makes every word a positive normal double, since AVX2 has a 64-bit minimum and
// maximum only for those.
namespace spray::fabric::packet_word {

inline constexpr int kKeyShift = 21;
inline constexpr int kTimeShift = kKeyShift + kSaltBitCount;

// Times since the origin: 50 us before a run's horizon, and 16 us after it.
inline constexpr std::int64_t kMinTime = 1 << 16;
inline constexpr std::int64_t kHorizonTime = 3 << 24;
inline constexpr std::int64_t kEndTime = (1 << 26) - (1 << 16);

// Fills the rows after a lane's last packet.
inline constexpr std::int64_t kPadding = kEndTime << kTimeShift;

// At a switch port, the low bits are kEcn and kHasAttachment of PacketFlags, and the stripe's
// index.
inline constexpr int kMarkShift = kKeyShift - 1;
inline constexpr int kAttachmentShift = kMarkShift - 1;
inline constexpr std::int64_t kStripeMask = (1 << kAttachmentShift) - 1;

constexpr OrderKey get_origin(Picoseconds horizon) {
  return make_order_key(horizon - Picoseconds{kHorizonTime}, 0);
}

// `lane` is that of PortLanes.
constexpr Packet decode_packet(std::int64_t word, OrderKey origin, std::uint32_t plane,
                               std::uint32_t lane) {
  static_assert(PacketFlags::kEcn == 1);
  return {
      .key = origin + static_cast<OrderKey>(word >> kKeyShift),
      .stripe = static_cast<std::uint32_t>(word & kStripeMask),
      .plane = static_cast<std::uint8_t>(plane),
      .flags = static_cast<std::uint8_t>(
          (lane % 2 != 0 ? PacketFlags::kFullSize : PacketFlags::kControl) |
          (word >> kMarkShift & 1) | (word >> kAttachmentShift & 1) * PacketFlags::kHasAttachment),
      .port = static_cast<std::uint16_t>(lane / 2)};
}

}  // namespace spray::fabric::packet_word
