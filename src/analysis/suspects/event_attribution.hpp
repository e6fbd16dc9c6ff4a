#pragma once

#include <cstdint>
#include <vector>

#include "analysis/suspects/source_model.hpp"

namespace spray::report {

// The parts of one faulty component differ in rate, since senders avoid them at different times.
// A part is a source of its own only with this many times the rate of the whole.
inline constexpr double kMinNestedRateRatio = 4.0;
inline constexpr std::size_t kMaxPartCount = 8;
// Parts with more of its traffic are the component itself.
inline constexpr double kMaxPartShare = 0.8;
// A component is a candidate unless the likeliest is over 100 times as likely.
inline constexpr double kCandidateLogOdds = 4.6;
// A port's own signals are certain, and together count as this many packets.
inline constexpr double kPortEventWeight = 16.0;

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
