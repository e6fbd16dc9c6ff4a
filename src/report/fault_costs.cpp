#include "report/fault_costs.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "analysis/metrics/fault_cost.hpp"
#include "analysis/metrics/path_latency.hpp"

namespace spray::report {
namespace {

using metrics::add_saturating;

// The fault that destroyed an earlier copy of the packet that completed `write`.
std::optional<std::uint32_t> find_repaired_fault(const metrics::SlowWrite& write) {
  return write.losses.last_repair_time >= write.record.placement_time
             ? std::optional(write.losses.last_repair_fault)
             : std::nullopt;
}

// How long the step waited for the repair that completed its last write. That is at most the time
// after its ideal end, and after any write that needed no repair for the same fault.
void add_repair_cost(const metrics::ResultChunk& chunk, FaultCosts& costs) {
  const std::vector<metrics::SlowWrite>& writes = chunk.totals.last_writes;
  const auto fault_index = writes.empty() ? std::nullopt : find_repaired_fault(writes.front());
  if (!fault_index) {
    return;
  }
  const Picoseconds end_time = writes.front().record.completion_time;
  Picoseconds cost = std::min(writes.front().losses.last_repair_duration,
                              end_time - add_saturating(chunk.ideal.duration, chunk.start_time));
  for (const metrics::SlowWrite& write : writes) {
    if (find_repaired_fault(write) != fault_index) {
      cost = std::min(cost, end_time - write.record.completion_time);
    }
  }
  if (cost.count() > 0) {
    costs[*fault_index].repair_cost = cost;
    costs[*fault_index].delayed_step_count = 1;
  }
}

// Raises each fault's repair cost to its time on `path` beyond its ideal cost. Those times share
// the step's time after its ideal end, if their sum exceeds it. A degrade is omitted: its time
// assumes a full queue, and is only an upper bound.
void add_path_costs(const Scenario& scenario, const metrics::ResultChunk& chunk,
                    const metrics::CriticalPath& path, Picoseconds step_time, FaultCosts& costs) {
  std::map<std::uint32_t, Picoseconds> wait_times;
  Picoseconds total_time{0};
  for (const auto& [duration, index] : path.faults) {
    const auto fault_index = static_cast<std::uint32_t>(index);
    if (const Picoseconds ideal_cost = costs.get_value(fault_index).ideal_cost;
        duration > ideal_cost && scenario.faults.at(fault_index).kind != FaultKind::kDegrade) {
      wait_times[fault_index] = duration - ideal_cost;
      total_time += duration - ideal_cost;
    }
  }
  const Picoseconds excess_time = std::clamp(step_time - chunk.ideal.duration, {}, total_time);
  for (const auto& [fault_index, wait_time] : wait_times) {
    if (const Picoseconds cost = metrics::scale_time(wait_time, excess_time, total_time);
        cost > costs.get_value(fault_index).repair_cost) {
      costs[fault_index].repair_cost = cost;
      costs[fault_index].delayed_step_count = 1;
    }
  }
}

}  // namespace

void FaultCost::merge(const FaultCost& other) {
  failed_step_count += other.failed_step_count;
  delayed_step_count += other.delayed_step_count;
  ideal_cost = add_saturating(ideal_cost, other.ideal_cost);
  repair_cost = add_saturating(repair_cost, other.repair_cost);
}

FaultCosts compute_fault_costs(const Scenario& scenario, const metrics::ResultChunk& chunk,
                               const metrics::CriticalPath& path, Picoseconds step_time) {
  const std::map<std::uint32_t, Picoseconds> ideal_costs = metrics::compute_ideal_costs(chunk);
  FaultCosts costs;
  if (step_time != kNever) {
    for (const auto& [fault_index, cost] : ideal_costs) {
      costs[fault_index] = {.delayed_step_count = 1, .ideal_cost = cost};
    }
    add_repair_cost(chunk, costs);
    add_path_costs(scenario, chunk, path, step_time, costs);
    return costs;
  }
  for (const auto& [fault_index, cost] : ideal_costs) {
    if (cost >= scenario.transport.timeout ||
        scenario.faults.at(fault_index).kind == FaultKind::kCrash) {
      costs[fault_index].failed_step_count = 1;
    }
  }
  for (const auto& [fault_index, fault] : chunk.totals.faults) {
    if (fault.failed_writes != 0) {
      costs[fault_index].failed_step_count = 1;
    }
  }
  return costs;
}

std::vector<std::uint32_t> rank_faults(const FaultCosts& costs, const metrics::Totals& totals,
                                       std::size_t fault_count, std::size_t limit) {
  const auto get_key = [&](std::uint32_t index) {
    const FaultCost& cost = costs.get_value(index);
    return std::tuple(cost.failed_step_count, add_saturating(cost.ideal_cost, cost.repair_cost),
                      totals.faults.get_value(index).lost_packets);
  };
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = 0; index < fault_count; ++index) {
    metrics::insert_top_element(
        indices, index, limit,
        [&](std::uint32_t left, std::uint32_t right) { return get_key(left) > get_key(right); });
  }
  return indices;
}

}  // namespace spray::report
