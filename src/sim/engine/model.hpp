#pragma once

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/engine/loss_rates.hpp"
#include "sim/fabric/network.hpp"
#include "sim/fabric/trace.hpp"
#include "sim/nic/environment.hpp"

namespace spray::engine {

// The read-only state that all leaves of a process share. Its members refer to each other.
struct Model {
  // Throws InputError if the traffic cannot be drawn.
  explicit Model(Scenario resolved_scenario, fabric::TraceOptions trace_options = {});
  Model(const Model&) = delete;
  Model& operator=(const Model&) = delete;

  // Appends a link fault to the scenario, between StepController::handle_status and the next
  // StepController::plan_round. If it starts at StepController::get_fault_horizon() or later, the
  // results equal those of a run whose scenario had it from the start.
  void add_fault(const Fault& fault);

  Scenario scenario;
  Topology topology;
  fabric::Network network;
  nic::Environment environment;
  LossRates loss_rates;  // For the memory estimate; without added faults.
};

// At most the latency between NICs on different leaves.
inline Picoseconds get_max_window_duration(const FabricConfig& config) {
  return 4 * config.link_delay + 2 * config.switch_latency;
}

// Leaves exchange packets once a window. Windows start at multiples of this duration. A packet
// between pods takes one more round, which its two core links must cover.
inline Picoseconds get_window_duration(const FabricConfig& config) {
  const Picoseconds core_latency = 2 * (config.get_delay(LinkTier::kCore) + config.switch_latency);
  return std::min(get_max_window_duration(config), config.has_pods() ? core_latency : kNever);
}

// Whether no input of a leaf takes effect sooner than a window after its cause. That is not true of
// a packet between pods, which changes its owner twice, nor of the messages of dependent traffic.
inline bool can_split_windows(const Model& model) {
  return !model.scenario.fabric.has_pods() && model.environment.triggers.is_empty() &&
         !model.environment.plan.has_graphs();
}

// A window looks up the link states before its start plus this duration. Packets that arrive
// later are set aside, and RoundStatus::committed_time covers any later state that it reads.
inline Picoseconds get_lookahead(const Scenario& scenario) {
  return 3 * get_max_window_duration(scenario.fabric) + scenario.hardware.get_max_hop_delay() +
         scenario.fabric.get_min_rate().compute_serialization_delay(scenario.transport.mtu +
                                                                    kHeaderSize);
}

}  // namespace spray::engine
