#include "transport/recovery/fabric_loss_detector.hpp"

namespace spray::transport {
namespace {

using Context = LossRecovery::Context;

constexpr std::uint8_t kMaxQueryCount = 2;

// Queries about short stripes that a connection sends between two answers of its peer.
constexpr std::uint8_t kMaxUnansweredQueryCount = 4;

// While early retransmissions back off, queries about the connection's oldest stripe find the end
// of an outage. Returns the number of planes on which to query the peer about `stripe`.
std::uint8_t admit_backoff_query(const SendConnection& connection, SentStripe& stripe) {
  if (connection.liveness.is_silent() ||
      compute_distance(connection.writes.get_acknowledged_sequence(), stripe.sequence) > 0) {
    return 0;
  }
  stripe.query_count = kMaxQueryCount + 1;
  stripe.has_query_reply = false;
  return 2;
}

// The age at which a missing member is retransmitted at the latest. An idle NIC allows for only one
// full queue, unless it has measured more.
Picoseconds get_max_age(const LossRecovery& recovery, const Context& context,
                        const SentStripe& stripe, bool is_nic_idle) {
  const Profile& profile = context.get_profile();
  const Picoseconds loss_timeout = recovery.get_rtt(context.connection).get_loss_timeout(profile);
  if (!is_nic_idle) {
    return loss_timeout;
  }
  // The receiver acknowledges a lone packet at once, and a short one saves time on each of 4 hops.
  const Picoseconds saved_time =
      profile.packet_time - profile.link_rate.compute_serialization_delay(
                                static_cast<std::uint32_t>(stripe.packet_size.decode()));
  const Picoseconds margin = count_bits(stripe.planes) == 1
                                 ? 2 * profile.packet_time - 4 * saved_time
                                 : recovery.get_rtt(context.connection).get_ack_margin();
  return std::min(std::max(recovery.get_rtt(context.connection).get_query_timeout(),
                           context.health.get_min_rtt(profile) + profile.drain_time + margin),
                  loss_timeout);
}

bool has_known_fault(const LossRecovery& recovery, const Context& context) {
  return recovery.has_recent_fault(context.now) || context.health.get_retired_link_count() != 0;
}

// Cables and NICs can add more than a shallow queue. That is likelier than a loss if no
// round trip between leaves has ever been as short as configured.
bool may_have_undeclared_latency(const LossRecovery& recovery, const Context& context,
                                 const SentStripe& stripe) {
  const Profile& profile = context.get_profile();
  return profile.drain_time < profile.round_trip && recovery.is_nominal_rtt_unconfirmed() &&
         !stripe.has_placed_member && !has_known_fault(recovery, context);
}

// The age up to which a packet of the connection is likely to be in a queue.
Picoseconds estimate_queue_time(const LossRecovery& recovery, const Context& context,
                                const SenderLoad& load) {
  const Profile& profile = context.get_profile();
  const Picoseconds queueing_delay = recovery.get_rtt(context.connection).get_query_timeout() -
                                     context.health.get_min_rtt(profile) -
                                     recovery.get_rtt(context.connection).get_ack_margin();
  // Queues that together have exceeded one buffer can grow further.
  return std::min(2 * std::max(load.congestion.flight_time, queueing_delay),
                  std::max(profile.drain_time, queueing_delay * 5 / 4));
}

// Returns the members that are declared lost.
MemberMask retransmit_early(LossRecovery& recovery, const Context& context, std::uint32_t stripe_id,
                            bool has_overflow) {
  const SentStripe& stripe = recovery.get_stripes()[stripe_id];
  if (!has_known_fault(recovery, context) && (stripe.query_count <= 1 || has_overflow)) {
    return 0;
  }
  // Under light load every loss ends here. A single packet's ACK takes the same route, so the loss
  // of either counts against it.
  if (count_bits(stripe.planes) == 1) {
    recovery.suspect_members(context, stripe_id);
  }
  return recovery.declare_lost(context, stripe_id);
}

// The members of a stripe share their spine index, which can be down in every plane. That is likely
// if a query has shown that none arrived, while other data of the connection did.
void attribute_stripe_loss(const Context& context, const SentStripe& stripe) {
  if (stripe.has_query_reply && !stripe.has_placed_member && count_bits(stripe.outstanding) > 1 &&
      context.connection.liveness.last_progress_time > stripe.send_time) {
    visit_planes(stripe.get_planes(stripe.outstanding), [&](std::uint32_t plane) {
      context.health.record_link_outage(context.nic, context.connection.paths,
                                        {plane, stripe.label, stripe.send_time, stripe.core_code},
                                        context.now);
    });
    LossRecovery::report_losses(context, stripe, stripe.outstanding);
  }
}

// A stripe can wait in a deep buffer for many query timeouts. Queries have priority, and those of
// an incast's first burst would keep that queue from draining.
bool admit_early_query(const Context& context, const SentStripe& stripe, const SenderLoad& load) {
  const Profile& profile = context.get_profile();
  const Picoseconds now = context.now;
  const Picoseconds age = now - stripe.send_time;
  if (age >= profile.drain_time || stripe.has_placed_member) {
    return true;
  }
  ConnectionLiveness& liveness = context.connection.liveness;
  // A reply also renews the grant, so only a recent answer replaces it.
  if (now - liveness.last_answer_time < profile.round_trip &&
      liveness.last_answer_time > stripe.send_time && age < load.congestion.flight_time) {
    return false;
  }
  // admit_query has counted the query about a short stripe, and any of a NIC with one port.
  if (count_bits(stripe.planes) < profile.stripe_size || profile.port_count == 1) {
    return true;
  }
  if (liveness.unanswered_query_count == kMaxUnansweredQueryCount) {
    return false;
  }
  ++liveness.unanswered_query_count;
  return true;
}

}  // namespace

void FabricLossDetector::handle_partial_ack(LossRecovery& recovery, const Context& context,
                                            const AckFields& ack,
                                            const LossRecovery::AckResult& result,
                                            bool is_nic_idle) {
  const Profile& profile = context.get_profile();
  SentStripe& stripe = recovery.get_stripes()[result.stripe_id];
  if (profile.has_trimming && stripe.has_congestion) {
    stripe.has_sibling = false;  // A trimmed sibling skipped the queue that the others wait in.
  } else if (count_bits(ack.placed) >= count_bits(stripe.outstanding)) {
    // A minority would prove nothing: one plane with shorter queues is the likelier cause.
    stripe.has_sibling = true;
    const Picoseconds timeout = recovery.get_rtt(context.connection)
                                    .get_reorder_timeout(result.arrival_time - stripe.send_time) +
                                profile.reorder_margin;
    recovery.get_stripes().set_timer(
        result.stripe_id,
        stripe.send_time + std::min(timeout, get_max_age(recovery, context, stripe, is_nic_idle)));
  }
}

void FabricLossDetector::handle_late_ack(LossRecovery& recovery, const Context& context,
                                         const PacketHeader& header, bool was_idle,
                                         Picoseconds stall_time) {
  const Profile& profile = context.get_profile();
  const Picoseconds now = context.now;
  if (was_idle) {
    return;  // The packets that a slow link still holds after a step have delayed nothing.
  }
  const AckFields& ack = header.ack;
  if ((ack.arrived | ack.trimmed) != 0 && stall_time > profile.loss_deadline) {
    prober_.record_arrival(context.connection_index, now);
  }
  const bool is_every_ack_late =
      ack.arrived != 0 && recovery.get_rtt(context.connection).lacks_samples(profile, now);
  if (is_every_ack_late || ack.trimmed != 0 ||
      (stall_time > profile.loss_deadline && (header.flags & HeaderFlags::kHasNewBytes) != 0)) {
    // A deadline that expires before the ACKs come leaves the sender without round-trip samples
    // and congestion reports, and its retransmissions then keep the queues full.
    context.connection.liveness.rtt_class = ConnectionLiveness::RttClass::kSlow;
    recovery.get_rtt(context.connection).back_off(profile, now, is_every_ack_late);
    recovery.update_expiry_age(context.connection);
  }
}

TimeoutResult FabricLossDetector::handle_stripe_timeout(LossRecovery& recovery,
                                                        const Context& context,
                                                        std::uint32_t stripe_id,
                                                        const SenderLoad& load) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const Profile& profile = context.get_profile();
  const SentStripe& stripe = recovery.get_stripes()[stripe_id];
  const Picoseconds loss_timeout = recovery.get_rtt(context.connection).get_loss_timeout(profile);
  // The timers follow all peers of the NIC together, but no ACK returns faster than the probes.
  if (const Picoseconds peer_rtt = prober_.find_slow_rtt(profile, connection_index, now);
      now - stripe.send_time < peer_rtt && !stripe.has_placed_member) {
    recovery.get_stripes().set_timer(stripe_id,
                                     stripe.send_time + peer_rtt + profile.loss_deadline);
    return {};
  }
  // A retransmission that is trimmed loads the peer's link like a request, and is limited like one.
  // A timely sibling shows that the link is repaired, and the lease can end before `due_time`.
  const bool has_timely_sibling =
      stripe.first_rtt != 0 && !is_slow_round_trip(profile, convert_to_duration(stripe.first_rtt));
  const KeepaliveLease lease = prober_.get_lease(connection_index);
  if (const Picoseconds due_time =
          lease.find_loss_time(profile, stripe.send_time, connection.flight.packet_count);
      due_time > now && !has_timely_sibling) {
    recovery.get_stripes().set_timer(
        stripe_id,
        std::min(due_time, now + std::max(profile.probe_interval, (now - stripe.send_time) / 8)));
    return {};
  }
  // A stripe that was never queried is asked about first, even past the loss timeout: the endpoint
  // itself may have been paused. The ACKs of a backlog that has ended stretch that timeout.
  const Picoseconds age = now - stripe.send_time - stripe.timer_jitter * profile.packet_time;
  const bool is_past_timeout =
      stripe.has_own_timer &&
      (stripe.has_sibling || age >= loss_timeout ||
       lease.has_ended_since(stripe.send_time, now - profile.loss_deadline) ||
       is_retransmission_due(recovery, context, stripe, load));
  if (stripe.has_own_timer && (is_past_timeout || stripe.query_count > 1) &&
      prober_.has_progress_timeout(profile, connection.liveness, connection_index, loss_timeout,
                                   now)) {
    return {.has_timed_out = true};
  }
  // Other stripes may have widened the reorder window since this timer was set. Half of its
  // margin covers a small change.
  if (const Picoseconds due_time =
          stripe.send_time +
          std::min(convert_to_duration(stripe.first_rtt) +
                       recovery.get_rtt(context.connection).get_reorder_window() +
                       profile.ack_delay,
                   get_max_age(recovery, context, stripe, load.is_nic_idle));
      stripe.has_sibling && due_time > now) {
    recovery.get_stripes().set_timer(stripe_id, due_time);
    return {};
  }
  TimeoutResult result = is_past_timeout
                             ? handle_lost_stripe(recovery, context, stripe_id, load)
                             : handle_overdue_stripe(recovery, context, stripe_id, load);
  if (result.query_plane_count != 0 &&
      ((!result.replaces_retransmission && !admit_early_query(context, stripe, load)) ||
       !prober_.admit_request(nic, connection_index, now))) {
    result.query_plane_count = 0;
  }
  return result;
}

