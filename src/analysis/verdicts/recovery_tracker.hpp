#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "analysis/verdicts/goodput_limit.hpp"
#include "analysis/verdicts/posted_writes.hpp"
#include "base/prefetch.hpp"

namespace spray::metrics {

// Measures each fault's recovery time on the receivers of one leaf, as docs/outputs.md defines it.
// The windows slide by one slot.
class RecoveryTracker {
 public:
  static constexpr Picoseconds kSlot = std::chrono::microseconds{1};
  static constexpr std::int64_t kWindowSlotCount = 20;
  static constexpr Picoseconds kWindow = kWindowSlotCount * kSlot;
  static constexpr double kRequiredShare = 0.85;

  // `outgoing_sizes` must outlive the tracker.
  RecoveryTracker(const LeafContext& context, const OutgoingSizesCache& outgoing_sizes);

  // Judges the NIC's windows that end at or before `time` into `chunk`, and returns the end of the
  // slot that holds `time`. `placed_size` counts the step's placements before `time`.
  Picoseconds advance_time(std::uint32_t nic_index, Picoseconds time, std::uint64_t placed_size,
                           ResultChunk& chunk);

  // As in LeafRecorder.
  void record_post_notice(std::uint32_t nic_index, std::uint32_t incoming_index, Picoseconds time,
                          std::uint32_t step);

  // Takes the delivery of an incoming write, after the placement that caused it.
  void record_delivery(std::uint32_t nic_index, std::uint32_t incoming_index) {
    receivers_[nic_index].delivered_writes.insert(incoming_index);
  }

  void prefetch_receiver(std::uint32_t nic_index) const { prefetch_object(receivers_[nic_index]); }

  // Ends the judging of the NIC's step at `next_start_time`. `placed_size` restarts from 0.
  void end_step(std::uint32_t nic_index, Picoseconds next_start_time, std::uint64_t placed_size,
                ResultChunk& chunk);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(receivers_, posted_writes_);
  }

 private:
  struct Receiver {
    std::int64_t next_slot = 0;                // The first slot boundary that is not judged yet.
    std::vector<std::uint32_t> judged_faults;  // Affected and saturated; not over yet.
    Picoseconds first_fault_end = kNever;      // Among those.
    // Of the last windows above and below the required share. They are committed to the faults'
    // totals only when a fault starts or its judging ends, so a slot's cost is constant.
    Picoseconds passed_window_end = kUnset;
    Picoseconds failed_window_end = kUnset;
    // The step's placed bytes at the last boundaries, modulo 2^32, by slot modulo the array's size.
    std::array<std::uint32_t, kWindowSlotCount> history{};
    IndexSet delivered_writes;

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(next_slot, judged_faults, first_fault_end, passed_window_end, failed_window_end,
              history, delivered_writes);
    }
  };

  // The goodput of one NIC in [end_time - kWindow, end_time).
  struct Window {
    std::uint32_t nic_index;
    Picoseconds end_time;
    std::uint64_t size;
    std::uint64_t earlier_size;  // Placed in the step before the window.
  };

  void start_judging(const Window& window, const FaultList& faults, ResultChunk& chunk);
  void judge_window(const Window& window, const FaultList& faults, ResultChunk& chunk);
  void end_judging(std::uint32_t nic_index, Picoseconds time, const FaultList& faults,
                   ResultChunk& chunk);
  void commit_windows(std::uint32_t nic_index, const FaultList& faults, ResultChunk& chunk);
  void judge_empty_windows(Window last_window, const FaultList& faults, ResultChunk& chunk);
  [[nodiscard]] bool is_saturated(const Window& window, const ResultChunk& chunk,
                                  const IndexSet& delivered);
  // At the start of `window`. The windows of one NIC must come in time order.
  const PostedWrites& get_posted_writes(const Window& window, const ResultChunk& chunk);
  [[nodiscard]] bool has_backlog(const Window& window, const ResultChunk& chunk);

  LeafContext context_;
  FaultSelector fault_selector_;
  FaultSelector capacity_fault_selector_;  // Has no fault in a control run.
  OnTimePosts on_time_posts_;
  GoodputLimit goodput_limit_;
  std::vector<Receiver> receivers_;
  std::vector<PostedWrites> posted_writes_;  // By NIC.
};

}  // namespace spray::metrics
