#pragma once

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Replaces the pattern of the first traffic block of `scenario`, and of some others, with a random
// graph. Their dependencies, start times and priorities stay.
void generate_graphs(Scenario& scenario);

}  // namespace spray::fuzz
