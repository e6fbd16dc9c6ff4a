#pragma once

#include <cstdint>

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// A small valid scenario, a pure function of `seed`: up to 144 NICs, a few thousand data packets,
// any topology, policy and traffic pattern, and up to 6 faults of any kind. Its writes may fail.
Scenario generate_scenario(std::uint64_t seed);

}  // namespace spray::fuzz
