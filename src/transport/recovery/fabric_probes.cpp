#include "transport/recovery/fabric_loss_detector.hpp"

namespace spray::transport {
namespace {

// A probe that has waited on a slow link until an outage ended gets the first reply, although the
// other planes work again too.
void probe_other_planes(const LossRecovery::Context& context) {
  const auto& [nic, health, connection, connection_index, now] = context;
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

void FabricLossDetector::finish_stripe_timeout(const LossRecovery& recovery, const Context& context,
                                               const TimeoutResult& result) {
  if (result.begins_silence) {
    prober_.begin_silence(context.nic, context.connection, context.connection_index, context.now,
                          data_pause_);
  }
  if (result.lost != 0) {
    pause_on_lockout(recovery, context);
  }
}

ProbeDecision FabricLossDetector::handle_probe_timeout(const LossRecovery& recovery,
                                                       const Context& context) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const RttEstimator& rtt = recovery.get_rtt(connection);
  ProbeDecision decision = prober_.handle_timeout(
      nic, connection, connection_index,
      std::min(rtt.get_loss_timeout(*nic.profile), rtt.get_unqueued_timeout()), now, data_pause_);
  if (decision.has_probe() && pause_on_lockout(recovery, context)) {
    decision.flags |= HeaderFlags::kRequestsPause;
  }
  // The loss timers now allow for the slow route, and would find the end of an outage much later.
  if (ConnectionLiveness& liveness = connection.liveness;
      !liveness.has_probe_timer && !liveness.is_silent() && connection.awaits_route() &&
      connection.writes.has_unacknowledged_packets()) {
    if (prober_.admit_request(nic, connection_index, now)) {
      probe_other_planes(context);
    }
    liveness.has_probe_timer = true;
    prober_.get_timers().set_timer(
        connection, connection_index,
        now + draw_interval(nic, std::max(nic.profile->probe_interval,
                                          std::min(liveness.get_backoff(now),
                                                   nic.profile->config.timeout / 128))));
  }
  return decision;
}

// The probe shows that its route is up now. The timer's probes can miss every short up interval.
void FabricLossDetector::handle_peer_probe(const Context& context, const PacketHeader& header,
                                           std::uint32_t plane) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const PlaneMask plane_bit = PlaneMask{1} << plane;
  if (connection.liveness.is_silent() && !nic.has_port_backlog(plane_bit, now) &&
      prober_.admit_triggered_probe(connection_index) &&
      prober_.admit_request(nic, connection_index, now)) {
    nic.queue_probe(header.source, plane_bit, header.label, now).flags =
        HeaderFlags::kHasLowPriority;
  }
}

bool FabricLossDetector::handle_probe_reply(LossRecovery& recovery, const Context& context,
                                            const PacketHeader& header, std::uint32_t plane) {
  const auto& [nic, health, connection, connection_index, now] = context;
  const Profile& profile = *nic.profile;
  PeerPaths& paths = connection.paths;
  ConnectionLiveness& liveness = connection.liveness;
  prober_.record_congestion(nic, header, connection_index, now);
  // It shows neither a route nor a round trip.
  if (is_keepalive(header)) {
    // The backlog has ended, and the probe timer still allows for its length.
    if (header.probe.round_time_ps == 0 && liveness.is_silent()) {
      nic.queue_probe(header.source, PlaneMask{1} << plane, header.label, now).flags =
          HeaderFlags::kHasLowPriority;
    }
    return true;
  }
  if (is_reply_overtaken(recovery, context, header.probe)) [[unlikely]] {
    health.handle_probe_reply(nic, nullptr, header, plane, false, now);
    // The plane is slow, not dead: it may be the only one left after a later failure.
    health.record_deliveries(nic, paths, PlaneMask{1} << plane);
    return false;
  }
  health.handle_probe_reply(nic, &paths, header, plane, liveness.is_silent(), now);
  const Picoseconds rtt = header.probe.compute_rtt(now);
  const std::uint16_t label = profile.label_format.get_spine(header.label);
  const bool is_slow = profile.balances_planes() && is_slow_round_trip(profile, rtt);
  // A slow link can deliver the probes of an outage for many later silences.
  const Picoseconds send_time{header.probe.send_time_ps};
  const bool is_superseded = is_slow && prober_.has_timely_probe_since(connection_index, send_time);
  if (liveness.is_silent()) {
    prober_.end_silence(now);
    if (is_superseded) {
      paths.has_replaced_slow_route = true;
    } else {
      paths.set_verified_route(plane, label, is_slow);
      if (is_slow && prober_.admit_request(nic, connection_index, now)) {
        probe_other_planes(context);
      }
    }
    // The only route left may be slower than the loss timeout.
    if (!prober_.get_lease(connection_index).has_ended_since(send_time, now)) {
      if (indicates_fault(context.get_profile(), rtt)) {
        liveness.rtt_class = ConnectionLiveness::RttClass::kSlow;
      }
      recovery.get_rtt(connection).record_probe_rtt(context.get_profile(), rtt, now);
      recovery.update_expiry_age(connection);
    }
  } else if (is_slow && !is_superseded && liveness.state == ConnectionLiveness::State::kDataProbe &&
             !paths.has_verified_route) {
    // A data probe ends each silence long before a slow reply, and could always take a dead plane.
    paths.set_verified_route(plane, label, true);
  } else if (paths.is_verified_route_slow && !is_slow) {
    paths.replace_verified_route(plane, label, false);
  }
  liveness.record_answer(now);
  prober_.record_reply(profile, header, plane, liveness, connection_index, now);
  return true;
}

// Whether the reply to `probe` came on a route that is slower than the loss timeout, while the peer
// has answered on a faster one. Its round trip then describes only that route. It must not set
// min_rtt, the loss timers or the probe interval, and the route must not carry all data.
bool FabricLossDetector::is_reply_overtaken(const LossRecovery& recovery, const Context& context,
                                            const ProbeFields& probe) const {
  const Profile& profile = *context.nic.profile;
  const Picoseconds send_time{probe.send_time_ps};
  const ConnectionLiveness& liveness = context.connection.liveness;
  // A connection in a long stall needs the congestion age of every reply. An idle one has no stall.
  return probe.compute_rtt(context.now) >
             recovery.get_rtt(context.connection).get_loss_timeout(profile) &&
         liveness.last_answer_time > send_time && !prober_.has_outage_since(send_time) &&
         (liveness.get_stall_time(context.now) < profile.config.timeout / 2 ||
          !context.connection.writes.has_unacknowledged_packets());
}

// Returns whether there is evidence that data locks control packets out. The losses and brief
// silences after a failure are none: a lockout comes with stalls and slow links. Full queues alone
// can raise the loss timeout by a quarter.
bool FabricLossDetector::pause_on_lockout(const LossRecovery& recovery, const Context& context) {
  const Profile& profile = *context.nic.profile;
  const bool has_evidence = context.connection.liveness.is_stalled(profile, context.now) ||
                            recovery.get_rtt(context.connection).get_loss_timeout(profile) >
                                profile.loss_deadline * 3 / 2;
  if (has_evidence) {
    request_pause(recovery, profile, context.now);
  }
  return has_evidence;
}

}  // namespace spray::transport
