#pragma once

#include <vector>

#include "report/event_attribution.hpp"

namespace spray::report {

// Several faulty links of one switch carry most of its routes, and their rates explain the events
// no better than the switch's. The switch's other routes delivered without an event, however.
// The same holds for one link in several planes, which looks like congestion in all of them.
// Returns a source for each of such parts, or else `source`.
std::vector<EventSource> split_into_parts(const ComponentIndex& components,
                                          const StripeSample& stripes, EventSource source);

}  // namespace spray::report
