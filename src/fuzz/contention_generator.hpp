#pragma once

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Adds to some scenarios what strains the state that writes, peers or steps share: many small
// writes behind large ones, many dead peers, and a link that holds packets into later steps.
void generate_contention(Scenario& scenario);

}  // namespace spray::fuzz
