// A short write on an idle connection has no later packet that would reveal a dead route, and the
// loss timers allow for full queues. Probes pass those queues, so they accompany the write on its
// routes, and the peer's RouteChecker reports those that are missing (journal/route-checks.md).

#include "transport/recovery/route_checker.hpp"
#include "transport/sender.hpp"

namespace spray::transport {
namespace {

constexpr std::size_t kMaxRouteCheckCount = 4;

// Whether the probes of a write of `size` bytes lengthen the fair share of a large incast of such
// writes by a small part of it.
bool are_probes_cheap(const Profile& profile, std::uint64_t size, Distance distance) {
  constexpr float kSenderCount = 512;  // That of promise 4.
  constexpr float kMaxProbeShare = 1.0F / 8;
  const std::uint32_t packet_count = profile.count_packets(size);
  const std::uint32_t probe_count = std::max(std::min(packet_count, profile.stripe_size), 2U);
  const float byte_time = kSenderCount / profile.byte_rate;
  const float fair_time = convert_to_float(profile.get_base_round_trip(distance)) +
                          static_cast<float>(size + packet_count * kHeaderSize) * byte_time;
  return static_cast<float>(probe_count * kHeaderSize) * byte_time <= kMaxProbeShare * fair_time;
}

// The ACK of a sibling starts a timer that allows for one full queue. That of a shallow buffer
// expires before a report could come.
bool is_timer_earlier(const Profile& profile, std::uint32_t packet_count) {
  return packet_count > 1 &&
         profile.drain_time < RouteChecker::get_wait_time(profile, Distance::kPod);
}

}  // namespace

// Call before `request` is queued on the connection, and before its timeouts restart.
void Sender::open_route_check(const NicContext& nic, const WriteRequest& request,
                              std::uint32_t connection_index, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const SendConnection& connection = connections_[connection_index];
  const std::uint32_t packet_count = profile.count_packets(request.size);
  // The other packets of a collective test the same routes, and so have those of a recent write.
  if (!profile.sends_parity || profile.port_count == 1 || packet_count > kMaxCheckedPacketCount ||
      request.all_to_all.group_size != 0 || request.exchange_round != 0 ||
      request.successor_count != 0 ||
      (connection.liveness.last_answer_time.count() != 0 &&
       now - connection.liveness.last_answer_time < profile.hold_down_time) ||
      is_timer_earlier(profile, packet_count) ||
      !are_probes_cheap(profile, request.size,
                        profile.topology->get_distance(nic.id, connection.paths.peer))) {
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
  // Only a probe on another plane tells the receiver that one is missing.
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
  check->awaits_report = 1;
  nic.queue_probe(paths.peer, planes, header.label, stripe.send_time).probe.test_id =
      ProbeFields::kRouteCheckId;
  // The route can fail after the probe has passed, and before the ACK has.
  if (nic.profile->allows_ack_copies()) {
    header.flags |= HeaderFlags::kRequestsAckCopy;
  }
}

void Sender::handle_route_report(NicContext& nic, PathHealth& health, const PacketHeader& report,
                                 Picoseconds now) {
  const auto check = std::ranges::find_if(route_checks_, [&](const RouteCheck& other) {
    return other.awaits_report != 0 && !has_ended(other) &&
           connections_[other.connection_index].paths.peer == report.source &&
           other.send_time.count() == report.probe.send_time_ps;
  });
  if (check != route_checks_.end()) {
    const PlaneMask silent_planes = report.sequence;
    check->awaits_report = 0;
    check->preferred_planes = ~silent_planes;
    declare_route_losses(nic, health, *check, silent_planes, now);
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

// The planes of the lost `members` of `stripe` can have failed since they delivered a header.
void Sender::avoid_lost_planes(RouteCheck& check, const SentStripe& stripe, MemberMask members) {
  const PlaneMask other_planes = ~stripe.get_planes(members);
  check.preferred_planes = select_nonempty(check.preferred_planes & other_planes, other_planes);
}

// The timer of `stripe` has found `members` lost. Among short writes alone, expedited packets would
// displace trimmed headers. Without trimming a full queue is the likelier cause, and the senders of
// an incast retransmit together: they then use all planes and both traffic classes, unless their
// own later writes fill the data class.
void Sender::record_checked_timeout(NicContext& nic, RouteCheck& check, SentStripe& stripe,
                                    MemberMask members) {
  if (nic.profile->has_trimming) {
    avoid_lost_planes(check, stripe, members);
    stripe.allows_expediting |= check.allows_expediting != 0;
  } else {
    check.preferred_planes = 0;
    stripe.allows_expediting =
        nic.profile->expedites_retransmissions &&
        (writes_[stripe.write_index].next != kNoIndex || nic.draw_below(2) == 0);
  }
}

// Of the members on `planes`.
void Sender::declare_route_losses(NicContext& nic, PathHealth& health, RouteCheck& check,
                                  PlaneMask planes, Picoseconds now) {
  const std::uint32_t index = check.connection_index;
  SendConnection& connection = connections_[index];
  const LossRecovery::Context context = {nic, health, connection, index, now};
  for (const auto& [stripe_id, generation] : std::span(check.stripes).first(check.stripe_count)) {
    SentStripe& stripe = recovery_.get_stripes()[stripe_id];
    const MemberMask members = stripe.find_outstanding_members(planes);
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
    // An incast of longer writes can overload the remaining ports, and the second traffic class.
    stripe.allows_expediting = nic.profile->expedites_retransmissions &&
                               (count_bits(stripe.planes) == 1 || check.allows_expediting != 0);
    // The packets have used none of their grant, and their ACK must renew it, as a query's would.
    if (stripe.slot_age.bits == 0) {
      recovery_.set_slot_time(stripe_id, now);
    }
    schedule_connection(index);
  }
}

}  // namespace spray::transport