void FabricLossDetector::route_query(const Context& context, const SentStripe& /*stripe*/,
                                     const TimeoutResult& /*result*/, PacketHeader& header) {
  if (!context.connection.admit_priority_request(*context.nic.profile, context.now)) {
    header.flags |= HeaderFlags::kHasLowPriority;
  }
}

// Deep buffers can make the loss timeout far longer than the timeout. A stalled connection does not
// wait for it if there is evidence of a loss. `stripe` may still be queued, so the interval
// doubles.
// Without a granted rate the estimate of the queue can be a whole buffer, and is no reason to wait.
bool FabricLossDetector::is_retransmission_due(const LossRecovery& recovery, const Context& context,
                                               const SentStripe& stripe,
                                               const SenderLoad& load) const {
  const Profile& profile = context.get_profile();
  const Picoseconds stall_time = context.connection.liveness.get_stall_time(context.now);
  const Picoseconds age = context.now - stripe.send_time;
  return stall_time >= profile.config.timeout * 5 / 4 &&
         age >= std::max(stall_time / 2,
                         2 * recovery.get_rtt(context.connection).get_query_timeout()) &&
         (prober_.has_outage_since(stripe.send_time) || stripe.has_placed_member ||
          has_known_fault(recovery, context) || !profile.grants_rates ||
          age >= estimate_queue_time(recovery, context, load));
}

