#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/units.hpp"

namespace spray::transport {

// A stripe is up to this many packets to one peer that share a header, each on its own plane.
inline constexpr std::uint32_t kMaxStripeSize = 8;

// Bit m is set if member m of a stripe is in the set.
using MemberMask = std::uint8_t;

using MemoryKey = std::uint32_t;

enum class PacketKind : std::uint8_t { kData, kProbe, kAck, kProbeReply, kReject, kNotice };

struct DataFields {
  std::uint64_t remote_offset;  // Of the write's first byte, in the region of `key`.
  std::uint64_t write_size;
  std::uint32_t packet_index;  // Of member 0, in the write.
  MemoryKey key;
  std::uint32_t immediate;
  std::uint16_t unacknowledged_count;  // `sequence` minus the sender's cumulative sequence.
  std::uint16_t stripe_id;
};

// The header that the members of a stripe share. Member m travels on the plane of the m-th lowest
// bit of `plane_mask`. Drivers read the fields up to `kind`; the rest belongs to the protocol.
struct PacketHeader {
  NicId source;
  NicId destination;
  PlaneMask plane_mask;
  std::uint16_t label;  // The spine index of a source route, or the entropy value.
  PacketKind kind;
  std::uint8_t flags;
  std::uint32_t incarnation;
  std::uint32_t sequence;
  union {
    DataFields data;
    std::array<std::uint64_t, 4> words;
  };
};
static_assert(sizeof(PacketHeader) == 56);

// What the network did to one packet.
struct PacketMarks {
  static constexpr std::uint8_t kEcn = 1;
  static constexpr std::uint8_t kTrimmed = 2;
  static constexpr std::uint8_t kTrimmedAtLastHop = 4;  // Set together with kTrimmed.
  static constexpr std::uint8_t kCorruptPayload = 8;    // The header verified; the payload did not.
};

// The part of a received packet that differs between the members of a stripe.
struct Member {
  std::uint8_t index;
  std::uint8_t plane;
  std::uint8_t marks;  // PacketMarks bits.
};

// Data and probes queue in a port's data class; everything else, in its control class.
inline bool is_data_class(const PacketHeader& header) { return header.kind <= PacketKind::kProbe; }

// Offset of the payload of member `member_index` in its write. Requires a data packet.
inline std::uint64_t get_write_offset(const PacketHeader& header, std::uint32_t member_index,
                                      std::uint32_t mtu) {
  return (std::uint64_t{header.data.packet_index} + member_index) * mtu;
}

// Payload bytes of an untrimmed member. Its wire size is this plus kHeaderSize. Only the last
// member of a stripe can be shorter than `mtu`.
inline std::uint32_t get_payload_size(const PacketHeader& header, std::uint32_t member_index,
                                      std::uint32_t mtu) {
  if (header.kind != PacketKind::kData) {
    return 0;
  }
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(
      mtu, header.data.write_size - get_write_offset(header, member_index, mtu)));
}

// A stripe to send. The payload of member m starts at `source_address` + m * mtu.
struct Stripe {
  PacketHeader header;
  std::uint64_t source_address;
};
static_assert(sizeof(Stripe) == 64);

}  // namespace spray::transport
