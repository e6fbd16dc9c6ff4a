// Shortcuts of poll_general_data and handle_ack, with the same effects. A rule that is added there
// needs a condition here, unless both call the same function (journal/plain-sender.md).

#include "base/inlining.hpp"
#include "transport/sender.hpp"

namespace spray::transport {

SPRAY_FLATTEN bool Sender::poll_data(NicContext& nic, const PathHealth& health, Picoseconds now,
                                     Stripe& stripe) {
  const Profile& profile = *nic.profile;
  if (profile.has_plain_sender && detour_planes_ == 0 && retransmission_queue_.is_empty() &&
      health.has_plain_routes()) [[likely]] {
    scheduler_.advance_time(now);
    if (scheduler_.has_queued_connection()) [[likely]] {
      const PlaneMask planes = health.get_usable_planes(nic);
      // On a fabric, Profile::send_ahead_time is 0.
      const auto [earliest_time, latest_time] = nic.ports.find_idle_time_range(planes);
      if (earliest_time > now) {
        next_send_time_ = port_ready_time_ = earliest_time;
        return false;
      }
      if (latest_time < now + profile.max_port_backlog &&
          try_send_plain_stripe(nic, health, {planes, std::max(latest_time, now)}, now, stripe))
          [[likely]] {
        next_send_time_ = port_ready_time_ = now + profile.packet_time;
        return true;
      }
    }
  }
  return poll_general_data(nic, health, now, stripe);
}

// Whether the state of the connection allows a plain stripe on `planes`, which are all usable ones.
bool Sender::can_send_plain_stripe(const NicContext& nic, std::uint32_t connection_index,
                                   PlaneMask planes, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const SendConnection& connection = connections_[connection_index];
  const PeerPaths& paths = connection.paths;
  const std::uint32_t packet_count = count_bits(planes);
  if (connection.writes.count_sendable_packets(writes_, profile.sequence_range) <= packet_count ||
      connection.flight.has_lost_packets() || connection.is_in_other_pod ||
      connection.liveness.is_silent() || paths.has_verified_route || paths.has_port_entries ||
      (paths.avoided_planes | paths.advertised_planes) != 0 ||
      connection.is_near_window_limit(profile) || has_flexible_turns(profile, connection) ||
      is_ending_late(profile, planes)) {
    return false;
  }
  const QueuedWrite& write = writes_[connection.writes.get_current_index()];
  if (write.is_ordered ||
      (write.packet_count <= kMaxCheckedPacketCount && !route_checks_.empty()) ||
      (write.parity_row_count == 0 && is_in_tail(profile, connection))) {
    return false;
  }
  const SendLimit limit = congestion_.get<GrantController>().get_limit(
      paths.get_profile(nic), connection_index, connection.count_window_packets(), now);
  return limit.packet_count >= packet_count && limit.time <= now &&
         !must_hold_new_data(profile, connection_index);
}

// Has the effect of poll_scheduler, or returns false with nothing changed. All ports are `ready`.
bool Sender::try_send_plain_stripe(NicContext& nic, const PathHealth& health,
                                   PortPacer::ReadyPorts ready, Picoseconds now, Stripe& stripe) {
  const Profile& profile = *nic.profile;
  const std::uint32_t index = scheduler_.get_first();
  if (!can_send_plain_stripe(nic, index, ready.planes, now)) [[unlikely]] {
    return false;
  }
  SendConnection& connection = connections_[index];
  QueuedWrite& write = writes_[connection.writes.get_current_index()];
  auto& policy = paths_.get<SourceRoutePolicy>();
  const std::uint32_t spine =
      write.spines.stride != 0
          ? write.spines.next
          : policy.find_shared_spine(nic, ready.latest_start_time, count_route_peers(index));
  if (spine == kNoIndex) [[unlikely]] {
    return false;
  }
  const PlaneMask planes = policy.take_plain_route(nic, health, connection.paths, ready.planes,
                                                   spine, scheduler_.get_backlog_sum(), now);
  if (planes == 0) [[unlikely]] {
    return false;
  }

  const std::uint32_t slot_count = count_bits(ready.planes);
  const std::uint32_t packet_count = count_bits(planes);
  const float packet_size = compute_mean_wire_size(write.size, write.packet_count);
  const bool is_turn_finished =
      use_turn_slots(profile, index, packet_size, slot_count, {.stripe_slot_count = slot_count});
  const std::uint32_t stripe_id = recovery_.emplace_stripe(connection, [&](SentStripe& sent) {
    sent.send_time = now;
    sent.connection_index = index;
    sent.incarnation = connection.incarnation;
    sent.write_index = connection.writes.get_current_index();
    sent.sequence = connection.writes.get_next_sequence();
    sent.planes = planes;
    sent.label = static_cast<std::uint16_t>(spine);
    sent.packet_size = CompactNumber::encode(packet_size);
    sent.outstanding = make_member_mask(packet_count);
    sent.parity_row_count = write.parity_row_count;
  });
  if (!connection.writes.has_unacknowledged_packets()) {
    connection.liveness.restart_timeouts(now);
  }
  connection.writes.advance_sequence(packet_count);
  nic.counters.data_packets += packet_count;

  format_header(nic, connection, write, recovery_.get_stripes()[stripe_id], stripe_id, stripe);
  nic.ports.occupy_ports(ready.planes, now, profile.packet_time);

  const auto wire_size = static_cast<float>(packet_count * (profile.config.mtu + kHeaderSize));
  scheduler_.reduce_backlog(index, wire_size);
  const GrantUsage usage = congestion_.get<GrantController>().record_transmission(
      connection.paths.get_profile(nic), index, describe_transmission(index, wire_size, now), now);
  report_grant_usage(index, usage, stripe.header);
  if (is_turn_finished) [[likely]] {
    scheduler_.finish_turn(1);
  }
  return true;
}

SPRAY_FLATTEN bool Sender::try_handle_plain_ack(NicContext& nic, PathHealth& health,
                                                const PacketHeader& header, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const AckFields& ack = header.ack;
  const std::uint32_t stripe_id = ack.stripe_id;
  if (!profile.has_plain_sender || stripe_id >= recovery_.get_stripes().get_id_bound() ||
      !health.has_plain_routes()) [[unlikely]] {
    return false;
  }
  const SentStripe& stripe = recovery_.get_stripes()[stripe_id];
  if (!stripe.is_completed_by(ack) || ack.get_slot_delay() ||
      !stripe.matches_header(header, ack.stripe_sequence)) [[unlikely]] {
    return false;
  }
  const std::uint32_t index = stripe.connection_index;
  SendConnection& connection = connections_[index];
  PeerPaths& paths = connection.paths;
  if (paths.peer != header.source || !connection.accepts_ack(header) ||
      ack.advertisement.retired_planes != paths.advertised_planes) [[unlikely]] {
    return false;
  }
  const LossRecovery::Context context = {nic, health, connection, index, now};
  const std::optional<float> skew = recovery_.find_timely_skew(context, stripe, ack);
  if (!skew) [[unlikely]] {
    return false;
  }

  health.record_advertisement(nic, paths, header, now);
  const LossRecovery::AckResult result =
      recovery_.measure_plain_ack(context, stripe_id, ack, *skew);
  connection.record_ack(ack, now);
  connection.writes.record_acknowledgement(header.sequence);
  connection.record_progress(profile, now);
  if (congestion_.get<GrantController>().handle_feedback(
          nic, index, describe_feedback(connection, stripe, header, result), now)) [[unlikely]] {
    advance_send_time(profile, index, now);
  }
  paths_.get<SourceRoutePolicy>().record_marks(stripe, ack.marked);
  recovery_.resolve_stripe(connection, stripe_id);
  finish_ack(nic, index, now);
  return true;
}

}  // namespace spray::transport
