#include "analysis/metrics/fault_cost.hpp"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

namespace spray::metrics {
namespace {

// `time` * `numerator` / `denominator`, for a ratio of at most 1. kNever stays, unless the ratio is
// 0, and a ratio of two kNever is 1.
Picoseconds scale_time(Picoseconds time, Picoseconds numerator, Picoseconds denominator) {
  if (numerator == denominator || numerator.count() == 0) {
    return numerator.count() == 0 ? Picoseconds{0} : time;
  }
  if (time == kNever) {
    return denominator == kNever ? numerator : kNever;
  }
  return Picoseconds{static_cast<std::int64_t>(static_cast<__int128_t>(time.count()) *
                                               numerator.count() / denominator.count())};
}

Picoseconds subtract_time(Picoseconds time, Picoseconds earlier_time) {
  return std::max(add_saturating(time, -earlier_time), Picoseconds{0});
}

// Serves `demands`, which are in time order, `delay` late. Returns the completion of each.
std::vector<Picoseconds> serve_demands(ResourceTimeline& timeline, std::span<const Demand> demands,
                                       Picoseconds delay) {
  std::vector<Picoseconds> completions;
  Picoseconds idle_time{0};
  for (Demand demand : demands) {
    demand.start = std::max(add_saturating(demand.start, delay), idle_time);
    idle_time = timeline.compute_finish_time(demand);
    completions.push_back(timeline.compute_bound(demand).completion);
  }
  return completions;
}

// Another write may wait for any demand of a segment, so its latest one delays the next segment.
Picoseconds compute_chain_delay(ResourceTimeline& timeline, ResourceTimeline& fault_free_timeline,
                                std::span<const std::vector<Demand>> segments) {
  Picoseconds delay{0};
  for (const std::vector<Demand>& demands : segments) {
    const std::vector<Picoseconds> ends = serve_demands(timeline, demands, delay);
    const std::vector<Picoseconds> fault_free_ends =
        serve_demands(fault_free_timeline, demands, {});
    for (std::size_t index = 0; index < demands.size(); ++index) {
      delay = std::max(delay, subtract_time(ends[index], fault_free_ends[index]));
    }
  }
  return delay;
}

// Divides the delay by all `faults` in proportion to what each adds alone, and passes each positive
// part to `handle_delay`.
void divide_delay(const FaultList& faults,
                  const std::function<Picoseconds(FaultList)>& compute_delay,
                  const std::function<void(const Fault&, ResourceDelay)>& handle_delay) {
  const Picoseconds total_delay = compute_delay(faults);
  if (total_delay.count() == 0) {
    return;
  }
  std::vector<Picoseconds> weights;
  Picoseconds weight_sum{0};
  for (const Fault* fault : faults) {
    weights.push_back(faults.size() == 1 ? total_delay : compute_delay({fault}));
    weight_sum += std::min(weights.back(), kNever - weight_sum);
  }
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Picoseconds own_delay =
        weight_sum.count() == 0
            ? scale_time(total_delay, Picoseconds{1}, Picoseconds{faults.size()})
            : scale_time(total_delay, weights[index], weight_sum);
    if (own_delay.count() != 0) {
      handle_delay(*faults[index], {.total_delay = total_delay, .own_delay = own_delay});
    }
  }
}

FaultList select_covering_faults(const Topology& topology, const StepFaults& schedule,
                                 Resource resource) {
  const bool is_ports =
      resource.kind == ResourceKind::kNicOutbound || resource.kind == ResourceKind::kNicInbound;
  FaultList faults;
  std::ranges::copy_if(is_ports ? schedule.get_port_candidates(topology, resource.index)
                                : schedule.get_fabric_candidates(resource.index),
                       std::back_inserter(faults), [&](const Fault* fault) {
                         return is_ports ? get_covered_ports(*fault, topology, resource.index) != 0
                                         : covers_fabric_links(*fault, resource.index);
                       });
  return faults;
}

}  // namespace

void ResourceDelay::merge(const ResourceDelay& other) {
  const auto get_key = [](const ResourceDelay& delay) {
    return std::tuple(delay.own_delay.count() != 0,
                      add_saturating(delay.own_delay, delay.fault_free_end), delay.own_delay,
                      delay.total_delay, delay.fault_free_end);
  };
  if (get_key(other) > get_key(*this)) {
    *this = other;
  }
}

