#include "analysis/metrics/fault_cost.hpp"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

namespace spray::metrics {
namespace {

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

void record_fault_delays(const LeafContext& context, const StepFaults& schedule,
                         const ResourceLoad& load, FaultDelayTable& delays) {
  const FaultList faults = schedule.select_covering_faults(*context.topology, load.resource);
  const auto get_delays = [&](const Fault& fault) -> FaultDelays& {
    return delays[static_cast<std::uint32_t>(&fault - context.scenario->faults.data())];
  };
  const auto make_schedule = [&](FaultList subset) {
    return StepFaults{std::move(subset), schedule.step_start, schedule.horizon};
  };
  divide_delay(
      faults,
      [&](FaultList subset) {
        return load.compute_delay(*context.scenario, *context.topology,
                                  make_schedule(std::move(subset)));
      },
      [&](const Fault& fault, ResourceDelay delay) {
        delay.fault_free_end = load.fault_free_end;
        get_delays(fault).bounded.merge(delay);
      });
  divide_delay(
      faults,
      [&](FaultList subset) {
        return load.compute_chain_delay(*context.scenario, *context.topology,
                                        make_schedule(std::move(subset)));
      },
      [&](const Fault& fault, ResourceDelay delay) { get_delays(fault).awaited.merge(delay); });
}

}  // namespace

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

ResourceLoadBuilder make_fault_delay_recorder(const LeafContext& context,
                                              const StepBounds& fault_free_bounds,
                                              const StepFaults& schedule, FaultDelayTable& delays) {
  return {fault_free_bounds,
          [context, &schedule](Resource resource) {
            return !schedule.select_covering_faults(*context.topology, resource).empty();
          },
          [context, &schedule, &delays](const ResourceLoad& load) {
            record_fault_delays(context, schedule, load, delays);
          }};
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
