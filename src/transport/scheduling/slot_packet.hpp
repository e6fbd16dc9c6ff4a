#pragma once

#include "transport/nic_context.hpp"

// What RoundQueue and SlotArbiter share.
namespace spray::transport {

// How long `round_count` rounds of `duration` may take with their wait, from `round` on. Times are
// in picoseconds. A member that is late by less than this delays the exchange no more than it must.
// One failure can halve a member's rate, which makes it one `duration` later in each round.
inline float compute_slot_timeout(float rtt, float duration, std::uint32_t round,
                                  std::uint32_t round_count = 1) {
  return 32 * rtt + (4 * static_cast<float>(round_count) + static_cast<float>(round)) * duration;
}

// A lost request or reply would stall every member until its repeat, so each takes two of `planes`,
// or two spines of the only one.
template <typename Fields>
void queue_slot_packet(NicContext& nic, PlaneMask planes, NicId peer, std::uint8_t flags,
                       Fields PacketHeader::*member, const Fields& fields) {
  const auto queue_packet = [&](std::uint32_t label) {
    PacketHeader& header = nic.queue_control_packet(PacketKind::kDemand, peer,
                                                    nic.ports.take_in_rotation(planes, 2), label);
    header.flags = HeaderFlags::kIsSlot | flags;
    header.*member = fields;
  };
  const std::uint32_t label = nic.draw_label();
  queue_packet(label);
  if (const std::uint32_t label_count = nic.profile->label_count;
      std::has_single_bit(planes) && label_count > 1) {
    queue_packet((label + 1 + nic.draw_below(label_count - 1)) % label_count);
  }
}

}  // namespace spray::transport
