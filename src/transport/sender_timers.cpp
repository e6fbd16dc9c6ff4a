#include "transport/sender.hpp"

namespace spray::transport {

void Sender::handle_peer_probe(NicContext& nic, PathHealth& health, const PacketHeader& header,
                               std::uint32_t plane, Picoseconds now) {
  const std::uint32_t* index = connection_indices_.find(connections_, header.source);
  detector_.visit([&](auto& detector) {
    if (index != nullptr) {
      detector.handle_peer_probe({nic, health, connections_[*index], *index, now}, header, plane);
    }
    if ((header.flags & HeaderFlags::kRequestsPause) != 0) {
      detector.request_pause(recovery_, *nic.profile, now);
    }
  });
}

void Sender::handle_probe_reply(NicContext& nic, PathHealth& health, const PacketHeader& header,
                                std::uint32_t plane, Picoseconds now) {
  const Profile& profile = *nic.profile;
  wake_ports();
  // A reply on another plane shows that the data's direction works on the plane of its probe.
  if (const std::uint32_t request_plane = header.probe.request_plane_code - 1U;
      request_plane < profile.plane_count) {
    if (header.probe.reply_plane_code != 0 && profile.is_fabric()) {
      health.handle_direction_reply(nic, request_plane, plane, now);
      return;
    }
    plane = request_plane;
  }
  if (header.probe.test_id == ProbeFields::kRouteCheckId) {
    handle_route_report(nic, health, header, now);
    return;
  }
  if (header.probe.test_id == ProbeFields::kCoreScanId) {
    health.handle_core_reply(profile, header, plane);
    return;
  }
  const std::uint32_t* index = connection_indices_.find(connections_, header.source);
  if (index == nullptr) {
    if (!is_keepalive(header)) {
      health.handle_probe_reply(nic, nullptr, header, plane, false, now);
    }
    return;
  }
  SendConnection& connection = connections_[*index];
  ConnectionLiveness& liveness = connection.liveness;
  const bool is_answer = detector_.visit([&](auto& detector) {
    return detector.handle_probe_reply(recovery_, {nic, health, connection, *index, now}, header,
                                       plane);
  });
  if (!is_keepalive(header)) {
    paths_.visit([&](auto& policy) {
      return policy.handle_probe_reply(connection.paths, *index, plane, header);
    });
  }
  // A link can be up for long enough for data one way, or for a probe both ways, but not for data
  // and its ACK.
  if (is_answer && (header.flags & HeaderFlags::kHasCumulativeSequence) != 0 &&
      header.incarnation == connection.incarnation &&
      liveness.get_stall_time(now) > profile.loss_deadline &&
      connection.writes.record_acknowledgement(header.sequence)) {
    liveness.record_progress(profile, now);
    complete_writes(nic, *index);
    recovery_.track_cumulative_sequence(connection, *index, now);
  }
  schedule_connection(*index);
}

void Sender::run_timers(NicContext& nic, PathHealth& health, Picoseconds now) {
  while (const std::optional<std::uint32_t> stripe_id = recovery_.poll_expired_stripe(now)) {
    handle_stripe_timeout(nic, health, *stripe_id, now);
  }
  ProbeTimers& timers =
      detector_.visit([](auto& detector) -> ProbeTimers& { return detector.get_probe_timers(); });
  while (const std::optional<std::uint32_t> index = timers.poll_expired_connection(now)) {
    probe_silent_peer({nic, health, connections_[*index], *index, now});
  }
  next_probe_time_ = timers.get_next_deadline();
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
  const LossRecovery::Context context = {nic, health, connection, index, now};
  const SenderLoad load = {.is_nic_idle = count_sending_connections() == 0,
                           .congestion = congestion_.visit([&](const auto& controller) {
                             return controller.get_status(*nic.profile, index,
                                                          connection.flight.packet_count,
                                                          stripe.send_time);
                           })};
  const std::optional<TimeoutResult> early_result =
      recovery_.begin_timeout(context, stripe_id, load);
  const TimeoutResult result = early_result ? *early_result : detector_.visit([&](auto& detector) {
    return detector.handle_stripe_timeout(recovery_, context, stripe_id, load);
  });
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
  if (result.query_plane_count != 0) {
    send_query(context, stripe_id, result);
  }
  detector_.visit(
      [&](auto& detector) { return detector.finish_stripe_timeout(recovery_, context, result); });
  if (result.lost != 0) {
    if (RouteCheck* const check = find_route_check(stripe)) {
      record_checked_timeout(nic, *check, recovery_.get_stripes()[stripe_id], result.lost);
    }
    paths_.visit([&](auto& policy) {
      return policy.record_loss(nic, {stripe_id, stripe, result.lost, connection.paths.leaf,
                                      result.is_route_loss, scheduler_.get_backlog(index), now});
    });
  }
  recovery_.track_cumulative_sequence(connection, index, now);
  schedule_connection(index);
}

void Sender::send_query(const LossRecovery::Context& context, std::uint32_t stripe_id,
                        const TimeoutResult& timeout) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const SentStripe& stripe = recovery_.get_stripes()[stripe_id];
  const PlaneMask peer_planes =
      get_peer_planes(nic, connection.paths, health.get_usable_planes(nic));
  PlaneMask planes = select_nonempty(
      peer_planes & ~connection.paths.symptom_runs.get_suspect_planes(), peer_planes);
  // If the peer's latest advertisement leaves only a slow plane, no ACK comes to replace it.
  if (nic.profile->balances_planes() && timeout.query_plane_count == kMaxStripeSize &&
      count_bits(planes) == 1) {
    planes |= health.get_usable_planes(nic);
  }
  PacketHeader& header = nic.queue_control_packet(
      PacketKind::kQuery, connection.paths.peer,
      nic.ports.take_in_rotation(planes, timeout.query_plane_count),
      connection.paths.has_verified_route ? connection.paths.verified_label
                                          : nic.draw_below(nic.profile->label_count));
  // Members below the cumulative sequence are resolved, but the first of them may be among those.
  const std::int32_t unacknowledged_count =
      compute_distance(connection.writes.get_acknowledged_sequence(), stripe.sequence);
  header.flags =
      (stripe.generation & HeaderFlags::kGenerationMask) | connection.get_priority_flag();
  detector_.visit(
      [&](auto& detector) { return detector.route_query(context, stripe, timeout, header); });
  header.incarnation = connection.incarnation;
  header.sequence = stripe.sequence;
  header.query = {
      .end_sequence = writes_[stripe.write_index].get_end_sequence(),
      .unacknowledged_count = static_cast<std::uint16_t>(std::max(unacknowledged_count, 0)),
      .stripe_id = static_cast<std::uint16_t>(stripe_id),
      .member_count = count_bits(stripe.planes),
      .weight = encode_weight(*nic.profile, stripe.connection_index, writes_[stripe.write_index]),
      .padding = 0};
}

void Sender::probe_silent_peer(const LossRecovery::Context& context) {
  using Action = ProbeDecision::Action;
  NicContext& nic = context.nic;
  const ProbeDecision decision = detector_.visit(
      [&](auto& detector) { return detector.handle_probe_timeout(recovery_, context); });
  if (decision.action == Action::kTimeout) {
    fail_connection(nic, context.connection_index, WriteStatus::kTimeout);
  } else if (decision.action == Action::kDataProbe) {
    schedule_connection(context.connection_index);
  } else if (decision.has_probe()) {
    const Route route = paths_.visit([&](auto& policy) {
      return policy.select_probe_route(nic, context.connection, decision.plane_count,
                                       decision.uses_down_planes);
    });
    nic.queue_probe(context.connection.paths.peer, route.planes, route.label, context.now).flags =
        decision.flags |
        (nic.has_port_backlog(route.planes, context.now) ? std::uint8_t{0} : decision.reply_flags);
  }
}

}  // namespace spray::transport
