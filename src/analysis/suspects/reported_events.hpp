#pragma once

#include <vector>

#include "analysis/suspects/observation.hpp"

// What the transports reported about all their packets, from the leaves' samples.
namespace spray::suspects {

// The events of the reported signals. A switch has a bounded number in each epoch, so that the
// burst of a failed one costs no more time than it needs.
std::vector<Event> list_reported_events(const ComponentIndex& components, const Evidence& evidence,
                                        std::uint32_t thread_count);

// On the routes through each component. Empty if there is none.
std::vector<double> count_duplicates(const ComponentIndex& components, const Evidence& evidence);

}  // namespace spray::suspects
