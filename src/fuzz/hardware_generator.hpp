#pragma once

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Draws the [hardware] table from `scenario.seed`; it stays ideal for half of the seeds. The
// transport's timeout keeps its length in loaded round trips.
void generate_hardware(Scenario& scenario);

}  // namespace spray::fuzz
