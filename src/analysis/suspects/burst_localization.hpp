#pragma once

#include <vector>

#include "analysis/suspects/event_attribution.hpp"

namespace spray::report {

// Links of one switch that fail at different times are each too weak to beat that switch, whose
// rate is free in each epoch. Each burst of their events stays on one link, however, which a fault
// of the switch would rarely cause. Returns a source for each such part of `source`, and `source`
// itself if it has other events.
std::vector<EventSource> localize_bursts(const ComponentIndex& components, const Exposure& exposure,
                                         EventSource source);

}  // namespace spray::report
