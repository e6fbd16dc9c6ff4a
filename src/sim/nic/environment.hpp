#pragma once

#include <cstdint>
#include <span>

#include "analysis/metrics/ideal_time.hpp"
#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/drain_notices.hpp"
#include "sim/workload/host_schedule.hpp"
#include "sim/workload/traffic_plan.hpp"
#include "sim/workload/trigger_table.hpp"
#include "transport/profile.hpp"

namespace spray::nic {

// The read-only inputs that all simulated NICs of a process share.
struct Environment {
  // `run_scenario` and `run_topology` must outlive the environment. Throws InputError if the
  // traffic cannot be drawn.
  Environment(const Scenario& run_scenario, const Topology& run_topology);

  const Scenario* scenario;
  const Topology* topology;
  transport::Profile profile;
  workload::TrafficPlan plan;
  workload::TriggerTable triggers;
  workload::HostSchedule host_schedule;
  workload::DrainNotices drain_notices;
  metrics::PropagatedBoundsCache bounds_cache;
};

// Peak bytes that `nics` hold during a run: transport, write records and real buffers.
std::uint64_t estimate_memory_size(const Environment& environment, std::span<const NicId> nics);

}  // namespace spray::nic
