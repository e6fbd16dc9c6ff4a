#include "analysis/metrics/resource_load.hpp"

#include <algorithm>
#include <utility>

namespace spray::metrics {
namespace {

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

}  // namespace

Picoseconds ResourceLoad::compute_delay(const Scenario& scenario, const Topology& topology,
                                        const StepFaults& faults) const {
  std::vector<Demand> demands = periods;
  return subtract_time(
      ResourceTimeline(scenario, topology, faults, resource).compute_bound(demands).completion,
      fault_free_end);
}

// Another write may wait for any demand of a segment, so its latest one delays the next segment.
Picoseconds ResourceLoad::compute_chain_delay(const Scenario& scenario, const Topology& topology,
                                              const StepFaults& faults) const {
  Picoseconds delay{0};
  if (chain.empty()) {
    return delay;
  }
  const StepFaults no_faults;
  ResourceTimeline timeline(scenario, topology, faults, resource);
  ResourceTimeline fault_free_timeline(scenario, topology, no_faults, resource);
  for (const std::vector<Demand>& demands : chain) {
    const std::vector<Picoseconds> ends = serve_demands(timeline, demands, delay);
    const std::vector<Picoseconds> fault_free_ends =
        serve_demands(fault_free_timeline, demands, {});
    for (std::size_t index = 0; index < demands.size(); ++index) {
      delay = std::max(delay, subtract_time(ends[index], fault_free_ends[index]));
    }
  }
  return delay;
}

void ResourceLoadBuilder::add_segment(NicId nic, std::uint32_t traffic_block,
                                      std::span<const Demand> demands) {
  const workload::TrafficPlan& plan = bounds_->get_plan();
  if (!plan.is_in_dependency_chain(traffic_block) ||
      !is_selected_({ResourceKind::kNicOutbound, nic})) {
    return;
  }
  std::vector<Demand>& segment = chain_.emplace_back(demands.begin(), demands.end());
  std::ranges::stable_sort(segment, {}, &Demand::start);
  if (plan.get_config(traffic_block).has_graph()) {
    // The writes of one node have one start, and a later node may wait for them.
    const std::vector<Demand> sorted = std::move(segment);
    chain_.pop_back();
    for (auto begin = sorted.begin(); begin != sorted.end();) {
      const auto end =
          std::ranges::upper_bound(begin, sorted.end(), begin->start, {}, &Demand::start);
      chain_.emplace_back(std::exchange(begin, end), end);
    }
  } else if (plan.get_config(traffic_block).round_count > 1) {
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

void ResourceLoadBuilder::add_resource(Resource resource, std::span<const Demand> periods) {
  std::vector<std::vector<Demand>> chain = std::exchange(chain_, {});
  if (periods.empty() || !is_selected_(resource)) {
    return;
  }
  std::ranges::stable_sort(chain, {}, [](const auto& segment) { return segment.front().start; });
  std::vector<Demand> demands(periods.begin(), periods.end());
  const Picoseconds end = bounds_->make_timeline(resource).compute_bound(demands).completion;
  handle_load_({resource, {periods.begin(), periods.end()}, std::move(chain), end});
}

std::vector<Resource> list_covered_resources(const Fault& fault, const Topology& topology) {
  std::vector<Resource> resources;
  const auto add_ports = [&](NicId nic) {
    if (get_covered_ports(fault, topology, nic) != 0) {
      resources.push_back({ResourceKind::kNicOutbound, nic});
      resources.push_back({ResourceKind::kNicInbound, nic});
    }
  };
  const auto add_leaf = [&](std::uint32_t leaf) {
    if (covers_fabric_links(fault, topology, leaf)) {
      resources.push_back({ResourceKind::kLeafUplinks, leaf});
      resources.push_back({ResourceKind::kLeafDownlinks, leaf});
    }
    if (fault.target == FaultTarget::kLeaf || fault.target == FaultTarget::kPlane) {
      std::ranges::for_each(topology.get_leaf_nics(leaf), add_ports);
    }
  };
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  switch (fault.target) {
    case FaultTarget::kNicLink:
    case FaultTarget::kNic:
      add_ports(fault.nic);
      break;
    case FaultTarget::kHost:
      for (std::uint32_t offset = 0; offset < nics_per_host; ++offset) {
        add_ports(fault.host * nics_per_host + offset);
      }
      break;
    case FaultTarget::kFabricLink:
    case FaultTarget::kLeaf:
      add_leaf(fault.leaf);
      break;
    default:
      for (std::uint32_t leaf = 0; leaf < topology.get_leaf_count(); ++leaf) {
        add_leaf(leaf);
      }
  }
  const FabricConfig& fabric = topology.get_config();
  for (std::uint32_t pod = 0; fabric.has_pods() && pod < fabric.pod_count; ++pod) {
    if (covers_core_links(fault, pod)) {
      resources.push_back({ResourceKind::kPodUplinks, pod});
      resources.push_back({ResourceKind::kPodDownlinks, pod});
    }
  }
  return resources;
}

}  // namespace spray::metrics
