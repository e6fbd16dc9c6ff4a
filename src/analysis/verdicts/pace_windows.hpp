#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "analysis/verdicts/failure_period.hpp"
#include "base/flat_array.hpp"

// The periods and windows of the pace test, as verdicts/README.md defines them.
namespace spray::metrics {

inline constexpr std::int64_t kNoSlot = std::numeric_limits<std::int64_t>::max();

// The least time in which a backlog is owed. Between pods, that of a retransmission.
inline Picoseconds get_min_drain_time(const FabricConfig& fabric) {
  return std::max<Picoseconds>(std::chrono::microseconds{20}, fabric.has_pods()
                                                                  ? fabric.get_unloaded_round_trip()
                                                                  : Picoseconds{0});
}

// From the post of `write` until its bytes are owed: a round trip, or on slow links the least time
// in which its first packet can be placed.
Picoseconds compute_owing_delay(const LeafContext& context, const workload::PlannedWrite& write);

// A FailurePeriod with a failure.
struct PacePeriod : FailurePeriod {
  // Consecutive slots that are all judged, or all within `max_recovery_time` of an outage's start.
  struct Segment {
    std::int64_t end_slot;
    bool is_judged;
  };

  FaultList flaps;  // Those whose every outage gets its own recovery time.

  [[nodiscard]] std::int64_t get_first_slot() const {
    return round_up_to_slot(start + max_recovery_time);
  }
  // The segment from `slot` on.
  [[nodiscard]] Segment find_segment(std::int64_t slot) const;
};

// At least `start_time`. A fault that starts later may not have been injected yet.
Picoseconds find_last_placement_time(std::span<const ReceiverRecord> records,
                                     Picoseconds start_time);

// Those of `step` that overlap [`start_time`, `end_time`), in time order.
std::vector<PacePeriod> list_pace_periods(const LeafContext& context, std::uint32_t step,
                                          Picoseconds start_time, Picoseconds end_time);

// The open windows of one receiver.
class PaceWindows {
 public:
  // `packet_size` is that of a full packet, in the unit of all other sizes.
  PaceWindows(NicId nic, std::uint32_t packet_size);

  void add_placement(std::uint64_t size) { placed_size_ += size; }
  // Discards the windows that start before `slot`.
  void drop_windows(std::int64_t slot);
  // Starts a window at `slot`, and merges those that are complete before `end_slot` into `score`.
  // Each of these slots owes `slot_size`, and none has a placement.
  void judge_slots(std::int64_t slot, std::int64_t end_slot, double slot_size, PaceScore& score);

 private:
  // With the running totals at its start.
  struct Window {
    std::int64_t slot;
    std::uint64_t placed_size;
    double owed_size;
  };

  NicId nic_;
  double min_owed_size_;
  std::uint64_t placed_size_ = 0;
  double owed_size_ = 0.0;
  RingQueue<Window> windows_;
};

}  // namespace spray::metrics
