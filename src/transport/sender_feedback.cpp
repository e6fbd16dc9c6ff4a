#include "transport/arrival_offsets.hpp"
#include "transport/sender.hpp"

namespace spray::transport {
namespace {

float decode_share(std::uint8_t share) { return static_cast<float>(share) * (1.0F / 255); }

// Takes the mean `round_trip` of an ACK that reported the `reported` members after `hold_time`.
void record_round_trip(const Profile& profile, LossDetector& detector, SentStripe& stripe,
                       MemberMask reported, float round_trip, Picoseconds hold_time,
                       bool is_draining) {
  if (profile.topology == nullptr) {
    // A long pause of a host must not stretch the timers of later losses up to the timeout.
    detector.record_round_trip(profile, stripe,
                               std::min(round_trip, convert_to_float(profile.config.timeout / 16)),
                               0, false);
  } else {
    // The member that completes a stripe is acknowledged at once, unless the receiver is paused.
    // Beside a delayed plane, every first ACK is held for the whole ACK delay.
    const auto missing = static_cast<MemberMask>(stripe.outstanding & ~reported);
    const bool is_complete =
        missing == 0 || detector.get_delayed_planes().contains(stripe.planes, missing);
    detector.record_round_trip(
        profile, stripe, round_trip,
        is_complete
            ? convert_to_float(std::min(hold_time, profile.ack_delay + profile.max_extra_ack_delay))
            : 0,
        is_draining);
  }
}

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
  connection.record_answer(now);
  connection.is_silent = false;
  connection.paths.advertisement = extract_advertisement(*nic.profile, header);
  const bool has_advanced = connection.writes.record_acknowledgement(header.sequence);
  const bool was_stalled = now - connection.last_progress_time > nic.profile->loss_deadline;
  // A trim that is reported too late to slow the sender could recur forever, and is no progress.
  if (has_advanced || (header.flags & HeaderFlags::kHasNewBytes) != 0 ||
      (is_stripe_known && (ack.arrived | ack.trimmed | (ack.placed & stripe->outstanding)) != 0)) {
    record_progress(*nic.profile, connection, now);
    connection.paths.has_verified_route = false;
  }
  if (is_stripe_known) {
    handle_stripe_ack(nic, health, header, now);
  } else {
    congestion_.record_late_arrivals(connection.window, count_bits(ack.arrived));
    // A deadline that expires before the ACKs come leaves the sender without round-trip samples
    // and congestion reports, and its repeats then keep the queues full.
    if (nic.profile->topology != nullptr &&
        (ack.trimmed != 0 || (was_stalled && ack.arrived != 0))) {
      loss_detector_.extend_deadline(*nic.profile, now);
    }
    // On a route slower than the loss deadline, every rejection outlives its stripe's record.
    const auto status = static_cast<WriteStatus>(ack.status);
    const std::uint32_t write_index =
        status == WriteStatus::kOk ? kNoIndex
                                   : connection.writes.find_write(writes_, ack.stripe_sequence);
    if (write_index != kNoIndex) {
      connection.writes.reject_write(writes_, write_index, status);
    }
  }
  complete_writes(nic, index);
  repair_cumulative_sequence(index, now);
  // Repeats that are sent at once circulate through a slightly overloaded leaf, a round trip each,
  // until its trims look like an incast. They wait for the connection's next turn instead.
  if (2 * decode_share(ack.trim_share) >= nic.profile->target_trim_share && ack.corrupt == 0 &&
      connection.is_scheduled && nic.profile->has_stale_feedback(count_sending_connections())) {
    wake_transmission();
  } else {
    schedule_connection(index);
  }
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
  const Picoseconds hold_time = std::chrono::nanoseconds{
      static_cast<std::uint32_t>(std::min(ack.hold_time_ns.decode(), 0x1p31F))};
  Picoseconds arrival_time = now - hold_time;
  if (loss_detector_.get_delayed_planes().get_planes() != 0 ||
      arrival_time - stripe.send_time > profile.loss_deadline) [[unlikely]] {
    arrival_time -=
        handle_delayed_members(nic, health, stripe, arrived, arrival_time - stripe.send_time, now);
  }