// The stripe is queried twice, and reassessed once a round trip, or an eighth of its age, until its
// loss timeout.
TimeoutResult FabricLossDetector::handle_overdue_stripe(LossRecovery& recovery,
                                                        const Context& context,
                                                        std::uint32_t stripe_id,
                                                        const SenderLoad& load) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const Profile& profile = context.get_profile();
  const ConnectionLiveness& liveness = connection.liveness;
  SentStripe& stripe = recovery.get_stripes()[stripe_id];
  const Picoseconds jitter = stripe.timer_jitter * profile.packet_time;
  const Picoseconds reply_timeout =
      health.get_min_rtt(profile) + recovery.get_rtt(context.connection).get_ack_margin();
  Picoseconds due_time =
      stripe.query_count == 0
          ? now + reply_timeout + jitter
          : std::min(now + std::max(reply_timeout, (now - stripe.send_time) / 8),
                     stripe.send_time +
                         recovery.get_rtt(context.connection).get_loss_timeout(profile) + jitter);
  // An idle NIC does not wait for the reply, if it has at most two packets to retransmit.
  const bool may_retransmit_early = profile.paths.retires_planes && load.is_nic_idle &&
                                    liveness.get_stall_time(now) <= profile.loss_deadline;
  if (may_retransmit_early && stripe.query_count == 0 &&
      !may_have_undeclared_latency(recovery, context, stripe) &&
      count_bits(stripe.outstanding) <= (stripe.has_placed_member ? 2 : 1)) {
    due_time = std::clamp(stripe.send_time + get_max_age(recovery, context, stripe, true) + jitter,
                          now, due_time);
  }
  recovery.get_stripes().set_timer(stripe_id, due_time);
  const bool is_query_due = stripe.query_count < kMaxQueryCount;
  if (is_query_due) {
    ++stripe.query_count;
    stripe.has_query_reply = false;  // The first query may have overtaken the stripe.
  }
  const bool is_reported_missing =
      stripe.query_count > 1 && liveness.last_answer_time > stripe.send_time;
  const bool has_overflow = load.has_overflow_evidence(stripe);
  // The loss timeout allows for three full queues. The one that overflowed drains in a third of
  // that, and its link would then idle. With trimming, retransmissions keep it busy.
  if (!profile.has_trimming && is_reported_missing && has_overflow &&
      now - stripe.send_time >= std::max(recovery.get_rtt(context.connection).get_query_timeout(),
                                         reply_timeout + profile.drain_time)) {
    return handle_lost_stripe(recovery, context, stripe_id, load);
  }
  // Behind deep buffers the loss timeout is far longer than any measured round trip.
  const Picoseconds age = now - stripe.send_time;
  // If later packets have passed the stripe and the peer still answers, the measured queue is that
  // of the stripe's own slow plane.
  const bool is_on_slow_plane = profile.balances_planes() &&
                                connection.is_overtaken(stripe.sequence) &&
                                now - liveness.last_answer_time <= 2 * reply_timeout;
  const bool may_be_queued =
      age < (is_on_slow_plane ? std::min(2 * load.congestion.flight_time, profile.drain_time)
                              : estimate_queue_time(recovery, context, load));
  const bool is_bypassed = is_reported_missing && !has_overflow && !may_be_queued &&
                           liveness.get_stall_time(now) < age / 2;
  // Queries and probes pass the data queues, so no queue explains that they had no answer.
  const bool has_unanswered_queries =
      !is_query_due && liveness.last_answer_time <= stripe.send_time;
  const bool follows_outage =
      !is_query_due && !may_be_queued && prober_.has_outage_since(liveness.last_progress_time);
  if ((is_bypassed || has_unanswered_queries || follows_outage) &&
      age >= recovery.get_rtt(connection).get_unqueued_timeout()) {
    return handle_lost_stripe(recovery, context, stripe_id, load);
  }
  if ((has_unanswered_queries || liveness.unanswered_query_count >= kMaxQueryCount) &&
      is_slow_round_trip(profile, now - liveness.last_answer_time)) {
    prober_.record_outage(profile, liveness, connection_index, now);
  }
  TimeoutResult result;
  // Probes pass the queues, and show whether the peer is alive while the stripe may be in one.
  // The timeout runs from the first probe, so that follows soon on unanswered queries. Otherwise
  // the probes back off, since they delay the queue that the stripe waits in.
  result.begins_silence =
      now - liveness.last_answer_time >=
      (has_unanswered_queries ? profile.config.timeout / 32
                              : std::max(profile.config.timeout / 2, liveness.get_backoff(now)));
  result.query_plane_count = is_query_due ? admit_query(context, stripe, load) : 0;
  // An early retransmission costs an idle NIC nothing, and each delay is its slowest write's.
  // Its interval doubles while nothing arrives, since the loss deadline can be thousands of them.
  const bool is_retransmission_useful = may_retransmit_early && !may_be_queued;
  const bool is_backing_off = liveness.get_stall_time(now) > 2 * age + reply_timeout;
  const bool is_path_restored = stripe.query_count > kMaxQueryCount && stripe.has_query_reply;
  if ((is_retransmission_useful && !is_backing_off) || is_path_restored) {
    result.lost = retransmit_early(recovery, context, stripe_id, has_overflow);
  } else if (is_retransmission_useful && !is_query_due && !has_overflow) {
    result.query_plane_count = admit_backoff_query(connection, stripe);
    result.replaces_retransmission = true;
  }
  return result;
}

