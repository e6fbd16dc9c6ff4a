#pragma once

#include <cstdint>
#include <vector>

#include "report/source_model.hpp"

namespace spray::report {

// The parts of one faulty component differ in rate, since senders avoid them at different times.
// A part is a source of its own only with this many times the rate of the whole.
inline constexpr double kMinNestedRateRatio = 4.0;

// Routes whose events have one source.
struct EventSource {
  // Numbers of a ComponentIndex: the likeliest, then those that explain the events about as well.
  std::vector<std::uint32_t> candidates;
  std::vector<SampledRoute> routes;  // In time order.
};

// Finds the few components that explain the events of `routes`, which must have some. Each is a
// SourceModel, and a route belongs to one source. A component is added while that raises the
// log-likelihood by more than a margin plus the logarithm of its alternatives. The whole fabric
// takes the remaining routes, and is not in the result.
std::vector<EventSource> attribute_events(const ComponentIndex& components,
                                          const RouteIndex& routes, const Exposure& exposure);

}  // namespace spray::report
