#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "analysis/metrics/ideal_time.hpp"
#include "scenario/parser.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::forecast {

// Bit i is set if a step posts the blocks that have the i-th distinct value of `every`.
using BlockPattern = std::uint64_t;

using ResourceKey = std::uint64_t;

inline ResourceKey get_resource_key(metrics::Resource resource) {
  return static_cast<std::uint64_t>(resource.kind) << 32 | resource.index;
}

// Whether `fault` loses packets all along, and not only until the NICs have found it.
inline bool is_lossy(const Fault& fault) {
  return fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt ||
         fault.kind == FaultKind::kFlap;
}

// The start of the outage that is in effect at `time`, or of the next one.
Picoseconds find_outage_start(const Fault& fault, Picoseconds time);

// The traffic of one step, without faults.
struct StepLoads {
  std::uint64_t step = 0;
  Picoseconds ideal_time{0};                 // 0 if the step has no write.
  std::vector<metrics::ResourceLoad> loads;  // Ordered by get_resource_key.
  std::shared_ptr<const metrics::PropagatedBounds> bounds;

  // Null if the resource carries nothing.
  [[nodiscard]] const metrics::ResourceLoad* find_load(ResourceKey key) const;
};

// A scenario that runs for a duration. Thread-safe.
class Job {
 public:
  // Throws InputError.
  Job(StreamedScenario streamed, std::uint32_t thread_count);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;

  // It has no faults.
  [[nodiscard]] const Scenario& get_scenario() const { return streamed_.scenario; }
  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const std::vector<FaultClass>& get_classes() const {
    return streamed_.fault_classes;
  }
  // The first class whose faults differ from those of `fault_class` only in place and time.
  [[nodiscard]] std::uint32_t get_fault_type(std::uint32_t fault_class) const {
    return fault_types_[fault_class];
  }
  // Of one step.
  [[nodiscard]] double get_packet_count() const { return plan_.get_packet_count(); }
  // For how many steps a NIC remembers a loss, and sends more parity.
  [[nodiscard]] std::uint64_t count_remembering_steps() const;
  [[nodiscard]] bool is_lossy_class(std::uint32_t fault_class) const {
    return lossy_classes_[fault_class];
  }
  [[nodiscard]] Picoseconds get_duration() const { return streamed_.duration; }
  [[nodiscard]] std::uint32_t get_thread_count() const { return thread_count_; }

  [[nodiscard]] BlockPattern get_pattern(std::uint64_t step) const;
  // The number of consecutive steps from `step` on that have its typical loads, or less.
  [[nodiscard]] std::uint64_t count_equal_steps(std::uint64_t step) const;

  // The steps below this index are cheap enough to have loads of their own draws. Any other has
  // typical loads.
  [[nodiscard]] std::uint64_t get_drawn_step_count() const { return drawn_step_count_; }
  // Of some consecutive drawn steps from `step` on. The result may refer to `buffer`.
  std::span<const StepLoads> get_drawn_loads(std::uint64_t step,
                                             std::vector<StepLoads>& buffer) const;
  // Of the connections from `source`, ordered by destination.
  [[nodiscard]] std::vector<metrics::ResourceLoad> compute_connection_loads(const StepLoads& loads,
                                                                            NicId source) const;
  // Whether a connection that has `plane_count` planes to itself might outlast the step.
  [[nodiscard]] bool can_connection_overrun(const StepLoads& loads, int plane_count) const;
  // Whether `fault` meets a busy period of the step with `loads` from `start` to `end`, and then
  // lasts for a whole timeout.
  [[nodiscard]] bool can_fail_step(const Fault& fault, const StepLoads& loads, Picoseconds start,
                                   Picoseconds end) const;
  // Those of the first step that has `pattern`.
  [[nodiscard]] const StepLoads& get_pattern_loads(BlockPattern pattern) const;
  // The part of that step's ideal time in which its busiest resource carries data. The rest is
  // computation or latency, to which the transport adds nothing in proportion.
  [[nodiscard]] double compute_busy_share(BlockPattern pattern) const;
  // Those of some step with the pattern of `step`. If the steps draw their traffic, each slice of
  // the job has another one's.
  [[nodiscard]] const StepLoads& get_typical_loads(std::uint64_t step) const;
  [[nodiscard]] std::uint64_t get_slice(std::uint64_t step) const {
    return step / slice_step_count_;
  }
  [[nodiscard]] bool has_slices() const { return !slice_loads_.empty(); }
  [[nodiscard]] StepLoads compute_loads(std::uint64_t step, std::uint32_t thread_count) const;

 private:
  [[nodiscard]] bool can_outage_fail_step(const Fault& fault, const StepLoads& loads,
                                          Picoseconds start, Picoseconds end) const;
  void find_fault_types();
  // Fills `loads`, from `first_step` on.
  void compute_drawn_loads(std::uint64_t first_step, std::span<StepLoads> loads) const;
  void draw_loads();

  StreamedScenario streamed_;
  std::uint32_t thread_count_;
  Topology topology_;
  workload::TrafficPlan plan_;
  std::vector<std::uint32_t> fault_types_;  // By class.
  std::vector<bool> lossy_classes_;
  std::vector<std::uint32_t> step_intervals_;  // The distinct values of `every` above 1.
  std::uint64_t drawn_step_count_ = 0;
  std::vector<StepLoads> cached_loads_;                                // Of the first drawn steps.
  std::map<BlockPattern, std::vector<const StepLoads*>> slice_loads_;  // From `cached_loads_`.
  std::uint64_t slice_step_count_ = INT64_MAX;
  double max_connection_size_;  // In one step; an upper bound.
  mutable std::mutex mutex_;
  mutable std::map<BlockPattern, StepLoads> pattern_loads_;
};

}  // namespace spray::forecast
