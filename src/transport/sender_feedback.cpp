#include <utility>

#include "transport/sender.hpp"

namespace spray::transport {
namespace {

// A peer that answers, while no data reaches it, fails a connection after this many timeouts.
constexpr std::int64_t kProgressTimeoutFactor = 2;

// Loss deadlines without progress after which a connection backs off.
constexpr std::int64_t kStallDeadlineCount = 4;

float decode_share(std::uint8_t share) { return static_cast<float>(share) * (1.0F / 255); }

}  // namespace

void Sender::handle_ack(NicContext& nic, PathHealth& health, const PacketHeader& header,
                        Picoseconds now) {
  // The stripe's record usually names the connection, which saves a hash lookup.
  const AckFields& ack = header.ack;
  const SentStripe* stripe = ack.stripe_id < loss_detector_.get_id_bound()
                                 ? &loss_detector_.get_stripe(ack.stripe_id)
                                 : nullptr;
  const bool is_stripe_known =
      stripe != nullptr && stripe->get_unresolved_members() != 0 &&
      stripe->sequence == ack.stripe_sequence &&
      ((stripe->generation ^ header.flags) & HeaderFlags::kGenerationMask) == 0 &&
      connections_[stripe->connection_index].paths.peer == header.source;
  const std::uint32_t* found_index =
      is_stripe_known ? &stripe->connection_index : connection_indices_.find(header.source);
  if (found_index == nullptr || connections_[*found_index].incarnation != header.incarnation) {
    ++nic.counters.rejected_packets;
    return;
  }
  const std::uint32_t index = *found_index;
  SendConnection& connection = connections_[index];
  connection.last_answer_time = now;
  connection.is_silent = false;
  connection.paths.advertisement = ack.advertisement;
  connection.writes.record_acknowledgement(header.sequence);
  if ((ack.placed | ack.trimmed) != 0) {
    connection.last_progress_time = now;
    connection.paths.has_verified_route = false;
  }
  if (is_stripe_known) {
    handle_stripe_ack(nic, health, header, now);
  } else if (!host_windows_.empty()) {
    host_windows_[index].record_late_arrivals(count_bits(ack.arrived));
  }
  complete_writes(nic, index);
  repair_cumulative_sequence(index, now);
  schedule_connection(index);
}

void Sender::handle_stripe_ack(NicContext& nic, PathHealth& health, const PacketHeader& header,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  const AckFields& ack = header.ack;
  SentStripe& stripe = loss_detector_.get_stripe(ack.stripe_id);
  SendConnection& connection = connections_[stripe.connection_index];
  const MemberMask acknowledged = connection.writes.find_acknowledged_members(stripe.sequence);
  // Duplicates of this ACK, or of a member, count once.
  const auto arrived = static_cast<MemberMask>(ack.arrived & stripe.get_unresolved_members());
  const auto trimmed = static_cast<MemberMask>(ack.trimmed & stripe.outstanding & ~arrived);
  const auto corrupt = static_cast<MemberMask>(ack.corrupt & stripe.outstanding & ~arrived);
  const Picoseconds arrival_time = now - std::chrono::nanoseconds{ack.hold_time_ns};

  CongestionFeedback feedback = {
      .send_time = stripe.send_time,
      .arrived_count = count_bits(arrived),
      .dropped_count = count_bits(trimmed),
      .is_marked = (ack.marked & arrived) != 0,
      .is_dropped_at_last_hop = (header.flags & HeaderFlags::kTrimmedAtLastHop) != 0,
      .sender_count = ack.sender_count,
      .trim_share = decode_share(ack.trim_share),
      .mark_share = decode_share(ack.mark_share)};
  if (arrived != 0) {
    const float round_trip = std::max(convert_to_float(arrival_time - stripe.send_time), 1.0F);
    if (profile.topology == nullptr) {
      connection.base_round_trip = std::min(connection.base_round_trip, round_trip);
    }
    feedback.queueing_delay = std::max(round_trip - connection.base_round_trip, 0.0F);
    loss_detector_.record_round_trip(stripe, round_trip);
  }
  handle_congestion(nic, stripe.connection_index, feedback, now);
  health.record_deliveries(nic, connection.paths,
                           get_member_planes(stripe.planes, arrived | trimmed));
  // A query overtakes the retransmission, so what its reply shows placed came by the original
  // route.
  const bool is_query_reply = (ack.arrived | ack.trimmed | ack.corrupt) == 0;
  if (const auto exonerated = static_cast<MemberMask>(
          stripe.suspected & (is_query_reply ? ack.placed : ack.arrived | ack.trimmed));
      exonerated != 0) {
    stripe.suspected ^= exonerated;
    health.withdraw_losses(nic, connection.paths, get_member_planes(stripe.planes, exonerated),
                           stripe.label, now);
  }
  if (profile.recycles_labels && arrived == make_member_mask(count_bits(stripe.planes)) &&
      !feedback.is_marked) {
    path_selector_.record_clean_route(stripe.connection_index, {stripe.planes, stripe.label});
  }
  // Without trimming, a sibling that waited in a nearly full queue shows that it may have
  // overflowed.
  stripe.has_congestion = stripe.has_congestion || trimmed != 0 ||
                          (!profile.has_trimming && feedback.is_marked &&
                           feedback.queueing_delay > convert_to_float(profile.drain_time * 3 / 4));

  const auto unplaced =
      static_cast<MemberMask>((stripe.outstanding | stripe.lost) & ~(ack.placed | acknowledged));
  if (ack.status != static_cast<std::uint8_t>(WriteStatus::kOk) && unplaced != 0) {
    connection.writes.reject_write(writes_, stripe.write_index,
                                   static_cast<WriteStatus>(ack.status));
    resolve_members(stripe, unplaced);
  }
  resolve_members(stripe, ack.placed | acknowledged);
  if (((trimmed | corrupt) & stripe.outstanding) != 0) {
    blame_paths(nic, health, stripe, corrupt, now);
    health.report_losses(nic, connection.paths, get_member_planes(stripe.planes, corrupt),
                         stripe.label, now);
    mark_lost(nic, ack.stripe_id, (trimmed | corrupt) & stripe.outstanding, now);
  }
  if (stripe.outstanding == 0) {
    release_if_resolved(ack.stripe_id);
  } else if (profile.has_trimming && stripe.has_congestion) {
    stripe.has_sibling = false;  // A trimmed sibling skipped the queue that the others wait in.
  } else if (ack.placed != 0 || !profile.has_control_priority) {
    loss_detector_.await_remaining_members(profile, ack.stripe_id, arrival_time);
  }
}

void Sender::handle_congestion(NicContext& nic, std::uint32_t connection_index,
                               CongestionFeedback feedback, Picoseconds now) {
  SendConnection& connection = connections_[connection_index];
  feedback.base_round_trip = connection.base_round_trip;
  feedback.relative_weight = static_cast<float>(connection.weight) / mean_weight_;
  if (!host_windows_.empty()) {
    host_windows_[connection_index].handle_feedback(*nic.profile, feedback,
                                                    connection.in_flight_count, now);
  } else if (nscc_windows_.empty()) {
    connection.window.handle_feedback(nic, feedback, now);
    nic_window_.handle_feedback(*nic.profile, feedback, in_flight_count_);
  } else {
    nscc_windows_[connection_index].handle_feedback(*nic.profile, feedback,
                                                    connection.in_flight_count, now);
  }
}

void Sender::resolve_members(SentStripe& stripe, MemberMask members) {
  const std::uint32_t count = count_bits(stripe.outstanding & members);
  SendConnection& connection = connections_[stripe.connection_index];
  connection.in_flight_count = static_cast<std::uint16_t>(connection.in_flight_count - count);
  in_flight_count_ -= stripe.is_in_nic_window ? count : 0;
  stripe.outstanding &= static_cast<MemberMask>(~members);
  stripe.lost &= static_cast<MemberMask>(~members);
}

void Sender::mark_lost(NicContext& nic, std::uint32_t stripe_id, MemberMask members,
                       Picoseconds now) {
  SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  SendConnection& connection = connections_[stripe.connection_index];
  if (now - stripe.send_time > nic.profile->timeout_threshold) {
    nic.counters.timeouts += count_bits(members);
  }
  resolve_members(stripe, members);
  stripe.lost |= members;
  if (!stripe.is_in_repair_list) {
    stripe.is_in_repair_list = true;
    stripe.next_repair = kNoIndex;
    (connection.first_repair == kNoIndex
         ? connection.first_repair
         : loss_detector_.get_stripe(connection.last_repair).next_repair) = stripe_id;
    connection.last_repair = stripe_id;
  }
}

void Sender::blame_paths(NicContext& nic, PathHealth& health, const SentStripe& stripe,
                         MemberMask members, Picoseconds now) {
  for (PlaneMask planes = get_member_planes(stripe.planes, members); planes != 0;
       planes &= planes - 1) {
    health.record_loss(nic, connections_[stripe.connection_index].paths, find_lowest_bit(planes),
                       stripe.label, now);
    path_selector_.record_loss(*nic.profile, stripe.connection_index, now);
  }
}

void Sender::release_if_resolved(std::uint32_t stripe_id) {
  const SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  if (stripe.get_unresolved_members() == 0 && !stripe.is_in_repair_list) {
    loss_detector_.release_stripe(stripe_id);
  }
}

// Only the cumulative sequence completes a write. It stalls although every packet was acknowledged
// if the receiver restarted, or if ACKs were reordered. The first packet that it lacks is then
// treated as outstanding, so that the stripe's timer queries the receiver.
void Sender::repair_cumulative_sequence(std::uint32_t connection_index, Picoseconds now) {
  SendConnection& connection = connections_[connection_index];
  if (connection.in_flight_count != 0 || !connection.writes.has_unacknowledged_packets() ||
      find_repair(connection) != nullptr || !loss_detector_.can_add_stripe(true)) {
    return;
  }
  SentStripe stripe;
  stripe.send_time = now;
  stripe.connection_index = connection_index;
  stripe.write_index = connection.writes.get_oldest_index();
  stripe.sequence = connection.writes.get_acknowledged_sequence();
  stripe.planes = 1;
  stripe.outstanding = 1;
  stripe.has_congestion = true;  // No path is to blame.
  connection.in_flight_count = 1;
  loss_detector_.add_stripe(stripe);
}

void Sender::handle_probe_reply(NicContext& nic, PathHealth& health, const PacketHeader& header,
                                std::uint32_t plane, Picoseconds now) {
  const std::uint32_t* index = connection_indices_.find(header.source);
  health.handle_probe_reply(nic, index != nullptr ? &connections_[*index].paths : nullptr, header,
                            plane, now);
  if (index != nullptr) {
    SendConnection& connection = connections_[*index];
    connection.last_answer_time = now;
    if (std::exchange(connection.is_silent, false)) {
      connection.paths.has_verified_route = true;
      connection.paths.verified_plane = static_cast<std::uint8_t>(plane);
      connection.paths.verified_label = header.label;
      // The only route left may be slower than the deadline.
      if (nic.profile->topology != nullptr) {
        loss_detector_.record_probe_round_trip(now - Picoseconds{header.probe.send_time_ps});
      }
    }
    schedule_connection(*index);
  }
  wake_ports();
}

void Sender::run_timers(NicContext& nic, PathHealth& health, Picoseconds now) {
  while (const auto expiry = loss_detector_.poll_expiry(*nic.profile, now)) {
    SentStripe& stripe = loss_detector_.get_stripe(expiry->stripe_id);
    const std::uint32_t index = stripe.connection_index;
    resolve_members(stripe, connections_[index].writes.find_acknowledged_members(stripe.sequence));
    if (expiry->action == LossDetector::Action::kConfirmLoss) {
      const PlaneMask planes = get_member_planes(stripe.planes, std::exchange(stripe.suspected, 0));
      health.report_losses(nic, connections_[index].paths, planes, stripe.label, now);
    }
    if (stripe.is_in_nic_window) {
      stripe.is_in_nic_window = false;
      in_flight_count_ -= count_bits(stripe.outstanding);
    }
    if (stripe.outstanding == 0) {
      release_if_resolved(expiry->stripe_id);
      repair_cumulative_sequence(index, now);
    } else if (expiry->action == LossDetector::Action::kQuery) {
      send_query(nic, health, expiry->stripe_id);
    } else {
      declare_loss(nic, health, expiry->stripe_id, now);
    }
    schedule_connection(index);
  }
  while (!silence_timers_.is_empty() && silence_timers_.get_top().key <= now) {
    probe_silent_peer(nic, silence_timers_.pop().index, now);
  }
}

void Sender::send_query(NicContext& nic, const PathHealth& health, std::uint32_t stripe_id) {
  const SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  SendConnection& connection = connections_[stripe.connection_index];
  // Queries would only add to an overload, which explains the delay.
  if (connection.is_silent || connection.window.has_overload_since(stripe.send_time)) {
    return;
  }
  const bool has_answered = connection.last_answer_time > stripe.send_time;
  const PlaneMask peer_planes =
      PathSelector::get_peer_planes(nic, connection.paths, health.get_usable_planes(nic));
  const PlaneMask planes =
      select_nonempty(peer_planes & ~connection.paths.loss_runs.get_suspect_planes(), peer_planes);
  // Two planes, since a fault that loses ACKs loses queries too; all, if the peer may be cut off.
  const std::uint32_t plane_count = stripe.query_count > 1 && !has_answered ? kMaxStripeSize : 2;
  PacketHeader& header = nic.queue_control_packet(
      PacketKind::kQuery, connection.paths.peer, nic.ports.take_in_rotation(planes, plane_count),
      connection.paths.has_verified_route ? connection.paths.verified_label
                                          : nic.draw_below(nic.profile->label_count));
  // Members below the cumulative sequence are resolved, but the first of them may be among those.
  const std::int32_t unacknowledged_count =
      compute_distance(connection.writes.get_acknowledged_sequence(), stripe.sequence);
  header.flags = stripe.generation & HeaderFlags::kGenerationMask;
  header.incarnation = connection.incarnation;
  header.sequence = stripe.sequence;
  header.query = {
      .end_sequence = writes_[stripe.write_index].get_end_sequence(),
      .unacknowledged_count = static_cast<std::uint16_t>(std::max(unacknowledged_count, 0)),
      .stripe_id = static_cast<std::uint16_t>(stripe_id),
      .member_count = count_bits(stripe.planes)};
}

void Sender::declare_loss(NicContext& nic, PathHealth& health, std::uint32_t stripe_id,
                          Picoseconds now) {
  const Profile& profile = *nic.profile;
  SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  const std::uint32_t index = stripe.connection_index;
  SendConnection& connection = connections_[index];
  if ((now - connection.last_progress_time) / kProgressTimeoutFactor >= profile.config.timeout) {
    fail_connection(nic, index, WriteStatus::kTimeout);
    return;
  }
  if (profile.topology == nullptr) {
    confirm_host_loss(nic, health, stripe_id, now);
    return;
  }
  const bool is_whole_stripe = count_bits(stripe.outstanding) > 1 &&
                               stripe.outstanding == make_member_mask(count_bits(stripe.planes));
  if (connection.last_answer_time <= stripe.send_time) {
    begin_silence(nic, index, now);
  } else if (stripe.has_congestion || connection.window.has_overload_since(stripe.send_time) ||
             (is_whole_stripe && !profile.has_trimming)) {
    stripe.has_congestion = true;
    handle_congestion(
        nic, index,
        {.send_time = stripe.send_time, .dropped_count = count_bits(stripe.outstanding)}, now);
  } else {
    blame_paths(nic, health, stripe, stripe.outstanding, now);
    if (stripe.has_sibling) {
      // It may be only their ACK that was lost.
      send_query(nic, health, stripe_id);
      stripe.suspected = stripe.outstanding;
      loss_detector_.await_suspected_members(profile, stripe_id, now);
    } else {
      health.report_losses(nic, connection.paths,
                           get_member_planes(stripe.planes, stripe.outstanding), stripe.label, now);
    }
  }
  // Repeats that keep failing back off like probes, although the peer answers.
  if (now - connection.last_progress_time > kStallDeadlineCount * profile.loss_deadline &&
      !stripe.has_congestion) {
    begin_silence(nic, index, now);
  }
  mark_lost(nic, stripe_id, stripe.outstanding, now);
}

// A host's delay has no bound, since the peer may not be running. A packet is therefore lost only
// if the peer has reported it missing, and either was asked or has been answering since.
void Sender::confirm_host_loss(NicContext& nic, PathHealth& health, std::uint32_t stripe_id,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  const SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  const std::uint32_t index = stripe.connection_index;
  const Picoseconds silent_time = now - connections_[index].last_answer_time;
  if (stripe.has_sibling && (stripe.query_count != 0 || silent_time < profile.ack_delay)) {
    handle_congestion(
        nic, index,
        {.send_time = stripe.send_time, .dropped_count = count_bits(stripe.outstanding)}, now);
    blame_paths(nic, health, stripe, stripe.outstanding, now);
    mark_lost(nic, stripe_id, stripe.outstanding, now);
    return;
  }
  if (silent_time >= profile.loss_deadline) {
    begin_silence(nic, index, now);
  }
  send_query(nic, health, stripe_id);
  loss_detector_.await_query_reply(profile, stripe_id, now);
}

// The interval grows with the outage, so a long one costs few probes and lasts an eighth longer on
// average. It is random, so that it cannot lock on to a flapping link, and it shrinks again before
// the timeout, so that a peer that is back by then is heard.
Picoseconds Sender::find_next_probe_time(NicContext& nic, const SendConnection& connection,
                                         Picoseconds now) {
  const Profile& profile = *nic.profile;
  constexpr std::int64_t kMinProbeCount =
      128;  // In one timeout, for a path that loses most of them.
  const Picoseconds remaining_time =
      std::max(connection.last_answer_time + profile.config.timeout - now, Picoseconds{0});
  const Picoseconds interval =
      std::max(std::min({(now - connection.last_progress_time) / 8,
                         profile.config.timeout / kMinProbeCount, remaining_time / 2}),
               profile.probe_interval / 4);
  constexpr std::uint32_t kStepCount = 256;
  return now + std::min(interval / 2 + interval / kStepCount * nic.draw_below(kStepCount),
                        remaining_time);
}

void Sender::begin_silence(NicContext& nic, std::uint32_t connection_index, Picoseconds now) {
  SendConnection& connection = connections_[connection_index];
  connection.is_silent = true;
  if (!connection.has_silence_timer) {
    connection.has_silence_timer = true;
    const bool is_first_attempt =
        now - connection.last_progress_time <= 2 * nic.profile->loss_deadline;
    silence_timers_.push(is_first_attempt ? now : find_next_probe_time(nic, connection, now),
                         connection_index);
  }
}

void Sender::probe_silent_peer(NicContext& nic, std::uint32_t connection_index, Picoseconds now) {
  SendConnection& connection = connections_[connection_index];
  connection.is_silent = connection.is_silent && !connection.writes.is_empty();
  if (connection.is_silent && now - connection.last_answer_time >= nic.profile->config.timeout) {
    fail_connection(nic, connection_index, WriteStatus::kTimeout);
  }
  connection.has_silence_timer = connection.is_silent;
  if (connection.is_silent) {
    const Route route = PathSelector::select_probe_route(nic, connection.paths);
    nic.queue_probe(connection.paths.peer, route.planes, route.label, now);
    silence_timers_.push(find_next_probe_time(nic, connection, now), connection_index);
  }
}

}  // namespace spray::transport