void FaultDelayRecorder::add_segment(NicId nic, std::uint32_t traffic_block,
                                     std::span<const Demand> demands) {
  const workload::TrafficPlan& plan = *context_.plan;
  if (!plan.is_in_dependency_chain(traffic_block) ||
      select_covering_faults(*context_.topology, *schedule_, {ResourceKind::kNicOutbound, nic})
          .empty()) {
    return;
  }
  std::vector<Demand>& segment = chain_.emplace_back(demands.begin(), demands.end());
  std::ranges::stable_sort(segment, {}, &Demand::start);
  if (plan.get_config(traffic_block).round_count > 1) {
    // The release times of later rounds are loose bounds, so they are spread over the ring's time.
    const workload::PlannedWrite write = plan.get_outgoing_write(
        bounds_->get_step(), nic, plan.get_segment(nic, traffic_block).outgoing_begin);
    const Picoseconds start = bounds_->get_release_time(write);
    const Picoseconds interval =
        (bounds_->follow_ring(write, start).times.delivery - start) / std::ssize(segment);
    for (std::int64_t index = 0; Demand & demand : segment) {
      demand.start = std::max(demand.start, start + index++ * interval);
    }
  }
}

void FaultDelayRecorder::add_resource(Resource resource, std::span<const Demand> periods) {
  std::vector<std::vector<Demand>> chain = std::exchange(chain_, {});
  const FaultList faults = select_covering_faults(*context_.topology, *schedule_, resource);
  if (faults.empty() || periods.empty()) {
    return;
  }
  const auto get_delays = [&](const Fault& fault) -> FaultDelays& {
    return (*delays_)[static_cast<std::uint32_t>(&fault - context_.scenario->faults.data())];
  };
  StepFaults selection{{}, schedule_->step_start, schedule_->horizon};
  const auto make_timeline = [&](FaultList selected_faults) {
    selection.faults = std::move(selected_faults);
    return ResourceTimeline(*context_.scenario, *context_.topology, selection, resource);
  };
  const auto compute_end = [&](ResourceTimeline timeline) {
    std::vector<Demand> demands(periods.begin(), periods.end());
    return timeline.compute_bound(demands).completion;
  };
  const Picoseconds fault_free_end = compute_end(bounds_->make_timeline(resource));
  divide_delay(
      faults,
      [&](FaultList subset) {
        return subtract_time(compute_end(make_timeline(std::move(subset))), fault_free_end);
      },
      [&](const Fault& fault, ResourceDelay delay) {
        delay.fault_free_end = fault_free_end;
        get_delays(fault).bounded.merge(delay);
      });
  if (chain.empty()) {
    return;
  }
  std::ranges::stable_sort(chain, {}, [](const auto& segment) { return segment.front().start; });
  ResourceTimeline fault_free_timeline = bounds_->make_timeline(resource);
  divide_delay(
      faults,
      [&](FaultList subset) {
        ResourceTimeline timeline = make_timeline(std::move(subset));
        return compute_chain_delay(timeline, fault_free_timeline, chain);
      },
      [&](const Fault& fault, ResourceDelay delay) { get_delays(fault).awaited.merge(delay); });
}

// The step's exact bound fixes the scale: the faults of the most delayed resource get all of its
// excess. Without dependencies that scale is 1.
std::map<std::uint32_t, Picoseconds> compute_ideal_costs(const ResultChunk& chunk) {
  const Picoseconds fault_free_time = chunk.fault_free_ideal.duration;
  const Picoseconds excess = add_saturating(chunk.ideal.duration, -fault_free_time);
  std::map<std::uint32_t, Picoseconds> costs;
  Picoseconds max_overrun{0};
  for (const auto& [fault_index, delays] : chunk.fault_delays) {
    const Picoseconds slack = std::max(fault_free_time - delays.bounded.fault_free_end, {});
    const Picoseconds overrun = std::max(add_saturating(delays.bounded.total_delay, -slack), {});
    max_overrun = std::max({max_overrun, overrun, delays.awaited.total_delay});
    costs[fault_index] = std::max(delays.awaited.own_delay,
                                  overrun == kNever ? delays.bounded.own_delay
                                                    : scale_time(overrun, delays.bounded.own_delay,
                                                                 delays.bounded.total_delay));
  }
  for (auto& [fault_index, cost] : costs) {
    cost = scale_time(excess, cost, max_overrun);
  }
  std::erase_if(costs, [](const auto& entry) { return entry.second.count() == 0; });
  return costs;
}

}  // namespace spray::metrics
