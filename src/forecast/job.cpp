#include "forecast/job.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

#include "analysis/metrics/graph_bounds.hpp"
#include "base/error.hpp"
#include "base/parallel.hpp"
#include "transport/recovery/loss_recovery.hpp"

namespace spray::forecast {
namespace {

using metrics::Demand;
using metrics::ResourceLoad;

constexpr std::size_t kMaxPatternCount = 64;

// About 10 s of processor time for each pass over the job.
constexpr double kMaxDrawnWriteCount = 5e7;

// Each slice evaluates all faults in effect again.
constexpr std::uint64_t kMaxSliceCount = 4096;

// The chains of one step then take at most about 256 MB.
constexpr std::uint64_t kMaxChainWriteCount = 4'000'000;

// For the loads of the drawn steps, which every round needs again.
constexpr std::uint64_t kMaxCacheSize = std::uint64_t{512} << 20;

std::uint64_t estimate_memory_size(const StepLoads& step) {
  constexpr std::uint64_t kAllocationOverhead = 32;
  std::uint64_t size = sizeof(metrics::PropagatedBounds) + sizeof(StepLoads);
  for (const ResourceLoad& load : step.loads) {
    size += sizeof(load) + load.periods.size() * sizeof(Demand) + 2 * kAllocationOverhead;
    for (const std::vector<Demand>& demands : load.chain) {
      size += demands.size() * sizeof(Demand) + 2 * kAllocationOverhead;
    }
  }
  return size;
}

// Of the times of all graph nodes in one step's bounds.
std::uint64_t estimate_graph_size(const Scenario& scenario, const workload::TrafficPlan& plan) {
  std::uint64_t size = 0;
  for (std::uint32_t index = 0; index < scenario.traffic.size(); ++index) {
    if (const workload::GraphLayout* layout = plan.find_graph_layout(index)) {
      size += metrics::estimate_graph_bounds_size(*layout, /*bounds_count=*/1);
    }
  }
  return size;
}

void merge_adjacent_demands(std::vector<Demand>& demands, std::size_t group_size) {
  std::vector<Demand> groups((demands.size() + group_size - 1) / group_size);
  for (std::size_t index = 0; index < demands.size(); ++index) {
    groups[index / group_size].merge(demands[index]);
  }
  demands = std::move(groups);
}

bool has_draws(const Scenario& scenario) {
  return std::ranges::any_of(scenario.traffic, [](const TrafficBlock& block) {
    return block.min_size != block.max_size || block.skew != 0.0 || block.jitter.count() != 0 ||
           block.compute.min != block.compute.max;
  });
}

double bound_connection_size(const Scenario& scenario) {
  double size = 0.0;
  for (const TrafficBlock& block : scenario.traffic) {
    if (block.pattern == TrafficPattern::kList || block.has_graph() || block.skew != 0.0) {
      return HUGE_VAL;
    }
    size += static_cast<double>(block.max_size) *
            (block.is_collective() ? 2.0 : 1.0 * block.write_count * block.round_count);
  }
  return size;
}

ResourceKey get_load_key(const ResourceLoad& load) { return get_resource_key(load.resource); }

}  // namespace

Picoseconds find_outage_start(const Fault& fault, Picoseconds time) {
  if (fault.kind != FaultKind::kFlap || time <= fault.start) {
    return fault.start;
  }
  const Picoseconds phase = (time - fault.start) % fault.period;
  return time - phase + (phase < fault.down_time ? Picoseconds{0} : fault.period);
}

bool Job::can_fail_step(const Fault& fault, const StepLoads& loads, Picoseconds start,
                        Picoseconds end) const {
  if (fault.kind != FaultKind::kFlap || fault.down_time < get_scenario().transport.timeout) {
    return can_outage_fail_step(fault, loads, start, end);
  }
  Fault outage = fault;
  for (outage.start = find_outage_start(fault, start); outage.start < std::min(end, fault.end);
       outage.start += fault.period) {
    outage.end = std::min(outage.start + fault.down_time, fault.end);
    if (can_outage_fail_step(outage, loads, start, end)) {
      return true;
    }
  }
  return false;
}

bool Job::can_outage_fail_step(const Fault& fault, const StepLoads& loads, Picoseconds start,
                               Picoseconds end) const {
  const Scenario& scenario = get_scenario();
  // A packet that is sent between these offsets is lost for a whole timeout.
  const Picoseconds first = std::max(fault.start - start, {});
  const Picoseconds last = fault.end - scenario.transport.timeout - start;
  if (fault.start >= end || last < first) {
    return false;
  }
  if (first.count() == 0 && last >= end - start) {
    return true;
  }
  const Picoseconds lateness =
      end - start - loads.ideal_time + scenario.fabric.get_unloaded_round_trip();
  const metrics::StepFaults no_faults;
  return std::ranges::any_of(
      metrics::list_covered_resources(fault, topology_), [&](metrics::Resource resource) {
        const ResourceLoad* const load = loads.find_load(get_resource_key(resource));
        if (load == nullptr) {
          return false;
        }
        metrics::ResourceTimeline timeline(scenario, topology_, no_faults, resource);
        return std::ranges::any_of(load->periods, [&](const Demand& period) {
          return period.start <= last && timeline.compute_finish_time(period) + lateness > first;
        });
      });
}

const ResourceLoad* StepLoads::find_load(ResourceKey key) const {
  const auto load = std::ranges::lower_bound(loads, key, {}, get_load_key);
  return load != loads.end() && get_load_key(*load) == key ? &*load : nullptr;
}

Job::Job(StreamedScenario streamed, std::uint32_t thread_count)
    : streamed_(std::move(streamed)),
      thread_count_(thread_count),
      topology_(get_scenario().fabric),
      plan_(get_scenario(), topology_),
      max_connection_size_(bound_connection_size(get_scenario())) {
  const Scenario& scenario = get_scenario();
  if (scenario.job.start_time.count() != 0 || scenario.job.first_step != 0) {
    throw InputError(
        "a forecast covers a job from its start; remove job.start_time and first_step");
  }
  if (plan_.get_write_count() == 0) {
    throw InputError("the scenario has no write, so no fault can cost time; add [[traffic]]");
  }
  for (const TrafficBlock& block : scenario.traffic) {
    if (block.step_interval != 1 && std::ranges::count(step_intervals_, block.step_interval) == 0) {
      step_intervals_.push_back(block.step_interval);
    }
  }
  if (step_intervals_.size() >= kMaxPatternCount) {
    throw InputError(fmt::format("a forecast takes fewer than {} distinct values of traffic.every",
                                 kMaxPatternCount));
  }
  find_fault_types();
  if (has_draws(scenario)) {
    draw_loads();
  }
}

void Job::find_fault_types() {
  const auto get_key = [](const Incident& incident) {
    const Fault& fault = incident.fault;
    return std::tuple(fault.target, fault.get_named_kind(), fault.direction, fault.is_silent,
                      fault.period, fault.down_time, fault.probability, fault.bits_per_second,
                      fault.extra_delay, incident.lane_count > 1);
  };
  std::map<decltype(get_key({})), std::uint32_t> types;
  for (const FaultClass& fault_class : get_classes()) {
    const auto index = static_cast<std::uint32_t>(fault_types_.size());
    std::optional<Incident> incident;
    if (std::optional<FaultProcess> process = fault_class.process) {
      incident = process->draw_incident();
    } else if (!fault_class.incidents.empty()) {
      incident = fault_class.incidents.front();
    }
    lossy_classes_.push_back(incident && is_lossy(incident->fault));
    fault_types_.push_back(incident ? types.emplace(get_key(*incident), index).first->second
                                    : index);
  }
}

void Job::draw_loads() {
  constexpr double kWritesPerNic = 4;  // The cost of a NIC's own bounds.
  const Scenario& scenario = get_scenario();
  const Picoseconds min_period =
      std::max(scenario.job.get_next_start({}, get_pattern_loads(get_pattern(1)).ideal_time),
               get_pattern_loads(get_pattern(1)).ideal_time + Picoseconds{1});
  const std::uint64_t step_count = get_duration() / min_period + 1;
  const std::uint64_t node_count = estimate_graph_size(scenario, plan_) / sizeof(Picoseconds);
  const double write_count = static_cast<double>(plan_.get_write_count() + node_count) +
                             kWritesPerNic * scenario.fabric.get_nic_count();
  const auto max_drawn_count = static_cast<std::uint64_t>(kMaxDrawnWriteCount / write_count);
  drawn_step_count_ = step_count <= max_drawn_count ? step_count : 0;
  cached_loads_.resize(
      std::min(drawn_step_count_ != 0 ? step_count : std::min(max_drawn_count, kMaxSliceCount),
               kMaxCacheSize / (estimate_memory_size(get_pattern_loads(get_pattern(0))) +
                                estimate_graph_size(scenario, plan_))));
  compute_drawn_loads(0, cached_loads_);
  if (drawn_step_count_ == 0 && cached_loads_.size() > 1) {
    slice_step_count_ = step_count / cached_loads_.size() + 1;
    for (const StepLoads& loads : cached_loads_) {
      slice_loads_[get_pattern(loads.step)].push_back(&loads);
    }
  }
}

std::uint64_t Job::count_remembering_steps() const {
  return static_cast<std::uint64_t>(static_cast<double>(transport::LossRecovery::kLossyPacketCount *
                                                        get_scenario().fabric.get_nic_count()) /
                                    std::max(plan_.get_packet_count(), 1.0));
}

BlockPattern Job::get_pattern(std::uint64_t step) const {
  BlockPattern pattern = 0;
  for (std::size_t index = 0; index < step_intervals_.size(); ++index) {
    pattern |= BlockPattern{step % step_intervals_[index] == 0 ? 1U : 0U} << index;
  }
  return pattern;
}

std::uint64_t Job::count_equal_steps(std::uint64_t step) const {
  std::uint64_t count = slice_step_count_ - step % slice_step_count_;
  for (const std::uint32_t interval : step_intervals_) {
    count = std::min(count, step % interval == 0 ? 1 : interval - step % interval);
  }
  return count;
}

StepLoads Job::compute_loads(std::uint64_t step, std::uint32_t thread_count) const {
  metrics::LeafContext context{&get_scenario(), &topology_, &plan_, 0};
  const auto bounds = std::make_shared<const metrics::PropagatedBounds>(
      context, metrics::StepInterval{static_cast<std::uint32_t>(step), {}, kNever});
  const std::size_t group_size = plan_.get_write_count() / kMaxChainWriteCount + 1;
  std::vector<StepLoads> leaves(topology_.get_leaf_count());
  run_in_parallel(leaves.size(), thread_count, [&, context](std::size_t leaf) {
    metrics::LeafContext leaf_context = context;
    leaf_context.leaf = static_cast<std::uint32_t>(leaf);
    leaves[leaf].ideal_time =
        compute_leaf_loads(leaf_context, bounds->fault_free, [&](ResourceLoad load) {
          for (std::vector<Demand>& demands : load.chain) {
            merge_adjacent_demands(demands, group_size);
          }
          leaves[leaf].loads.push_back(std::move(load));
        });
  });
  StepLoads result{step, {}, {}, bounds};
  for (StepLoads& leaf : leaves) {
    result.ideal_time = std::max(result.ideal_time, leaf.ideal_time);
    std::ranges::move(leaf.loads, std::back_inserter(result.loads));
  }
  std::ranges::sort(result.loads, {}, get_load_key);
  return result;
}

void Job::compute_drawn_loads(std::uint64_t first_step, std::span<StepLoads> loads) const {
  run_in_parallel(loads.size(), thread_count_, [&](std::size_t index) {
    loads[index] = compute_loads(first_step + index, /*thread_count=*/1);
  });
}

std::span<const StepLoads> Job::get_drawn_loads(std::uint64_t step,
                                                std::vector<StepLoads>& buffer) const {
  constexpr std::uint64_t kBatchSize = 256;
  if (step < cached_loads_.size()) {
    return std::span(cached_loads_)
        .subspan(step, std::min(kBatchSize, cached_loads_.size() - step));
  }
  buffer.resize(std::min({kBatchSize, drawn_step_count_ - step, cached_loads_.size() + 1}));
  compute_drawn_loads(step, buffer);
  return buffer;
}

std::vector<ResourceLoad> Job::compute_connection_loads(const StepLoads& loads,
                                                        NicId source) const {
  const metrics::StepBounds& bounds = loads.bounds->fault_free;
  std::map<NicId, std::vector<Demand>> connections;
  std::vector<workload::PlannedWrite> writes;
  std::vector<Demand> demands;
  for (const workload::TrafficPlan::Segment& segment : plan_.get_segments(source)) {
    plan_.list_writes(bounds.get_step(), segment, workload::EdgeDirection::kOutgoing, writes);
    bounds.make_outgoing_demands(writes, Picoseconds{0}, demands);
    for (std::size_t index = 0; index < writes.size(); ++index) {
      connections[writes[index].destination].push_back(demands[index]);
    }
  }
  std::vector<ResourceLoad> result;
  for (auto& [destination, periods] : connections) {
    const metrics::Resource resource{metrics::ResourceKind::kConnection, source, destination};
    const Picoseconds end = bounds.make_timeline(resource).compute_bound(periods).completion;
    if (!periods.empty()) {
      result.push_back({resource, std::move(periods), {}, end});
    }
  }
  return result;
}

// The margin is for the headers and for a late start.
bool Job::can_connection_overrun(const StepLoads& loads, int plane_count) const {
  constexpr double kMargin = 2;
  return kMargin * max_connection_size_ >=
         plane_count * get_scenario().fabric.link_rate.get_bytes_per_picosecond() *
             static_cast<double>(loads.ideal_time.count());
}

double Job::compute_busy_share(BlockPattern pattern) const {
  const StepLoads& loads = get_pattern_loads(pattern);
  const metrics::StepFaults no_faults;
  Picoseconds max_time{0};
  for (const ResourceLoad& load : loads.loads) {
    metrics::ResourceTimeline timeline(get_scenario(), topology_, no_faults, load.resource);
    Picoseconds time{0};
    for (const Demand& period : load.periods) {
      time += timeline.compute_finish_time(period) - period.start;
    }
    max_time = std::max(max_time, time);
  }
  return std::min(static_cast<double>(max_time.count()) /
                      static_cast<double>(std::max(loads.ideal_time, Picoseconds{1}).count()),
                  1.0);
}

const StepLoads& Job::get_typical_loads(std::uint64_t step) const {
  const auto entry = slice_loads_.find(get_pattern(step));
  return entry == slice_loads_.end() ? get_pattern_loads(get_pattern(step))
                                     : *entry->second[get_slice(step) % entry->second.size()];
}

const StepLoads& Job::get_pattern_loads(BlockPattern pattern) const {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = pattern_loads_.find(pattern); entry != pattern_loads_.end()) {
    return entry->second;
  }
  // Some step has the pattern, so this divisor of its index cannot overflow.
  std::uint64_t step = pattern == get_pattern(0) ? 0 : 1;
  for (std::size_t index = 0; index < step_intervals_.size(); ++index) {
    step = (pattern >> index & 1) == 0 ? step : std::lcm(step, step_intervals_[index]);
  }
  if (pattern_loads_.size() == kMaxPatternCount || step > UINT32_MAX) {
    throw InputError(fmt::format(
        "the values of traffic.every give more than {} sets of blocks, or one that first occurs "
        "after {} steps; use values that divide each other",
        kMaxPatternCount, UINT32_MAX));
  }
  return pattern_loads_[pattern] = compute_loads(step, thread_count_);
}

}  // namespace spray::forecast
