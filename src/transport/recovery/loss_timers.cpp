#include <utility>

#include "transport/recovery/loss_recovery.hpp"

namespace spray::transport {
namespace {

constexpr std::uint8_t kMaxQueryCount = 2;

// A stripe is lost at this many query timeouts, if other data keeps arriving.
constexpr std::int64_t kMaxQueryTimeoutCount = 4;

// Queries about short stripes that a connection sends between two answers of its peer.
constexpr std::uint8_t kMaxUnansweredQueryCount = 4;

bool has_overflow_evidence(const SentStripe& stripe, const LossRecovery::Load& load) {
  return stripe.has_congestion || load.is_receiver_overloaded;
}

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

}  // namespace

LossRecovery::TimeoutResult LossRecovery::handle_timeout(const Context& context,
                                                         std::uint32_t stripe_id,
                                                         const Load& load) {
  const auto& [nic, health, connection, now] = context;
  const Profile& profile = *nic.profile;
  SentStripe& stripe = stripes_[stripe_id];
  if (stripe.outstanding == 0) {
    confirm_losses(context, stripe, load);
  } else if (health.has_penalties() && await_delayed_routes(context, stripe_id)) {
    return {};
  }
  resolve_members(connection, stripe, connection.writes.find_acknowledged_members(stripe.sequence));
  if (stripe.outstanding == 0) {
    release_if_resolved(stripe_id);
    return {};
  }
  // A stripe that was never queried is asked about first, even past the loss timeout: the endpoint
  // itself may have been paused.
  const Picoseconds age = now - stripe.send_time - stripe.timer_jitter * profile.packet_time;
  const bool is_past_timeout =
      stripe.due_time != kNever && (stripe.has_sibling || age >= rtt_.get_loss_timeout(profile) ||
                                    is_repeat_due(context, stripe, load));
  if (stripe.due_time != kNever && load.has_progress_timeout &&
      (is_past_timeout || stripe.query_count > 1)) {
    return {.has_timed_out = true};
  }
  if (!profile.has_bounded_delay) {
    return handle_host_timeout(context, stripe_id, load.min_query_interval);
  }
  // Other stripes may have widened the reorder window since this timer was set. Half of its
  // margin covers a small change.
  if (const Picoseconds due_time =
          stripe.send_time + std::min(convert_to_duration(stripe.first_rtt) +
                                          rtt_.get_reorder_window() + profile.ack_delay,
                                      get_max_age(context, stripe, load.is_nic_idle));
      stripe.has_sibling && due_time > now) {
    stripes_.set_timer(stripe_id, due_time);
    return {};
  }
  return is_past_timeout ? handle_lost_stripe(context, stripe_id, load)
                         : handle_overdue_stripe(context, stripe_id, load);
}

// The age at which a missing member is retransmitted at the latest. An idle NIC allows for only one
// full queue, unless it has measured more.
Picoseconds LossRecovery::get_max_age(const Context& context, const SentStripe& stripe,
                                      bool is_nic_idle) const {
  const Profile& profile = *context.nic.profile;
  const Picoseconds loss_timeout = rtt_.get_loss_timeout(profile);
  if (!is_nic_idle) {
    return loss_timeout;
  }
  // The receiver acknowledges a lone packet at once, and a short one saves time on each of 4 hops.
  const Picoseconds saved_time =
      profile.packet_time - profile.link_rate.compute_serialization_delay(
                                static_cast<std::uint32_t>(stripe.packet_size.decode()));
  const Picoseconds margin = count_bits(stripe.planes) == 1
                                 ? 2 * profile.packet_time - 4 * saved_time
                                 : rtt_.get_ack_margin();
  return std::min(std::max(rtt_.get_query_timeout(),
                           context.health.get_min_rtt(profile) + profile.drain_time + margin),
                  loss_timeout);
}

bool LossRecovery::has_known_fault(const Context& context) const {
  return has_recent_fault(context.now) || context.health.get_retired_link_count() != 0;
}

// Cables and NICs can add more than a shallow queue. That is likelier than a loss if the NIC has
// written to several peers, and no round trip between leaves has ever been as short as configured.
bool LossRecovery::may_have_undeclared_latency(const Context& context,
                                               const SentStripe& stripe) const {
  const Profile& profile = *context.nic.profile;
  return profile.drain_time < profile.round_trip && !is_round_trip_confirmed_ &&
         only_connection_index_ == kNoIndex && !stripe.has_placed_member &&
         !has_known_fault(context);
}

// Deep buffers can make the loss timeout far longer than the timeout. A stalled connection does not
// wait for it if there is evidence of a loss. `stripe` may still be queued, so the interval
// doubles.
// Without a granted rate the estimate of the queue can be a whole buffer, and is no reason to wait.
bool LossRecovery::is_repeat_due(const Context& context, const SentStripe& stripe,
                                 const Load& load) const {
  const Profile& profile = *context.nic.profile;
  const Picoseconds stall_time = context.connection.liveness.get_stall_time(context.now);
  const Picoseconds age = context.now - stripe.send_time;
  return profile.has_bounded_delay && stall_time >= profile.config.timeout * 5 / 4 &&
         age >= std::max(stall_time / 2, 2 * rtt_.get_query_timeout()) &&
         (load.follows_outage || stripe.has_placed_member || has_known_fault(context) ||
          !profile.grants_rates || age >= estimate_queue_time(context, load));
}

// The age up to which a packet of the connection is likely to be in a queue.
Picoseconds LossRecovery::estimate_queue_time(const Context& context, const Load& load) const {
  const Profile& profile = *context.nic.profile;
  const Picoseconds queueing_delay =
      rtt_.get_query_timeout() - context.health.get_min_rtt(profile) - rtt_.get_ack_margin();
  // Queues that together have exceeded one buffer can grow further.
  return std::min(2 * std::max(load.flight_time, queueing_delay),
                  std::max(profile.drain_time, queueing_delay * 5 / 4));
}

// The suspected members of `stripe` have not turned up.
void LossRecovery::confirm_losses(const Context& context, SentStripe& stripe, const Load& load) {
  if (!stripe.is_attributed && !has_overflow_evidence(stripe, load) &&
      context.connection.liveness.last_progress_time > stripe.send_time) {
    attribute_losses(context, stripe, stripe.suspected, load.may_overflow);
  }
  report_losses(context, stripe, std::exchange(stripe.suspected, 0));
}

// Returns true if the stripe gets more time. It does even if the cumulative sequence covers it,
// since its own ACK measures the delay. That may return on the delayed route too.
bool LossRecovery::await_delayed_routes(const Context& context, std::uint32_t stripe_id) {
  SentStripe& stripe = stripes_[stripe_id];
  const Picoseconds excess_delay = context.health.find_excess_delay(
      context.nic, context.connection.paths, get_member_planes(stripe.planes, stripe.outstanding),
      stripe.label);
  // A timely member would have been acknowledged by now, so the ACK may be lost.
  bool has_timely_member = false;
  if (!stripe.has_placed_member && excess_delay.count() != 0) {
    visit_planes(stripe.get_planes(stripe.outstanding), [&](std::uint32_t plane) {
      has_timely_member |= context.health
                               .find_excess_delay(context.nic, context.connection.paths,
                                                  PlaneMask{1} << plane, stripe.label)
                               .count() == 0;
    });
  }
  // While the connection has slack, a wait costs nothing. After that a retransmission is faster.
  const SendConnection& connection = context.connection;
  Picoseconds slack = connection.writes.has_unsent_packets()
                          ? convert_to_duration(connection.paths.slack.decode())
                          : Picoseconds{0};
  // Each new write renews the slack, but not for the packets of an earlier one.
  if (stripe.write_index != connection.writes.get_current_index()) {
    slack = std::max(slack - (context.now - stripe.send_time), Picoseconds{0});
  }
  const Picoseconds due_time =
      std::min(stripe.send_time + 2 * excess_delay, context.now + slack) +
      (stripe.is_delayed && slack < rtt_.get_query_timeout() ? -slack : rtt_.get_query_timeout());
  if (excess_delay.count() == 0 || has_timely_member || context.now >= due_time) {
    return false;
  }
  if (!stripe.is_delayed) {
    stripe.is_delayed = true;
    std::uint16_t& count = context.connection.flight.delayed_count;
    count = static_cast<std::uint16_t>(count + count_bits(stripe.outstanding));
  }
  stripes_.set_timer(stripe_id, due_time);
  return true;
}

// The stripe is queried twice, and reassessed once a round trip, or an eighth of its age, until its
// loss timeout.
LossRecovery::TimeoutResult LossRecovery::handle_overdue_stripe(const Context& context,
                                                                std::uint32_t stripe_id,
                                                                const Load& load) {
  const auto& [nic, health, connection, now] = context;
  const Profile& profile = *nic.profile;
  const ConnectionLiveness& liveness = connection.liveness;
  SentStripe& stripe = stripes_[stripe_id];
  const Picoseconds jitter = stripe.timer_jitter * profile.packet_time;
  const Picoseconds reply_timeout = health.get_min_rtt(profile) + rtt_.get_ack_margin();
  Picoseconds due_time = stripe.query_count == 0
                             ? now + reply_timeout + jitter
                             : std::min(now + std::max(reply_timeout, (now - stripe.send_time) / 8),
                                        stripe.send_time + rtt_.get_loss_timeout(profile) + jitter);
  // An idle NIC does not wait for the reply, if it has at most two packets to repeat.
  const bool may_repeat_early = profile.retires_planes && load.is_nic_idle &&
                                liveness.get_stall_time(now) <= profile.loss_deadline;
  if (may_repeat_early && stripe.query_count == 0 &&
      !may_have_undeclared_latency(context, stripe) &&
      count_bits(stripe.outstanding) <= (stripe.has_placed_member ? 2 : 1)) {
    due_time =
        std::clamp(stripe.send_time + get_max_age(context, stripe, true) + jitter, now, due_time);
  }
  stripes_.set_timer(stripe_id, due_time);
  const bool is_query_due = stripe.query_count < kMaxQueryCount;
  if (is_query_due) {
    ++stripe.query_count;
    stripe.has_query_reply = false;  // The first query may have overtaken the stripe.
  }
  const bool is_reported_missing =
      stripe.query_count > 1 && liveness.last_answer_time > stripe.send_time;
  const bool has_overflow = has_overflow_evidence(stripe, load);
  // The loss timeout allows for three full queues. The one that overflowed drains in a third of
  // that, and its link would then idle. With trimming, retransmissions keep it busy.
  if (!profile.has_trimming && is_reported_missing && has_overflow &&
      now - stripe.send_time >=
          std::max(rtt_.get_query_timeout(), reply_timeout + profile.drain_time)) {
    return handle_lost_stripe(context, stripe_id, load);
  }
  // Behind deep buffers the loss timeout is far longer than any measured round trip.
  const Picoseconds age = now - stripe.send_time;
  // If later packets have passed the stripe and the peer still answers, the measured queue is that
  // of the stripe's own slow plane.
  const bool is_on_slow_plane = profile.balances_planes &&
                                connection.is_overtaken(stripe.sequence) &&
                                now - liveness.last_answer_time <= 2 * reply_timeout;
  const bool may_be_queued =
      age < (is_on_slow_plane ? std::min(2 * load.flight_time, profile.drain_time)
                              : estimate_queue_time(context, load));
  if (is_reported_missing && !has_overflow && !may_be_queued &&
      age >= kMaxQueryTimeoutCount * rtt_.get_query_timeout() &&
      liveness.get_stall_time(now) < age / 2) {
    return handle_lost_stripe(context, stripe_id, load);
  }
  TimeoutResult result;
  // Probes pass the queues, and show whether the peer is alive while the stripe may be in one.
  // The timeout runs from the first probe, so that follows soon on unanswered queries. Otherwise
  // the probes back off, since they delay the queue that the stripe waits in.
  const bool has_unanswered_queries =
      !is_query_due && liveness.last_answer_time <= stripe.send_time;
  result.begins_silence =
      now - liveness.last_answer_time >=
      (has_unanswered_queries ? profile.config.timeout / 32
                              : std::max(profile.config.timeout / 2, liveness.get_backoff(now)));
  result.query_plane_count = is_query_due ? admit_query(context, stripe, load) : 0;
  // An early retransmission costs an idle NIC nothing, and each delay is its slowest write's.
  // Its interval doubles while nothing arrives, since the loss deadline can be thousands of them.
  const bool is_repeat_useful = may_repeat_early && !may_be_queued;
  const bool is_backing_off = liveness.get_stall_time(now) > 2 * age + reply_timeout;
  const bool is_path_restored = stripe.query_count > kMaxQueryCount && stripe.has_query_reply;
  if ((is_repeat_useful && !is_backing_off) || is_path_restored) {
    result.lost = repeat_early(context, stripe_id, has_overflow);
  } else if (is_repeat_useful && !is_query_due && !has_overflow) {
    result.query_plane_count = admit_backoff_query(connection, stripe);
    result.replaces_repeat = true;
  }
  return result;
}

// Returns the members that are declared lost.
MemberMask LossRecovery::repeat_early(const Context& context, std::uint32_t stripe_id,
                                      bool has_overflow) {
  const SentStripe& stripe = stripes_[stripe_id];
  if (!has_known_fault(context) && (stripe.query_count <= 1 || has_overflow)) {
    return 0;
  }
  // Under light load every loss ends here. A single packet's ACK takes the same route, so the loss
  // of either counts against it.
  if (count_bits(stripe.planes) == 1) {
    suspect_members(context, stripe_id);
  }
  return declare_lost(context, stripe_id);
}

// The members of a stripe share their spine index, which can be down in every plane. That is likely
// if a query has shown that none arrived, while other data of the connection did.
void LossRecovery::attribute_stripe_loss(const Context& context, const SentStripe& stripe) {
  if (stripe.has_query_reply && !stripe.has_placed_member && count_bits(stripe.outstanding) > 1 &&
      context.connection.liveness.last_progress_time > stripe.send_time) {
    visit_planes(stripe.get_planes(stripe.outstanding), [&](std::uint32_t plane) {
      context.health.record_link_outage(context.nic, context.connection.paths,
                                        {plane, stripe.label, stripe.send_time}, context.now);
    });
    report_losses(context, stripe, stripe.outstanding);
  }
}

LossRecovery::TimeoutResult LossRecovery::handle_lost_stripe(const Context& context,
                                                             std::uint32_t stripe_id,
                                                             const Load& load) {
  const Profile& profile = *context.nic.profile;
  const ConnectionLiveness& liveness = context.connection.liveness;
  SentStripe& stripe = stripes_[stripe_id];
  const bool is_stalled = liveness.is_stalled(profile, context.now);
  const bool is_whole_stripe = count_bits(stripe.outstanding) > 1 &&
                               stripe.outstanding == make_member_mask(count_bits(stripe.planes));
  if (!is_stalled && !load.may_overflow && !has_overflow_evidence(stripe, load)) {
    attribute_stripe_loss(context, stripe);
  }
  TimeoutResult result;
  if (liveness.last_answer_time <= stripe.send_time) {
    result.begins_silence = true;
  } else if (has_overflow_evidence(stripe, load) || (is_whole_stripe && !profile.has_trimming)) {
    stripe.has_congestion = result.is_congestion_loss = true;
  } else if (!is_stalled && !stripe.has_placed_member && count_bits(stripe.planes) > 1) {
    // One lost ACK or a pause of the peer is far likelier than a loss on each member's route.
    result.is_route_loss = true;
  } else if (!is_stalled) {
    // A stall says nothing about one route, and reports and route probes could prolong it.
    // Without trimming, the excess delay of a route may be a full queue.
    attribute_losses(context, stripe, stripe.outstanding,
                     load.may_overflow || (stripe.is_delayed && !profile.has_trimming));
    result.is_route_loss = true;
    if (stripe.has_sibling) {
      // It may be only their ACK that was lost.
      result.query_plane_count = admit_query(context, stripe, load);
      stripe.is_attributed = true;
      suspect_members(context, stripe_id);
    } else {
      report_losses(context, stripe, stripe.outstanding);
    }
  }
  // Retransmissions that keep failing back off like probes, although the peer answers.
  if (is_stalled && (!stripe.has_congestion ||
                     liveness.get_stall_time(context.now) > profile.config.timeout / 4)) {
    result.begins_silence = true;
  }
  result.lost = declare_lost(context, stripe_id);
  return result;
}

// Returns the number of planes on which to query the peer about `stripe`. Queries have priority, so
// they are bounded: they could be what keeps the data from arriving.
std::uint8_t LossRecovery::admit_query(const Context& context, const SentStripe& stripe,
                                       const Load& load) {
  const Profile& profile = *context.nic.profile;
  ConnectionLiveness& liveness = context.connection.liveness;
  // A window of short writes has hundreds of stripes, and so has any window of a NIC with one port.
  const bool is_short_stripe =
      profile.has_control_priority &&
      (count_bits(stripe.planes) < profile.stripe_size || profile.port_count == 1);
  if (liveness.is_silent() || load.is_receiver_overloaded ||
      (is_short_stripe && liveness.unanswered_query_count == kMaxUnansweredQueryCount)) {
    return 0;
  }
  if (profile.has_control_priority &&
      liveness.get_stall_time(context.now) > profile.loss_deadline) {
    if (context.now < next_stalled_query_time_) {
      return 0;
    }
    next_stalled_query_time_ =
        context.now + std::max(profile.round_trip, liveness.get_backoff(context.now));
  }
  if (is_short_stripe) {
    ++liveness.unanswered_query_count;
  }
  // Two planes, since a fault that loses ACKs loses queries too; all, if the peer may be cut off.
  return stripe.query_count > 1 && liveness.last_answer_time <= stripe.send_time ? kMaxStripeSize
                                                                                 : 2;
}

// The outstanding members are about to be declared lost, and have two more round trips to turn up.
void LossRecovery::suspect_members(const Context& context, std::uint32_t stripe_id) {
  stripes_[stripe_id].suspected = stripes_[stripe_id].outstanding;
  const SentStripe& stripe = stripes_[stripe_id];
  stripes_.set_timer(
      stripe_id,
      context.now + 2 * (context.health.get_min_rtt(*context.nic.profile) +
                         context.health.find_excess_delay(
                             context.nic, context.connection.paths,
                             get_member_planes(stripe.planes, stripe.outstanding), stripe.label)));
}

MemberMask LossRecovery::declare_lost(const Context& context, std::uint32_t stripe_id) {
  const SentStripe& stripe = stripes_[stripe_id];
  const MemberMask members = stripe.outstanding;
  // An observation counts one packet on each of its planes.
  for (auto count = stripe.has_shared_plane ? count_bits(members) : 1; count != 0; --count) {
    context.nic.record_route_observation({context.connection.paths.peer, stripe.get_planes(members),
                                          stripe.label, RouteObservation::Kind::kLost});
  }
  mark_lost(context, stripe_id, members);
  return members;
}

}  // namespace spray::transport
