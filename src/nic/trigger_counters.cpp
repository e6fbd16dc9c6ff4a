#include "nic/trigger_counters.hpp"

#include <algorithm>
#include <utility>

namespace spray::nic {

TriggerCounters::TriggerCounters(const Environment& environment, std::span<const NicId> nics) {
  if (environment.triggers.is_empty()) {
    return;
  }
  for (std::uint32_t nic_index = 0; nic_index < nics.size(); ++nic_index) {
    const NicId nic = nics[nic_index];
    for (std::uint32_t index = 0; index < environment.plan.get_outgoing_count(nic); ++index) {
      const workload::PlannedWrite write = environment.plan.get_outgoing_write(0, nic, index);
      if (workload::has_start_trigger(write)) {
        waiters_.push_back({.trigger_id = environment.triggers.get_trigger_id(
                                write.traffic_block, write.row->start_trigger),
                            .required_activations = write.row->required_activations,
                            .nic_index = nic_index,
                            .outgoing_index = index});
      }
    }
  }
  std::ranges::sort(waiters_, {}, [](const Waiter& waiter) {
    return std::pair(waiter.trigger_id, waiter.required_activations);
  });
  counts_.resize(waiters_.size());
}

void TriggerCounters::reset_counts() { std::ranges::fill(counts_, 0); }

std::span<const TriggerCounters::Waiter> TriggerCounters::count_activation(
    std::uint32_t trigger_id) {
  const auto waiters = std::ranges::equal_range(waiters_, trigger_id, {}, &Waiter::trigger_id);
  if (waiters.empty()) {
    return {};
  }
  const std::uint32_t count = ++counts_[waiters.begin() - waiters_.begin()];
  const auto released = std::ranges::equal_range(waiters, count, {}, &Waiter::required_activations);
  return {released.begin(), released.end()};
}

}  // namespace spray::nic