  CongestionFeedback feedback = {
      .send_time = stripe.send_time,
      .base_round_trip =
          convert_to_float(profile.get_base_round_trip(connection.paths.leaf == nic.location.leaf)),
      .arrived_count = count_bits(arrived),
      .dropped_count = count_bits(trimmed),
      .is_marked = (ack.marked & arrived) != 0,
      .is_dropped_at_last_hop = (header.flags & HeaderFlags::kTrimmedAtLastHop) != 0,
      .sender_count = ack.sender_count,
      .fair_share = 1 / ack.share_divisor.decode(),
      .trim_share = decode_share(ack.trim_share),
      .mark_share = decode_share(ack.mark_share)};
  if (arrived != 0) {
    const float round_trip = std::max(convert_to_float(arrival_time - stripe.send_time), 1.0F);
    feedback.queueing_delay = std::max(round_trip - feedback.base_round_trip, 0.0F);
    // Short timers risk needless repeats. Without trimming, a full queue can look like a fault.
    const bool has_fault = profile.has_trimming && now < fault_evidence_end_time_;
    record_round_trip(profile, loss_detector_, stripe, arrived | trimmed, round_trip, hold_time,
                      is_draining() && has_fault);
  }
  handle_congestion(nic, health, stripe.connection_index, feedback, now);
  if (profile.balances_uplinks) {
    balance_uplinks(nic, health, header, {arrived, trimmed, corrupt}, feedback, now);
  }
  path_selector_.get_detour_limiter().record_queues(stripe.planes, ack.marked | trimmed);
  health.record_deliveries(nic, connection.paths,
                           get_member_planes(stripe.planes, arrived | trimmed));
  if (stripe.suspected != 0) [[unlikely]] {
    exonerate_members(nic, health, ack, now);
  }
  if (profile.balances_labels || profile.recycles_labels) {
    update_labels(nic, header, {arrived, trimmed, corrupt}, feedback);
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
  } else if (count_bits(ack.placed) >= count_bits(stripe.outstanding) ||
             !profile.has_control_priority) {
    // A minority would prove nothing: one plane with shorter queues is the likelier cause.
    loss_detector_.await_remaining_members(profile, ack.stripe_id, arrival_time);
  }
}

void Sender::exonerate_members(NicContext& nic, PathHealth& health, const AckFields& ack,
                               Picoseconds now) {
  SentStripe& stripe = loss_detector_.get_stripe(ack.stripe_id);
  const SendConnection& connection = connections_[stripe.connection_index];
  // A query overtakes the retransmission, so what its reply shows placed came by the original
  // route.
  const bool is_query_reply = (ack.arrived | ack.trimmed | ack.corrupt) == 0;
  if (const auto exonerated = static_cast<MemberMask>(
          stripe.suspected & (is_query_reply ? ack.placed : ack.arrived | ack.trimmed));
      exonerated != 0) {
    stripe.suspected ^= exonerated;
    nic.record_route_observation({connection.paths.peer,
                                  get_member_planes(stripe.planes, exonerated), stripe.label,
                                  RouteObservation::Kind::kSpuriousLoss});
    if (!stripe.is_blame_deferred) {
      health.withdraw_losses(nic, connection.paths, get_member_planes(stripe.planes, exonerated),
                             stripe.label, now);
    }
  }
}

void Sender::update_labels(NicContext& nic, const PacketHeader& header, MemberOutcomes outcomes,
                           const CongestionFeedback& feedback) {
  const Profile& profile = *nic.profile;
  const AckFields& ack = header.ack;
  const SentStripe& stripe = loss_detector_.get_stripe(ack.stripe_id);
  if (profile.balances_labels) {
    label_balancer_.record_report(
        nic, ack.stripe_id, stripe,
        {.arrived = outcomes.arrived,
         .trimmed = feedback.is_dropped_at_last_hop ? MemberMask{0} : outcomes.trimmed,
         .delays = extract_member_delays(profile, header, feedback.queueing_delay),
         .sender_count = feedback.sender_count});
    label_balancer_.replace_labels(nic, ack.stripe_id, stripe, outcomes.corrupt);
  } else if (outcomes.arrived != 0 && (stripe.outstanding & ~ack.placed) == 0 &&
             !stripe.has_lost_member && !feedback.is_marked) {
    path_selector_.record_delivery(stripe.connection_index, {stripe.planes, stripe.label});
  }
}

void Sender::handle_congestion(NicContext& nic, const PathHealth& health,
                               std::uint32_t connection_index, CongestionFeedback feedback,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  const float weight = connection.weight.decode();
  feedback.posted_share = weight / posted_weight_sum_;
  feedback.current_share = weight / std::max(static_cast<float>(weight_sum_), weight);
  feedback.remaining_share = std::min(connection.backlog / weight, 1.0F);
  feedback.in_flight_count = connection.in_flight_count;
  feedback.is_same_leaf = connection.paths.leaf == nic.location.leaf;
  feedback.peer_count = count_sending_connections();
  constexpr float kShareTolerance = 0.1F;
  if (profile.paces_uplinks && !profile.has_stale_feedback(feedback.sender_count) &&
      std::abs(feedback.fair_share * static_cast<float>(feedback.sender_count) - 1) <
          kShareTolerance) {
    feedback.equal_share = feedback.fair_share;
  }
  // A receiver with more backlog than its senders is overrun, above all when their other
  // connections finish. If its reports are stale, trimming costs less than following them.
  const bool has_finished_peers =
      feedback.current_share >= kExcessShareMultiple * feedback.posted_share;
  const float max_multiple = has_finished_peers ? kExcessShareMultiple : 2;
  // A receiver without queues shows that its senders with more backlog do not use their shares.
  const float available_share =
      feedback.mark_share < kBusyMarkShare / 4
          ? std::max(feedback.fair_share,
                     1 / static_cast<float>(std::max(feedback.sender_count, 1U)))
          : feedback.fair_share;
  feedback.has_excess_share =
      feedback.current_share >= max_multiple * available_share &&
      connection.writes.has_unsent_packets() &&
      !(profile.has_trimming && profile.has_stale_feedback(feedback.sender_count));
  if (feedback.has_excess_share) {
    const std::uint32_t plane_count =
        count_bits(PathHealth::get_usable_planes(connection.paths, health.get_usable_planes(nic)));
    feedback.fair_share *= static_cast<float>(plane_count) / static_cast<float>(profile.port_count);
  }
  congestion_.handle_feedback(nic, connection.window, feedback, now);
}

void Sender::resolve_members(SentStripe& stripe, MemberMask members) {
  const std::uint32_t count = count_bits(stripe.outstanding & members);
  SendConnection& connection = connections_[stripe.connection_index];
  connection.in_flight_count = static_cast<std::uint16_t>(connection.in_flight_count - count);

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
  stripe.has_lost_member = true;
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
  // Without trimming, only a sibling can show a full queue. A single packet has none, and a plane
  // that has lost a spine has longer queues than the siblings' planes.
  PlaneMask doubtful_planes = 0;
  if (!nic.profile->has_trimming && count_bits(stripe.planes) == 1 && congestion_.is_congested()) {
    doubtful_planes = stripe.planes;
  } else if (!nic.profile->has_trimming && health.get_retired_route_count() != 0) {
    doubtful_planes = path_selector_.get_detour_limiter().get_saturated_planes();
  }
  // A packet that was lost to an outage that has ended must not retire the plane again.
  const PlaneMask restored_planes = health.get_planes_restored_since(stripe.send_time);
  for (PlaneMask planes = get_member_planes(stripe.planes, members) & ~restored_planes; planes != 0;
       planes &= planes - 1) {
    health.record_loss(nic, connections_[stripe.connection_index].paths, find_lowest_bit(planes),
                       stripe.label, now, (planes & -planes & doubtful_planes) != 0);
    path_selector_.record_loss(*nic.profile, stripe.connection_index, now);
    fault_evidence_end_time_ = now + nic.profile->hold_down_time;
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

}  // namespace spray::transport
