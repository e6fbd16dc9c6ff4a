#pragma once

#include <vector>

#include "analysis/suspects/observation.hpp"
#include "analysis/suspects/queue_bounds.hpp"

namespace spray::suspects {

// Each thread of join_logs takes about as much memory as the logs have.
inline constexpr std::uint32_t kMaxJoinThreadCount = 4;

struct JoinedLog {
  LoggingPeriods periods;
  std::vector<LoggedStripe> stripes;  // In time order.
  std::vector<Event> events;
  BySignal<double> excused_counts{};  // Packets that would be events if no queue explained them.
};

LoggingPeriods compute_logging_periods(const Evidence& evidence);

// Joins the senders' logs with the receivers', and compares each packet's fate with what the queues
// on its route explain. Uses the nominal rate and the cables' lengths. The result does not depend
// on `thread_count`.
JoinedLog join_logs(const Scenario& scenario, const ComponentIndex& components,
                    const Evidence& evidence, std::uint32_t thread_count);

}  // namespace spray::suspects
