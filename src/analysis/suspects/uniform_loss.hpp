#pragma once

#include "analysis/suspects/delivery_log.hpp"
#include "analysis/suspects/fault_set.hpp"

namespace spray::report {

// Random loss in most planes has no healthy counterpart, and neither has a NIC that is on every
// route. Adds the narrowest components that are on all of `routes` that pass no known fault, if the
// losses are spread evenly over their traffic.
// `routes` must be in time order, and be no congestion losses.
void add_uniform_losses(const ComponentIndex& components, const DeliveryLog& log,
                        std::vector<SampledRoute> routes, Picoseconds epoch_duration,
                        FaultSet& faults);

// Under random loss, senders avoid some links by chance. Removes each fault whose logged losses are
// those of a wider lossy fault.
void remove_similar_parts(const ComponentIndex& components, const DeliveryLog& log,
                          FaultSet& faults);

// Adds the leaves or the planes to the candidates of a lossy NIC or host, if they have next to no
// other traffic.
void add_parallel_candidates(const ComponentIndex& components, const DeliveryLog& log,
                             FaultSet& faults);

}  // namespace spray::report
