#include "transport/sender.hpp"

namespace spray::transport {
namespace {

// The weight of `connection` in packets, if all its writes have `write_size` bytes.
float compute_packet_weight(const Profile& profile, const SendConnection& connection,
                            std::uint64_t write_size) {
  return connection.weight.decode() /
         compute_mean_wire_size(write_size, profile.count_packets(write_size));
}

// Virtual time between two turns of a connection.
std::uint64_t compute_turn_interval(float packet_weight) {
  constexpr float kVirtualTimeScale = 0x1p30F;
  return static_cast<std::uint32_t>(kVirtualTimeScale /
                                    std::max(packet_weight, float{kMaxStripeSize}));
}

// The consecutive packets that `connection` can send next. `repair` is null for new data.
std::uint32_t count_next_packets(const Profile& profile, const SendConnection& connection,
                                 const WritePool& writes, const SentStripe* repair) {
  if (repair == nullptr) {
    return connection.writes.count_sendable_packets(writes, profile.sequence_range);
  }
  return static_cast<std::uint32_t>(
      std::countr_one(std::uint32_t{repair->lost} >> find_lowest_bit(repair->lost)));
}

// At most `max_count` of `planes`.
PlaneMask take_planes(SendConnection& connection, PlaneMask planes, std::uint32_t max_count) {
  return count_bits(planes) <= max_count
             ? planes
             : PortPacer::take_in_rotation(planes, max_count, connection.next_plane);
}

}  // namespace

bool Sender::poll_data(NicContext& nic, const PathHealth& health, Picoseconds now, Stripe& stripe) {
  const Profile& profile = *nic.profile;
  if (!posted_writes_.empty()) {
    admit_posted_writes(nic, health, now);
  }
  if (profile.has_scarce_control_buffer && data_pause_.is_active(now)) [[unlikely]] {
    next_send_time_ = data_pause_.get_end_time();
    return false;
  }
  while (!paced_connections_.is_empty() && paced_connections_.get_top().key <= now) {
    const std::uint32_t index = paced_connections_.pop().index;
    connections_[index].is_scheduled = false;
    schedule_connection(index);
  }
  if (!scheduler_.is_empty() || !repair_queue_.is_empty()) {
    const PlaneMask usable_planes = health.get_usable_planes(nic);
    const auto update_ready_time = [&] {
      port_ready_time_ = nic.ports.find_earliest_idle_time(usable_planes) - profile.send_ahead_time;
      next_send_time_ = port_ready_time_;
    };
    update_ready_time();
    if (port_ready_time_ > now) {
      return false;
    }
    // Ports that are less than a packet behind join the stripe, which keeps them in step.
    const Picoseconds max_backlog = profile.send_ahead_time + profile.packet_time * 7 / 8;
    SendOpportunity opportunity = {now, usable_planes,
                                   nic.ports.find_ready_ports(usable_planes, now, max_backlog)};
    if ((!repair_queue_.is_empty() && poll_repairs(nic, health, opportunity, stripe)) ||
        poll_scheduler(nic, health, opportunity, stripe)) {
      update_ready_time();
      return true;
    }
    // Either poll may have given up the ready ports for this slot.
    update_ready_time();
    if (port_ready_time_ > now) {
      return false;
    }
  }
  next_send_time_ = paced_connections_.is_empty() ? kNever : paced_connections_.get_top().key;
  if (const Picoseconds fair_time = congestion_.get_uplink_pacer().get_next_send_time();
      fair_time > now && !(scheduler_.is_empty() && repair_queue_.is_empty())) {
    next_send_time_ = std::min(next_send_time_, fair_time);
  }
  return false;
}

void Sender::schedule_connection(std::uint32_t connection_index) {
  SendConnection& connection = connections_[connection_index];
  const bool has_repairs = connection.flight.has_lost_packets();
  if (has_repairs && !connection.is_in_repair_queue) {
    connection.is_in_repair_queue = true;
    repair_queue_.append() = connection_index;
  }
  if (!connection.is_scheduled && connection.writes.has_unsent_packets()) {
    connection.is_scheduled = true;
    scheduler_.push(connection.schedule_key, connection_index);
  }
  wake_transmission();
}

void Sender::admit_posted_writes(NicContext& nic, const PathHealth& health, Picoseconds now) {
  if (count_sending_connections() == 0) {
    nic.ports.reset_control_time();
    has_latin_square_ = false;
  }
  if (has_stale_keys_) {
    has_stale_keys_ = false;
    scheduler_.update_keys([&](std::uint32_t index) { return connections_[index].schedule_key; });
  }
  sort_by_peer(posted_writes_);
  if (nic.profile->retires_links && assign_latin_square(nic, posted_writes_, writes_)) {
    has_latin_square_ = true;
  }
  // Connections that start together get evenly spaced phases.
  for (std::size_t position = 0; position < posted_writes_.size(); ++position) {
    const std::uint32_t index = posted_writes_[position].started_connection;
    if (index != kNoIndex) {
      SendConnection& connection = connections_[index];
      const float packet_weight = compute_packet_weight(
          *nic.profile, connection, writes_[posted_writes_[position].write_index].size);
      const bool is_one_stripe = packet_weight <= static_cast<float>(nic.profile->stripe_size);
      const std::uint64_t phase =
          compute_turn_interval(packet_weight) * position / posted_writes_.size();
      connection.schedule_key = virtual_time_ + (is_one_stripe ? 0 : phase);
      scheduler_.push(connection.schedule_key, index);
    }
  }
  if (nic.profile->balances_uplinks) {
    plan_timetable(nic, health, now);
  }
  posted_writes_.clear();
  // A large batch is rare, and its memory is better used by the stripes that now go in flight.
  constexpr std::size_t kMaxIdleCapacity = 16;
  if (posted_writes_.capacity() > kMaxIdleCapacity) {
    posted_writes_.shrink_to_fit();
  }
}

bool Sender::poll_repairs(NicContext& nic, const PathHealth& health, SendOpportunity& opportunity,
                          Stripe& stripe) {
  while (!repair_queue_.is_empty()) {
    const std::uint32_t index = repair_queue_[0];
    SendConnection& connection = connections_[index];
    const Turn turn = recovery_.find_lost_stripe(connection) == nullptr
                          ? Turn::kBlocked
                          : take_turn(nic, health, index, opportunity, stripe);
    if (turn == Turn::kSent || turn == Turn::kWaiting) {
      return turn == Turn::kSent;
    }
    repair_queue_.pop_front();
    connection.is_in_repair_queue = false;
    if (turn != Turn::kBlocked && !connection.is_scheduled) {
      connection.is_scheduled = true;
      scheduler_.push(connection.schedule_key, index);
    }
  }
  return false;
}

bool Sender::poll_scheduler(NicContext& nic, const PathHealth& health, SendOpportunity& opportunity,
                            Stripe& stripe) {
  const Profile& profile = *nic.profile;
  // Bounds the search for a peer that the ready ports reach.
  constexpr std::uint32_t kMaxSkipCount = 4;
  std::uint32_t skip_count = 0;
  while (!scheduler_.is_empty()) {
    const std::uint32_t index = scheduler_.get_first();
    SendConnection& connection = connections_[index];

    const Turn turn = take_turn(nic, health, index, opportunity, stripe);
    if (turn == Turn::kWaiting) {
      return false;
    }
    if (turn == Turn::kSent) {
      return true;
    }
    if (turn == Turn::kFinished) {
      virtual_time_ = std::max(virtual_time_, connection.schedule_key);
      connection.schedule_key += compute_turn_interval(
          (profile.balances_uplinks ? uplink_balancer_.get_turn_factor(index) : 1) *
          compute_packet_weight(profile, connection, stripe.header.data.write_size));
      if (is_in_timetable(profile, index)) {
        // The scheduler must not make up for the timetable's unequal turn counts.
        connection.schedule_key = ++virtual_time_;
      }
      scheduler_.pop_first();
      connection.is_scheduled = connection.writes.has_unsent_packets();
      if (connection.is_scheduled) {
        scheduler_.push(connection.schedule_key, index);
      }
      return true;
    }
    if (turn == Turn::kNoPort && (++skip_count == kMaxSkipCount || opportunity.ready.planes == 0)) {
      nic.ports.occupy_ports(opportunity.ready.planes, opportunity.now, profile.packet_time);
      return false;
    }
    scheduler_.pop_first();
    if (turn == Turn::kBlocked) {
      connection.is_scheduled = false;
    } else if (turn == Turn::kNotDue) {
      paced_connections_.push(
          std::max(timetable_.find_send_time(index, nic.ports), opportunity.now + Picoseconds{1}),
          index);
    } else if (turn == Turn::kPaced) {
      paced_connections_.push(
          congestion_.get_limit(profile, connection.window, 0, opportunity.now).time, index);
    } else {
      const PlaneMask planes =
          PathSelector::get_peer_planes(nic, connection.paths, opportunity.usable_planes);
      const Picoseconds ready_time =
          nic.ports.find_earliest_idle_time(planes) - profile.send_ahead_time;
      paced_connections_.push(std::max(ready_time, opportunity.now + Picoseconds{1}), index);
    }
  }
  return false;
}

Sender::Turn Sender::take_turn(NicContext& nic, const PathHealth& health,
                               std::uint32_t connection_index, SendOpportunity& opportunity,
                               Stripe& stripe) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  SentStripe* repair =
      connection.flight.has_lost_packets() ? recovery_.find_lost_stripe(connection) : nullptr;

