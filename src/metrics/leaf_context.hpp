#pragma once

#include <cstdint>
#include <span>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "workload/traffic_plan.hpp"

namespace spray::metrics {

// The inputs from which one leaf index is measured. Not owned.
struct LeafContext {
  const Scenario* scenario;
  const Topology* topology;
  const workload::TrafficPlan* plan;
  std::uint32_t leaf;

  [[nodiscard]] std::span<const NicId> get_nics() const { return topology->get_leaf_nics(leaf); }
};

}  // namespace spray::metrics
