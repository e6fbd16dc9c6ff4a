#include "analysis/metrics/trigger_bounds.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <queue>
#include <utility>

#include "sim/workload/trigger_table.hpp"

namespace spray::metrics {
namespace {

// Takes the activations in the order of their lower bounds. The n-th smallest lower bound is a
// lower bound of the n-th activation, whatever order the real ones have.
class TriggerPropagator {
 public:
  TriggerPropagator(const StepBounds& bounds, std::uint32_t traffic_block)
      : bounds_(&bounds),
        rows_(bounds.get_plan().get_config(traffic_block).listed_writes),
        triggers_(bounds.get_plan().get_config(traffic_block).trigger_count),
        trigger_times_(rows_.size(), kNever) {
    const workload::TrafficPlan& plan = bounds.get_plan();
    std::vector<workload::PlannedWrite> writes;
    for (const NicId nic : plan.get_members(traffic_block)) {
      plan.list_writes(bounds.get_step(), plan.get_segment(nic, traffic_block),
                       workload::EdgeDirection::kOutgoing, writes);
      writes_.insert(writes_.end(), writes.begin(), writes.end());
    }
    for (std::uint32_t index = 0; index < writes_.size(); ++index) {
      const ListedWrite& row = *writes_[index].row;
      if (row.send_done_trigger != kNoTrigger) {
        triggers_[row.send_done_trigger].activators.emplace_back(row.source, index);
      }
      if (row.receive_done_trigger != kNoTrigger) {
        triggers_[row.receive_done_trigger].activators.emplace_back(row.destination, index);
      }
      if (workload::has_start_trigger(writes_[index])) {
        triggers_[row.start_trigger].waiters.emplace_back(row.required_activations, index);
      } else {
        release_write(index, Picoseconds{0});
      }
    }
    for (Trigger& trigger : triggers_) {
      std::ranges::sort(trigger.activators);
      std::ranges::sort(trigger.waiters);
    }
  }

  std::vector<Picoseconds> compute_times() && {
    while (!activations_.empty()) {
      const auto [time, trigger] = activations_.top();
      activations_.pop();
      handle_activation(triggers_[trigger], time);
    }
    return std::move(trigger_times_);
  }

 private:
  // A key and an index into writes_.
  using Entry = std::pair<std::uint32_t, std::uint32_t>;
  using Activation = std::pair<Picoseconds, std::uint32_t>;

  struct Trigger {
    std::vector<Entry> activators;  // By the NIC that activates.
    std::vector<Entry> waiters;     // By the required activations.
    std::vector<Picoseconds> activation_times;
  };

  Picoseconds& get_trigger_time(const workload::PlannedWrite& write) {
    return trigger_times_[write.row - rows_.data()];
  }

  Picoseconds get_post_time(const workload::PlannedWrite& write) {
    return std::max(get_trigger_time(write), bounds_->get_release_time(write));
  }

  void release_write(std::uint32_t index, Picoseconds time) {
    const workload::PlannedWrite& write = writes_[index];
    get_trigger_time(write) = time;
    ResourceTimeline connection =
        bounds_->make_timeline({ResourceKind::kConnection, write.source, write.destination});
    const EndTimes times = bounds_->bound_write(write, get_post_time(write), connection);
    for (const Activation& activation :
         {Activation(times.completion, write.row->send_done_trigger),
          Activation(times.delivery, write.row->receive_done_trigger)}) {
      if (activation.first != kNever && activation.second != kNoTrigger) {
        activations_.push(activation);
      }
    }
  }

  void handle_activation(Trigger& trigger, Picoseconds time) {
    std::vector<Picoseconds>& times = trigger.activation_times;
    const auto count = static_cast<std::uint32_t>(times.size() + 1);
    const bool is_last_of_several = count > 1 && count == trigger.activators.size();
    times.push_back(is_last_of_several ? std::max(time, compute_last_delivery(trigger)) : time);
    const Picoseconds round_trip = bounds_->get_scenario().fabric.get_unloaded_round_trip();
    for (const Entry& waiter :
         std::ranges::equal_range(trigger.waiters, count, {}, &Entry::first)) {
      // All activations but the waiter's own reach it a round trip late.
      const std::size_t own_count =
          std::ranges::equal_range(trigger.activators, writes_[waiter.second].source, {},
                                   &Entry::first)
              .size();
      release_write(
          waiter.second,
          own_count >= count
              ? times.back()
              : std::max(times.back(), add_saturating(times[count - own_count - 1], round_trip)));
    }
  }

  // When the ports that the activators of `trigger` share can have delivered them all.
  Picoseconds compute_last_delivery(const Trigger& trigger) {
    std::vector<std::uint32_t> indexes;
    indexes.reserve(trigger.activators.size());
    for (const Entry& activator : trigger.activators) {
      indexes.push_back(activator.second);
    }
    std::ranges::sort(indexes);
    indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
    std::map<std::pair<ResourceKind, NicId>, std::vector<Demand>> demands_by_ports;
    for (const std::uint32_t index : indexes) {
      const workload::PlannedWrite& write = writes_[index];
      const Demand demand = bounds_->make_demand(write, get_post_time(write));
      demands_by_ports[{ResourceKind::kNicOutbound, write.source}].push_back(demand);
      demands_by_ports[{ResourceKind::kNicInbound, write.destination}].push_back(demand);
    }
    EndTimes times;
    for (auto& [ports, demands] : demands_by_ports) {
      times.merge(bounds_->make_timeline({ports.first, ports.second}).compute_bound(demands));
    }
    return times.delivery;
  }

  const StepBounds* bounds_;
  std::span<const ListedWrite> rows_;
  std::vector<Trigger> triggers_;
  std::vector<Picoseconds> trigger_times_;  // By row.
  std::vector<workload::PlannedWrite> writes_;
  std::priority_queue<Activation, std::vector<Activation>, std::greater<>> activations_;
};

}  // namespace

std::vector<Picoseconds> compute_trigger_times(const StepBounds& bounds,
                                               std::uint32_t traffic_block) {
  return TriggerPropagator(bounds, traffic_block).compute_times();
}

}  // namespace spray::metrics
