#include "report/run_results.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"

namespace spray::report {

std::optional<double> StepResult::get_slowdown() const {
  if (failed_write_count != 0 || slowest_time == metrics::kUnset || ideal.duration == kNever ||
      ideal.duration.count() == 0) {
    return std::nullopt;
  }
  return static_cast<double>(slowest_time.count()) / static_cast<double>(ideal.duration.count());
}

void RunResults::add_step(metrics::ResultChunk chunk, metrics::CriticalPath critical_path,
                          const Scenario& scenario) {
  const std::size_t block_count = scenario.traffic.size();
  StepResult step{.start_time = chunk.start_time,
                  .ideal = chunk.ideal,
                  .fault_free_ideal = chunk.fault_free_ideal.duration,
                  .block_slowest_times = std::vector(block_count, metrics::kUnset),
                  .block_ideals = std::vector<metrics::BlockIdeal>(block_count),
                  .critical_path = std::move(critical_path),
                  .graphs = std::move(chunk.graphs)};
  for (const auto& [block, ideal] : chunk.block_ideals) {
    step.block_ideals.at(block) = ideal;
  }
  transfer_durations.resize(block_count);
  sender_payload_sizes.resize(block_count);
  for (const auto& [block, time] : chunk.transfer_times) {
    transfer_durations.at(block) += time.compute_duration();
    if (time.full_group_sender_count != 0) {
      sender_payload_sizes.at(block) += static_cast<double>(time.full_group_payload_size) /
                                        static_cast<double>(time.full_group_sender_count);
    }
  }
  for (const auto& [block, writes] : chunk.totals.blocks) {
    const std::uint64_t failed_count = writes.get_write_count() - writes.get_ok_count();
    step.block_slowest_times.at(block) = failed_count != 0 ? kNever : writes.slowest_time;
    step.slowest_time = std::max(step.slowest_time, writes.slowest_time);
    step.failed_write_count += failed_count;
  }
  for (const auto& [block, graph] : step.graphs) {
    // Its ranks can also wait for a write that failed in another block.
    if (const TrafficBlock& config = scenario.traffic[block];
        graph.iterations.size() != config.iteration_count ||
        graph.iterations.back().ended_rank_count != config.graph->get_rank_count()) {
      if (step.failed_write_count == 0) {
        throw RunError(
            fmt::format("self-check failed: a rank of traffic block {} did not end step {}, but no "
                        "write failed",
                        block, chunk.step));
      }
      step.block_slowest_times.at(block) = kNever;
    }
  }
  fault_costs.merge(compute_fault_costs(scenario, chunk, step.critical_path, step.get_duration()));
  constexpr std::size_t kDetailedStepCount = 4;
  StepDetail detail{chunk.step, chunk.placed_size, chunk.receiver_count, chunk.busiest_receivers,
                    chunk.goodput};
  if (steps.size() < kDetailedStepCount) {
    first_steps.push_back(detail);
  }
  if (steps.empty() || step.get_duration() > steps[slowest_step.step].get_duration()) {
    slowest_step = std::move(detail);
  }
  steps.push_back(std::move(step));
  fabric::keep_deepest_ports(chunk.totals.watched_ports, scenario.output.deepest_port_count);
  totals.merge(std::move(chunk.totals));
}

std::vector<Picoseconds> RunResults::sort_step_times() const {
  std::vector<Picoseconds> times;
  for (const StepResult& step : steps) {
    if (step.get_duration() != metrics::kUnset) {
      times.push_back(step.get_duration());
    }
  }
  std::ranges::sort(times);
  return times;
}

Picoseconds RunResults::compute_job_time() const {
  Picoseconds time = metrics::kUnset;
  for (const StepResult& step : steps) {
    if (step.failed_write_count != 0) {
      return kNever;
    }
    if (step.slowest_time != metrics::kUnset) {
      time = step.start_time + step.slowest_time;
    }
  }
  return time;
}

metrics::WriteTotals RunResults::sum_writes() const {
  metrics::WriteTotals sum;
  for (const auto& [block, writes] : totals.blocks) {
    sum.merge(writes);
  }
  return sum;
}

metrics::PortTotals RunResults::sum_ports(std::optional<metrics::PortTier> tier) const {
  metrics::PortTotals sum;
  for (const auto& [group, ports] : totals.ports) {
    if (!tier || static_cast<metrics::PortTier>(group.tier) == *tier) {
      sum.merge(ports);
    }
  }
  return sum;
}

std::uint64_t RunResults::sum_fault_losses() const {
  std::uint64_t sum = 0;
  for (const auto& [index, fault] : totals.faults) {
    sum += fault.lost_packets;
  }
  return sum;
}

}  // namespace spray::report
