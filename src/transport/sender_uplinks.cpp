#include "transport/arrival_offsets.hpp"
#include "transport/leaf_horizons.hpp"
#include "transport/sender.hpp"

namespace spray::transport {
namespace {

// A short packet takes a whole slot, and source routes need a Latin square.
bool fits_timetable(const Profile& profile, const QueuedWrite& write) {
  constexpr std::uint64_t kMinFillPercent = 97;
  return 100 * write.size >= kMinFillPercent * write.packet_count * profile.config.mtu &&
         (write.spines.stride != 0 || !profile.retires_links);
}

}  // namespace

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
                             MemberOutcomes outcomes, const CongestionFeedback& feedback,
                             Picoseconds now) {
  const SentStripe& stripe = recovery_.get_stripes()[header.ack.stripe_id];
  const PeerPaths& paths = connections_[stripe.connection_index].paths;
  neighbors_.record_deliveries(
      get_member_planes(stripe.planes, outcomes.arrived | outcomes.trimmed));
  if (timetable_.controls_connection(stripe.connection_index)) {
    timetable_.record_sender_count(stripe.connection_index, feedback.sender_count);
    // Without trimming, the losses to a fault count in the trim share too.
    if (feedback.trim_share > kOverloadTrimShare &&
        feedback.queueing_delay > convert_to_float(nic.profile->drain_time * 3 / 4)) {
      timetable_ = {};
    }
  }
  if (paths.leaf == nic.location.leaf || (outcomes.arrived | outcomes.trimmed) == 0) {
    return;
  }
  const bool has_timetable = timetable_.controls_connection(stripe.connection_index);
  if (has_timetable) {
    congestion_.get_uplink_pacer().resume_at_share(*nic.profile, now);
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
       .delays = extract_member_delays(*nic.profile, header, feedback.queueing_delay),
       .has_timetable = has_timetable});
  // The timetable has no minimum rate, and would yield to every NIC that has one.
  // With entropy labels, chance alone often exceeds a tenth.
  const float max_skip_share = nic.profile->retires_links ? 0.1F : 0.3F;
  if (has_timetable && !neighbors_.has_port_fault(now) &&
      uplink_balancer_.find_min_skip_share(*nic.profile, paths.leaf,
                                           PathHealth::get_usable_planes(paths, usable_planes)) >
          max_skip_share) {
    timetable_ = {};
  }
}

// Replaces the timetable. The posted writes get one if they are all that the NIC has to send, and
// give equal backlogs to several peers.
void Sender::plan_timetable(NicContext& nic, const PathHealth& health, Picoseconds now) {
  // A NIC whose neighbors are idle sends too slowly until the first poll returns.
  constexpr std::int64_t kMinRoundTripCount = 16;
  const Profile& profile = *nic.profile;
  // Entropy labels take tens of rounds to balance the links, and slots are skipped meanwhile.
  const std::uint64_t min_round_count = profile.retires_links ? 16 : 64;
  timetable_ = {};
  const std::uint32_t peer_count = count_sending_connections();
  if (peer_count < 2 || posted_writes_.size() < peer_count ||
      profile.has_stale_feedback(peer_count) ||
      profile.topology->get_leaf_nics(nic.location.leaf).size() <
          profile.topology->get_config().nics_per_leaf) {
    return;
  }
  UplinkTimetable timetable;
  std::uint32_t equal_count = 0;
  std::uint32_t remote_count = 0;
  for (const PostedWrite& posted : posted_writes_) {
    const std::uint32_t index = posted.started_connection;
    const QueuedWrite& write = writes_[posted.write_index];
    if (index != kNoIndex && fits_timetable(profile, write) &&
        connections_[index].weight.decode_integer() * peer_count == weight_sum_) {
      const bool is_remote = is_uplink_paced(nic, connections_[index]);
      timetable.add_peer({index, write.spines, is_remote});
      ++equal_count;
      remote_count += is_remote ? 1 : 0;
    }
  }
  const std::uint64_t round_count =
      weight_sum_ / peer_count / profile.port_count / (profile.config.mtu + kHeaderSize);
  if (equal_count == peer_count && remote_count >= 2 && round_count >= min_round_count &&
      static_cast<std::int64_t>(round_count * remote_count) * profile.slot_time >=
          kMinRoundTripCount * profile.round_trip) {
    timetable_ = std::move(timetable);
    timetable_.start_rounds(nic, now);
    neighbors_.start_load_polls(nic, health.get_usable_planes(nic), now);
  }
}

// The planes on which a connection of the timetable may send now. Skips slots that have long
// queues.
PlaneMask Sender::find_due_planes(const NicContext& nic, std::uint32_t connection_index,
                                  PlaneMask peer_planes, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const SendConnection& connection = connections_[connection_index];
  const bool has_port_fault =
      peer_planes != nic.location.plane_mask && neighbors_.has_port_fault(now);
  const PlaneMask new_planes = timetable_.open_slots(
      profile, connection_index, {peer_planes, connection.backlog, has_port_fault}, now);
  // The other connections yield to one that makes up for a failed port.
  if (new_planes != 0 && !has_port_fault && is_uplink_paced(nic, connection)) {
    timetable_.use_slots(connection_index,
                         uplink_balancer_.take_skipped_planes(
                             profile, connection.paths.leaf, timetable_.get_spine(connection_index),
                             new_planes, std::nullopt));
  }
  return timetable_.get_due_planes(connection_index);
}

void Sender::handle_poll(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  neighbors_.handle_poll(nic, header, timetable_.get_load(), now);
  if (!neighbors_.is_leaf_saturated()) {
    timetable_.stop_rounds();
  } else if (timetable_.has_peers() && !timetable_.is_running()) {
    timetable_.start_rounds(nic, now);
  }
}

// Charges the timetable or the pacer for `sent_planes` of `route`, and sends the polls that are
// due.
void Sender::record_uplink_slots(NicContext& nic, std::uint32_t connection_index,
                                 const Route& route, PlaneMask sent_planes, bool is_repair,
                                 const SendOpportunity& opportunity) {
  const SendConnection& connection = connections_[connection_index];
  if (timetable_.controls_connection(connection_index)) {
    timetable_.use_slots(connection_index, sent_planes | route.idle_planes);
  } else if (is_uplink_paced(nic, connection)) {
    record_paced_slots(nic, connection, route, sent_planes, is_repair, opportunity);
  }
  if (!nic.profile->balances_uplinks || !is_uplink_paced(nic, connection)) {
    return;
  }
  const Picoseconds now = opportunity.now;
  const PlaneMask peer_planes =
      PathSelector::get_peer_planes(nic, connection.paths, opportunity.usable_planes);
  if (peer_planes != nic.location.plane_mask) {
    neighbors_.poll_planes(nic, connection.paths.peer, peer_planes, now);
  }
  congestion_.get_uplink_pacer().set_port_fault(neighbors_.has_port_fault(now));
  if (timetable_.has_peers()) {
    neighbors_.poll_load(nic, peer_planes, now);
  }
  if (!neighbors_.is_leaf_saturated()) {
    timetable_.stop_rounds();
  }
}

}  // namespace spray::transport
