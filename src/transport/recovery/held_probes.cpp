#include "transport/recovery/held_probes.hpp"

#include "transport/congestion_feedback.hpp"

namespace spray::transport {

void HeldProbes::handle_probe(NicContext& nic, const Probe& probe, Picoseconds now) {
  constexpr std::uint32_t kOctaveCount = 8;
  const Profile& profile = *nic.profile;
  if ((probe.header.flags & HeaderFlags::kRequestsHeldReply) == 0 || !profile.is_fabric()) {
    return;
  }
  // A NIC with few ports sends the requested copies at different times instead.
  const std::uint32_t reply_count = (probe.header.flags & HeaderFlags::kRequestsCopies) != 0
                                        ? std::max(kMaxStripeSize - profile.stripe_size, 1U)
                                        : 1;
  for (std::uint32_t count = 0; count < reply_count && timers_.get_size() < kMaxCount; ++count) {
    // The period of the link is unknown, so the bound is random too.
    const Picoseconds max_hold_time =
        get_max_hold_time(profile) / (1 << nic.draw_below(kOctaveCount));
    const Picoseconds hold_time =
        convert_to_duration(nic.draw_fraction() * convert_to_float(max_hold_time));
    const std::uint32_t index = probes_.allocate();
    probes_[index] = probe;
    probes_[index].header.probe.send_time_ps += hold_time.count();  // No part of the round trip.
    timers_.push(now + hold_time, index);
  }
}

}  // namespace spray::transport
