#include "transport/arrival_offsets.hpp"
#include "transport/leaf_horizons.hpp"
#include "transport/sender.hpp"

namespace spray::transport {

// Like select_route, for a peer behind oversubscribed uplinks.
Route Sender::select_paced_route(NicContext& nic, const PathHealth& health,
                                 std::uint32_t connection_index, const SentStripe* repair,
                                 bool uses_turn, PortPacer::ReadyPorts ready, Picoseconds now) {
  constexpr std::uint32_t kMaxSkippedStripeCount = 4;
  const Profile& profile = *nic.profile;
  const SendConnection& connection = connections_[connection_index];
  const PlaneMask ready_planes = ready.planes;
  for (std::uint32_t skipped_count = 0;; ++skipped_count) {
    const bool uses_rotation =
        profile.retires_links &&
        (!uses_turn || writes_[connection.writes.get_current_index()].spines.stride == 0);
    if (uses_rotation) {
      const PlaneMask free_planes = uplink_balancer_.find_free_slots(ready_planes);
      // A retransmission after a fault must be able to avoid the suspect planes.
      ready.planes = repair == nullptr || repair->has_congestion ? free_planes : ready_planes;
    }
    Route route = select_route(nic, health, connection_index, repair, uses_turn, ready, now);
    route.uses_rotation = uses_rotation;
    if (route.planes != 0 && uses_turn && skipped_count < kMaxSkippedStripeCount &&
        !connection.paths.has_verified_route) {
      const PlaneMask skipped_planes = uplink_balancer_.take_skipped_planes(
          profile, connection.paths.leaf, route.label, route.planes,
          PathHealth::get_usable_planes(connection.paths, health.get_usable_planes(nic)));
      route.planes ^= skipped_planes;
      route.skipped_planes |= skipped_planes;
    }
    if (route.uses_rotation) {
      uplink_balancer_.use_slots(route.idle_planes | route.skipped_planes);
    }
    if (route.planes != 0 || route.skipped_planes == 0) {
      return route;
    }
    writes_[connection.writes.get_current_index()].spines.advance(profile.label_count);
  }
}

// Charges the uplink pacer for `sent_planes` of `route`, and for its idle slots.
void Sender::record_paced_slots(const NicContext& nic, const SendConnection& connection,
                                const Route& route, PlaneMask sent_planes, bool is_repair,
                                const SendOpportunity& opportunity) {
  const Profile& profile = *nic.profile;
  if (route.uses_rotation) {
    uplink_balancer_.use_slots(sent_planes);
  }
  const std::uint32_t backlog =
      is_repair ? 0 : connection.writes.count_sendable_packets(writes_, profile.sequence_range);
  const Picoseconds deadline = nic.leaf_deadlines.outgoing;
  congestion_.get_uplink_pacer().set_share_multiple(
      deadline <= opportunity.now ? 0
                                  : LeafHorizons::compute_share(profile, get_backlog().remote_size,
                                                                deadline, opportunity.now) /
                                        profile.equal_uplink_share);
  congestion_.get_uplink_pacer().record_transmission(
      profile,
      {.slot_count = count_bits(sent_planes | route.idle_planes),
       .plane_count = count_bits(
           PathSelector::get_peer_planes(nic, connection.paths, opportunity.usable_planes)),
       .peer_count = std::max(count_sending_connections(), 1U),
       .has_backlog = backlog > profile.stripe_size},
      opportunity.now);
}

void Sender::balance_uplinks(NicContext& nic, const PathHealth& health, const PacketHeader& header,
                             MemberOutcomes outcomes, const CongestionFeedback& feedback) {
  const SentStripe& stripe = loss_detector_.get_stripe(header.ack.stripe_id);
  const PeerPaths& paths = connections_[stripe.connection_index].paths;
  if (paths.leaf == nic.location.leaf || (outcomes.arrived | outcomes.trimmed) == 0) {
    return;
  }
  const PlaneMask usable_planes = health.get_usable_planes(nic);
  uplink_balancer_.record_report(
      nic, congestion_.get_uplink_pacer(),
      {.connection_index = stripe.connection_index,
       .leaf = paths.leaf,
       .label = stripe.label,
       .peer_count = std::max(count_sending_connections(), 1U),
       .usable_planes = usable_planes,
       .peer_planes = PathHealth::get_usable_planes(paths, usable_planes),
       .stripe_planes = stripe.planes,
       .arrived = outcomes.arrived,
       .trimmed = outcomes.trimmed,
       .delays = extract_member_delays(*nic.profile, header, feedback.queueing_delay)});
}

}  // namespace spray::transport
