#include "transport/sender.hpp"

namespace spray::transport {
namespace {

// Whether a control packet would wait for over a round trip at each of the NIC's ports in `planes`.
// Earlier probes may then be queued rather than lost, and more packets would delay their replies.
bool has_port_backlog(const NicContext& nic, PlaneMask planes, Picoseconds now) {
  return nic.profile->has_control_priority &&
         nic.ports.find_earliest_idle_time(planes) > now + nic.profile->round_trip;
}

void set_verified_route(PeerPaths& paths, std::uint32_t plane, std::uint16_t label, bool is_slow) {
  paths.verified_plane = static_cast<std::uint8_t>(plane);
  paths.verified_label = label;
  paths.has_replaced_slow_route =
      paths.has_replaced_slow_route || (paths.is_verified_route_slow && !is_slow);
  paths.is_verified_route_slow = is_slow;
}

// A probe that has waited on a slow link until an outage ended gets the first reply, although the
// other planes work again too.
void probe_other_planes(NicContext& nic, const PathHealth& health, SendConnection& connection,
                        Picoseconds now) {
  const PlaneMask planes =
      health.get_usable_planes(nic) & ~(PlaneMask{1} << connection.paths.verified_plane);
  if (planes != 0) {
    nic.queue_probe(connection.paths.peer,
                    PortPacer::take_in_rotation(planes, 2, connection.next_plane), nic.draw_label(),
                    now)
        .flags = HeaderFlags::kHasLowPriority;
  }
}

}  // namespace

// The probe shows that its route is up now. The timer's probes can miss every short up interval.
void Sender::handle_peer_probe(NicContext& nic, const PacketHeader& header, std::uint32_t plane,
                               Picoseconds now) {
  const std::uint32_t* index = connection_indices_.find(connections_, header.source);
  const PlaneMask plane_bit = PlaneMask{1} << plane;
  if (index != nullptr && connections_[*index].liveness.is_silent() &&
      !has_port_backlog(nic, plane_bit, now) && prober_.admit_triggered_probe(*index)) {
    nic.queue_probe(header.source, plane_bit, header.label, now).flags =
        HeaderFlags::kHasLowPriority;
  }
}

void Sender::handle_probe_reply(NicContext& nic, PathHealth& health, const PacketHeader& header,
                                std::uint32_t plane, Picoseconds now) {
  const Profile& profile = *nic.profile;
  wake_ports();
  // A reply on another plane shows that the data's direction works on the plane of its probe.
  if (const std::uint32_t request_plane = header.probe.request_plane_code - 1U;
      request_plane < profile.plane_count) {
    if (header.probe.reply_plane_code != 0 && profile.has_control_priority) {
      health.handle_direction_reply(nic, request_plane, plane, now);
      return;
    }
    plane = request_plane;
  }
  const std::uint32_t* index = connection_indices_.find(connections_, header.source);
  if (index == nullptr) {
    health.handle_probe_reply(nic, nullptr, header, plane, false, now);
    return;
  }
  SendConnection& connection = connections_[*index];
  ConnectionLiveness& liveness = connection.liveness;
  if (is_reply_overtaken(profile, connection, header.probe, now)) [[unlikely]] {
    health.handle_probe_reply(nic, nullptr, header, plane, false, now);
    // The plane is slow, not dead: it may be the only one left after a later failure.
    health.record_deliveries(nic, connection.paths, PlaneMask{1} << plane);
    label_balancer_.handle_probe_reply(*index, plane, header.label);
    schedule_connection(*index);
    return;
  }
  // A host's reply this late shows that the peer runs, but a few round trips on its route would
  // time a write out.
  const bool is_route_usable =
      profile.has_bounded_delay || header.probe.compute_rtt(now) <= profile.config.timeout / 4;
  if (is_route_usable) {
    health.handle_probe_reply(nic, &connection.paths, header, plane, liveness.is_silent(), now);
    label_balancer_.handle_probe_reply(*index, plane, header.label);
  }
  const bool is_slow =
      profile.balances_planes && is_slow_round_trip(profile, header.probe.compute_rtt(now));
  if (liveness.is_silent() && is_route_usable) {
    prober_.end_silence(now);
    // A slow link can deliver the probes of an outage for many later silences.
    if (is_slow && prober_.has_timely_probe_since(*index, Picoseconds{header.probe.send_time_ps})) {
      connection.paths.has_replaced_slow_route = true;
    } else {
      connection.paths.has_verified_route = true;
      set_verified_route(connection.paths, plane, header.label, is_slow);
      if (is_slow) {
        probe_other_planes(nic, health, connection, now);
      }
    }
    // The only route left may be slower than the loss timeout.
    if (profile.has_bounded_delay) {
      recovery_.record_probe_rtt(profile, header.probe.compute_rtt(now), now);
    }
  } else if (is_slow && liveness.state == ConnectionLiveness::State::kDataProbe &&
             !connection.paths.has_verified_route &&
             !prober_.has_timely_probe_since(*index, Picoseconds{header.probe.send_time_ps})) {
    // A data probe ends each silence long before a slow reply, and could always take a dead plane.
    connection.paths.has_verified_route = true;
    set_verified_route(connection.paths, plane, header.label, true);
  } else if (connection.paths.is_verified_route_slow && !is_slow) {
    set_verified_route(connection.paths, plane, header.label, false);
  }
  liveness.record_answer(now);
  if (profile.has_bounded_delay) {
    prober_.record_reply(profile, header, liveness, *index, now);
  }
  // A link can be up for long enough for data one way, or for a probe both ways, but not for data
  // and its ACK.
  if ((header.flags & HeaderFlags::kHasCumulativeSequence) != 0 &&
      header.incarnation == connection.incarnation &&
      liveness.get_stall_time(now) > profile.loss_deadline &&
      connection.writes.record_acknowledgement(header.sequence)) {
    liveness.record_progress(profile, now);
    complete_writes(nic, *index);
    recovery_.track_cumulative_sequence(connection, *index, now);
  }
  schedule_connection(*index);
}

// Whether the reply to `probe` came on a route that is slower than the loss timeout, while the peer
// has answered on a faster one. Its round trip then describes only that route. It must not set
// min_rtt, the loss timers or the probe interval, and the route must not carry all data.
bool Sender::is_reply_overtaken(const Profile& profile, const SendConnection& connection,
                                const ProbeFields& probe, Picoseconds now) const {
  const Picoseconds send_time{probe.send_time_ps};
  const ConnectionLiveness& liveness = connection.liveness;
  // A connection in a long stall needs the congestion age of every reply. An idle one has no stall.
  return profile.has_bounded_delay &&
         probe.compute_rtt(now) > recovery_.get_rtt_estimator().get_loss_timeout(profile) &&
         liveness.last_answer_time > send_time && !prober_.has_outage_since(send_time) &&
         (liveness.get_stall_time(now) < profile.config.timeout / 2 ||
          !connection.writes.has_unacknowledged_packets());
}

void Sender::run_timers(NicContext& nic, PathHealth& health, Picoseconds now) {
  while (const std::optional<std::uint32_t> stripe_id = recovery_.poll_expired_stripe(now)) {
    handle_stripe_timeout(nic, health, *stripe_id, now);
  }
  while (const std::optional<std::uint32_t> index = prober_.poll_expired_connection(now)) {
    probe_silent_peer(nic, *index, now);
  }
}

void Sender::handle_stripe_timeout(NicContext& nic, PathHealth& health, std::uint32_t stripe_id,
                                   Picoseconds now) {
  const SentStripe& stripe = recovery_.get_stripes()[stripe_id];
  const std::uint32_t index = stripe.connection_index;
  SendConnection& connection = connections_[index];
  if (stripe.incarnation != connection.incarnation) {
    recovery_.discard_stripe(stripe_id);
    return;
  }
  const LossRecovery::Load load = {
      .is_nic_idle = count_sending_connections() == 0,
      .is_receiver_overloaded = congestion_.has_overload_since(index, stripe.send_time),
      .may_overflow = !nic.profile->has_trimming && congestion_.is_congested(),
      .follows_outage = prober_.has_outage_since(stripe.send_time),
      .has_progress_timeout = prober_.has_progress_timeout(
          *nic.profile, connection.liveness, index,
          recovery_.get_rtt_estimator().get_loss_timeout(*nic.profile), now),
      .min_query_interval = congestion_.get_min_query_interval(index),
      .flight_time =
          congestion_.compute_flight_time(*nic.profile, index, connection.flight.packet_count)};
  const LossRecovery::TimeoutResult result =
      recovery_.handle_timeout({nic, health, connection, now}, stripe_id, load);
  if (result.has_timed_out) {
    fail_connection(nic, index, WriteStatus::kTimeout);
    recovery_.discard_stripe(stripe_id);  // It has no timer now.
    return;
  }
  if (result.is_congestion_loss) {
    handle_congestion(nic, index,
                      {.send_time = stripe.send_time,
                       .in_flight_count = connection.flight.packet_count,
                       .packet_size = stripe.packet_size.decode(),
                       .dropped_count = count_bits(result.lost)},
                      now);
  }
  if (result.is_route_loss) {
    path_selector_.record_loss(*nic.profile, index, now);
  }
  if (result.query_plane_count != 0 &&
      (result.replaces_repeat || admit_early_query(*nic.profile, stripe, load, now))) {
    send_query(nic, health, stripe_id, result, now);
  }
  if (result.begins_silence) {
    prober_.begin_silence(nic, connection.liveness, index, now, data_pause_);
  }
  if (result.lost != 0) {
    label_balancer_.replace_labels(nic, stripe_id, stripe, result.lost);
    pause_on_lockout(*nic.profile, connection, now);
  }
  recovery_.track_cumulative_sequence(connection, index, now);
  schedule_connection(index);
}

// A stripe can wait in a deep buffer for many query timeouts. Queries have priority, and those of
// an incast's first burst would keep that queue from draining.
bool Sender::admit_early_query(const Profile& profile, const SentStripe& stripe,
                               const LossRecovery::Load& load, Picoseconds now) {
  constexpr std::uint8_t kMaxUnansweredCount = 4;
  const Picoseconds age = now - stripe.send_time;
  if (!profile.has_control_priority || age >= profile.drain_time || stripe.has_placed_member) {
    return true;
  }
  ConnectionLiveness& liveness = connections_[stripe.connection_index].liveness;
  // A reply also renews the grant, so only a recent answer replaces it.
  if (now - liveness.last_answer_time < profile.round_trip &&
      liveness.last_answer_time > stripe.send_time && age < load.flight_time) {
    return false;
  }
  // LossRecovery has counted the query about a short stripe, and any of a NIC with one port.
  if (count_bits(stripe.planes) < profile.stripe_size || profile.port_count == 1) {
    return true;
  }
  if (liveness.unanswered_query_count == kMaxUnansweredCount) {
    return false;
  }
  ++liveness.unanswered_query_count;
  return true;
}

void Sender::send_query(NicContext& nic, const PathHealth& health, std::uint32_t stripe_id,
                        const LossRecovery::TimeoutResult& timeout, Picoseconds now) {
  const SentStripe& stripe = recovery_.get_stripes()[stripe_id];
  SendConnection& connection = connections_[stripe.connection_index];
  const PlaneMask peer_planes =
      PathSelector::get_peer_planes(nic, connection.paths, health.get_usable_planes(nic));
  PlaneMask planes = select_nonempty(
      peer_planes & ~connection.paths.symptom_runs.get_suspect_planes(), peer_planes);
  // If the peer's latest advertisement leaves only a slow plane, no ACK comes to replace it.
  if (nic.profile->balances_planes && timeout.query_plane_count == kMaxStripeSize &&
      count_bits(planes) == 1) {
    planes |= health.get_usable_planes(nic);
  }
  PacketHeader& header = nic.queue_control_packet(
      PacketKind::kQuery, connection.paths.peer,
      nic.ports.take_in_rotation(planes, timeout.query_plane_count),
      connection.paths.has_verified_route ? connection.paths.verified_label
                                          : nic.draw_below(nic.profile->label_count));
  if (timeout.follows_stripe) {
    header.plane_mask = stripe.get_planes(stripe.outstanding);
    header.label = stripe.label;
  } else if (!nic.profile->has_bounded_delay) {
    header.plane_mask |= SilenceProber::select_extra_planes(nic, connection.liveness, now);
    header.label = static_cast<std::uint16_t>(nic.draw_below(nic.profile->label_count));
  }
  // Members below the cumulative sequence are resolved, but the first of them may be among those.
  const std::int32_t unacknowledged_count =
      compute_distance(connection.writes.get_acknowledged_sequence(), stripe.sequence);
  header.flags =
      (stripe.generation & HeaderFlags::kGenerationMask) | connection.get_priority_flag();
  if (!connection.admit_priority_request(*nic.profile, now)) {
    header.flags |= HeaderFlags::kHasLowPriority;
  }
  header.incarnation = connection.incarnation;
  header.sequence = stripe.sequence;
  header.query = {
      .end_sequence = writes_[stripe.write_index].get_end_sequence(),
      .unacknowledged_count = static_cast<std::uint16_t>(std::max(unacknowledged_count, 0)),
      .stripe_id = static_cast<std::uint16_t>(stripe_id),
      .member_count = count_bits(stripe.planes),
      .weight = encode_weight(*nic.profile, stripe.connection_index, writes_[stripe.write_index])};
}

void Sender::probe_silent_peer(NicContext& nic, std::uint32_t connection_index, Picoseconds now) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  const SilenceProber::Outcome outcome = prober_.handle_timeout(
      nic, connection, connection_index, recovery_.get_rtt_estimator().get_loss_timeout(profile),
      now, data_pause_);
  if (outcome == SilenceProber::Outcome::kTimeout) {
    fail_connection(nic, connection_index, WriteStatus::kTimeout);
  } else if (outcome == SilenceProber::Outcome::kDataProbe) {
    schedule_connection(connection_index);
  } else if (outcome != SilenceProber::Outcome::kNone) {
    send_probe(nic, connection_index,
               outcome == SilenceProber::Outcome::kStaggeredProbe ||
                   prober_.is_staggered(connection_index),
               now);
  }
}

