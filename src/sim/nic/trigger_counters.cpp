#include "sim/nic/trigger_counters.hpp"

#include <algorithm>

namespace spray::nic {

TriggerCounters::TriggerCounters(const Environment& environment, std::span<const NicId> nics)
    : round_trip_(environment.scenario->fabric.get_unloaded_round_trip()) {
  if (environment.triggers.is_empty()) {
    return;
  }
  for (const NicId nic : nics) {
    for (std::uint32_t index = 0; index < environment.plan.get_outgoing_count(nic); ++index) {
      const workload::PlannedWrite write = environment.plan.get_outgoing_write(0, nic, index);
      if (workload::has_start_trigger(write)) {
        waiters_.push_back({.trigger_id = environment.triggers.get_trigger_id(
                                write.traffic_block, write.row->start_trigger),
                            .nic = nic,
                            .required_activations = write.row->required_activations,
                            .outgoing_index = index});
      }
    }
  }
  std::sort(waiters_.begin(), waiters_.end());
  for (std::uint32_t index = 0; index < waiters_.size(); ++index) {
    const Waiter& waiter = waiters_[index];
    if (listeners_.empty() || listeners_.back().trigger_id != waiter.trigger_id ||
        listeners_.back().nic != waiter.nic) {
      listeners_.push_back({waiter.trigger_id, waiter.nic, index, index});
    }
    ++listeners_.back().end;
  }
  counts_.resize(listeners_.size());
}

void TriggerCounters::reset_counts() {
  std::ranges::fill(counts_, 0);
  recent_activations_.clear();
}

std::vector<TriggerCounters::Release> TriggerCounters::count_own_activation(
    const Activation& activation) {
  const std::span<const Listener> listeners = find_listeners(activation.trigger_id);
  const auto listener = std::ranges::find(listeners, activation.source, &Listener::nic);
  std::vector<Release> releases;
  if (listener == listeners.end()) {
    return releases;
  }
  // Each activation in transit is observed after this one, so its ordinal rises by 1.
  std::uint32_t count = increment_count(*listener);
  for (auto other = recent_activations_.rbegin();
       other != recent_activations_.rend() && other->time + round_trip_ > activation.time;
       ++other) {
    if (other->trigger_id == activation.trigger_id && other->source != activation.source) {
      append_releases(*listener, count--, other->time + round_trip_, releases);
    }
  }
  append_releases(*listener, count, activation.time, releases);
  return releases;
}

std::vector<TriggerCounters::Release> TriggerCounters::count_remote_activation(
    const Activation& activation) {
  // Pruning only at twice the required age amortizes the cost of the erasure.
  if (!recent_activations_.empty() &&
      recent_activations_.front().time + 2 * round_trip_ < activation.time) {
    std::erase_if(recent_activations_, [&](const Activation& other) {
      return other.time + round_trip_ <= activation.time;
    });
  }
  recent_activations_.push_back(activation);
  std::vector<Release> releases;
  for (const Listener& listener : find_listeners(activation.trigger_id)) {
    if (listener.nic != activation.source) {
      append_releases(listener, increment_count(listener), activation.time + round_trip_, releases);
    }
  }
  return releases;
}

std::span<const TriggerCounters::Listener> TriggerCounters::find_listeners(
    std::uint32_t trigger_id) const {
  const auto range = std::ranges::equal_range(listeners_, trigger_id, {}, &Listener::trigger_id);
  return {range.begin(), range.end()};
}

std::uint32_t TriggerCounters::increment_count(const Listener& listener) {
  return ++counts_[&listener - listeners_.data()];
}

void TriggerCounters::append_releases(const Listener& listener, std::uint32_t count,
                                      Picoseconds time, std::vector<Release>& releases) const {
  const auto waiters = std::span(waiters_).subspan(listener.begin, listener.end - listener.begin);
  for (const Waiter& waiter :
       std::ranges::equal_range(waiters, count, {}, &Waiter::required_activations)) {
    releases.push_back({time, waiter.nic, waiter.outgoing_index});
  }
}

}  // namespace spray::nic
