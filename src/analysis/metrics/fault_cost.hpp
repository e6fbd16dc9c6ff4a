#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/step_bounds.hpp"

// What each fault adds to the ideal time of a step. Only the resources that a fault touches are
// evaluated for it, each from its fault-free busy periods.
namespace spray::metrics {

// Measures the faults of one leaf's resources in one direction.
class FaultDelayRecorder {
 public:
  // The arguments must outlive the recorder. It merges its results into `delays`.
  FaultDelayRecorder(const LeafContext& context, const StepBounds& fault_free_bounds,
                     const StepFaults& schedule, FaultDelayTable& delays)
      : context_(context), bounds_(&fault_free_bounds), schedule_(&schedule), delays_(&delays) {}

  // Takes the fault-free `demands` of `nic` in `traffic_block`, one for each write.
  void add_segment(NicId nic, std::uint32_t traffic_block, std::span<const Demand> demands);
  // `resource` is a NIC's ports, after its last segment, or the leaf's fabric links. `periods` are
  // its fault-free busy periods.
  void add_resource(Resource resource, std::span<const Demand> periods);

 private:
  LeafContext context_;
  const StepBounds* bounds_;
  const StepFaults* schedule_;
  FaultDelayTable* delays_;
  std::vector<std::vector<Demand>> chain_;  // The current NIC's segments with dependencies.
};

// The positive costs in the step of `chunk`, which has all leaves, by fault index. A cost is kNever
// if the step cannot end.
std::map<std::uint32_t, Picoseconds> compute_ideal_costs(const ResultChunk& chunk);

}  // namespace spray::metrics
