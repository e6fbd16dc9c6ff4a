#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/resource_load.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "analysis/metrics/step_bounds.hpp"
#include "analysis/verdicts/outgoing_sizes.hpp"

// The ideal time of a step and of its traffic blocks, as docs/outputs.md defines it.
namespace spray::metrics {

struct StepInterval {
  std::uint32_t step;
  Picoseconds start_time;
  Picoseconds next_start_time;  // Faults that start at or after this time are ignored.

  bool operator==(const StepInterval&) const = default;
};

// The bounds of one step, with its dependencies propagated over all NICs.
struct PropagatedBounds {
  // Ignores `context.leaf`.
  PropagatedBounds(const LeafContext& context, const StepInterval& step_interval);

  StepInterval interval;
  StepBounds fault_free;
  std::optional<StepBounds> with_faults;  // Unset if the step has no fault.
};

// Lets the leaves of one run share the PropagatedBounds of the current step, and the sizes that
// bound its goodput. Thread-safe.
class PropagatedBoundsCache {
 public:
  [[nodiscard]] std::shared_ptr<const PropagatedBounds> get_bounds(
      const LeafContext& context, const StepInterval& interval) const;
  [[nodiscard]] const OutgoingSizesCache& get_outgoing_sizes() const { return outgoing_sizes_; }

 private:
  OutgoingSizesCache outgoing_sizes_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const PropagatedBounds> bounds_;
};

// One NIC's writes of one traffic block, in one direction.
struct SegmentKey {
  NicId nic;
  std::uint32_t traffic_block;
  std::uint32_t is_outgoing;

  auto operator<=>(const SegmentKey&) const = default;
};

// The measured offset of the first post of each segment whose block has predecessors.
using FirstPostTable = HashedTable<SegmentKey, Picoseconds>;

struct IdealBounds {
  IdealBound with_faults;
  IdealBound fault_free;
  KeyedTable<std::uint32_t, BlockIdeal> blocks;  // With faults.
  KeyedTable<std::uint32_t, ChainIdeal> chains;
  FaultDelayTable fault_delays;

  void merge(const IdealBounds& other) {
    with_faults.merge(other.with_faults);
    fault_free.merge(other.fault_free);
    blocks.merge(other.blocks);
    chains.merge(other.chains);
    fault_delays.merge(other.fault_delays);
  }
};

// The largest bound among the resources of one leaf index: its NICs' ports, posts, connections and
// dependency chains, its uplinks and downlinks, and in a pod's first and last leaf index the pod's
// core links. The step's ideal time is the maximum over the
// leaves. `first_posts` affects only the bounds of the blocks.
IdealBounds compute_leaf_ideal(const LeafContext& context, const PropagatedBounds& bounds,
                               const FirstPostTable& first_posts = {});

// The same bound for PropagatedBounds::fault_free alone. Passes the load of each of the leaf's
// resources to `handle_load`.
Picoseconds compute_leaf_loads(const LeafContext& context, const StepBounds& bounds,
                               const std::function<void(ResourceLoad)>& handle_load);

// A time in which a resource has bytes to carry.
struct BusyPeriod {
  Picoseconds start;  // Offset in the step.
  Picoseconds duration;
  std::uint64_t wire_size;
};

// The busy periods, in time order and with faults, of the ports of `nic` (kNicOutbound,
// kNicInbound) or of the fabric links of its leaf (kLeafUplinks, kLeafDownlinks), if no write
// waited for a block or a trigger. `context.leaf` must be the leaf of `nic`.
std::vector<BusyPeriod> list_busy_periods(const LeafContext& context, const StepInterval& interval,
                                          ResourceKind kind, NicId nic);

}  // namespace spray::metrics
