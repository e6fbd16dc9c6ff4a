#pragma once

#include <optional>

#include "host/perf/session.hpp"
#include "host/perf/statistics.hpp"

namespace spray::perf {

// How long one measurement runs.
struct Limit {
  std::chrono::nanoseconds duration;             // Of wall-clock time.
  std::optional<std::uint64_t> iteration_count;  // Takes precedence.
};

// How a bandwidth test posts its writes.
struct Posting {
  std::uint32_t depth;       // Most outstanding writes. TCP's are limited by its socket buffers.
  std::uint32_t batch_size;  // Most writes in one call, of libspray and of TCP alike.
};

// `kind` is one of the three bandwidth steps.
Bandwidth measure_bandwidth(Session& session, StepKind kind, std::uint64_t size,
                            const Posting& posting, const Limit& limit);

// `kind` is one of the two latency steps.
Latency measure_latency(Session& session, StepKind kind, std::uint64_t size, const Limit& limit);

// Lets the server exit.
void end_session(Session& session);

}  // namespace spray::perf
