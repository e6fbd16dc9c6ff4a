#include "transport/recovery/sent_stripes.hpp"

namespace spray::transport {

std::uint32_t SentStripes::add_stripe(const SentStripe& stripe) {
  const std::uint32_t stripe_id = stripes_.allocate();
  const auto generation = static_cast<std::uint16_t>(stripes_[stripe_id].generation + 1);
  stripes_[stripe_id] = stripe;
  stripes_[stripe_id].generation = generation;
  send_order_.append() = {stripe_id, generation};
  next_deadline_ = std::min(next_deadline_, stripe.send_time + expiry_age_);
  return stripe_id;
}

void SentStripes::release_stripe(std::uint32_t stripe_id) {
  stripes_.release(stripe_id);
  update_deadline();
}

void SentStripes::set_timer(std::uint32_t stripe_id, Picoseconds due_time) {
  stripes_[stripe_id].due_time = due_time;
  timers_.push(due_time, stripe_id);
  next_deadline_ = std::min(next_deadline_, due_time);
}

std::optional<std::uint32_t> SentStripes::poll_expired_stripe(Picoseconds now) {
  update_deadline();
  if (next_deadline_ > now) {
    return std::nullopt;
  }
  return !timers_.is_empty() && timers_.get_top().key <= now ? timers_.pop().index
                                                             : send_order_[0].stripe_id;
}

void SentStripes::update_deadline() {
  next_deadline_ = kNever;
  for (; !send_order_.is_empty(); send_order_.pop_front()) {
    const SentStripe& stripe = stripes_[send_order_[0].stripe_id];
    if (stripe.generation == send_order_[0].generation && stripe.outstanding != 0 &&
        stripe.due_time == kNever) {
      next_deadline_ = stripe.send_time + expiry_age_;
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
