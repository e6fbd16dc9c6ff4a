#pragma once

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Whether the scenario's path policy could get answers from `destination` to `source` throughout
// [`begin`, `end`]: both hosts run, and enough packets survive a round trip. It errs towards false,
// by treating every fault that touches the interval as lasting for all of it.
bool is_reachable(const Scenario& scenario, const Topology& topology, NicId source,
                  NicId destination, Picoseconds begin, Picoseconds end);

}  // namespace spray::fuzz
