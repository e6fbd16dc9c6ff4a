#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "analysis/metrics/step_bounds.hpp"

// What one step asks of each resource without faults. From that alone follows what any faults add
// to the resource's bound, so a fault needs no evaluation of the resources that it does not cover.
namespace spray::metrics {

struct ResourceLoad {
  Resource resource;
  std::vector<Demand> periods;  // Its busy periods; not empty.
  // Of a NIC's ports: the demands of each block with dependencies, in time order.
  std::vector<std::vector<Demand>> chain;
  Picoseconds fault_free_end;

  // What `faults` add to `fault_free_end`; kNever if the resource cannot end.
  [[nodiscard]] Picoseconds compute_delay(const Scenario& scenario, const Topology& topology,
                                          const StepFaults& faults) const;
  // The most that they add to a write that another one waits for.
  [[nodiscard]] Picoseconds compute_chain_delay(const Scenario& scenario, const Topology& topology,
                                                const StepFaults& faults) const;
};

// Builds the loads of one leaf's resources in one direction.
class ResourceLoadBuilder {
 public:
  // `fault_free_bounds` must outlive the builder. Passes the load of each resource that
  // `is_selected` to `handle_load`.
  ResourceLoadBuilder(const StepBounds& fault_free_bounds,
                      std::function<bool(Resource)> is_selected,
                      std::function<void(ResourceLoad)> handle_load)
      : bounds_(&fault_free_bounds),
        is_selected_(std::move(is_selected)),
        handle_load_(std::move(handle_load)) {}

  // Takes the `demands` of `nic` in `traffic_block`, one for each write.
  void add_segment(NicId nic, std::uint32_t traffic_block, std::span<const Demand> demands);
  // `resource` is a NIC's ports, after its last segment, or the leaf's fabric links. `periods` are
  // its busy periods.
  void add_resource(Resource resource, std::span<const Demand> periods);

 private:
  const StepBounds* bounds_;
  std::function<bool(Resource)> is_selected_;
  std::function<void(ResourceLoad)> handle_load_;
  std::vector<std::vector<Demand>> chain_;  // Of the current NIC.
};

// The resources with a load that have a link of `fault`, in both directions.
std::vector<Resource> list_covered_resources(const Fault& fault, const Topology& topology);

}  // namespace spray::metrics
