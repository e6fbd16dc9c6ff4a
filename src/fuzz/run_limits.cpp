#include "fuzz/run_limits.hpp"

#include <algorithm>

#include "base/topology.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::fuzz {
namespace {

int count_route_links(const Scenario& scenario) { return scenario.fabric.has_pods() ? 6 : 4; }

Picoseconds compute_packet_duration(const Scenario& scenario) {
  return scenario.fabric.get_min_rate().compute_serialization_delay(scenario.transport.mtu +
                                                                    kHeaderSize);
}

double count_step_packets(const Scenario& scenario) {
  const Topology topology(scenario.fabric);
  return workload::TrafficPlan(scenario, topology).compute_total_load().packet_count;
}

}  // namespace

Picoseconds compute_loaded_round_trip(const Scenario& scenario) {
  const std::uint32_t queue_length =
      scenario.fabric.port_buffer_size / (scenario.transport.mtu + kHeaderSize);
  return scenario.fabric.get_unloaded_round_trip() + scenario.hardware.get_max_round_trip_delay() +
         compute_packet_duration(scenario) *
             (count_route_links(scenario) + (count_route_links(scenario) - 1) * queue_length);
}

Picoseconds compute_effect_end(const Scenario& scenario, const Fault& fault) {
  if (fault.end == kNever) {
    return kNever;
  }
  return fault.end + scenario.fabric.signal_delay +
         2 * count_route_links(scenario) * fault.extra_delay;
}

Picoseconds compute_completion_allowance(const Scenario& scenario) {
  constexpr std::int64_t kRoundTripCount = 100;
  // Times the duration of a whole step's packets on one link.
  constexpr double kSerializationFactor = 8;
  return kRoundTripCount * compute_loaded_round_trip(scenario) +
         compute_packet_duration(scenario) *
             static_cast<std::int64_t>(kSerializationFactor * count_step_packets(scenario));
}

Picoseconds compute_run_time_limit(const Scenario& scenario) {
  // Dependent writes can time out one after the other.
  constexpr std::int64_t kChainLength = 50;
  Picoseconds last_fault_change{0};
  for (const Fault& fault : scenario.faults) {
    last_fault_change = std::max(
        last_fault_change, fault.end == kNever ? fault.start : compute_effect_end(scenario, fault));
  }
  const Picoseconds chain_link =
      scenario.transport.timeout + compute_completion_allowance(scenario);
  const Topology topology(scenario.fabric);
  const auto write_count =
      static_cast<std::int64_t>(workload::TrafficPlan(scenario, topology).get_write_count());
  Picoseconds step_limit = scenario.job.step_period + kChainLength * chain_link +
                           write_count * scenario.hardware.post_interval.max;
  for (const TrafficBlock& block : scenario.traffic) {
    const std::int64_t window_chain_length =
        block.window == 0 ? 0 : block.hosts.get_host_count() * block.write_count;
    if (block.has_graph()) {
      // Each node and each round of a collective can wait for the one before it.
      const std::int64_t rank_count = block.graph->get_rank_count();
      for (const graph::Program& program : block.graph->get_programs()) {
        step_limit += program.get_node_count() * rank_count * block.iteration_count * chain_link;
      }
    }
    step_limit +=
        block.compute.max +
        (window_chain_length + (block.is_collective() ? block.round_count : 0)) * chain_link;
  }
  return last_fault_change + scenario.job.step_count * step_limit;
}

std::uint64_t compute_packet_limit(const Scenario& scenario) {
  // One round trip in 256 survives a loss of 50% on each of its 8 links.
  constexpr double kPacketsPerDataPacket = 500;
  constexpr std::uint64_t kProbeAllowance = 1'000'000;
  return kProbeAllowance +
         static_cast<std::uint64_t>(kPacketsPerDataPacket * scenario.job.step_count *
                                    count_step_packets(scenario));
}

}  // namespace spray::fuzz