  const SendLimit limit = congestion_.get_limit(profile, connection.window,
                                                connection.count_window_packets(), opportunity.now);
  const UplinkPacer& uplink_pacer = congestion_.get_uplink_pacer();
  const bool has_timetable = is_in_timetable(profile, connection_index);
  const bool is_paced = is_uplink_paced(nic, connection) && !has_timetable;
  const std::uint32_t max_count =
      std::min(count_next_packets(profile, connection, writes_, repair), limit.packet_count);
  if (max_count == 0 || connection.liveness.is_silent()) {
    return Turn::kBlocked;
  }
  if (limit.time > opportunity.now) {
    return Turn::kPaced;
  }
  if (!recovery_.get_stripes().can_add_stripe(repair != nullptr) ||
      (is_paced && uplink_pacer.get_next_send_time() > opportunity.now)) {
    return Turn::kWaiting;
  }
  if (health.needs_slack(connection.paths)) [[unlikely]] {
    const bool is_urgent = repair != nullptr && !repair->has_congestion;
    health.prepare_stripe(nic, connection.paths,
                          is_urgent ? Picoseconds{0} : estimate_slack(profile, connection_index));
  }
  PortPacer::ReadyPorts ready = opportunity.ready;
  const PlaneMask peer_planes =
      PathSelector::get_peer_planes(nic, connection.paths, opportunity.usable_planes);
  ready.planes &= has_timetable
                      ? find_due_planes(nic, connection_index, peer_planes, opportunity.now)
                      : peer_planes;
  if (ready.planes == 0) {
    return has_timetable ? Turn::kNotDue : Turn::kNoPort;
  }
  // A repeat that has waited for the connection's turn takes the place of new packets.
  const bool uses_turn = repair == nullptr ||
                         (!connection.is_in_repair_queue && connection.writes.has_unsent_packets());
  const Route route = is_paced ? select_paced_route(nic, health, connection_index, repair,
                                                    uses_turn, ready, opportunity.now)
                               : select_route(nic, health, connection_index, repair, uses_turn,
                                              ready, opportunity.now);
  if (route.planes == 0) {
    opportunity.ready.planes &= ~route.idle_planes;
    record_uplink_slots(nic, connection_index, route, 0, repair != nullptr, opportunity);
    return Turn::kNoPort;
  }
  idle_unreaching_ports(nic, connection_index, peer_planes, opportunity);
  SentStripe sent;
  sent.send_time = opportunity.now;
  sent.connection_index = connection_index;
  sent.planes = take_planes(connection, route.planes, max_count);
  sent.label = static_cast<std::uint16_t>(route.label);
  const std::uint32_t packet_count = count_bits(sent.planes);
  const std::uint32_t slot_count =
      packet_count + count_bits(route.idle_planes | route.skipped_planes);
  const bool is_turn_finished =
      uses_turn &&
      connection.use_slots(slot_count, std::min(profile.stripe_size, count_bits(peer_planes)));
  if (is_turn_finished) {
    writes_[connection.writes.get_current_index()].spines.advance(profile.label_count);
  }
  if (repair == nullptr) {
    take_new_packets(nic, sent);
  } else {
    LossRecovery::take_lost_packets(nic, connection, *repair, sent);
  }
  sent.outstanding = make_member_mask(packet_count);
  if (profile.paces_uplinks) {
    record_uplink_slots(nic, connection_index, route, sent.planes, repair != nullptr, opportunity);
  }
  emit_stripe(nic, sent, stripe);
  record_transmission(nic, connection, stripe.header, repair == nullptr, opportunity.now);
  if (repair != nullptr && (!uses_turn || is_turn_finished) &&
      recovery_.find_lost_stripe(connection) != nullptr) {
    schedule_connection(connection_index);
  }
  return is_turn_finished ? Turn::kFinished : Turn::kSent;
}

