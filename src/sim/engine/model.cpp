#include "sim/engine/model.hpp"

#include <utility>

#include "base/error.hpp"

namespace spray::engine {

Model::Model(Scenario resolved_scenario, fabric::TraceOptions trace_options)
    : scenario(std::move(resolved_scenario)),
      topology(scenario.fabric),
      network(scenario, topology, std::move(trace_options)),
      environment(scenario, topology),
      loss_rates(
          estimate_loss_rates(scenario.faults, topology, scenario.job.get_min_step_interval())) {}

void Model::add_fault(const Fault& fault) {
  SPRAY_CHECK(fault.target != FaultTarget::kHost);
  scenario.faults.push_back(fault);
  network.faults.add_fault(fault);
  if (!scenario.is_control()) {
    network.judged_fault_times.add_fault(fault);
  }
  environment.drain_notices.add_fault(fault);
}

}  // namespace spray::engine
