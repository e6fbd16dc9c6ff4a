#include <utility>

#include "transport/sender.hpp"

namespace spray::transport {
namespace {

// A peer that answers, while no data reaches it, fails a connection after this many timeouts.
// Unless trimmed headers arrive, other senders can lock it out of a full queue until they finish.
std::int64_t get_progress_timeout_factor(const Profile& profile) {
  return (profile.has_trimming && !profile.has_scarce_control_buffer) || profile.topology == nullptr
             ? 2
             : 16;
}

// Loss deadlines without progress after which a connection backs off.
constexpr std::int64_t kStallDeadlineCount = 4;

// The interval of a stalled connection's probes and queries is its stall time over this.
constexpr std::int64_t kStallTimePerBackoff = 8;

// Probes in one timeout at least, for a path that loses most of them.
constexpr std::int64_t kMinProbeCount = 128;

// Probes without backoff that the end of a stall grants.
constexpr std::uint8_t kFastProbeCount = 255;

// Queries about short stripes that a connection sends between two answers of its peer.
constexpr std::uint8_t kMaxUnansweredQueryCount = 4;

// Probes that saturate a link displace their own replies. Those of a NIC's `silent_count`
// connections therefore take a small part of its share of the uplinks, which may be degraded.
// The few with little `remaining_time` until their timeout exceed that part.
Picoseconds compute_min_probe_interval(const Profile& profile, std::size_t silent_count,
                                       Picoseconds remaining_time) {
  constexpr std::int64_t kHeaderSlotsPerProbe = 32;
  constexpr std::int64_t kMinRemainingProbeCount = 14;
  const Picoseconds header_slot_time =
      profile.slot_time / (profile.packet_time / profile.header_time);
  return std::max(profile.probe_interval / 4, std::min(kHeaderSlotsPerProbe * header_slot_time *
                                                           static_cast<std::int64_t>(silent_count),
                                                       remaining_time / kMinRemainingProbeCount));
}

// Uniform between a half and one and a half of `mean_interval`.
Picoseconds draw_interval(NicContext& nic, Picoseconds mean_interval) {
  constexpr std::uint32_t kStepCount = 256;
  return mean_interval / 2 + mean_interval / kStepCount * nic.draw_below(kStepCount);
}

}  // namespace

// A stall that ends is evidence of a flapping path, which passes one probe in tens. Backoff would
// grow exponentially in that count. The evidence expires with each probe and each timely ACK.
// On a host network the cause is rather a paused peer.
void Sender::record_progress(const Profile& profile, SendConnection& connection, Picoseconds now) {
  if (now - connection.last_progress_time > kStallDeadlineCount * profile.loss_deadline &&
      profile.topology != nullptr) {
    connection.fast_probe_count = kFastProbeCount;
  } else if (connection.fast_probe_count != 0) {
    --connection.fast_probe_count;
  }
  connection.last_progress_time = now;
}

void Sender::handle_probe_reply(NicContext& nic, PathHealth& health, const PacketHeader& header,
                                std::uint32_t plane, Picoseconds now) {
  const std::uint32_t* index = connection_indices_.find(header.source);
  const Picoseconds probe_age =
      now - std::clamp(Picoseconds{header.probe.send_time_ps}, Picoseconds{0}, now);
  Picoseconds round_trip = probe_age;
  if (index != nullptr) {
    round_trip -= admit_delayed_plane(nic, health, connections_[*index], plane, round_trip, now);
  }
  // A route this slow would lose every data packet to the deadline, but it may be the only one.
  const bool is_slow = round_trip > nic.profile->loss_deadline;
  if (!is_slow || (index != nullptr && connections_[*index].is_silent)) {
    health.handle_probe_reply(nic, index != nullptr ? &connections_[*index].paths : nullptr, header,
                              plane, now);
  }
  if (is_slow && nic.profile->topology != nullptr) {
    // Probes have priority, and on a degraded link they can be the queue that makes them slow.
    constexpr std::int64_t kBackoffFactor = 4;
    health.postpone_probes(now + kBackoffFactor * probe_age);
  }
  if (index != nullptr) {
    SendConnection& connection = connections_[*index];
    connection.record_answer(now);
    label_balancer_.handle_probe_reply(*index, plane, header.label);
    if (connection.is_silent) {
      connection.is_silent = false;
      silence_end_time_ = now;
      connection.paths.has_verified_route = true;
      connection.paths.verified_plane = static_cast<std::uint8_t>(plane);
      connection.paths.verified_label = header.label;
      // The only route left may be slower than the deadline.
      if (nic.profile->topology != nullptr) {
        loss_detector_.record_slow_route(*nic.profile, probe_age);
      }
    }
    // A link can be up for long enough for data one way, or for a probe both ways, but not for data
    // and its ACK.
    if ((header.flags & HeaderFlags::kHasCumulativeSequence) != 0 &&
        header.incarnation == connection.incarnation &&
        now - connection.last_progress_time > nic.profile->loss_deadline &&
        connection.writes.record_acknowledgement(header.sequence)) {
      record_progress(*nic.profile, connection, now);
      complete_writes(nic, *index);
      repair_cumulative_sequence(*index, now);
    }
    schedule_connection(*index);
  }
  wake_ports();
}

void Sender::run_timers(NicContext& nic, PathHealth& health, Picoseconds now) {
  while (const auto expiry = loss_detector_.poll_expiry(*nic.profile, now)) {
    // Even if the cumulative sequence covers the stripe: its own ACK shows that the delay persists.
    if (expiry->action == LossDetector::Action::kWait) {
      continue;
    }
    SentStripe& stripe = loss_detector_.get_stripe(expiry->stripe_id);
    const std::uint32_t index = stripe.connection_index;
    resolve_members(stripe, connections_[index].writes.find_acknowledged_members(stripe.sequence));
    if (expiry->action == LossDetector::Action::kConfirmLoss) {
      if (stripe.is_blame_deferred && !has_overflow_evidence(stripe) &&
          connections_[index].last_progress_time > stripe.send_time) {
        blame_paths(nic, health, stripe, stripe.suspected, now);
      }
      const PlaneMask planes = get_member_planes(stripe.planes, std::exchange(stripe.suspected, 0));
      health.report_losses(nic, connections_[index].paths, planes, stripe.label, now);
    }

    if (stripe.outstanding == 0) {
      release_if_resolved(expiry->stripe_id);
      repair_cumulative_sequence(index, now);
    } else if (expiry->action == LossDetector::Action::kDeclareLoss ||
               is_lost_to_overflow(*nic.profile, stripe, now)) {
      declare_loss(nic, health, expiry->stripe_id, now);
    } else {
      if (expiry->action == LossDetector::Action::kQuery) {
        send_query(nic, health, expiry->stripe_id, now);
      }
      if (is_repeat_worthwhile(nic, health, stripe, now)) {
        // Under light load every loss ends here. A single packet's ACK takes the same route, so
        // the loss of either counts against it.
        if (count_bits(stripe.planes) == 1) {
          loss_detector_.defer_blame(*nic.profile, expiry->stripe_id);
        }
        label_balancer_.replace_labels(nic, expiry->stripe_id, stripe, stripe.outstanding);
        nic.record_route_observation({connections_[index].paths.peer,
                                      get_member_planes(stripe.planes, stripe.outstanding),
                                      stripe.label, RouteObservation::Kind::kLost});
        mark_lost(nic, expiry->stripe_id, stripe.outstanding, now);
      }
    }
    schedule_connection(index);
  }
  while (!silence_timers_.is_empty() && silence_timers_.get_top().key <= now) {
    probe_silent_peer(nic, silence_timers_.pop().index, now);
  }
}

// The losses and brief silences after a failure must not pause a NIC. A lockout comes with stalls
// and slow links. Full queues alone can raise the deadline by a quarter.
bool Sender::has_lockout_evidence(const Profile& profile, const SendConnection& connection,
                                  Picoseconds now) const {
  return now - connection.last_progress_time > kStallDeadlineCount * profile.loss_deadline ||
         loss_detector_.get_loss_deadline(profile) > profile.loss_deadline * 3 / 2;
}

bool Sender::has_overflow_evidence(const SentStripe& stripe) const {
  return stripe.has_congestion ||
         congestion_.has_overload_since(connections_[stripe.connection_index].window,
                                        stripe.send_time);
}

// The loss deadline allows for three full queues. The one that overflowed drains in a third of
// that, and its link would then idle. With trimming, the repeats of trimmed packets keep it busy.
bool Sender::is_lost_to_overflow(const Profile& profile, const SentStripe& stripe,
                                 Picoseconds now) const {
  return !profile.has_trimming && stripe.query_count > 1 &&
         now - stripe.send_time >= loss_detector_.get_overflow_deadline(profile) &&
         connections_[stripe.connection_index].last_answer_time > stripe.send_time &&
         has_overflow_evidence(stripe);
}

// Whether to repeat an overdue stripe before its loss is certain. At the end of a NIC's writes the
// ports are idle and each delay is the slowest write's, so a known fault is evidence enough, and so
// is a second query that no overload explains.
bool Sender::is_repeat_worthwhile(const NicContext& nic, const PathHealth& health,
                                  const SentStripe& stripe, Picoseconds now) const {
  const Profile& profile = *nic.profile;
  const SendConnection& connection = connections_[stripe.connection_index];
  if (profile.topology == nullptr || !profile.retires_planes || count_sending_connections() != 0 ||
      now - connection.last_progress_time > profile.loss_deadline) {
    return false;
  }
  return now < fault_evidence_end_time_ || health.get_retired_route_count() != 0 ||
         (stripe.query_count > 1 && !has_overflow_evidence(stripe));
}

void Sender::send_query(NicContext& nic, const PathHealth& health, std::uint32_t stripe_id,
                        Picoseconds now) {
  const SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  SendConnection& connection = connections_[stripe.connection_index];
  // Queries would only add to an overload, which explains the delay.
  if (connection.is_silent || congestion_.has_overload_since(connection.window, stripe.send_time)) {
    return;
  }
  // A window of short writes has hundreds of stripes, whose queries would displace the data.
  const bool is_short_stripe =
      nic.profile->has_control_priority && count_bits(stripe.planes) < nic.profile->stripe_size;
  if (is_short_stripe && connection.unanswered_query_count == kMaxUnansweredQueryCount) {
    return;
  }
  // Queries have priority, and on a slow link they could be what keeps the data from arriving.
  if (const Picoseconds stall_time = now - connection.last_progress_time;
      nic.profile->has_control_priority && stall_time > nic.profile->loss_deadline) {
    if (now < next_stalled_query_time_) {
      return;
    }
    next_stalled_query_time_ =
        now + std::max(nic.profile->round_trip, stall_time / kStallTimePerBackoff);
  }
  if (is_short_stripe) {
    ++connection.unanswered_query_count;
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
      .member_count = count_bits(stripe.planes),
      .later_size = connection.estimate_later_size(writes_[stripe.write_index])};
}

void Sender::declare_loss(NicContext& nic, PathHealth& health, std::uint32_t stripe_id,
                          Picoseconds now) {
  const Profile& profile = *nic.profile;
  SentStripe& stripe = loss_detector_.get_stripe(stripe_id);
  const std::uint32_t index = stripe.connection_index;
  SendConnection& connection = connections_[index];
  const Picoseconds stall_time = now - connection.last_progress_time;
  const bool is_stalled = stall_time > kStallDeadlineCount * profile.loss_deadline;
  if (stall_time / get_progress_timeout_factor(profile) >= profile.config.timeout) {
    fail_connection(nic, index, WriteStatus::kTimeout);
    return;
  }
  if (profile.topology == nullptr) {
    confirm_host_loss(nic, health, stripe_id, now);
    return;
  }
  if (has_lockout_evidence(profile, connection, now)) {
    request_data_pause(profile, now);
  }
  const bool is_whole_stripe = count_bits(stripe.outstanding) > 1 &&
                               stripe.outstanding == make_member_mask(count_bits(stripe.planes));
  if (connection.last_answer_time <= stripe.send_time) {
    begin_silence(nic, index, now);
  } else if (has_overflow_evidence(stripe) || (is_whole_stripe && !profile.has_trimming)) {
    stripe.has_congestion = true;
    handle_congestion(
        nic, health, index,
        {.send_time = stripe.send_time, .dropped_count = count_bits(stripe.outstanding)}, now);
  } else if (!is_stalled) {
    // A stall says nothing about one route, and reports and route probes could prolong it.
    blame_paths(nic, health, stripe, stripe.outstanding, now);
    if (stripe.has_sibling) {
      // It may be only their ACK that was lost.
      send_query(nic, health, stripe_id, now);
      stripe.suspected = stripe.outstanding;
      loss_detector_.await_suspected_members(profile, stripe_id, now);
    } else {
      health.report_losses(nic, connection.paths,
                           get_member_planes(stripe.planes, stripe.outstanding), stripe.label, now);
    }
  }
  // Repeats that keep failing back off like probes, although the peer answers.
  if (is_stalled && (!stripe.has_congestion || stall_time > profile.config.timeout / 4)) {
    begin_silence(nic, index, now);
  }
  label_balancer_.replace_labels(nic, stripe_id, stripe, stripe.outstanding);
  nic.record_route_observation({connections_[index].paths.peer,
                                get_member_planes(stripe.planes, stripe.outstanding), stripe.label,
                                RouteObservation::Kind::kLost});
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
        nic, health, index,
        {.send_time = stripe.send_time, .dropped_count = count_bits(stripe.outstanding)}, now);
    blame_paths(nic, health, stripe, stripe.outstanding, now);
    nic.record_route_observation({connections_[index].paths.peer,
                                  get_member_planes(stripe.planes, stripe.outstanding),
                                  stripe.label, RouteObservation::Kind::kLost});
    mark_lost(nic, stripe_id, stripe.outstanding, now);
    return;
  }
  send_query(nic, health, stripe_id, now);
  loss_detector_.await_query_reply(profile, stripe_id, now);
  // Silence suppresses queries, so after an answer it waits until every timer has expired once.
  if (silent_time >= 2 * loss_detector_.get_loss_deadline(profile)) {
    begin_silence(nic, index, now);
  }
}