TimeoutResult FabricLossDetector::handle_lost_stripe(LossRecovery& recovery, const Context& context,
                                                     std::uint32_t stripe_id,
                                                     const SenderLoad& load) {
  const Profile& profile = context.get_profile();
  const ConnectionLiveness& liveness = context.connection.liveness;
  SentStripe& stripe = recovery.get_stripes()[stripe_id];
  const bool is_stalled = liveness.is_stalled(profile, context.now);
  const bool is_whole_stripe = count_bits(stripe.outstanding) > 1 &&
                               stripe.outstanding == make_member_mask(count_bits(stripe.planes));
  if (!is_stalled && !load.congestion.may_overflow && !load.has_overflow_evidence(stripe)) {
    attribute_stripe_loss(context, stripe);
  }
  TimeoutResult result;
  if (liveness.last_answer_time <= stripe.send_time) {
    result.begins_silence = true;
  } else if (load.has_overflow_evidence(stripe) || (is_whole_stripe && !profile.has_trimming)) {
    stripe.has_congestion = result.is_congestion_loss = true;
  } else if (!is_stalled && !stripe.has_placed_member && count_bits(stripe.planes) > 1) {
    // One lost ACK or a pause of the peer is far likelier than a loss on each member's route.
    result.is_route_loss = true;
  } else if (!is_stalled) {
    // A stall says nothing about one route, and reports and route probes could prolong it.
    // Without trimming, the excess delay of a route may be a full queue.
    recovery.attribute_losses(
        context, stripe, stripe.outstanding,
        load.congestion.may_overflow || (stripe.is_delayed && !profile.has_trimming));
    result.is_route_loss = true;
    if (stripe.has_sibling) {
      // It may be only their ACK that was lost.
      result.query_plane_count = admit_query(context, stripe, load);
      stripe.is_attributed = true;
      recovery.suspect_members(context, stripe_id);
    } else {
      LossRecovery::report_losses(context, stripe, stripe.outstanding);
    }
  }
  // Retransmissions that keep failing back off like probes, although the peer answers.
  if (is_stalled && (!stripe.has_congestion ||
                     liveness.get_stall_time(context.now) > profile.config.timeout / 4)) {
    result.begins_silence = true;
  }
  result.lost = recovery.declare_lost(context, stripe_id);
  return result;
}

// Returns the number of planes on which to query the peer about `stripe`. Queries have priority, so
// they are bounded: they could be what keeps the data from arriving.
std::uint8_t FabricLossDetector::admit_query(const Context& context, const SentStripe& stripe,
                                             const SenderLoad& load) {
  const Profile& profile = context.get_profile();
  ConnectionLiveness& liveness = context.connection.liveness;
  // A window of short writes has hundreds of stripes, and so has any window of a NIC with one port.
  const bool is_short_stripe =
      count_bits(stripe.planes) < profile.stripe_size || profile.port_count == 1;
  if (liveness.is_silent() || load.congestion.is_receiver_overloaded ||
      (is_short_stripe && liveness.unanswered_query_count == kMaxUnansweredQueryCount)) {
    return 0;
  }
  if (liveness.get_stall_time(context.now) > profile.loss_deadline) {
    if (context.now < next_stalled_query_time_) {
      return 0;
    }
    next_stalled_query_time_ =
        context.now + std::max(profile.round_trip, liveness.get_backoff(context.now));
  }
  if (is_short_stripe) {
    ++liveness.unanswered_query_count;
  }
  return count_query_planes(liveness, stripe);
}

}  // namespace spray::transport
