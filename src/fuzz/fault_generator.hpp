#pragma once

#include "base/topology.hpp"
#include "fuzz/random_stream.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

// One fault of any target and kind that starts in the first `busy_duration` of a step.
Fault generate_fault(RandomStream& random, const Scenario& scenario, const Topology& topology,
                     Picoseconds busy_duration);

}  // namespace spray::fuzz