// The interval grows with the outage, so a long one costs few probes and lasts an eighth longer on
// average. It is random, so that it cannot lock on to a flapping link, and it shrinks again before
// the timeout, so that a peer that is back by then is heard.
Picoseconds Sender::find_next_probe_time(NicContext& nic, const SendConnection& connection,
                                         Picoseconds now) const {
  const Profile& profile = *nic.profile;
  const Picoseconds remaining_time =
      std::max(connection.last_answer_time + profile.config.timeout - now, Picoseconds{0});
  const Picoseconds backoff = connection.fast_probe_count != 0
                                  ? Picoseconds{0}
                                  : (now - connection.last_progress_time) / kStallTimePerBackoff;
  const Picoseconds interval =
      std::max(std::min({backoff, profile.config.timeout / kMinProbeCount, remaining_time / 2}),
               compute_min_probe_interval(profile, silence_timers_.get_size() + 1, remaining_time));
  const Picoseconds probe_time = now + std::min(draw_interval(nic, interval), remaining_time);
  if (!profile.has_control_priority ||
      connection.last_answer_time - connection.last_progress_time <= profile.config.timeout) {
    return probe_time;
  }
  // The peer answers but receives no data. Probes have priority, and kMinProbeCount from each of
  // many senders can saturate its link, so each answer suspends them for a backoff interval.
  return std::max(probe_time,
                  connection.last_answer_time +
                      draw_interval(nic, profile.config.timeout / kStallTimePerBackoff));
}