// Ports that do not reach a peer could serve the next. But that is the same peer for every member
// of an all-to-all, and its ports would get twice their rate. A minority of them idles.
void Sender::idle_unreaching_ports(NicContext& nic, std::uint32_t connection_index,
                                   PlaneMask peer_planes,
                                   const SendOpportunity& opportunity) const {
  if (peer_planes != opportunity.usable_planes &&
      !is_in_timetable(*nic.profile, connection_index) && nic.profile->retires_planes &&
      2 * count_bits(peer_planes) >= count_bits(opportunity.usable_planes)) {
    nic.ports.occupy_ports(opportunity.ready.planes & ~peer_planes, opportunity.now,
                           nic.profile->packet_time);
  }
}

// `repair` is null for new data. Occupies the ports that the route leaves idle.
Route Sender::select_route(NicContext& nic, const PathHealth& health,
                           std::uint32_t connection_index, const SentStripe* repair, bool uses_turn,
                           PortPacer::ReadyPorts ready, Picoseconds now) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  if (repair != nullptr && !repair->has_congestion) {
    // A plane that has just lost a packet is the last choice for a retransmission.
    ready.planes = select_nonempty(
        ready.planes & ~connection.paths.symptom_runs.get_suspect_planes(), ready.planes);
    // Each repeat of a whole stripe would otherwise put the same member on a lossy plane.
    // A busy NIC keeps its ports in step instead.
    if (profile.balances_planes && is_draining()) {
      const PlaneMask first_plane =
          get_member_planes(repair->planes, 1U << find_lowest_bit(repair->lost));
      ready.planes = select_nonempty(ready.planes & ~first_plane, ready.planes);
    }
  }

  if (profile.retires_links && count_bits(ready.planes) > kMaxStripeSize) [[unlikely]] {
    // The spine follows the start time, which must be that of the stripe's own ports.
    ready = nic.ports.find_ready_ports(
        PortPacer::take_in_rotation(ready.planes, kMaxStripeSize, connection.next_plane), now,
        profile.loss_deadline);
  }
  RouteRequest request = {
      .connection_index = connection_index,
      .ready = ready,
      .planned_spine =
          !uses_turn ? kNoIndex : writes_[connection.writes.get_current_index()].spines.get_spine(),
      .lost_spine = repair == nullptr || (profile.has_trimming && repair->has_congestion)
                        ? kNoIndex
                        : repair->label,
      .has_other_peers = count_sending_connections() > 1,
      .paced_stripe_count = 0,
      .is_congested = congestion_.is_congested(),
      .now = now};
  if (profile.paces_uplinks) {
    request.paced_stripe_count = uplink_balancer_.get_stripe_count();
    // The pacer's queues can be too short for marks.
    request.is_congested = congestion_.get_uplink_pacer().compute_stripe_interval(profile) >
                           convert_to_float(profile.packet_time);
  }
  const bool has_timetable = is_in_timetable(profile, connection_index);
  if (has_timetable) {
    request.planned_spine = timetable_.get_spine(connection_index);
    request.is_congested = true;
    // A repair on another spine would leave a standing queue there, so only a stall justifies it.
    if (connection.liveness.get_stall_time(now) < 2 * profile.loss_deadline) {
      request.lost_spine = kNoIndex;
    }
  }
  Route route = path_selector_.select_route(nic, health, connection.paths, request);
  if (profile.balances_labels && !connection.paths.has_verified_route) {
    route.label = label_balancer_.get_ack_label(connection_index, route.label);
  }
  // Behind oversubscribed uplinks, the UplinkBalancer moves a plane's excess to the others instead.
  if (profile.balances_labels && !profile.balances_uplinks &&
      !connection.paths.has_verified_route) {
    route.idle_planes = label_balancer_.take_idle_planes(
        profile, connection_index, route.planes,
        PathSelector::get_peer_planes(nic, connection.paths, health.get_usable_planes(nic)),
        connection.backlog, now);
    route.planes &= ~route.idle_planes;
  }
  nic.ports.occupy_ports(route.idle_planes, now, profile.packet_time);
  // Beside a Latin square the time slots of a write are irregular, and would be a random choice.
  if (has_latin_square_ && uses_turn && request.planned_spine == kNoIndex) {
    writes_[connection.writes.get_current_index()].spines = {
        .next = static_cast<std::uint16_t>(route.label), .stride = 1};
  }
  if (route.planes == 0 && uses_turn) {
    writes_[connection.writes.get_current_index()].spines.advance(profile.label_count);
  }
  return route;
}

