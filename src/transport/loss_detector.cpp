#include "transport/loss_detector.hpp"

#include "transport/congestion_feedback.hpp"

namespace spray::transport {
namespace {

// A peak forgets its excess over the samples within about this many of them.
constexpr float kPeakDecay = 1.0F / 256;

constexpr std::uint8_t kMaxQueryCount = 2;

void update_peak(float& peak, float sample, float decay) {
  peak = std::max(sample, peak + decay * (sample - peak));
}

}  // namespace

LossDetector::LossDetector(const Profile& profile)
    : overdue_margin_(profile.ack_delay + profile.reorder_margin / 2),
      peak_round_trip_(convert_to_float(profile.round_trip + profile.drain_time / 2)),
      peak_skew_(convert_to_float(profile.initial_skew)) {}

std::uint8_t LossDetector::draw_deadline_jitter(NicContext& nic) {
  const Profile& profile = *nic.profile;
  if (profile.has_trimming || profile.topology == nullptr) {
    return 0;
  }
  constexpr std::int64_t kMaxJitter = 16;
  const std::int64_t max_jitter =
      std::min(profile.loss_deadline / 16 / profile.packet_time, kMaxJitter);
  return static_cast<std::uint8_t>(nic.draw_below(static_cast<std::uint32_t>(max_jitter) + 1));
}

std::uint32_t LossDetector::add_stripe(const SentStripe& stripe) {
  const std::uint32_t stripe_id = stripes_.allocate();
  const auto generation = static_cast<std::uint16_t>(stripes_[stripe_id].generation + 1);
  stripes_[stripe_id] = stripe;
  stripes_[stripe_id].generation = generation;
  send_order_.append() = {static_cast<std::uint16_t>(stripe_id), generation};
  next_deadline_ = std::min(next_deadline_, stripe.send_time + get_overdue_age());
  return stripe_id;
}

void LossDetector::release_stripe(std::uint32_t stripe_id) {
  stripes_.release(stripe_id);
  update_deadline();
}

void LossDetector::record_round_trip(const Profile& profile, SentStripe& stripe, float round_trip,
                                     float skew, bool is_draining) {
  if (stripe.first_round_trip == 0) {
    stripe.first_round_trip = round_trip;
  }
  float last_round_trip = round_trip + skew;
  // One slow link must not hide behind the skew that it causes. A slow plane raises it in steps.
  if (profile.retires_links) {
    constexpr float kMaxSkewGrowth = 1.05F;
    const float max_skew =
        std::max(convert_to_float(profile.drain_time / 2), kMaxSkewGrowth * peak_skew_);
    last_round_trip = std::min(last_round_trip, stripe.first_round_trip + max_skew);
  }
  // The queues drain at the end of a step, when few samples are left to show it.
  const float decay =
      is_draining ? std::max(kPeakDecay, 0.5F / static_cast<float>(stripes_.get_live_count()))
                  : kPeakDecay;
  update_peak(peak_round_trip_, last_round_trip, decay);
  // The constant keeps the peak from decaying into the slow subnormal range.
  update_peak(peak_skew_, std::max(last_round_trip - stripe.first_round_trip, 1.0F), decay);
}

void LossDetector::record_slow_route(const Profile& profile, Picoseconds round_trip) {
  // The reply to a long-delayed duplicate must not stretch the deadline past the timeout.
  peak_round_trip_ = std::max(peak_round_trip_,
                              convert_to_float(std::min(round_trip, profile.config.timeout / 8)));
}

void LossDetector::extend_deadline(const Profile& profile, Picoseconds now) {
  if (now >= next_extension_time_) {
    const Picoseconds deadline = get_loss_deadline(profile);
    next_extension_time_ = now + deadline;
    record_slow_route(profile, deadline);
  }
}

void LossDetector::await_remaining_members(const Profile& profile, std::uint32_t stripe_id,
                                           Picoseconds sibling_time) {
  SentStripe& stripe = stripes_[stripe_id];
  stripe.has_sibling = true;
  const Picoseconds expected_time =
      std::max(sibling_time + convert_to_duration(2 * peak_skew_),
               stripe.send_time + convert_to_duration(peak_round_trip_));
  const Picoseconds deadline = stripe.send_time + get_loss_deadline(profile);
  const Picoseconds due_time = expected_time + profile.reorder_margin;
  // A host that has just resumed reports a stripe as it works through its backlog, at any age.
  set_timer(stripe_id, profile.topology == nullptr ? due_time : std::min(due_time, deadline));
}

void LossDetector::defer_blame(const Profile& profile, std::uint32_t stripe_id) {
  SentStripe& stripe = stripes_[stripe_id];
  stripe.suspected = stripe.outstanding;
  stripe.is_blame_deferred = true;
  set_timer(stripe_id, stripe.send_time + get_loss_deadline(profile));
}

void LossDetector::await_query_reply(const Profile& profile, std::uint32_t stripe_id,
                                     Picoseconds now) {
  SentStripe& stripe = stripes_[stripe_id];
  stripe.has_sibling = false;
  stripe.query_count = stripe.query_count == 0 ? 1 : 2;
  set_timer(stripe_id, now + get_loss_deadline(profile));
}

Picoseconds LossDetector::get_loss_deadline(const Profile& profile) const {
  // Longer round trips than the queues allow come from a delay fault or a loaded host.
  return std::max(profile.loss_deadline,
                  convert_to_duration(1.25F * peak_round_trip_) + overdue_margin_);
}

std::optional<LossDetector::Expiry> LossDetector::poll_expiry(const Profile& profile,
                                                              Picoseconds now) {
  update_deadline();
  if (next_deadline_ > now) {
    return std::nullopt;
  }
  const bool has_own_timer = !timers_.is_empty() && timers_.get_top().key <= now;
  const std::uint32_t stripe_id = has_own_timer ? timers_.pop().index : send_order_[0].stripe_id;
  SentStripe& stripe = stripes_[stripe_id];
  if (stripe.outstanding == 0) {
    return Expiry{stripe_id, Action::kConfirmLoss};
  }
  const Picoseconds jitter = stripe.deadline_jitter * profile.packet_time;
  const Picoseconds deadline = stripe.send_time + get_loss_deadline(profile) + jitter;
  if (const Picoseconds delayed_deadline = deadline + delayed_planes_.get_extra_delay();
      now < delayed_deadline && delayed_planes_.contains(stripe.planes, stripe.outstanding)) {
    set_timer(stripe_id, delayed_deadline);
    return Expiry{stripe_id, Action::kWait};
  }
  // A stripe that was never queried is asked about first, even past its deadline: the endpoint
  // itself may have been paused.
  if (has_own_timer && (stripe.has_sibling || now >= deadline)) {
    return Expiry{stripe_id, Action::kDeclareLoss};
  }
  // On a host network a query has no priority, and the profile's round trip is only nominal.
  const Picoseconds reply_time =
      now +
      (profile.topology == nullptr ? get_overdue_age() : profile.round_trip + overdue_margin_);
  const bool is_first_query = stripe.query_count == 0;
  Picoseconds due_time = is_first_query ? reply_time + jitter : std::min(reply_time, deadline);
  if (profile.topology == nullptr &&
      (!is_first_query || reply_time + profile.round_trip > deadline)) {
    due_time = std::max(due_time, deadline);
  }
  set_timer(stripe_id, due_time);
  if (stripe.query_count == kMaxQueryCount) {
    return Expiry{stripe_id, Action::kReassess};
  }
  ++stripe.query_count;
  return Expiry{stripe_id, Action::kQuery};
}

void LossDetector::set_timer(std::uint32_t stripe_id, Picoseconds due_time) {
  stripes_[stripe_id].due_time = due_time;
  timers_.push(due_time, stripe_id);
  next_deadline_ = std::min(next_deadline_, due_time);
}

void LossDetector::update_deadline() {
  next_deadline_ = kNever;
  for (; !send_order_.is_empty(); send_order_.pop_front()) {
    const SentStripe& stripe = stripes_[send_order_[0].stripe_id];
    if (stripe.generation == send_order_[0].generation && stripe.outstanding != 0 &&
        stripe.due_time == kNever) {
      next_deadline_ = stripe.send_time + get_overdue_age();
      break;
    }
  }
  for (; !timers_.is_empty(); timers_.pop()) {
    const SentStripe& stripe = stripes_[timers_.get_top().index];
    if ((stripe.outstanding | stripe.suspected) != 0 && stripe.due_time == timers_.get_top().key) {
      next_deadline_ = std::min(next_deadline_, stripe.due_time);
      break;
    }
  }
}

}  // namespace spray::transport
