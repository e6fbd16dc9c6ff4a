#include "transport/recovery/host_loss_detector.hpp"

namespace spray::transport {
namespace {

// From then on a host spends a system call for each plane, rather than miss the only one that
// works.
bool is_near_timeout(const LossRecovery::Context& context) {
  return context.connection.liveness.get_stall_time(context.now) >
         context.nic.profile->config.timeout * 2 / 3;
}

// The interval between two probes or queries grows up to this.
Picoseconds get_max_backoff(const Profile& profile) {
  constexpr std::int64_t kMinAttemptCount = 16;
  return std::min(profile.config.timeout / kMinAttemptCount, profile.max_backoff);
}

// The peer has reported the outstanding members of `stripe` missing.
TimeoutResult handle_missing_members(LossRecovery& recovery, const LossRecovery::Context& context,
                                     std::uint32_t stripe_id) {
  const SentStripe& stripe = recovery.get_stripes()[stripe_id];
  PeerPaths& paths = context.connection.paths;
  // The losses of one burst are found together, and are no run if the plane delivered siblings.
  if (stripe.outstanding != make_member_mask(count_bits(stripe.planes))) {
    context.health.record_deliveries(context.nic, paths, stripe.get_planes(stripe.outstanding));
  }
  recovery.attribute_losses(context, stripe, stripe.outstanding, false);
  // A route that answers probes and queries can still lose every full packet.
  if (stripe.label == paths.verified_label &&
      stripe.get_planes(stripe.outstanding) == PlaneMask{1} << paths.verified_plane) {
    paths.has_verified_route = false;
  }
  return {.lost = recovery.declare_lost(context, stripe_id), .is_congestion_loss = true};
}

}  // namespace

void HostLossDetector::handle_partial_ack(LossRecovery& recovery, const Context& context,
                                          const AckFields& ack,
                                          const LossRecovery::AckResult& result,
                                          bool /*is_nic_idle*/) {
  SentStripes& stripes = recovery.get_stripes();
  SentStripe& stripe = stripes[result.stripe_id];
  const bool is_query_reply = (ack.arrived | ack.corrupt) == 0;
  const bool is_overtaken = ack.placed > stripe.outstanding;
  if (stripe.has_sibling) {
    return;
  }
  if (is_query_reply || is_overtaken) {
    stripe.has_sibling = true;
    stripes.set_timer(result.stripe_id, context.now + recovery.get_rtt().get_reorder_window());
  } else if (stripe.query_count == 0) {
    stripes.set_timer(result.stripe_id, context.now);
  }
}

void HostLossDetector::handle_late_ack(LossRecovery& recovery, const Context& context,
                                       const PacketHeader& header, bool /*was_idle*/,
                                       Picoseconds /*stall_time*/) {
  const Profile& profile = context.get_profile();
  const Picoseconds now = context.now;
  if (header.ack.arrived != 0 && (header.flags & HeaderFlags::kHasNewBytes) == 0) {
    recovery.get_rtt().record_duplicate(profile, now);
  }
}

TimeoutResult HostLossDetector::handle_stripe_timeout(LossRecovery& recovery,
                                                      const Context& context,
                                                      std::uint32_t stripe_id,
                                                      const SenderLoad& load) {
  const Profile& profile = *context.nic.profile;
  const Picoseconds now = context.now;
  ConnectionLiveness& liveness = context.connection.liveness;
  const RttEstimator& rtt = recovery.get_rtt();
  SentStripes& stripes = recovery.get_stripes();
  SentStripe& stripe = stripes[stripe_id];
  const Picoseconds age = now - stripe.send_time;
  // A stripe that was never queried is asked about first: the endpoint itself may have been paused.
  if (stripe.has_own_timer &&
      liveness.get_stall_time(now) / profile.stall_timeout_count >= profile.config.timeout &&
      (stripe.has_sibling || age >= rtt.get_loss_timeout(profile) || stripe.query_count > 1)) {
    return {.has_timed_out = true};
  }
  if (stripe.has_sibling) {
    return handle_missing_members(recovery, context, stripe_id);
  }
  const Picoseconds min_interval = load.congestion.min_query_interval;
  if (age < min_interval) {
    stripes.set_timer(stripe_id, stripe.send_time + min_interval);
    return {};
  }
  // A stripe's timer backs off from the measured round trip.
  const Picoseconds query_timeout = std::max(stripes.get_expiry_age(), min_interval);
  const Picoseconds loss_timeout = std::max(rtt.get_loss_timeout(profile), min_interval);
  const Picoseconds interval =
      std::min(std::max(age, query_timeout), std::max(loss_timeout, get_max_backoff(profile)));
  // A long time in which flow control has deferred every query is no silence of the peer.
  if (!liveness.has_queried && now - liveness.last_answer_time > get_max_backoff(profile)) {
    liveness.last_answer_time = now;
  }
  liveness.has_queried = true;
  const Picoseconds silent_time = now - liveness.last_answer_time;
  const Picoseconds previous_interval = std::min(interval, std::max(age / 2, query_timeout)) +
                                        (now - std::min(stripe.get_due_time(), now));
  const bool is_first_query = stripe.query_count == 0;
  const bool is_unanswered = !is_first_query && silent_time > previous_interval;
  stripes.set_timer(stripe_id, now + interval);
  stripe.query_count = is_first_query ? 1 : 2;
  // Silence suppresses queries, so after an answer it waits until every timer has expired once.
  TimeoutResult result = {.query_plane_count = liveness.is_silent()
                                                   ? std::uint8_t{0}
                                                   : count_query_planes(liveness, stripe),
                          .begins_silence = is_unanswered && silent_time >= 2 * loss_timeout};
  // A first query that flow control has deferred often meets the full queue that is the cause.
  if (result.begins_silence && liveness.state == ConnectionLiveness::State::kActive) {
    liveness.last_answer_time += min_interval;
  }
  // A query on another plane can overtake a queued stripe, but only it passes a dead route.
  result.follows_stripe = is_first_query || age < 2 * rtt.get_query_timeout();
  // A peer that does not answer is probably overloaded. All stripes then share one query, at an
  // interval that grows sixteenfold up to the loss deadline.
  std::uint8_t& query_count = liveness.unanswered_query_count;
  if (is_unanswered && result.query_plane_count != 0) {
    result.query_plane_count = 0;
    if (silent_time >= std::min(query_timeout / 2 * (1 << std::min(4 * query_count, 8)),
                                query_timeout / 2 + query_count * profile.loss_deadline)) {
      ++query_count;
      result.query_plane_count = 2;
    }
  }
  return result;
}

// A repeated query adds planes whatever their health: with unbounded delay, a plane that answers
// late looks healthier than one that loses a few packets.
void HostLossDetector::route_query(const Context& context, const SentStripe& stripe,
                                   const TimeoutResult& result, PacketHeader& header) {
  NicContext& nic = context.nic;
  if (result.follows_stripe) {
    header.plane_mask = stripe.get_planes(stripe.outstanding);
    header.label = stripe.label;
    return;
  }
  const PlaneMask planes = nic.get_up_planes();
  header.plane_mask |= is_near_timeout(context) ? planes : PlaneMask{1} << nic.draw_plane(planes);
  header.label = nic.draw_label();
}

void HostLossDetector::finish_stripe_timeout(const LossRecovery& /*recovery*/,
                                             const Context& context, const TimeoutResult& result) {
  if (result.begins_silence) {
    timers_.begin_silence(*context.nic.profile, context.connection, context.connection_index,
                          context.now, [&] { return draw_probe_time(context); });
  }
}

// A host spends a system call on each probe, and thousands of senders may be waiting for it. The
// interval shrinks again before the timeout, so that a peer that is back by then is heard.
Picoseconds HostLossDetector::draw_probe_time(const Context& context) const {
  const Profile& profile = *context.nic.profile;
  const Picoseconds silent_time = context.now - context.connection.liveness.last_answer_time;
  const Picoseconds remaining_time = std::max(profile.config.timeout - silent_time, Picoseconds{0});
  const Picoseconds interval =
      std::max({std::min({silent_time / 2, get_max_backoff(profile), remaining_time / 2}),
                profile.probe_interval / 4, timers_.compute_min_interval(profile, remaining_time)});
  return context.now + std::min(draw_interval(context.nic, interval), remaining_time);
}

ProbeDecision HostLossDetector::handle_probe_timeout(const LossRecovery& recovery,
                                                     const Context& context) {
  using Action = ProbeDecision::Action;
  const auto& [nic, health, connection, connection_index, now] = context;
  const Profile& profile = *nic.profile;
  if (!ProbeTimers::continue_silence(
          connection, now - connection.liveness.last_answer_time >= profile.config.timeout)) {
    return {connection.liveness.is_silent() ? Action::kTimeout : Action::kNone};
  }
  if (timers_.try_data_probe(nic, connection, connection_index,
                             recovery.get_rtt().get_loss_timeout(profile), now)) {
    return {Action::kDataProbe};
  }
  timers_.set_timer(connection, connection_index, draw_probe_time(context));
  // The reply has a copy, in case no plane works in both directions.
  return {.action = Action::kProbe,
          .plane_count = is_near_timeout(context) ? kMaxStripeSize : 2,
          .flags = HeaderFlags::kRequestsCopies};
}

bool HostLossDetector::handle_probe_reply(LossRecovery& /*recovery*/, const Context& context,
                                          const PacketHeader& header, std::uint32_t plane) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const bool was_silent = connection.liveness.is_silent();
  // A later reply shows that the peer runs, but a few round trips on its route would time a write
  // out.
  if (header.probe.compute_rtt(now) <= nic.profile->config.timeout / 4) {
    health.handle_probe_reply(nic, &connection.paths, header, plane, was_silent, now);
    if (was_silent) {
      connection.paths.set_verified_route(plane, header.label, false);
    }
  }
  connection.liveness.record_answer(now);
  return true;
}

}  // namespace spray::transport