// Gives `sent` the connection's next packets, one for each of its planes.
void Sender::take_new_packets(NicContext& nic, SentStripe& sent) {
  SendConnection& connection = connections_[sent.connection_index];
  sent.write_index = connection.writes.get_current_index();
  sent.sequence = connection.writes.get_next_sequence();
  if (!connection.writes.has_unacknowledged_packets()) {
    connection.liveness.restart_timeouts(sent.send_time);
  }

  connection.writes.record_transmission(writes_, count_bits(sent.planes));
  nic.counters.data_packets += count_bits(sent.planes);
}

void Sender::record_transmission(const NicContext& nic, SendConnection& connection,
                                 const PacketHeader& header, bool is_new, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const std::uint32_t packet_count = count_bits(header.plane_mask);
  const std::uint32_t mtu = profile.config.mtu;
  const auto wire_size = static_cast<float>(packet_count * (mtu + kHeaderSize) - mtu +
                                            get_payload_size(header, packet_count - 1, mtu));
  congestion_.record_transmission(profile, connection.window, packet_count, wire_size, now);
  if (!connection.writes.has_unsent_packets()) {
    clear_backlog(nic, connection);
  } else if (is_new) {
    set_backlog(nic, connection,
                std::max(connection.backlog - wire_size, 1.0F));  // Despite rounding.
  }
}