void Sender::send_probe(NicContext& nic, std::uint32_t connection_index, bool is_staggered,
                        Picoseconds now) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  ConnectionLiveness& liveness = connection.liveness;
  const bool has_priority = connection.admit_priority_request(profile, now);
  const bool is_urgent =
      !has_priority && prober_.admit_urgent_probe(profile, liveness, connection_index, now);
  std::uint8_t reply_flags = prober_.draw_reply_flags(nic, liveness, connection_index, now);
  if (is_urgent) {
    reply_flags &= HeaderFlags::kRequestsHeldReply;  // Copies would have its priority.
  }
  // A link that is signalled down may still transmit, and a copy of the reply returns on another.
  const bool uses_down_planes =
      profile.has_control_priority && (reply_flags & HeaderFlags::kRequestsCopies) != 0;
  const Route route = PathSelector::select_probe_route(
      nic, connection.paths,
      is_staggered || is_urgent ? 1 : prober_.count_probe_planes(profile, liveness, now),
      connection.next_plane, uses_down_planes);
  PacketHeader& probe = nic.queue_probe(connection.paths.peer, route.planes, route.label, now);
  probe.flags = pause_on_lockout(profile, connection, now) ? HeaderFlags::kRequestsPause : 0;
  if (!has_priority && !is_urgent) {
    probe.flags |= HeaderFlags::kHasLowPriority;
  }
  if (!has_port_backlog(nic, route.planes, now)) {
    probe.flags |= reply_flags;
  }
}

// Returns whether there is evidence that data locks control packets out. The losses and brief
// silences after a failure are none: a lockout comes with stalls and slow links. Full queues alone
// can raise the loss timeout by a quarter.
bool Sender::pause_on_lockout(const Profile& profile, const SendConnection& connection,
                              Picoseconds now) {
  const bool has_evidence =
      connection.liveness.is_stalled(profile, now) ||
      recovery_.get_rtt_estimator().get_loss_timeout(profile) > profile.loss_deadline * 3 / 2;
  if (has_evidence) {
    request_data_pause(profile, now);
  }
  return has_evidence;
}

}  // namespace spray::transport
