#include "analysis/metrics/step_bounds.hpp"

#include <functional>
#include <optional>
#include <queue>
#include <utility>

namespace spray::metrics {

using workload::PlannedWrite;

StepBounds::StepBounds(const Scenario& scenario, const Topology& topology,
                       const workload::TrafficPlan& plan, std::uint32_t step, StepFaults faults)
    : scenario_(&scenario),
      topology_(&topology),
      plan_(&plan),
      step_(step),
      faults_(std::move(faults)),
      ready_times_(scenario.traffic.size()),
      trigger_times_(scenario.traffic.size()),
      graphs_(scenario.traffic.size()) {
  faults_.build_index(topology);
}

bool StepBounds::has_port_fault(NicId nic) const {
  return std::ranges::any_of(faults_.get_port_candidates(*topology_, nic), [&](const Fault* fault) {
    return fault->target != FaultTarget::kPlane && get_covered_ports(*fault, *topology_, nic) != 0;
  });
}

void StepBounds::set_ready_times(std::uint32_t traffic_block, std::vector<Picoseconds> times) {
  ready_times_[traffic_block] = std::move(times);
}

void StepBounds::set_trigger_times(std::uint32_t traffic_block, std::vector<Picoseconds> times) {
  trigger_times_[traffic_block] = std::move(times);
}

void StepBounds::propagate_graph(std::uint32_t traffic_block) {
  graphs_[traffic_block] = std::make_shared<const GraphBounds>(
      compute_graph_bounds(*this, traffic_block, ready_times_[traffic_block]));
}

Picoseconds StepBounds::get_release_time(const PlannedWrite& write) const {
  if (const GraphBounds* graph = find_graph_bounds(write.traffic_block)) {
    const graph::Rank rank = plan_->get_segment(write.source, write.traffic_block).member;
    return graph->node_starts[graph->node_offsets[rank] + write.position];
  }
  const TrafficBlock& block = plan_->get_config(write.traffic_block);
  Picoseconds time = write.start;
  if (const std::vector<Picoseconds>& times = ready_times_[write.traffic_block]; !times.empty()) {
    const Picoseconds ready_time =
        times[plan_->get_segment(write.source, write.traffic_block).member];
    time = ready_time == kNever ? kNever : plan_->get_start(write, ready_time);
  }
  if (const std::vector<Picoseconds>& times = trigger_times_[write.traffic_block]; !times.empty()) {
    time = std::max(time, times[write.row - block.listed_writes.data()]);
  }
  // The earlier rounds may have taken the shortest path; follow_ring follows the real ones.
  return std::max(time, block.start + write.round * get_data_latency(*scenario_, Distance::kLeaf));
}

Demand StepBounds::make_demand(const PlannedWrite& write, Picoseconds start) const {
  const Distance distance = topology_->get_distance(write.source, write.destination);
  return {
      .start = start,
      .wire_size = get_wire_size(write.size, scenario_->transport.mtu),
      .forwarding_delay = plan_->is_in_dependency_chain(write.traffic_block)
                              ? compute_forwarding_delay(*scenario_, write.size, distance,
                                                         scenario_->fabric.get_min_rate(distance))
                              : Picoseconds{0},
      .distance = distance};
}

EndTimes StepBounds::bound_write(const PlannedWrite& write, Picoseconds start,
                                 ResourceTimeline& timeline) const {
  EndTimes times = bound_unloaded_write(write, start);
  if (!faults_.faults.empty()) {
    times.merge(timeline.compute_bound(make_demand(write, start)));
  }
  return times;
}

EndTimes StepBounds::bound_unloaded_write(const PlannedWrite& write, Picoseconds start) const {
  const Picoseconds delivery =
      add_saturating(start, compute_unloaded_delivery_time(*scenario_, *topology_, write.source,
                                                           write.destination, write.size));
  const Distance distance = topology_->get_distance(write.source, write.destination);
  return {delivery, add_saturating(delivery, get_ack_latency(*scenario_, distance))};
}

// The post times of a window are monotonic in the durations of its writes, so the least durations
// give the least post times.
void StepBounds::make_outgoing_demands(std::span<const PlannedWrite> writes, Picoseconds min_start,
                                       std::vector<Demand>& demands) const {
  demands.clear();
  if (writes.empty()) {
    return;
  }
  const NicId source = writes.front().source;
  const TrafficBlock& block = plan_->get_config(writes.front().traffic_block);
  std::optional<ResourceTimeline> ports;
  if (block.window != 0) {
    ports = make_timeline({ResourceKind::kNicOutbound, source});
  }
  std::priority_queue<Picoseconds, std::vector<Picoseconds>, std::greater<>> completions;
  for (const PlannedWrite& write : writes) {
    Picoseconds start = std::max(get_release_time(write), min_start);
    if (ports.has_value()) {
      if (completions.size() == block.window) {
        start = std::max(start, completions.top());
        completions.pop();
      }
      completions.push(bound_write(write, start, *ports).completion);
    }
    demands.push_back(make_demand(write, start));
    // Only the writes of a list or a graph can be posted out of index order.
    if (block.pattern != TrafficPattern::kList && !block.has_graph()) {
      min_start =
          add_saturating(start, plan_->draw_post_interval(step_, source, write.outgoing_index));
    }
  }
}

void StepBounds::make_incoming_demands(std::span<const PlannedWrite> writes, Picoseconds min_start,
                                       std::vector<Demand>& demands) const {
  demands.clear();
  for (const PlannedWrite& write : writes) {
    // A write of an all-to-all has the same index in the block at both ends.
    const bool is_all_to_all =
        plan_->get_config(write.traffic_block).pattern == TrafficPattern::kAllToAll;
    const auto earlier_post_count =
        is_all_to_all ? static_cast<std::uint32_t>(demands.size()) : write.repetition;
    const Picoseconds start = add_saturating(
        get_release_time(write), earlier_post_count * scenario_->hardware.post_interval.min);
    demands.push_back(make_demand(write, std::max(start, min_start)));
  }
}

StepBounds::RingEnd StepBounds::follow_ring(const PlannedWrite& first_write,
                                            Picoseconds start) const {
  const TrafficBlock& block = plan_->get_config(first_write.traffic_block);
  const std::uint32_t round_count = plan_->get_round_count(first_write);
  // The chunks of a collective differ by at most 1 byte.
  const std::uint64_t min_size =
      block.is_collective() ? std::max<std::uint64_t>(first_write.size, 1) - 1 : block.min_size;
  const Picoseconds min_round_time =
      block.write_count *
      compute_serialization_time(*scenario_, *topology_, first_write.source, min_size);
  for (PlannedWrite write = first_write;; write = plan_->get_next_round_write(step_, write)) {
    const Picoseconds release_time = get_release_time(write);
    Picoseconds post_time = std::max(start, release_time);
    EndTimes times;
    Demand round;
    for (PlannedWrite repeated = write;;) {
      times.merge(bound_unloaded_write(repeated, post_time));
      round.merge(make_demand(repeated, post_time));
      if (repeated.repetition + 1 == block.write_count) {
        break;
      }
      post_time = add_saturating(
          post_time, plan_->draw_post_interval(step_, write.source, repeated.outgoing_index));
      repeated = plan_->get_outgoing_write(step_, write.source, repeated.outgoing_index + 1);
    }
    if (block.write_count > 1 || !faults_.faults.empty()) {
      times.merge(make_timeline({ResourceKind::kConnection, write.source, write.destination})
                      .compute_bound(round));
    }
    // A NIC that starts late has to send its earlier rounds first.
    PlannedWrite initial = write;
    initial.round = 0;
    const Picoseconds backlog_delivery =
        add_saturating(get_release_time(initial), (write.round + 1) * min_round_time +
                                                      get_data_latency(*scenario_, round.distance));
    times.merge({backlog_delivery,
                 add_saturating(backlog_delivery, get_ack_latency(*scenario_, round.distance))});
    if (write.round + 1 == round_count) {
      return {write.source, write.destination, times};
    }
    start = times.delivery;
  }
}

}  // namespace spray::metrics
