#pragma once

#include <span>

#include "analysis/suspects/likelihood.hpp"
#include "analysis/suspects/suspects.hpp"

// What the hypotheses of the model mean.
namespace spray::suspects {

enum class Cause : std::uint8_t {
  kCongestion,  // Or any other cause that is no fault of the component. Never reported.
  kUndecided,
  kFault,
};

Cause classify_cause(const Scenario& scenario, const ObservationTable& table,
                     const Hypothesis& hypothesis);

// Whether `hypotheses`, which are those of one component, have only reported events, and so many
// losses that the logs would have some.
bool is_absent_from_logs(const ObservationTable& table, std::span<const Hypothesis> hypotheses);

// How often the hypothesis has its component lose every packet.
std::size_t count_outages(const Scenario& scenario, const ObservationTable& table,
                          const Hypothesis& hypothesis);

// Whether one of `hypotheses` is an outage that congestion cannot explain.
bool has_outage(const ObservationTable& table, std::span<const Hypothesis> hypotheses);

// A suspect without candidates, from the `hypotheses` on one component. Requires at least one.
Suspect describe_fault(const Scenario& scenario, const ObservationTable& table,
                       std::span<const Hypothesis> hypotheses);

}  // namespace spray::suspects
