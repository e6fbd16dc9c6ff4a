#pragma once

#include <vector>

#include "analysis/suspects/delivery_log.hpp"
#include "analysis/suspects/event_attribution.hpp"

namespace spray::report {

// Whether the logged packets show that component `number`, of one plane, delivered on all routes
// without `parts` during its losses, and on too many for chance. Routes through
// `other_faults` are ignored.
bool delivers_past_parts(const ComponentIndex& components, const DeliveryLog& log,
                         std::uint32_t number, std::span<const std::uint32_t> parts,
                         std::span<const std::uint32_t> other_faults);

// Several faulty links of one switch carry most of its routes, and their rates explain the events
// no better than the switch's. The switch's other routes delivered without an event, however.
// The same holds for one link in several planes, which looks like congestion in all of them.
// Returns a source for each of such parts, or else `source`.
std::vector<EventSource> split_into_parts(const ComponentIndex& components,
                                          const StripeSample& stripes, const DeliveryLog& log,
                                          EventSource source);

}  // namespace spray::report
