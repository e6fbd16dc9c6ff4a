#include "transport/recovery/sent_stripes.hpp"

#include <utility>

namespace spray::transport {

void SentStripes::add_free_record() {
  if (stripes_.size() == stripes_.capacity()) {
    stripes_.reserve(stripes_.size() + stripes_.size() / 4 + 1);
  }
  first_free_id_ = get_id_bound();
  stripes_.emplace_back().timer_state = {.next_free_id = kNoIndex};
}

void SentStripes::release_stripe(std::uint32_t stripe_id) {
  SentStripe& stripe = stripes_[stripe_id];
  remove_from_queue(stripe);
  stripe.has_own_timer = false;
  stripe.timer_state = {.next_free_id = std::exchange(first_free_id_, stripe_id)};
  update_deadline();
}

void SentStripes::set_timer(std::uint32_t stripe_id, Picoseconds due_time) {
  SentStripe& stripe = stripes_[stripe_id];
  remove_from_queue(stripe);
  stripe.has_own_timer = true;
  stripe.timer_state = {.due_time = due_time};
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
             : queues_[find_expiry_time(queues_[0]) <= now ? 0 : 1].ends.newer_id;
}

void SentStripes::remove_from_queue(SentStripe& stripe) {
  if (stripe.is_queued) {
    ExpiryQueue& queue = queues_[stripe.is_in_own_pod ? 1 : 0];
    const auto [older_id, newer_id] = stripe.timer_state.queue_links;
    get_links(queue, older_id).newer_id = newer_id;
    get_links(queue, newer_id).older_id = older_id;
    stripe.is_queued = false;
  }
}

Picoseconds SentStripes::find_expiry_time(ExpiryQueue& queue) {
  while (queue.ends.newer_id != kNoIndex) {
    SentStripe& stripe = stripes_[queue.ends.newer_id];
    if (stripe.outstanding != 0) [[likely]] {
      return stripe.send_time + queue.expiry_age;
    }
    remove_from_queue(stripe);
  }
  return kNever;
}

void SentStripes::update_deadline() {
  next_deadline_ = std::min(find_expiry_time(queues_[0]), find_expiry_time(queues_[1]));
  for (; !timers_.is_empty(); timers_.pop()) {
    const SentStripe& stripe = stripes_[timers_.get_top().index];
    if ((stripe.outstanding | stripe.suspected) != 0 &&
        stripe.get_due_time() == timers_.get_top().key) {
      next_deadline_ = std::min(next_deadline_, stripe.timer_state.due_time);
      break;
    }
  }
}

}  // namespace spray::transport
