#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "report/component_index.hpp"

namespace spray::report {

// One route of a metrics::RouteSample.
struct SampledRoute {
  metrics::EvidenceKey key;
  metrics::RouteEvents events;
  double event_count;  // Scaled up, so that the sample stands for all routes of its key.
  double weight;       // As evidence, in independent events. Positive.
};

// Routes whose events have one source.
struct EventSource {
  // Numbers of a ComponentIndex: the likeliest, then those that explain the events about as well.
  std::vector<std::uint32_t> candidates;
  std::vector<std::uint32_t> route_indexes;
};

// Finds the few components that explain the events of `routes`. Each is a Poisson source with one
// rate on all its traffic, and a route belongs to one source. A component is added while that
// raises the log-likelihood by more than `margin` plus the logarithm of its alternatives. The whole
// fabric takes the remaining routes, and is not in the result.
std::vector<EventSource> attribute_events(const ComponentIndex& components,
                                          std::span<const SampledRoute> routes, double margin);

}  // namespace spray::report
