#include "transport/sender.hpp"

namespace spray::transport {

// While the uplink pacer holds the connection whose turn it is, peers on the NIC's own leaf take
// the idle ports in round robin. These turns do not count in the Scheduler.
bool Sender::poll_local_peers(NicContext& nic, const PathHealth& health,
                              SendOpportunity& opportunity, Stripe& stripe) {
  // The members of an all-to-all collide once they leave its order, as they do after a fault.
  const bool is_order_intact = !recovery_.has_recent_fault(opportunity.now) &&
                               health.get_retired_link_count() == 0 &&
                               opportunity.usable_planes == nic.location.plane_mask;
  for (std::uint32_t count = local_queue_.get_size(); count > 0 && opportunity.ready.planes != 0;
       --count) {
    const std::uint32_t index = local_queue_[0];
    local_queue_.pop_front();
    if (!connections_[index].writes.has_unsent_packets()) {
      connections_[index].is_in_local_queue = false;
      continue;
    }
    local_queue_.append() = index;
    if (is_order_intact && !connections_[index].has_unhinted_write) {
      continue;
    }
    const Turn turn = take_turn(nic, health, index, opportunity, stripe);
    if (turn == Turn::kSent || turn == Turn::kFinished) {
      return true;
    }
  }
  return false;
}

// Like select_route, for a peer behind oversubscribed uplinks.
Route Sender::select_paced_route(NicContext& nic, const PathHealth& health,
                                 std::uint32_t connection_index, const SentStripe* lost_stripe,
                                 bool uses_turn, PortPacer::ReadyPorts ready, Picoseconds now) {
  constexpr std::uint32_t kMaxSkippedStripeCount = 4;
  const Profile& profile = *nic.profile;
  const SendConnection& connection = connections_[connection_index];
  const PlaneMask ready_planes = ready.planes;
  for (std::uint32_t skipped_count = 0;; ++skipped_count) {
    const PlaneMask free_planes = uplink_balancer_.find_free_slots(ready_planes);
    // A last retransmission after a fault must be able to avoid the suspect planes.
    ready.planes = uses_turn || lost_stripe->has_congestion ? free_planes : ready_planes;
    Route route = select_route(nic, health, connection_index, lost_stripe, uses_turn, ready, now);
    // Only the balancer's skips repeat the search, since only their number is bounded.
    const bool has_route = route.planes != 0;

    if (has_route && uses_turn && skipped_count < kMaxSkippedStripeCount &&
        !connection.paths.has_verified_route) {
      const PlaneMask skipped_planes = uplink_balancer_.take_skipped_planes(
          profile, connection.paths.leaf, route.label, route.planes,
          PathHealth::get_usable_planes(connection.paths, health.get_transmit_planes(nic)));
      route.planes ^= skipped_planes;
      route.skipped_planes |= skipped_planes;
    }
    uplink_balancer_.use_slots(route.idle_planes | route.skipped_planes);
    if (route.planes != 0 || !has_route) {
      return route;
    }
    writes_[connection.writes.get_current_index()].spines.advance(profile.label_count);
  }
}

// The planes whose shares of the uplinks the connection may use. A failed port takes no capacity
// from either leaf, so the other ports may make up for it. A failed leaf or plane does.
std::uint32_t Sender::count_entitled_planes(const NicContext& nic, const SendConnection& connection,
                                            PlaneMask peer_planes) const {
  const std::uint32_t leaf_plane_count =
      std::min<std::uint32_t>(nic.leaf_shares.plane_count, connection.leaf_plane_count);
  return std::max(count_bits(peer_planes),
                  uplink_pacer_.has_settled_planes() ? leaf_plane_count : 0);
}

// Charges the uplink pacer for `wire_size` bytes on `sent_planes` of `route`, their ACK and the
// idle slots. Returns the sum.
float Sender::charge_uplinks(const NicContext& nic, const SendConnection& connection,
                             const Route& route, PlaneMask sent_planes, float wire_size,
                             const SendOpportunity& opportunity) {
  const PlaneMask peer_planes = get_peer_planes(nic, connection.paths, opportunity.usable_planes);
  uplink_balancer_.use_slots(sent_planes | ~peer_planes);
  const std::uint32_t idle_size =
      count_bits(route.idle_planes) * (nic.profile->config.mtu + kHeaderSize);
  const float size = wire_size + static_cast<float>(idle_size + kHeaderSize);
  uplink_pacer_.record_transmission(
      nic,
      {.wire_size = size,
       .plane_count = count_entitled_planes(nic, connection, peer_planes),
       .lacks_plane = peer_planes != nic.location.plane_mask},
      opportunity.now);
  return size;
}

void Sender::balance_uplinks(NicContext& nic, const PathHealth& health, const SentStripe& stripe,
                             const PacketHeader& header, MemberOutcomes outcomes,
                             float queueing_delay) {
  const PeerPaths& paths = connections_[stripe.connection_index].paths;
  if ((outcomes.arrived | outcomes.trimmed) == 0) {
    return;
  }
  uplink_pacer_.record_deliveries(
      get_member_planes(stripe.planes, outcomes.arrived | outcomes.trimmed));
  if (!nic.profile->balances_uplinks()) {
    return;
  }
  uplink_balancer_.record_report(
      nic, uplink_pacer_,
      {.leaf = paths.leaf,
       .label = stripe.label,
       .peer_count = std::max(count_sending_connections(), 1U),
       .peer_planes = PathHealth::get_usable_planes(paths, health.get_transmit_planes(nic)),
       .stripe_planes = stripe.planes,
       .arrived = outcomes.arrived,
       .trimmed = outcomes.trimmed,
       .delays = extract_member_delays(*nic.profile, header, queueing_delay),
       .mean_delay = queueing_delay});
}

}  // namespace spray::transport
