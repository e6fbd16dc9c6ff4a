// A short write on an idle connection has no later packet that would reveal a dead route, and the
// loss timers allow for full queues. Probes pass those queues, so they accompany the write on its
// routes (journal/route-checks.md).

#include "transport/sender.hpp"

namespace spray::transport {
namespace {

constexpr std::size_t kMaxRouteCheckCount = 4;

// The time by which the other replies may follow one of `rtt`, where `base_rtt` is the configured
// one. Undeclared latency can make another route half as long again, but less if this one is long.
Picoseconds compute_reply_margin(Picoseconds rtt, Picoseconds base_rtt) {
  return std::clamp(std::min(3 * (rtt - base_rtt), base_rtt * 3 / 4), rtt / 4, rtt / 2);
}

}  // namespace

// Call before `request` is queued on the connection, and before its timeouts restart.
void Sender::open_route_check(const Profile& profile, const WriteRequest& request,
                              std::uint32_t connection_index, Picoseconds now) {
  const SendConnection& connection = connections_[connection_index];
  const std::uint32_t packet_count = profile.count_packets(request.size);
  // The other packets of a collective test the same routes, and so have those of a recent write.
  if (!profile.sends_parity || profile.port_count == 1 || packet_count > kMaxCheckedPacketCount ||
      request.all_to_all.group_size != 0 || request.exchange_round != 0 ||
      request.successor_count != 0 ||
      (connection.liveness.last_answer_time.count() != 0 &&
       now - connection.liveness.last_answer_time < profile.hold_down_time)) {
    return;
  }
  std::erase_if(route_checks_, [&](const RouteCheck& check) { return has_ended(check); });
  if (route_checks_.size() < kMaxRouteCheckCount) {
    route_checks_.push_back({.send_time = now,
                             .connection_index = connection_index,
                             .end_sequence = connection.writes.get_next_sequence() + packet_count,
                             .incarnation = connection.incarnation});
  }
}

// `stripe_id` has new data, and `header`. The probes take the routes of the write's first stripe.
void Sender::add_checked_stripe(NicContext& nic, const PathHealth& health, std::uint32_t stripe_id,
                                PacketHeader& header) {
  const SentStripe& stripe = recovery_.get_stripes()[stripe_id];
  const auto check =
      std::ranges::find(route_checks_, stripe.connection_index, &RouteCheck::connection_index);
  if (check == route_checks_.end() || has_ended(*check) ||
      check->stripe_count == check->stripes.size() ||
      compute_distance(stripe.sequence, check->end_sequence) <= 0) {
    return;
  }
  check->stripes.at(check->stripe_count++) = {stripe_id, stripe.generation};
  if (check->stripe_count > 1) {
    return;
  }
  const PeerPaths& paths = connections_[stripe.connection_index].paths;
  PlaneMask planes = stripe.planes;
  // Only a reply on another plane shows when one is overdue, since the round trip is not measured.
  if (const PlaneMask other_planes =
          get_peer_planes(nic, paths, health.get_usable_planes(nic)) & ~planes;
      count_bits(planes) == 1 && other_planes != 0) {
    // It differs between the senders of an incast, since it also takes their retransmissions.
    const std::uint64_t hash = hash_values(nic.id, stripe.sequence);
    planes |=
        get_member_planes(other_planes, 1U << reduce_to_range(hash, count_bits(other_planes)));
  }
  if (count_bits(planes) == 1) {
    route_checks_.erase(check);
    return;
  }
  check->send_time = stripe.send_time;
  check->unanswered_planes = planes;
  nic.queue_probe(paths.peer, planes, header.label, stripe.send_time).probe.test_id =
      ProbeFields::kRouteCheckId;
  // The route can fail after the probe has passed, and before the ACK has.
  if (nic.profile->allows_ack_copies()) {
    header.flags |= HeaderFlags::kRequestsAckCopy;
  }
}

// `plane` is that of the probe.
void Sender::handle_route_check_reply(const Profile& profile, const PacketHeader& reply,
                                      std::uint32_t plane, Picoseconds now) {
  const auto check = std::ranges::find_if(route_checks_, [&](const RouteCheck& other) {
    return connections_[other.connection_index].paths.peer == reply.source &&
           other.stripe_count != 0 && other.send_time.count() == reply.probe.send_time_ps;
  });
  if (check == route_checks_.end()) {
    return;
  }
  check->unanswered_planes &= ~(PlaneMask{1} << plane);
  check->preferred_planes |= PlaneMask{1} << plane;
  const Picoseconds rtt = now - check->send_time;
  const Picoseconds base_rtt =
      profile.get_base_round_trip(profile.topology->get_distance(reply.source, reply.destination));
  check->due_time =
      check->unanswered_planes == 0 ? kNever : now + compute_reply_margin(rtt, base_rtt);
  update_probe_time();
  // The probe has measured the round trip that defer_row had to guess.
  if (const auto [stripe_id, generation] = check->stripes[0];
      deferred_row_.due_time != kNever && deferred_row_.stripe_id == stripe_id &&
      deferred_row_.generation == generation) {
    deferred_row_.due_time = std::min(
        deferred_row_.due_time,
        now + std::max(rtt / 2,
                       estimate_incast_queue_time(profile, recovery_.get_stripes()[stripe_id])));
  }
}

bool Sender::has_ended(const RouteCheck& check) const {
  const SendConnection& connection = connections_[check.connection_index];
  return connection.incarnation != check.incarnation ||
         compute_distance(check.end_sequence, connection.writes.get_acknowledged_sequence()) >= 0;
}

Sender::RouteCheck* Sender::find_route_check(const SentStripe& stripe) {
  const auto check =
      std::ranges::find(route_checks_, stripe.connection_index, &RouteCheck::connection_index);
  return check != route_checks_.end() && !has_ended(*check) &&
                 compute_distance(stripe.sequence, check->end_sequence) > 0
             ? &*check
             : nullptr;
}

// The write cannot afford to find a dead plane with its retransmission, even after a trim.
PlaneMask Sender::select_checked_planes(const NicContext& nic, const PathHealth& health,
                                        const RouteCheck& check, PlaneMask ready_planes) const {
  const PlaneMask planes =
      check.preferred_planes & get_peer_planes(nic, connections_[check.connection_index].paths,
                                               health.get_usable_planes(nic));
  return select_nonempty(ready_planes & planes, select_nonempty(planes, ready_planes));
}

// `members` of `stripe` are lost without a NACK. The write has lost a round trip, and the planes
// can have failed since their answers.
void Sender::record_checked_loss(const Profile& profile, RouteCheck& check, SentStripe& stripe,
                                 MemberMask members) {
  const PlaneMask other_planes = ~stripe.get_planes(members);
  check.preferred_planes = select_nonempty(check.preferred_planes & other_planes, other_planes);
  stripe.allows_expediting = profile.expedites_retransmissions;
}

// The same if the stripe's timer has found the loss. Without trimming a full queue is the likelier
// cause, and the senders of an incast retransmit together: they then use all planes and both
// traffic classes, unless their own later writes fill the data class.
void Sender::record_checked_timeout(NicContext& nic, RouteCheck& check, SentStripe& stripe,
                                    MemberMask members) {
  record_checked_loss(*nic.profile, check, stripe, members);
  if (!nic.profile->has_trimming) {
    check.preferred_planes = 0;
    if (writes_[stripe.write_index].next == kNoIndex && nic.draw_below(2) != 0) {
      stripe.allows_expediting = false;
    }
  }
}

void Sender::expire_route_checks(NicContext& nic, PathHealth& health, Picoseconds now) {
  std::erase_if(route_checks_, [&](const RouteCheck& check) { return has_ended(check); });
  for (RouteCheck& check : route_checks_) {
    if (check.due_time <= now) {
      declare_route_losses(nic, health, check, now);
      check.unanswered_planes = 0;
      check.due_time = kNever;
    }
  }
}

// Of the members on the unanswered planes of `check`.
void Sender::declare_route_losses(NicContext& nic, PathHealth& health, RouteCheck& check,
                                  Picoseconds now) {
  const std::uint32_t index = check.connection_index;
  SendConnection& connection = connections_[index];
  const LossRecovery::Context context = {nic, health, connection, index, now};
  for (const auto& [stripe_id, generation] : std::span(check.stripes).first(check.stripe_count)) {
    SentStripe& stripe = recovery_.get_stripes()[stripe_id];
    const MemberMask members = stripe.find_outstanding_members(check.unanswered_planes);
    if (stripe.generation != generation || members == 0) {
      continue;
    }
    if (members == stripe.outstanding) {
      recovery_.suspect_members(context, stripe_id);
    }
    recovery_.declare_lost(context, stripe_id, members);
    paths_.visit([&](auto& policy) {
      return policy.record_loss(nic, {stripe_id, stripe, members, connection.paths.leaf,
                                      /*is_route_loss=*/true, scheduler_.get_backlog(index), now});
    });
    record_checked_loss(*nic.profile, check, stripe, members);
    // The packets have used none of their grant, and their ACK must renew it, as a query's would.
    if (stripe.slot_age.bits == 0) {
      recovery_.set_slot_time(stripe_id, now);
    }
    schedule_connection(index);
  }
}

}  // namespace spray::transport