// The time by which the connection's next packets can be late without delaying it. They must arrive
// before its backlog ends, or its current write if the next one waits for that.
Picoseconds Sender::estimate_slack(const Profile& profile, std::uint32_t connection_index) const {
  const SendConnection& connection = connections_[connection_index];
  const float weight = connection.weight.decode();
  const float packet_rate =
      std::min(profile.packet_rate * weight / std::max(static_cast<float>(weight_sum_), weight),
               congestion_.get_window_size(profile, connection.window) /
                   convert_to_float(profile.round_trip + profile.target_delay));
  const float packet_count =
      std::min(connection.backlog / static_cast<float>(profile.config.mtu + kHeaderSize),
               static_cast<float>(connection.writes.count_packets_before_overlap(writes_)));
  return convert_to_duration(
      std::min(packet_count / packet_rate, convert_to_float(profile.config.timeout)));
}

void Sender::emit_stripe(NicContext& nic, const SentStripe& sent, Stripe& stripe) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[sent.connection_index];
  const QueuedWrite& write = writes_[sent.write_index];
  const std::uint32_t stripe_id = recovery_.add_stripe(connection, sent);
  if (profile.balances_labels) {
    if (connection.paths.has_verified_route || connection.paths.leaf == nic.location.leaf) {
      label_balancer_.assign_stripe_label(stripe_id, sent);
    } else {
      label_balancer_.assign_labels(nic, connection.paths.peer, stripe_id, sent);
    }
  }
  const std::uint32_t packet_index = sent.sequence - write.first_sequence;
  const std::uint32_t generation =
      recovery_.get_stripes()[stripe_id].generation & HeaderFlags::kGenerationMask;
  stripe.source_address = write.source_address + std::uint64_t{packet_index} * profile.config.mtu;
  stripe.header = {.source = nic.id,
                   .destination = connection.paths.peer,
                   .plane_mask = sent.planes,
                   .label = sent.label,
                   .kind = PacketKind::kData,
                   .flags = static_cast<std::uint8_t>(
                       generation | (write.has_immediate ? HeaderFlags::kHasImmediate : 0U)),
                   .incarnation = connection.incarnation,
                   .sequence = sent.sequence,
                   .data = {.remote_offset = write.remote_offset,
                            .write_size = write.size & DataFields::kWriteSizeMask,
                            .later_size_bits = connection.estimate_later_size(write).bits,
                            .packet_index = packet_index,
                            .key = write.key,
                            .immediate = write.immediate,
                            .unacknowledged_count = static_cast<std::uint16_t>(
                                sent.sequence - connection.writes.get_acknowledged_sequence()),
                            .stripe_id = static_cast<std::uint16_t>(stripe_id)}};

  const std::uint32_t last_size =
      get_payload_size(stripe.header, count_bits(sent.planes) - 1, profile.config.mtu);
  const PlaneMask short_plane = last_size == profile.config.mtu ? 0 : std::bit_floor(sent.planes);
  nic.ports.occupy_ports(sent.planes ^ short_plane, sent.send_time, profile.packet_time);
  nic.ports.occupy_ports(short_plane, sent.send_time,
                         profile.link_rate.compute_serialization_delay(last_size + kHeaderSize));
}

}  // namespace spray::transport
