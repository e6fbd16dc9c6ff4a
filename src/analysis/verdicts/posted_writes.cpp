#include "analysis/verdicts/posted_writes.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "sim/workload/trigger_table.hpp"

namespace spray::metrics {

OnTimePosts::OnTimePosts(const Scenario& scenario) : scenario_(&scenario) {
  for (const Fault& fault : scenario.faults) {
    if (fault.target == FaultTarget::kHost) {
      faulty_hosts_.push_back(fault.host);
    }
  }
  std::ranges::sort(faulty_hosts_);
}

bool OnTimePosts::contains(const workload::PlannedWrite& write) const {
  const TrafficBlock& block = scenario_->traffic[write.traffic_block];
  return scenario_->hardware.post_interval.is_zero() && write.round == 0 &&
         !workload::has_start_trigger(write) && block.window == 0 && block.predecessors.empty() &&
         (faulty_hosts_.empty() ||
          !std::ranges::binary_search(faulty_hosts_,
                                      write.source / scenario_->fabric.nics_per_host));
}

void PostedWrites::add_post(std::uint32_t incoming_index, Picoseconds time) {
  later_posts_.push_back({time, incoming_index});
  std::ranges::push_heap(later_posts_, std::greater{});
}

void PostedWrites::load_plan(const Receiver& receiver, const OnTimePosts& on_time_posts,
                             Picoseconds step_start) {
  if (std::exchange(has_plan_, true)) {
    return;
  }
  for (std::uint32_t index = 0; index < receiver.plan->get_incoming_count(receiver.nic); ++index) {
    const workload::PlannedWrite write =
        receiver.plan->get_incoming_write(receiver.step, receiver.nic, index);
    if (writes_.contains(index)) {
      size_ += write.size;
    } else if (on_time_posts.contains(write)) {
      add_post(index, step_start + write.start);
    }
  }
}

void PostedWrites::advance_time(const Receiver& receiver, Picoseconds time) {
  while (!later_posts_.empty() && later_posts_.front().time <= time) {
    const auto index = static_cast<std::uint32_t>(later_posts_.front().incoming_index);
    std::ranges::pop_heap(later_posts_, std::greater{});
    later_posts_.pop_back();
    // A post that is on time can have a notice too.
    if (!writes_.contains(index)) {
      writes_.insert(index);
      size_ += has_plan_
                   ? receiver.plan->get_incoming_write(receiver.step, receiver.nic, index).size
                   : 0;
    }
  }
  if (later_posts_.empty()) {
    later_posts_.shrink_to_fit();
  }
}

}  // namespace spray::metrics
