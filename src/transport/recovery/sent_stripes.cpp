#include "transport/recovery/sent_stripes.hpp"

namespace spray::transport {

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
  return !timers_.is_empty() && timers_.get_top().key <= now
             ? timers_.pop().index
             : queues_[find_expiry_time(queues_[0]) <= now ? 0 : 1].send_order[0].stripe_id;
}

Picoseconds SentStripes::find_expiry_time(ExpiryQueue& queue) {
  for (auto& send_order = queue.send_order; !send_order.is_empty(); send_order.pop_front()) {
    const SentStripe& stripe = stripes_[send_order[0].stripe_id];
    if (stripe.generation == send_order[0].generation && stripe.outstanding != 0 &&
        stripe.due_time == kNever) {
      return stripe.send_time + queue.expiry_age;
    }
  }
  return kNever;
}

void SentStripes::update_deadline() {
  next_deadline_ = std::min(find_expiry_time(queues_[0]), find_expiry_time(queues_[1]));
  for (; !timers_.is_empty(); timers_.pop()) {
    const SentStripe& stripe = stripes_[timers_.get_top().index];
    if ((stripe.outstanding | stripe.suspected) != 0 && stripe.due_time == timers_.get_top().key) {
      next_deadline_ = std::min(next_deadline_, stripe.due_time);
      break;
    }
  }
}

}  // namespace spray::transport
