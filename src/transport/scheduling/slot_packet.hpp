#pragma once

#include "transport/nic_context.hpp"

// What RoundQueue and SlotArbiter share.
namespace spray::transport {

// How long a round of `duration` may take with its wait. All three are in picoseconds. A member
// that is late by less than this delays the exchange no more than it must.
inline float compute_slot_timeout(float rtt, float duration) { return 32 * rtt + 4 * duration; }

// A lost request or reply would stall every member until its repeat, so each takes two of `planes`.
inline void queue_slot_packet(NicContext& nic, PlaneMask planes, NicId peer, std::uint8_t flags,
                              const SlotFields& fields) {
  PacketHeader& header = nic.queue_control_packet(
      PacketKind::kDemand, peer, nic.ports.take_in_rotation(planes, 2), nic.draw_label());
  header.flags = HeaderFlags::kIsSlot | flags;
  header.slot = fields;
}

}  // namespace spray::transport
