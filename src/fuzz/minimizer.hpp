#pragma once

#include <functional>

#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Removes faults, traffic and options from `scenario` for as long as `is_failing` stays true.
Scenario minimize_scenario(Scenario scenario,
                           const std::function<bool(const Scenario&)>& is_failing);

}  // namespace spray::fuzz
