#pragma once

#include "base/topology.hpp"
#include "fabric/fault_schedule.hpp"
#include "fabric/trace.hpp"
#include "nic/environment.hpp"
#include "scenario/scenario.hpp"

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
  fabric::FaultSchedule faults;
  nic::Environment environment;
  fabric::TraceOptions trace;
};

// Leaves exchange packets once a window. Windows start at multiples of this duration, which is at
// most the latency between NICs on different leaves.
inline Picoseconds get_window_duration(const FabricConfig& config) {
  return 4 * config.link_delay + 2 * config.switch_latency;
}

}  // namespace spray::engine
