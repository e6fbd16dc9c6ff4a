#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// If a path loses most packets, it loses their ACKs too, and the sender retransmits what is placed.
// A probe that asks for copies of its reply is evidence of that, and a duplicate confirms it.
class AckCopier {
 public:
  void handle_probe(const Profile& profile, const PacketHeader& probe, Picoseconds now) {
    if ((probe.flags & HeaderFlags::kRequestsCopies) != 0 && profile.is_fabric()) {
      end_time_ = now + profile.hold_down_time;
    }
  }

  [[nodiscard]] bool is_active(Picoseconds now) const { return now < end_time_; }

  // Sends the outgoing control packet `header` on up to kMaxStripeSize ports without a backlog, if
  // it is an ACK and duplicates still arrive. Requires is_active().
  void add_planes(NicContext& nic, PacketHeader& header, Picoseconds now) {
    if (header.kind != PacketKind::kAck) {
      return;
    }
    if ((header.flags & HeaderFlags::kHasNewBytes) == 0 && header.ack.trimmed == 0) {
      duplicate_time_ = now;  // A query counts as one.
    }
    if (now - duplicate_time_ <= nic.profile->probe_interval) {
      const PlaneMask ready_planes =
          nic.ports
              .find_ready_ports(nic.location.plane_mask & ~header.plane_mask, now,
                                nic.profile->round_trip)
              .planes;
      header.plane_mask |=
          nic.ports.take_in_rotation(ready_planes, kMaxStripeSize - count_bits(header.plane_mask));
    }
  }

 private:
  Picoseconds end_time_{0};
  Picoseconds duplicate_time_{0};
};

}  // namespace spray::transport
