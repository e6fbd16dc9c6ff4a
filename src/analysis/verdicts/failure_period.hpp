#pragma once

#include <functional>

#include "analysis/metrics/fault_scope.hpp"
#include "sim/workload/traffic_plan.hpp"

// Which faults promise 3 covers, and when they are judged.
namespace spray::metrics {

inline constexpr Picoseconds kMaxRecoveryTime = std::chrono::microseconds{200};

// Whether every connection keeps a path if the target of `fault` fails.
bool has_other_path(const Fault& fault, const FabricConfig& fabric);

// Whether `fault` is a `down` or `flap` fault that has_other_path.
bool is_judged_failure(const Fault& fault, const FabricConfig& fabric);

// Whether `fault` covers a path of any write of `step` whose planned start is before `max_start`.
bool covers_traffic(const Fault& fault, const Topology& topology, const workload::TrafficPlan& plan,
                    std::uint32_t step, Picoseconds max_start = kNever);

// The judged failures that start at one instant. They are judged together, until the last of them
// ends or another fault starts.
struct FailurePeriod {
  FaultList failures;
  Picoseconds start = kNever;  // kNever if `failures` is empty.
  Picoseconds end = kNever;    // Without failures: when the next fault starts.
};

// The period that holds `time`. `faults` is sorted by start time.
FailurePeriod find_failure_period(const FaultList& faults, const FabricConfig& fabric,
                                  Picoseconds time);

// An interval in which no fault starts or ends, and no outage's kMaxRecoveryTime does.
struct JudgedSegment {
  Picoseconds end;
  bool is_judged;
};

// The segment from `time` on, in the period that starts at `period_start`. The outages of a flap
// count only if `has_traffic` returns true for it.
JudgedSegment find_judged_segment(const FaultList& faults, const FabricConfig& fabric,
                                  Picoseconds period_start, Picoseconds time,
                                  const std::function<bool(const Fault&)>& has_traffic);

}  // namespace spray::metrics
