#include "transport/congestion/grant_pacer.hpp"

#include <cmath>

namespace spray::transport {
namespace {

// A slow connection sends a short stripe this often, in round trips, so that its grant is recent.
constexpr float kMaxStripeInterval = 2;

// The wait for a port or a turn that a fast connection can make up, in round trips.
constexpr float kMinCredit = 0.15F;

// The bound keeps a connection from being silent for so long that it would time out. The progress
// timeout allows for many loss deadlines, so a short timeout need not force a minimum rate.
Picoseconds convert_to_wait(const Profile& profile, float picoseconds) {
  const Picoseconds max_wait = std::max(profile.config.timeout / 16, profile.loss_deadline);
  return convert_to_duration(std::min(picoseconds, convert_to_float(max_wait)));
}

// A grant is uncertain after a round trip. Later credit grows by half as much again, so that the
// turns of a NIC with hundreds of peers, which are near their grants, stay whole and in order.
float convert_wait_to_credit(float wait, float round_trip) {
  return wait + std::max(wait - round_trip, 0.0F) / 2;
}

// The inverse. Unused credit is kept as a wait, and must not earn that bonus with every stripe.
float convert_credit_to_wait(float credit, float round_trip) {
  return credit - std::max(credit - round_trip, 0.0F) / 3;
}

}  // namespace

SendLimit GrantPacer::get_limit(const Profile& profile, std::uint32_t in_flight_count,
                                Picoseconds now) const {
  if (static_cast<float>(in_flight_count) >= profile.max_window) {
    return {};
  }
  if (is_scheduled_ != 0) [[unlikely]] {
    return {profile.stripe_size, next_send_time_};
  }
  // A connection that has waited for its turn has earned a longer stripe.
  const Picoseconds wait = select_max_time(now - next_send_time_, Picoseconds{0});
  const float packet_count = kMaxStripeInterval * convert_to_float(profile.round_trip + wait) *
                             profile.packet_rate / get_divisor();
  return {static_cast<std::uint32_t>(
              clamp_float(packet_count, 1, static_cast<float>(profile.stripe_size))),
          next_send_time_};
}

GrantUsage GrantPacer::record_transmission(const Profile& profile, const Transmission& transmission,
                                           Picoseconds now) {
  const bool was_scheduled = is_scheduled_ != 0;
  is_scheduled_ = has_credit_ = is_grant_final_ = 0;
  if (divisor_bits_ == 0) {
    next_send_time_ = now - profile.round_trip;
    return {};
  }
  const float round_trip = convert_to_float(profile.round_trip);
  const float byte_time = get_divisor() / profile.byte_rate;
  const float packet_time = byte_time * static_cast<float>(profile.config.mtu + kHeaderSize);
  // The credit of a connection that waits for its NIC's other peers never leaves as one burst.
  const float wait_credit = round_trip * (transmission.is_chained ? 1 : kMinCredit);
  const float max_credit = std::max(
      transmission.is_chained || transmission.is_receiver_bound
          ? std::min(wait_credit, convert_to_float(profile.drain_time))
          : wait_credit,
      static_cast<float>(transmission.turn_stripe_count * profile.stripe_size) * packet_time -
          kMaxStripeInterval * round_trip);
  const float wait = convert_to_float(now - next_send_time_);
  const float credit =
      was_scheduled ? max_credit : std::min(convert_wait_to_credit(wait, round_trip), max_credit);
  has_credit_ = 2 * credit >= max_credit;
  float debt = transmission.wire_size * byte_time - credit;
  // A short remainder does not wait as long as a whole stripe.
  const float remaining_time =
      transmission.backlog * byte_time + (static_cast<float>(transmission.unacknowledged_count) -
                                          static_cast<float>(transmission.in_flight_count)) *
                                             packet_time;
  if (remaining_time > 0) {
    debt = std::min(debt, remaining_time);
  }
  next_send_time_ = now + convert_to_wait(profile, -convert_credit_to_wait(-debt, round_trip));

  // More packets in flight than a loaded round trip holds are partly lost.
  const bool is_finishing = remaining_time <= std::max(round_trip, packet_time) &&
                            (static_cast<float>(transmission.in_flight_count) -
                             static_cast<float>(transmission.turn_stripe_count * kMaxStripeSize)) *
                                    packet_time <
                                3 * round_trip;
  // The receiver gives a released share to the others, and would offer this sender one too.
  // A near one answers a burst before it has heard from its far senders.
  is_grant_final_ =
      ((is_finishing && transmission.is_receiver_bound) || transmission.is_fan_in_start) &&
              has_shallow_buffers(profile)
          ? 1
          : 0;
  return {.is_limited = has_credit_ == 0, .is_finishing = is_finishing};
}

// With deeper buffers the first grant comes in time. The senders' credits fill half of the buffer.
void GrantPacer::apply_fan_in(const Profile& profile, std::uint32_t fan_in, Picoseconds now) {
  constexpr float kMargin = 1.015F;  // For the ACKs.
  if (has_shallow_buffers(profile)) {
    set_grant_divisor(
        CompactNumber::encode(fan_in == 1 ? 1 : kMargin * static_cast<float>(fan_in)));
    next_send_time_ = now - profile.drain_time / 2;
  }
}

bool GrantPacer::handle_feedback(NicContext& nic, const CongestionFeedback& feedback,
                                 Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (feedback.trim_share >= kOverloadTrimShare) [[unlikely]] {
    overload_tick_ = (convert_to_tick(now) + 1) & ((std::uint64_t{1} << 46) - 1);
  }
  if (feedback.sender_count == 0) {
    // Timers find silent drops. Senders that overflowed a queue together would repeat together.
    if (feedback.in_flight_count == 0 && divisor_bits_ != 0) {
      draw_send_time(nic, feedback.dropped_count, feedback.packet_size, now);
      return true;
    }
    return false;
  }
  const float earlier_divisor = get_divisor();

  if (is_grant_final_ == 0 || feedback.grant_divisor.bits > divisor_bits_) {
    set_grant_divisor(feedback.grant_divisor);
  }
  if (is_scheduled_ != 0) [[unlikely]] {
    // A retransmission does not wait for the turn.
    next_send_time_ = feedback.dropped_count != 0 ? now : next_send_time_;
    return feedback.dropped_count != 0;
  }
  const float ratio = get_divisor() / earlier_divisor;
  const bool exceeds_grant = static_cast<float>(feedback.in_flight_count) >
                             static_cast<float>(profile.stripe_size) + 3 * get_size(profile);
  // All senders of an incast slow down at once, and at a fixed period the same one would meet the
  // full queue every time. Both take a random phase.
  const bool has_overrun = ratio > 2 && exceeds_grant;
  const bool has_lost_stripe =
      feedback.in_flight_count == feedback.dropped_count && feedback.dropped_count != 0;
  if (has_overrun || has_lost_stripe) [[unlikely]] {
    draw_send_time(nic, has_lost_stripe ? feedback.dropped_count : kMaxStripeSize,
                   feedback.packet_size, now);
    return has_lost_stripe;
  }
  // The grants alone would keep the queue full that this connection's burst has filled.
  if (exceeds_grant && feedback.dropped_count != 0 && feedback.trim_share >= kOverloadTrimShare) {
    next_send_time_ =
        std::max(next_send_time_, now + std::min(profile.drain_time, profile.round_trip) / 2);
  }
  if (next_send_time_ <= now) {
    return false;
  }
  float wait = convert_to_float(next_send_time_ - now) * ratio;
  // Marks delay the next stripe as an ACK clock would, which spreads out senders that arrive
  // together. It costs throughput, so it applies only where a drop is costly or a burst can be
  // long.
  if (feedback.marked_count != 0 && (!profile.has_trimming || get_size(profile) < 1)) {
    constexpr float kDelayGain = 0.4F;
    wait += kDelayGain * convert_to_float(std::min(profile.drain_time, now - feedback.send_time)) *
            static_cast<float>(feedback.marked_count) /
            static_cast<float>(std::max(feedback.in_flight_count, feedback.marked_count));
  }
  next_send_time_ = now + convert_to_wait(profile, wait);
  return 8 * ratio < 7;
}

void GrantPacer::schedule_turn(const Profile& profile, const Remainder& remainder,
                               Picoseconds now) {
  if (has_credit_ == 0 || is_scheduled_ != 0) {
    return;
  }
  const float byte_time = get_divisor() / profile.byte_rate;
  const auto packet_size = static_cast<float>(profile.config.mtu + kHeaderSize);
  const float turn_time = static_cast<float>(remainder.turn_size) * packet_size * byte_time;
  const float backlog_time = remainder.backlog * byte_time;
  // The estimate counts each sender's last packet as a full one.
  const float time_left = convert_to_float(remainder.time_left) + backlog_time -
                          std::ceil(remainder.backlog / packet_size) * packet_size * byte_time;
  // The senders' last turns keep their order, and fill the receiver's last `backlog_time`. The
  // earlier a sender is in that order, the more time is left now.
  const float later_share = std::clamp((time_left - backlog_time) / turn_time, 0.0F, 1.0F);
  const float delay = backlog_time > turn_time ? time_left * turn_time / backlog_time
                                               : time_left - later_share * backlog_time;
  // The receiver's queue covers the errors of that schedule.
  const float wait =
      std::min(delay, turn_time) -
      convert_to_float(remainder.min_rtt + std::min(profile.drain_time, profile.round_trip));
  // A receiver with more time left has longer writes too. A busy NIC keeps the order of its turns.
  // So does one that ends shortly before the receiver: the schedule's gaps would outweigh the
  // burst.
  const float busy_time = remainder.other_backlog / profile.byte_rate;
  if (time_left < backlog_time + 2 * turn_time && wait > busy_time &&
      time_left > busy_time + convert_to_float(2 * profile.loss_deadline)) {
    is_scheduled_ = 1;
    next_send_time_ = now + convert_to_wait(profile, wait);
  }
}

// The next stripe, of at most `max_count` packets of `packet_size` wire bytes, waits for a random
// part of its interval.
void GrantPacer::draw_send_time(NicContext& nic, std::uint32_t max_count, float packet_size,
                                Picoseconds now) {
  const Profile& profile = *nic.profile;
  next_send_time_ = now;
  const auto packet_count =
      static_cast<float>(std::min(get_limit(profile, 0, now).packet_count, max_count));
  next_send_time_ += convert_to_wait(profile, nic.draw_fraction() * packet_count * packet_size *
                                                  get_divisor() / profile.byte_rate);
}

}  // namespace spray::transport
