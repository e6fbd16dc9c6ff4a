#pragma once

#include <cstdint>
#include <span>

#include "base/topology.hpp"
#include "scenario/fault_time_index.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::metrics {

// The inputs from which one leaf index is measured. Not owned.
struct LeafContext {
  const Scenario* scenario;
  const Topology* topology;
  const workload::TrafficPlan* plan;
  std::uint32_t leaf;
  // Of Scenario::get_judged_faults. Without it, each selection scans them all.
  const FaultTimeIndex* fault_times = nullptr;

  [[nodiscard]] std::span<const NicId> get_nics() const { return topology->get_leaf_nics(leaf); }
};

// Tests whether a NIC is on one leaf, mostly without reading the topology.
class LeafMembers {
 public:
  explicit LeafMembers(const LeafContext& context)
      : first_nic_(context.get_nics().front()),
        id_span_(context.get_nics().back() - first_nic_),
        leaf_(context.leaf),
        is_contiguous_(id_span_ + 1 == context.get_nics().size()),
        topology_(context.topology) {}

  [[nodiscard, gnu::always_inline]] bool contains(NicId nic) const {
    return nic - first_nic_ <= id_span_ &&
           (is_contiguous_ || topology_->get_location(nic).leaf == leaf_);
  }

 private:
  NicId first_nic_;
  std::uint32_t id_span_;
  std::uint32_t leaf_;
  bool is_contiguous_;
  const Topology* topology_;
};

}  // namespace spray::metrics
