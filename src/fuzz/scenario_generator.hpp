#pragma once

#include <cstdint>

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// From this seed on, scenarios have uplinks of their own rate, and most have several pods.
inline constexpr std::uint64_t kFirstTieredSeed = 1'000'000'000'000;
// From this seed on, scenarios have graphs, and only those of odd seeds have the above.
inline constexpr std::uint64_t kFirstGraphSeed = 2'000'000'000'000;

// A small valid scenario, a pure function of `seed`: up to 144 NICs, a few thousand data packets,
// any topology, hardware, policy and traffic pattern, and up to 6 faults of any kind. Its writes
// may fail.
Scenario generate_scenario(std::uint64_t seed);

// The first stage of generate_scenario. Regression tests name its seeds, so its draws never change:
// a new key is drawn in a later stage, from a RandomStream of its own.
Scenario generate_basic_scenario(std::uint64_t seed);

}  // namespace spray::fuzz