// If many peers are silent and none has returned lately, they likely share one fault. Their probes
// then cover the planes together, and the first reply widens them again.
std::uint32_t Sender::count_probe_planes(const Profile& profile, const SendConnection& connection,
                                         Picoseconds now) const {
  constexpr std::uint32_t kMinPlaneCount = 2;
  const Picoseconds backoff = (now - connection.last_progress_time) / kStallTimePerBackoff;
  if (!profile.has_control_priority || now - silence_end_time_ < 2 * backoff) {
    return kMaxStripeSize;
  }
  const auto silent_count = static_cast<std::uint32_t>(silence_timers_.get_size() + 1);
  return std::clamp(2 * kMaxStripeSize / silent_count, kMinPlaneCount, kMaxStripeSize);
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
  // Data that was to replace a probe can wait for its turn at a busy NIC until the timeout.
  const bool is_data_probe_unsent =
      connection.is_probing_with_data && connection.in_flight_count == 0;
  connection.is_silent =
      (connection.is_silent || is_data_probe_unsent) && !connection.writes.is_empty();
  if (connection.is_silent && now - connection.last_answer_time >= nic.profile->config.timeout) {
    fail_connection(nic, connection_index, WriteStatus::kTimeout);
  }
  // Data that always follows a probe's reply can always miss the up time of a flapping link. So if
  // the path flaps, or the peer has answered for most of the stall, the data is sometimes the
  // probe.
  constexpr std::uint32_t kProbesPerAttempt = 4;
  const bool is_flapping = connection.fast_probe_count != 0;
  const bool is_answering = connection.paths.has_verified_route &&
                            now - connection.last_answer_time <
                                connection.last_answer_time - connection.last_progress_time;
  if (is_flapping) {
    --connection.fast_probe_count;
  }
  // No probe is sent until the data's loss deadline, so half of the timeout is left to probes.
  const Picoseconds loss_deadline = loss_detector_.get_loss_deadline(*nic.profile);
  const bool is_timeout_near =
      now - connection.last_answer_time + loss_deadline > nic.profile->config.timeout / 2;
  if (connection.is_silent && (is_flapping || is_answering) && !is_timeout_near &&
      nic.draw_below(kProbesPerAttempt) == 0) {
    connection.is_silent = false;
    connection.is_probing_with_data = true;
    schedule_connection(connection_index);
    silence_timers_.push(now + loss_deadline, connection_index);
    return;
  }
  connection.has_silence_timer = connection.is_silent;
  if (connection.is_silent) {
    // A timetable has no slots in which the connection could catch up.
    if (now - connection.last_progress_time > 2 * nic.profile->loss_deadline) {
      timetable_ = {};
    }
    const Route route = PathSelector::select_probe_route(
        nic, connection.paths, count_probe_planes(*nic.profile, connection, now),
        connection.next_plane);
    PacketHeader& probe = nic.queue_probe(connection.paths.peer, route.planes, route.label, now);
    if (has_lockout_evidence(*nic.profile, connection, now)) {
      probe.flags = HeaderFlags::kRequestsPause;
      request_data_pause(*nic.profile, now);
    }
    silence_timers_.push(find_next_probe_time(nic, connection, now), connection_index);
  }
}

}  // namespace spray::transport
