#pragma once

#include <cstddef>
#include <span>

#include "cluster/coordinator/assignment.hpp"
#include "cluster/protocol/plan.hpp"

namespace spray::cluster {

// Chooses the relays of a plan whose only replicas are its owners, if its routing is a dragonfly.
// Members without leaves go first and get a rank each, except for very slow ones and for the
// `spare_count` fastest. The least busy owners of each group fill its other positions.
// `capacities` and `compute_times` are by member.
void select_relays(std::span<const WorkerCapacity> capacities,
                   std::span<const double> compute_times, std::size_t spare_count, Plan& plan);

}  // namespace spray::cluster
