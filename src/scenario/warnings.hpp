#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray {

// Describes each value of `scenario` that is valid, but probably not what its author meant.
std::vector<std::string> find_warnings(const Scenario& scenario);

}  // namespace spray
