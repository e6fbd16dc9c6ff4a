#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "analysis/metrics/index_set.hpp"
#include "analysis/verdicts/backlog_tracker.hpp"
#include "analysis/verdicts/drain_sample.hpp"
#include "analysis/verdicts/pace_windows.hpp"
#include "analysis/verdicts/posted_writes.hpp"
#include "sim/workload/simulated_memory.hpp"

namespace spray::metrics {

// Measures the pace score of each failure period on the receivers of one leaf, as docs/verdicts.md
// defines it. Results do not depend on whether the leaf runs a window in which it has no event.
class PaceTracker {
 public:
  explicit PaceTracker(const LeafContext& context);

  // `halves` must outlive the tracker.
  void attach_memory(std::uint32_t nic_index, std::span<const workload::ReceiverHalf> halves) {
    memories_[nic_index] = halves;
  }

  void begin_step(std::uint32_t step, Picoseconds start_time);
  void end_step(Totals& totals);

  // The record functions below must be called between these two. Windows may repeat.
  void begin_window(Picoseconds start_time, Picoseconds end_time);
  void end_window();

  // This leaf's sample at the end of its last window with a post, a transmission, an ACK or a
  // placement.
  [[nodiscard]] const DrainSample& get_drain_sample() const { return own_sample_; }
  // Takes the merged sample of all leaves, between any two windows.
  void record_drain_sample(const DrainSample& sample);

  // These two are as in LeafRecorder.
  [[nodiscard]] bool record_post(std::uint32_t nic_index, const workload::PlannedWrite& write,
                                 Picoseconds time);
  void record_post_notice(std::uint32_t nic_index, std::uint32_t incoming_index, Picoseconds time);

  // Takes the wire bytes and the packets of a first transmission.
  void record_transmission(std::uint32_t nic_index, NicId destination, std::int64_t size,
                           std::uint32_t packet_count) {
    has_activity_ = true;
    backlogs_.record_transmission(nic_index, destination, size, packet_count);
  }
  // Takes the NIC's unacknowledged packets after an ACK.
  void record_acknowledgement(std::uint32_t nic_index, std::uint32_t unacknowledged_count) {
    has_activity_ = true;
    backlogs_.set_unacknowledged_count(nic_index, unacknowledged_count);
  }

  // Judges the NIC's slot boundaries up to `time`. Call before the first placement in each slot.
  void advance_time(std::uint32_t nic_index, Picoseconds time) {
    has_activity_ = true;
    if (is_tracking()) {
      judge_slots(nic_index, time / RecoveryTracker::kSlot);
    }
  }

  // Takes the wire bytes of a first placement.
  [[gnu::always_inline]] void record_placement(std::uint32_t nic_index, NicId source,
                                               std::uint32_t size) {
    if (is_tracking()) {
      backlogs_.add_incoming_size(nic_index, source, -std::int64_t{size});
    }
  }

  void prefetch_nic(std::uint32_t nic_index) const {
    backlogs_.prefetch_nic(nic_index);
    if (is_tracking()) {
      prefetch_object(receivers_[nic_index]);
    }
  }
  // Reads what prefetch_nic loads.
  void prefetch_windows(std::uint32_t nic_index) const {
    if (is_tracking()) {
      receivers_[nic_index].windows.prefetch_windows();
    }
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(step_, step_start_, period_start_, own_sample_, backlogs_, receivers_, noticed_writes_,
            drain_rates_, score_, scores_);
    period_end_ = Picoseconds{0};
    traffic_coverage_.clear();
  }

 private:
  using ClassRates = std::array<float, BacklogTracker::kSenderClassCount>;

  // A post that counts towards the receiver's backlog from `slot` on.
  struct RecentPost {
    std::int64_t slot;
    std::int64_t size;
    std::uint64_t sender_class;
  };

  struct alignas(64) Receiver {
    PaceWindows windows;
    std::int64_t next_slot = 0;     // The first boundary that is not judged yet.
    std::int64_t noticed_size = 0;  // Of the posts since the period began.
    Picoseconds segment_end{0};
    Picoseconds capacity_end{0};    // When `class_rates` must be computed again.
    ClassRates class_rates{};       // Each class's equal-share capacity, in bytes per picosecond.
    std::uint32_t fault_count = 0;  // When the segment was computed.
    bool is_judged = false;
    BacklogTracker::ClassSizes recent_sizes{};
    RingQueue<RecentPost> recent_posts;  // In slot order.

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(windows, next_slot, noticed_size, segment_end, capacity_end, class_rates, fault_count,
              is_judged, recent_sizes, recent_posts);
    }
  };

  // The inverse of the fabric's drain time, per picosecond.
  struct DrainRate {
    std::int64_t first_slot;
    double rate;
  };

  [[nodiscard]] bool is_tracking() const { return period_start_ != kNever; }
  // The step's faults that are judged, and those that reduce capacity: none in a control run. They
  // include all that start soon after `time`.
  const FaultList& get_judged_faults(Picoseconds time);
  const FaultList& get_capacity_faults(Picoseconds time);
  // Whether `fault`, one of get_judged_faults, covers a path of a write of the step.
  bool has_traffic(const Fault& fault);
  [[nodiscard]] bool is_post_planned(const workload::PlannedWrite& write) const;
  [[nodiscard]] std::int64_t get_wire_size(std::uint64_t size) const;

  void update_period();
  void begin_period(const FailurePeriod& period);
  void end_period(Picoseconds time);
  // Computes the receiver's class rates at `time`. `classify_write` takes each incoming write, and
  // returns the class of its sender.
  void compute_class_rates(std::uint32_t nic_index, Picoseconds time, auto classify_write);
  // Slots up to `last_time` will be judged at once.
  void begin_segment(std::uint32_t nic_index, Picoseconds time, Picoseconds last_time);
  void judge_slots(std::uint32_t nic_index, std::int64_t last_slot);
  // Returns false if a window had no placement, after which the score cannot fall.
  bool close_windows(std::uint32_t nic_index, std::int64_t slot);
  // The size that the receiver is owed in `slot`. Lowers `end_slot` to the next change of that.
  // Returns nothing if no segment would owe it any.
  std::optional<std::int64_t> compute_owed_size(std::uint32_t nic_index, std::int64_t slot,
                                                std::int64_t& end_slot);

  Picoseconds period_start_ = kNever;
  bool has_activity_ = false;  // In the current window.
  std::vector<Receiver> receivers_;
  BacklogTracker backlogs_;
  LeafContext context_;
  FaultSelector fault_selector_;
  FaultSelector capacity_fault_selector_;
  OnTimePosts on_time_posts_;
  std::int64_t min_owed_size_;
  std::vector<std::span<const workload::ReceiverHalf>> memories_;

  std::uint32_t step_ = 0;
  Picoseconds step_start_{0};
  Picoseconds window_start_{0};
  Picoseconds window_end_{0};
  std::size_t fault_count_ = 0;  // When the next two were computed.
  Picoseconds period_end_{0};
  Picoseconds notice_start_ = kNever;               // Posts from here on always have a notice.
  std::map<std::uint32_t, bool> traffic_coverage_;  // Caches has_traffic, by fault index.

  DrainSample own_sample_;
  std::vector<IndexSet> noticed_writes_;  // By NIC.
  std::vector<DrainRate> drain_rates_;    // In time order; never empty.
  PaceScore score_;                       // Of the current period.
  KeyedTable<std::int64_t, PaceScore> scores_;
};

}  // namespace spray::metrics
