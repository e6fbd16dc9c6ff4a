#pragma once

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Draws host lists, collectives, names, dependencies, compute times, windows and priorities for the
// traffic blocks, from `scenario.seed`. Leaves them unchanged for a third of the seeds.
void generate_posting_keys(Scenario& scenario);

}  // namespace spray::fuzz
