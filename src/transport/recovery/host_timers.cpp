// Loss detection where delay has no bound, since the peer may not be running. A packet is lost only
// if the peer reports it missing after a later packet or a query has arrived.
// SentStripe::has_sibling records that report.

#include "transport/recovery/loss_recovery.hpp"

namespace spray::transport {

// `ack` has left members of its stripe outstanding.
void LossRecovery::handle_host_report(const Context& context, std::uint32_t stripe_id,
                                      const AckFields& ack) {
  SentStripe& stripe = stripes_[stripe_id];
  const bool is_query_reply = (ack.arrived | ack.corrupt) == 0;
  const bool is_overtaken = ack.placed > stripe.outstanding;
  if (stripe.has_sibling) {
    return;
  }
  if (is_query_reply || is_overtaken) {
    stripe.has_sibling = true;
    stripes_.set_timer(stripe_id, context.now + rtt_.get_reorder_window());
  } else if (stripe.query_count == 0) {
    stripes_.set_timer(stripe_id, context.now);
  }
}

LossRecovery::TimeoutResult LossRecovery::handle_host_timeout(const Context& context,
                                                              std::uint32_t stripe_id,
                                                              Picoseconds min_interval) {
  const Profile& profile = *context.nic.profile;
  const Picoseconds now = context.now;
  SentStripe& stripe = stripes_[stripe_id];
  if (stripe.has_sibling) {
    // The losses of one burst are found together, and are no run if the plane delivered siblings.
    if (stripe.outstanding != make_member_mask(count_bits(stripe.planes))) {
      context.health.record_deliveries(context.nic, context.connection.paths,
                                       stripe.get_planes(stripe.outstanding));
    }
    attribute_losses(context, stripe, stripe.outstanding, false);
    // A route that answers probes and queries can still lose every full packet.
    if (PeerPaths& paths = context.connection.paths;
        stripe.label == paths.verified_label &&
        stripe.get_planes(stripe.outstanding) == PlaneMask{1} << paths.verified_plane) {
      paths.has_verified_route = false;
    }
    return {.lost = declare_lost(context, stripe_id), .is_congestion_loss = true};
  }
  const Picoseconds age = now - stripe.send_time;
  if (age < min_interval) {
    stripes_.set_timer(stripe_id, stripe.send_time + min_interval);
    return {};
  }
  // A stripe's timer backs off from the measured round trip to a sixteenth of the timeout.
  const Picoseconds query_timeout = std::max(stripes_.get_expiry_age(), min_interval);
  const Picoseconds loss_timeout = std::max(rtt_.get_loss_timeout(profile), min_interval);
  const Picoseconds interval =
      std::min(std::max(age, query_timeout),
               std::max(loss_timeout, std::min(profile.config.timeout / 16, profile.max_backoff)));
  const Picoseconds silent_time = now - context.connection.liveness.last_answer_time;
  const Picoseconds previous_interval =
      std::min(interval, std::max(age / 2, query_timeout)) + (now - std::min(stripe.due_time, now));
  const bool is_first_query = stripe.query_count == 0;
  const bool is_unanswered = !is_first_query && silent_time > previous_interval;
  stripes_.set_timer(stripe_id, now + interval);
  stripe.query_count = is_first_query ? 1 : 2;
  // Silence suppresses queries, so after an answer it waits until every timer has expired once.
  TimeoutResult result = {.query_plane_count = admit_query(context, stripe, {}),
                          .begins_silence = is_unanswered && silent_time >= 2 * loss_timeout};
  // A query on another plane can overtake a queued stripe, but only it passes a dead route.
  result.follows_stripe = is_first_query || age < 2 * rtt_.get_query_timeout();
  // A peer that does not answer is probably overloaded. All stripes then share one query, at an
  // interval that grows sixteenfold up to the loss deadline.
  std::uint8_t& query_count = context.connection.liveness.unanswered_query_count;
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

}  // namespace spray::transport
