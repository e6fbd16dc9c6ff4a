#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "sim/workload/traffic_plan.hpp"

// The limits of promise 3, which faults it covers, and when they are judged.
namespace spray::metrics {

inline constexpr double kRequiredShare = 0.85;
inline constexpr std::int64_t kWindowSlotCount = 20;

// Whether `fault` is a `down` or `flap` fault after which every connection keeps a path.
bool is_judged_failure(const Fault& fault, const FabricConfig& fabric);

// 200 us, or with several pods four round trips between them if that is longer.
Picoseconds get_max_recovery_time(const FabricConfig& fabric);

// Whether `fault` covers a path of any write of `step` whose planned start is before `max_start`.
bool covers_traffic(const Fault& fault, const Topology& topology, const workload::TrafficPlan& plan,
                    std::uint32_t step, Picoseconds max_start = kNever);

// Whether a step is small enough for a record of each write's placements, which the exact
// pace needs.
bool has_complete_records(const workload::TrafficPlan& plan);

// The faults that start at one instant. They are judged together, until another fault starts or
// the last of `failures` ends; without any, the last of `faults`.
struct FailurePeriod {
  FaultList faults;
  FaultList failures;  // Those that are is_judged_failure.
  Picoseconds start;
  Picoseconds end;
  Picoseconds max_recovery_time;
};

// `faults` is sorted by start time. The periods are disjoint, and in time order.
std::vector<FailurePeriod> list_failure_periods(const FaultList& faults,
                                                const FabricConfig& fabric);

}  // namespace spray::metrics
