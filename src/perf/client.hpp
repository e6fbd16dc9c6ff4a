#pragma once

#include <optional>

#include "perf/session.hpp"
#include "perf/statistics.hpp"

namespace spray::perf {

// How long one measurement runs.
struct Limit {
  std::chrono::nanoseconds duration;             // Of wall-clock time.
  std::optional<std::uint64_t> iteration_count;  // Takes precedence.
};

// `kind` is one of the three bandwidth steps. At most `depth` writes are outstanding.
Bandwidth measure_bandwidth(Session& session, StepKind kind, std::uint64_t size,
                            std::uint32_t depth, const Limit& limit);

// `kind` is one of the two latency steps.
Latency measure_latency(Session& session, StepKind kind, std::uint64_t size, const Limit& limit);

// Lets the server exit.
void end_session(Session& session);

}  // namespace spray::perf
