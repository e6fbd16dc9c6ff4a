#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "report/delivery_log.hpp"
#include "report/event_attribution.hpp"
#include "report/fault_set.hpp"

namespace spray::report {

// Whether a known fault explains the loss of a packet on the route.
using RoutePredicate = std::function<bool(const SampledRoute&)>;

// A component that drops packets in most planes has no healthy counterpart to be compared with.
// `number` spans the planes and is no NIC or host; `routes` are its unexplained logged losses.
// Returns a source for each lossy plane, or none if congestion or narrower components explain most
// losses. The packets of routes for which `has_suspect` holds are ignored.
std::vector<EventSource> find_uniform_losses(const ComponentIndex& components,
                                             const DeliveryLog& log, std::uint32_t number,
                                             std::span<const SampledRoute> routes,
                                             const RoutePredicate& has_suspect);

// Removes the faults that losses on routes through the lossy component `number` revealed, unless
// their logged loss rate is far above its own. Senders avoid some of its links by chance.
void remove_similar_parts(const ComponentIndex& components, const DeliveryLog& log,
                          std::uint32_t number, FaultSet& faults);

}  // namespace spray::report
