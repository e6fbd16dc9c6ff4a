#pragma once

#include <cstdint>

#include "metrics/leaf_context.hpp"
#include "metrics/result_chunk.hpp"

// The ideal time of a step, as docs/outputs.md defines it.
namespace spray::metrics {

struct StepInterval {
  std::uint32_t step;
  Picoseconds start_time;
  Picoseconds next_start_time;  // Faults that start at or after this time are ignored.
};

struct IdealBounds {
  IdealBound with_faults;
  IdealBound fault_free;

  void merge(const IdealBounds& other) {
    with_faults.merge(other.with_faults);
    fault_free.merge(other.fault_free);
  }
};

// The largest bound among the resources of one leaf index: its NICs' ports, their connections and
// ring chains, and its uplinks and downlinks. The step's ideal time is the maximum over the leaves.
IdealBounds compute_leaf_ideal(const LeafContext& context, const StepInterval& interval);

// The bound, with faults, of the ports of `nic` (kNicOutbound, kNicInbound) or of the fabric links
// of its leaf (kLeafUplinks, kLeafDownlinks). `context.leaf` must be the leaf of `nic`.
IdealBound compute_resource_bound(const LeafContext& context, const StepInterval& interval,
                                  ResourceKind kind, NicId nic);

}  // namespace spray::metrics
