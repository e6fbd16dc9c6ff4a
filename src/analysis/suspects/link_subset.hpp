#pragma once

#include <optional>
#include <span>
#include <vector>

#include "analysis/suspects/likelihood.hpp"

namespace spray::suspects {

// Many lossy links of a switch or a plane can each have too few events to be selected. Compares the
// random loss of `hypotheses`, which are those of one component, with loss on an unknown subset of
// its links. Unless the evidence is against a subset, returns its likely members.
// `is_outage`: the largest of `hypotheses` has lost much of the nominal traffic for a while.
std::optional<std::vector<ComponentId>> find_lossy_subset(const ObservationTable& table,
                                                          std::span<const Hypothesis> hypotheses,
                                                          bool is_outage);

struct CoveringLinks {
  std::vector<ComponentId> links;
  double score;  // The log odds of their common failure against the spine's.
};

// A route crosses two links of a spine, so a part of its links can be on the routes of all its
// events. Returns those links if they explain `hypotheses` about as well as the spine, or better.
// That excludes all links but one, which no route can tell from the spine. `likelihood` lacks
// `hypotheses`.
std::optional<CoveringLinks> find_covering_links(const ObservationTable& table,
                                                 const Likelihood& likelihood,
                                                 std::span<const Hypothesis> hypotheses);

}  // namespace spray::suspects
