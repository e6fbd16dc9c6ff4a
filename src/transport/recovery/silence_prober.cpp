#include "transport/recovery/silence_prober.hpp"

#include <bit>
#include <utility>

#include "transport/congestion_feedback.hpp"
#include "transport/recovery/held_probes.hpp"
#include "transport/recovery/rtt_estimator.hpp"

namespace spray::transport {
namespace {

// Probes in one timeout at least, for a path that loses most of them.
constexpr std::int64_t kMinProbeCount = 128;

constexpr std::int64_t kMinAttemptCount = 32;

constexpr std::int64_t kDrainRoundTripCount = 4;
// A NIC with more silent connections spends no extra probes or replies on one of them.
constexpr std::size_t kFewSilentCount = 16;
// Staggered probes of all silent connections of a NIC in one interval, unless their planes need
// more.
constexpr std::int64_t kMaxStaggeredCount = 32;
// Each allows about 64 data probes.
constexpr std::int64_t kMaxFastProbeRenewalCount = 128;

// Saturates at half of kNever.
Picoseconds multiply_duration(Picoseconds duration, std::int64_t count) {
  return std::min(duration, kNever / 2 / count) * count;
}

// The time without progress that fails a connection, even if the peer answers. A packet can be
// queued for a loss deadline, so it allows for an outage and for many attempts of that length.
Picoseconds compute_progress_timeout(const Profile& profile) {
  const Picoseconds timeout = profile.config.timeout;
  return std::max(multiply_duration(timeout, profile.stall_timeout_count),
                  timeout + multiply_duration(profile.loss_deadline, kMinAttemptCount));
}

// Returns `probe_time`, or an earlier time in `pause` if the probe would miss that. The interval of
// many silent connections is longer than a pause.
Picoseconds include_pause(NicContext& nic, const DataPause& pause, Picoseconds probe_time,
                          Picoseconds now) {
  const Picoseconds round_trip = nic.profile->round_trip;
  const Picoseconds first_time = std::max(pause.get_middle_time() - round_trip, now + round_trip);
  const Picoseconds last_time = pause.get_end_time() - round_trip;
  const bool is_pause_short = probe_time - now > pause.get_end_time() - pause.get_middle_time();
  if (probe_time <= last_time || first_time > last_time || !is_pause_short) {
    return probe_time;
  }
  return first_time +
         convert_to_duration(nic.draw_fraction() * convert_to_float(last_time - first_time));
}

}  // namespace

// Of the latest reply. Its queue may be gone if data has passed since, and no longer explains a
// longer silence.
Picoseconds SilenceProber::Silence::estimate_queueing_delay(const Profile& profile,
                                                            const ConnectionLiveness& liveness,
                                                            Picoseconds now) const {
  const Picoseconds drain_time = kDrainRoundTripCount * probe_rtt;
  if (liveness.last_progress_time > reply_time + drain_time &&
      now - liveness.last_answer_time > drain_time) {
    return Picoseconds{0};
  }
  // A delay that every reply has had is the route's own, and fewer probes would not shorten it.
  return probe_rtt - std::min(std::max(min_probe_rtt, profile.round_trip), probe_rtt);
}

// A peer has nothing to answer while the data is queued, so an outage may have begun only with the
// first probe, and the probes after its end need a few round trips. If that probe follows the last
// answer within a few propagation delays and a quarter of the timeout, the answer marks the start
// of the outage closely enough.
Picoseconds SilenceProber::get_deadline(const Profile& profile, const ConnectionLiveness& liveness,
                                        std::uint32_t connection_index, Picoseconds now) const {
  const Picoseconds first_probe_time = std::min(silences_[connection_index].first_probe_time, now);
  const bool is_start_uncertain =

      first_probe_time - liveness.last_answer_time >
      std::min(2 * profile.timeout_threshold, profile.config.timeout / 4);
  return profile.config.timeout + postpone_start(profile, connection_index,
                                                 is_start_uncertain
                                                     ? first_probe_time + profile.probe_interval
                                                     : liveness.last_answer_time);
}

// Keepalives show that the peer is alive, but not that this NIC reaches it, so there is a limit.
Picoseconds SilenceProber::postpone_start(const Profile& profile, std::uint32_t connection_index,
                                          Picoseconds start_time) const {
  const Picoseconds lease_end_time = get_lease(connection_index).end_time;
  return start_time +
         std::clamp(lease_end_time - start_time, Picoseconds{0},
                    multiply_duration(profile.config.timeout, Profile::kMaxStallTimeoutCount));
}

void SilenceProber::record_congestion(NicContext& nic, const PacketHeader& header,
                                      std::uint32_t connection_index, Picoseconds now) {
  const Picoseconds round_time{header.probe.round_time_ps};
  if (round_time.count() == 0 && connection_index >= silences_.size()) {
    return;
  }
  Silence& silence = get_silence(connection_index);
  const bool had_lease = now < silence.lease.end_time;
  silence.lease.renew(*nic.profile, round_time, now);
  // The bucket starts empty, since the earlier requests have made the backlog.
  if (!had_lease && now < silence.lease.end_time) {
    silence.request_time = now + draw_interval(nic, silence.lease.request_interval);
  }
  if (had_lease && now >= silence.lease.end_time) {
    silence.probe_rtt = Picoseconds{0};
    silence.slow_planes = 0;
  }
  if ((header.flags & HeaderFlags::kHasCongestionAge) != 0 &&
      (silence.has_begun != 0 || round_time.count() != 0)) {
    silence.congestion_time =
        std::max(silence.congestion_time, now - Picoseconds{header.probe.congestion_age_ps});
  }
}

KeepaliveLease SilenceProber::get_lease(std::uint32_t connection_index) const {
  return connection_index < silences_.size() &&
                 silences_[connection_index].lease.end_time > own_lease_.end_time
             ? silences_[connection_index].lease
             : own_lease_;
}

bool SilenceProber::admit_request(NicContext& nic, std::uint32_t connection_index,
                                  Picoseconds now) {
  const Picoseconds interval = get_lease(connection_index).get_request_interval(now);
  if (interval.count() == 0) {
    return true;
  }
  Picoseconds& request_time = get_silence(connection_index).request_time;
  if (now < request_time) {
    return false;
  }
  request_time = now + draw_interval(nic, interval);
  return true;
}

void SilenceProber::record_reply(const Profile& profile, const PacketHeader& header,
                                 std::uint32_t plane, ConnectionLiveness& liveness,
                                 std::uint32_t connection_index, Picoseconds now) {
  if (connection_index >= silences_.size() || silences_[connection_index].has_begun == 0) {
    return;
  }
  Silence& silence = silences_[connection_index];
  const Picoseconds send_time{header.probe.send_time_ps};
  const Picoseconds rtt = header.probe.compute_rtt(now);
  // An urgent probe bypasses the queue of the others, and shows only the route's own delay.
  const bool is_urgent =
      (header.flags & HeaderFlags::kHasLowPriority) == 0 &&
      send_time >= silence.urgent_probe_time &&
      send_time <= silence.urgent_probe_time + HeldProbes::get_max_hold_time(profile);
  if (liveness.last_progress_time >= silence.reply_time) {
    silence.fast_probe_renewal_count = 0;
  }
  if (std::exchange(silence.unanswered_count, 0) >= kMinProbeCount / 16 && !is_urgent &&
      send_time - silence.first_probe_time > rtt) {
    probe_loss_end_time_ = now + 2 * profile.config.timeout;
    // One packet can need many such replies, and a backoff would grow exponentially in their count.
    // Those probes cause further replies, so a limit ends them if the data can never arrive.
    if (timers_.get_count() <= kFewSilentCount &&
        silence.fast_probe_renewal_count < kMaxFastProbeRenewalCount) {
      ++silence.fast_probe_renewal_count;
      liveness.fast_probe_count = ConnectionLiveness::kFastProbeCount;
    }
  }
  const Picoseconds reply_interval = now - std::exchange(silence.reply_time, now);
  if (get_lease(connection_index).has_ended_since(send_time, now)) {
    return;
  }
  silence.probe_rtt =
      is_urgent ? std::max(rtt, silence.probe_rtt - reply_interval / kDrainRoundTripCount) : rtt;
  silence.min_probe_rtt = is_urgent ? rtt : std::min(silence.min_probe_rtt, rtt);
  silence.slow_planes |= std::uint64_t{1} << plane;
  if (!is_slow_round_trip(profile, rtt)) {
    silence.slow_planes = 0;
    silence.timely_probe_time = std::max(silence.timely_probe_time, send_time);
  }
}

// Backoff would grow exponentially in the number of probes that miss the up times. A dead peer
// never returns, and so keeps its backoff.
void SilenceProber::record_outage(const Profile& profile, const ConnectionLiveness& liveness,
                                  std::uint32_t connection_index, Picoseconds now) {
  Silence& silence = get_silence(connection_index);
  const Picoseconds earlier_time = std::exchange(silence.outage_time, now);
  if (liveness.last_answer_time > earlier_time && now - earlier_time < profile.hold_down_time &&
      liveness.get_stall_time(now) < profile.hold_down_time &&
      timers_.get_count() <= kFewSilentCount) {
    silence.flap_end_time = now + profile.hold_down_time;
  }
}

Picoseconds SilenceProber::find_slow_rtt(const Profile& profile, std::uint32_t connection_index,
                                         Picoseconds now) const {
  if (connection_index >= silences_.size()) {
    return Picoseconds{0};
  }
  const Silence& silence = silences_[connection_index];
  const Picoseconds rtt = silence.min_probe_rtt;
  return std::cmp_equal(std::popcount(silence.slow_planes), profile.port_count) &&
                 rtt > profile.loss_deadline &&
                 now - silence.reply_time < kDrainRoundTripCount * rtt
             ? rtt
             : Picoseconds{0};
}

// If a path loses most packets, the few probes that arrive must not lose their replies too.
std::uint8_t SilenceProber::draw_reply_flags(NicContext& nic, std::uint32_t connection_index,
                                             Picoseconds now) const {
  const Silence& silence = silences_[connection_index];
  if (silence.unanswered_count <= (now < probe_loss_end_time_ ? 0 : kMinProbeCount / 16)) {
    return 0;
  }
  // Among many silent connections a part of the probes asks for copies, since each port may work in
  // only one direction.
  constexpr std::uint32_t kProbesPerRequest = 8;
  const bool has_few_silent = timers_.get_count() <= kFewSilentCount;
  // A write needs several replies. Rarer ones would only postpone its failure, with more probes.
  constexpr std::int64_t kMinHeldReplyCount = 4;
  const Profile& profile = *nic.profile;
  const bool requests_held_reply =
      has_few_silent ||
      std::cmp_less_equal(
          timers_.get_count(),
          profile.config.timeout / HeldProbes::get_reply_interval(profile) / kMinHeldReplyCount);
  const bool requests_copies = has_few_silent || nic.draw_below(kProbesPerRequest) == 0;
  return static_cast<std::uint8_t>((requests_held_reply ? HeaderFlags::kRequestsHeldReply : 0) |
                                   (requests_copies ? HeaderFlags::kRequestsCopies : 0));
}

bool SilenceProber::admit_urgent_probe(const Profile& profile, const ConnectionLiveness& liveness,
                                       std::uint32_t connection_index, Picoseconds now) {
  constexpr std::int64_t kUrgentProbesPerTimeout = 3;
  Silence& silence = silences_[connection_index];
  if (now - std::max({silence.urgent_probe_time, silence.reply_time, liveness.last_progress_time}) <
      profile.config.timeout / kUrgentProbesPerTimeout) {
    return false;
  }
  silence.urgent_probe_time = now;
  return true;
}

// At most one for each probe of the timer, so that two silent NICs cannot trigger each other
// forever.
bool SilenceProber::admit_triggered_probe(std::uint32_t connection_index) {
  Silence& silence = silences_[connection_index];
  return timers_.get_count() <= kFewSilentCount && silence.unanswered_count > kMinProbeCount / 16 &&
         silence.triggered_count++ == 0;
}

// Returns the time until the progress timeout, at least 0. Other senders can lock a connection out
// of a full queue until they finish, which is no failure.
Picoseconds SilenceProber::compute_progress_allowance(const Profile& profile,
                                                      const ConnectionLiveness& liveness,
                                                      std::uint32_t connection_index,
                                                      Picoseconds now) const {
  Picoseconds start_time = liveness.last_progress_time;
  if (connection_index < silences_.size()) {
    start_time = std::max(start_time, silences_[connection_index].congestion_time);
  }
  const Picoseconds stall_time = now - postpone_start(profile, connection_index, start_time);
  return std::max(compute_progress_timeout(profile) - stall_time, Picoseconds{0});
}

bool SilenceProber::has_progress_timeout(const Profile& profile, const ConnectionLiveness& liveness,
                                         std::uint32_t connection_index, Picoseconds loss_timeout,
                                         Picoseconds now) const {
  // The queue of a degraded link can hold a packet for many timeouts, behind duplicates of earlier
  // ones. If not even those arrive, no such queue explains the stall.
  constexpr std::int64_t kQueuedLossTimeoutCount = 8;
  constexpr std::int64_t kMinLossTimeoutCount = 3;
  Picoseconds arrival_time = liveness.last_progress_time;
  if (connection_index < silences_.size()) {
    arrival_time = std::max(arrival_time, silences_[connection_index].arrival_time);
  }
  if (liveness.get_stall_time(now) / kQueuedLossTimeoutCount < loss_timeout &&
      (now - arrival_time) / kMinLossTimeoutCount < loss_timeout) {
    return false;
  }
  return compute_progress_allowance(profile, liveness, connection_index, now).count() == 0;
}

// The interval shrinks again before the timeout, so that a peer that is back by then is heard.
Picoseconds SilenceProber::draw_probe_time(NicContext& nic, const ConnectionLiveness& liveness,
                                           std::uint32_t connection_index, Picoseconds now) const {
  const Profile& profile = *nic.profile;
  const Picoseconds timeout = profile.config.timeout;
  const Picoseconds remaining_time =
      std::max(get_deadline(profile, liveness, connection_index, now) - now, Picoseconds{0});
  const Picoseconds backoff =
      liveness.is_flapping() || now < silences_[connection_index].flap_end_time
          ? Picoseconds{0}
          : liveness.get_backoff(now);
  // A link that is up for little more than a round trip passes one probe in 100. A NIC that has
  // lately needed many probes for a reply keeps kMinProbeCount of them ahead of either timeout.
  Picoseconds max_interval = timeout / kMinProbeCount;
  if (now < probe_loss_end_time_) {
    constexpr std::int64_t kHeaderSlotsPerExtraProbe = 256;
    const Picoseconds probing_time = std::min(
        remaining_time, compute_progress_allowance(profile, liveness, connection_index, now));
    const auto silent_count = static_cast<std::int64_t>(timers_.get_count() + 1);
    max_interval = std::min(
        max_interval, std::max(probing_time / kMinProbeCount,
                               kHeaderSlotsPerExtraProbe * profile.header_time * silent_count));
  }
  // On a degraded link the probes of many senders can be the queue that delays their replies.
  // If data has passed since the latest reply, that may have taken only one slow route.
  const Silence& silence = silences_[connection_index];
  const Picoseconds queueing_delay = std::min(
      silence.estimate_queueing_delay(profile, liveness, now),
      liveness.last_progress_time > silence.reply_time ? liveness.get_stall_time(now) : kNever);
  // On long links a timeout has too few round trips, so the probes do not wait for each other's
  // replies.
  const Picoseconds reply_time =
      std::min(profile.round_trip,
               4 * (profile.packet_time + profile.header_time) + timeout / kMinProbeCount);
  const Picoseconds interval =
      std::max({std::min({backoff, max_interval, remaining_time / 2}),
                std::min(2 * queueing_delay, remaining_time / 4), reply_time,
                timers_.compute_min_interval(profile, remaining_time)});
  return now + std::min(draw_interval(nic, interval), remaining_time);
}

// If many peers are silent and none has returned lately, they likely share one fault. Their probes
// then cover the planes together, and the first reply widens them again.
std::uint32_t SilenceProber::count_probe_planes(const ConnectionLiveness& liveness,
                                                Picoseconds now) const {
  if (now - silence_end_time_ < 2 * liveness.get_backoff(now)) {
    return kMaxStripeSize;
  }
  const auto silent_count = static_cast<std::uint32_t>(timers_.get_count());
  return std::clamp(2 * kMaxStripeSize / std::max(silent_count, 1U), 2U, kMaxStripeSize);
}

void SilenceProber::begin_silence(NicContext& nic, SendConnection& connection,
                                  std::uint32_t connection_index, Picoseconds now,
                                  const DataPause& pause) {
  const ConnectionLiveness& liveness = connection.liveness;
  if (liveness.state == ConnectionLiveness::State::kActive) {
    Silence& silence = get_silence(connection_index);
    silence.has_begun = 1;
    silence.first_probe_time = kNever;
    silence.unanswered_count = silence.staggered_count = 0;
  }
  timers_.begin_silence(*nic.profile, connection, connection_index, now, [&] {
    return include_pause(nic, pause, draw_probe_time(nic, liveness, connection_index, now), now);
  });
}

ProbeDecision SilenceProber::handle_timeout(NicContext& nic, SendConnection& connection,
                                            std::uint32_t connection_index,
                                            Picoseconds loss_timeout, Picoseconds now,
                                            const DataPause& pause) {
  const Profile& profile = *nic.profile;
  const ConnectionLiveness& liveness = connection.liveness;
  Silence& silence = silences_[connection_index];
  if (!ProbeTimers::continue_silence(
          connection, now >= get_deadline(profile, liveness, connection_index, now))) {
    silence.staggered_count = 0;
    if (liveness.is_silent()) {
      return {ProbeDecision::Action::kTimeout};
    }
    // Late ACKs can end each silence before its first probe, and only a reply reports congestion.
    const bool needs_reply = connection.writes.has_unacknowledged_packets() &&
                             compute_progress_allowance(profile, liveness, connection_index, now) <
                                 compute_progress_timeout(profile) / 2;
    return needs_reply && admit_request(nic, connection_index, now)
               ? describe_probe(nic, connection, connection_index, false, now)
               : ProbeDecision{};
  }
  if (!admit_request(nic, connection_index, now)) {
    silence.first_probe_time = std::min(silence.first_probe_time, now);
    silence.staggered_count = 0;
    // The lease can end before the next token.
    timers_.set_timer(
        connection, connection_index,
        std::min(silence.request_time, draw_probe_time(nic, liveness, connection_index, now)));
    return {};
  }
  if (silence.staggered_count != 0) {
    timers_.set_timer(connection, connection_index,
                      now + (silence.interval_end_time - now) / silence.staggered_count--);
    ProbeDecision decision = describe_probe(nic, connection, connection_index, true, now);
    decision.action = ProbeDecision::Action::kStaggeredProbe;
    return decision;
  }
  if (timers_.try_data_probe(nic, connection, connection_index, loss_timeout, now)) {
    return {ProbeDecision::Action::kDataProbe};
  }
  begin_probe_interval(nic, connection, connection_index, now, pause);
  return describe_probe(nic, connection, connection_index, silence.staggered_count != 0, now);
}

ProbeDecision SilenceProber::describe_probe(NicContext& nic, SendConnection& connection,
                                            std::uint32_t connection_index, bool is_staggered,
                                            Picoseconds now) {
  const Profile& profile = *nic.profile;
  const ConnectionLiveness& liveness = connection.liveness;
  const bool has_priority = connection.admit_priority_request(profile, now);
  const bool is_urgent =
      !has_priority && admit_urgent_probe(profile, liveness, connection_index, now);
  std::uint8_t reply_flags = draw_reply_flags(nic, connection_index, now);
  if (is_urgent) {
    reply_flags &= HeaderFlags::kRequestsHeldReply;  // Copies would have its priority.
  }
  return {.action = ProbeDecision::Action::kProbe,
          .plane_count = is_staggered || is_urgent ? 1 : count_probe_planes(liveness, now),
          // A link that is signalled down may still transmit, and a copy of the reply returns on
          // another.
          .uses_down_planes = (reply_flags & HeaderFlags::kRequestsCopies) != 0,
          .flags = has_priority || is_urgent ? std::uint8_t{0} : HeaderFlags::kHasLowPriority,
          .reply_flags = reply_flags};
}

void SilenceProber::begin_probe_interval(NicContext& nic, const SendConnection& connection,
                                         std::uint32_t connection_index, Picoseconds now,
                                         const DataPause& pause) {
  const ConnectionLiveness& liveness = connection.liveness;
  const Profile& profile = *nic.profile;
  Silence& silence = silences_[connection_index];
  silence.first_probe_time = std::min(silence.first_probe_time, now);
  ++silence.unanswered_count;
  silence.triggered_count = 0;
  if (now - silence.first_probe_time > profile.probe_interval) {
    last_outage_time_ = now;
    record_outage(profile, liveness, connection_index, now);
  }
  silence.interval_end_time =
      include_pause(nic, pause, draw_probe_time(nic, liveness, connection_index, now), now);
  // Links that flap together pass all simultaneous probes or none. The same probes at different
  // times meet a shorter up interval. The first reply may then come from a slow plane, so a brief
  // outage does not begin that. Probes under half a round trip apart are dense enough, and a NIC
  // with few ports would multiply their count.
  const Picoseconds interval = silence.interval_end_time - now;
  const std::int64_t probe_count = count_probe_planes(liveness, now);
  const auto silent_count = static_cast<std::int64_t>(timers_.get_count() + 1);
  const bool may_miss_up_time =
      now < probe_loss_end_time_ || now - silence.first_probe_time > profile.config.timeout / 16;
  if (may_miss_up_time && !profile.has_scarce_control_buffer &&
      silence.unanswered_count > kMinProbeCount / 16 && interval >= profile.round_trip / 2 &&
      interval >=
          probe_count * silent_count * ProbeTimers::kHeaderSlotsPerProbe * profile.header_time) {
    // A path that has passed several probes, but no data, is worth more of them than a dead one.
    const std::int64_t dense_count =
        silence.fast_probe_renewal_count > 1
            ? std::min(kMaxStaggeredCount / silent_count, interval / profile.round_trip)
            : 0;
    silence.staggered_count = std::max(probe_count, dense_count) - 1;
  }
  timers_.set_timer(connection, connection_index, now + interval / (silence.staggered_count + 1));
}

}  // namespace spray::transport
