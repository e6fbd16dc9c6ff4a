#pragma once

#include "transport/bits.hpp"
#include "transport/compact_offsets.hpp"
#include "transport/profile.hpp"

// The ArrivalOffsets of an ACK, with Profile::reports_arrival_offsets. With entropy labels they
// fill the LinkAdvertisement, and with source routes they are compact offsets.
namespace spray::transport {

// The members of a stripe whose outcome an ACK is the first to report.
struct MemberOutcomes {
  MemberMask arrived;
  MemberMask trimmed;
  MemberMask corrupt;
};

// Queueing delays of the arrived members of a stripe, in picoseconds.
struct MemberDelays {
  float first_delay;  // Of a member with an offset of 0.
  float offset_unit;
  ArrivalOffsets offsets;

  [[nodiscard]] float get_delay(std::uint32_t member_index) const {
    return first_delay + offset_unit * static_cast<float>(offsets[member_index]);
  }
};

inline void insert_arrival_offsets(const Profile& profile, PacketHeader& header,
                                   const ArrivalOffsets& offsets) {
  if (profile.paths.has_member_labels) {
    header.ack.advertisement.links = std::bit_cast<LinkAdvertisement>(offsets);
  } else if (profile.balances_uplinks()) {
    header.ack.advertisement.links.compact_offsets = encode_compact_offsets(offsets);
  }
}

// `mean_delay` is the mean queueing delay of the arrived members of the ACK `header`.
[[nodiscard]] inline MemberDelays extract_member_delays(const Profile& profile,
                                                        const PacketHeader& header,
                                                        float mean_delay) {
  const ArrivalOffsets offsets =
      profile.paths.has_member_labels
          ? std::bit_cast<ArrivalOffsets>(header.ack.advertisement.links)
          : decode_compact_offsets(header.ack.advertisement.links.compact_offsets);
  const std::uint64_t offset_unit = std::uint64_t{1} << profile.arrival_offset_shift;
  const std::uint64_t mean_offset =
      sum_offsets(offsets) * offset_unit / std::max(count_bits(header.ack.arrived), 1U);
  return {.first_delay = mean_delay - static_cast<float>(mean_offset),
          .offset_unit = static_cast<float>(offset_unit),
          .offsets = offsets};
}

}  // namespace spray::transport
