#pragma once

#include <optional>
#include <span>
#include <vector>

#include "analysis/suspects/likelihood.hpp"

namespace spray::suspects {

// Many lossy links of a switch or a plane can each have too few events to be selected. Compares the
// random loss of `hypotheses`, which are those of one component, with loss on an unknown subset of
// its links. Unless the evidence is against a subset, returns its likely members.
std::optional<std::vector<ComponentId>> find_lossy_subset(const ObservationTable& table,
                                                          std::span<const Hypothesis> hypotheses);

}  // namespace spray::suspects
