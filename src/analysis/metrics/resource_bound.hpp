#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "analysis/metrics/capacity.hpp"
#include "analysis/metrics/path_latency.hpp"
#include "analysis/metrics/resource_faults.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "sim/fabric/link.hpp"

namespace spray::metrics {

// Wire bytes that must cross a resource. The default value is the identity of merge.
struct Demand {
  Picoseconds start = kNever;  // Offset in the step.
  std::uint64_t wire_size = 0;
  Picoseconds forwarding_delay = kNever;  // Store-and-forward of the last byte.
  Distance distance = Distance::kFabric;  // The least of any byte.

  // Gives a demand that is no harder to serve than the two.
  void merge(const Demand& other) {
    start = std::min(start, other.start);
    wire_size += other.wire_size;
    forwarding_delay = std::min(forwarding_delay, other.forwarding_delay);
    distance = std::min(distance, other.distance);
  }
};

// Lower bounds for the last of a set of writes, as offsets in the step. kNever if it cannot end.
struct EndTimes {
  Picoseconds delivery{0};
  Picoseconds completion{0};

  void merge(const EndTimes& other) {
    delivery = std::max(delivery, other.delivery);
    completion = std::max(completion, other.completion);
  }
};

// Serves demands at the capacity of one resource that survives at each instant.
class ResourceTimeline {
 public:
  // The arguments must outlive the timeline.
  ResourceTimeline(const Scenario& scenario, const Topology& topology, const StepFaults& schedule,
                   Resource resource);

  // When `demand` has crossed, if it has the resource to itself; kNever if it cannot. This offset
  // omits the latency up to the resource.
  Picoseconds compute_finish_time(const Demand& demand);

  // When `demand` ends if it has the resource to itself.
  EndTimes compute_bound(const Demand& demand);
  // When the last of `demands` ends. Replaces them with one demand for each busy period of the
  // resource, which gives the same bound for it, also together with further demands.
  EndTimes compute_bound(std::vector<Demand>& demands);

 private:
  // Of the resource's links. A connection starts at its source's.
  [[nodiscard]] fabric::Hop get_hop() const;
  // The least time from the start of `demand` until its first byte reaches the resource.
  [[nodiscard]] Picoseconds compute_lead_time(const Demand& demand) const;
  // When `wire_size` bytes that start at offset `start` have crossed, if they reach the resource
  // `lead_time` later.
  Picoseconds carry_bytes(Picoseconds start, std::uint64_t wire_size, Picoseconds lead_time);
  // What `delay` faults add to the delivery of `demand` at offset `delivery_time`.
  [[nodiscard]] Picoseconds compute_data_delay(const Demand& demand, Picoseconds finish_time,
                                               Picoseconds delivery_time) const;
  // `demand` has crossed the resource at offset `finish_time`.
  [[nodiscard]] EndTimes add_latency(const Demand& demand, Picoseconds finish_time) const;
  void update_rate(Picoseconds offset);

  const Scenario* scenario_;
  const Topology* topology_;
  const StepFaults* schedule_;
  Resource resource_;
  ResourceFaults faults_;
  FaultList delay_faults_;
  double bytes_per_picosecond_ = 0.0;
  Picoseconds rate_start_{0};  // The rate holds for the offsets [rate_start_, next_change_).
  Picoseconds next_change_{0};
};

}  // namespace spray::metrics
