#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/index_set.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/outgoing_sizes.hpp"

namespace spray::metrics {

// The goodput that the surviving capacity allows each receiver of one leaf. For one sender it is
// the sum over the planes of the least of four capacities: the ports at both ends and, between
// leaves, one NIC's equal share of each leaf's fabric links. For several senders it is the mean,
// weighted by the bytes that they have posted. Once a sender has delivered all of those, it is at
// most what the others offer: each its capacity, times the part of its bytes in the step that it
// has posted to this receiver. It only caches, and has no state to save.
class GoodputLimit {
 public:
  // How long a cached capacity is used at most.
  static constexpr Picoseconds kLookahead = std::chrono::milliseconds{2};

  struct Interval {
    std::uint32_t step;
    std::uint32_t nic_index;
    Picoseconds begin;
    Picoseconds end;
  };

  // Incoming writes of the NIC: at the start of an interval, and at its end.
  struct Progress {
    const IndexSet* posted;
    const IndexSet* delivered;  // May be empty instead.
  };

  // `outgoing_sizes` must outlive the object.
  GoodputLimit(const LeafContext& context, const OutgoingSizesCache& outgoing_sizes);

  // Payload bytes that the NIC's ports carry in `duration` without faults.
  [[nodiscard]] double get_line_size(Picoseconds duration) const {
    return port_count_ * link_goodput_ * static_cast<double>(duration.count());
  }

  // Whether at most `size` payload bytes are allowed in `interval`. `faults` must include those
  // that overlap [begin, end + kLookahead).
  [[nodiscard]] bool is_reached(double size, const Interval& interval, const FaultList& faults,
                                const Progress& progress);

 private:
  // The capacity in [begin, end), after `delivered_count` deliveries.
  struct Segment {
    Picoseconds begin;
    Picoseconds end;
    double capacity;
    std::uint64_t delivered_count;
  };

  // The segments of one NIC that later windows can overlap.
  struct NicSegments {
    std::vector<Segment> maximum;  // Of the fastest sender in the step.
    std::vector<Segment> current;  // After `posted_count` posts.
    std::uint64_t posted_count = 0;
    // Includes those that affect the NIC's senders or their paths in [faults_begin, faults_end).
    FaultList faults;
    Picoseconds faults_begin{0};
    Picoseconds faults_end{0};
  };

  // Makes the NIC's own list of faults cover `interval`.
  void select_nic_faults(const Interval& interval, const FaultList& faults);
  // Without `progress`, these give the maximum.
  double compute_allowed_size(const Interval& interval, const Progress* progress);
  [[nodiscard]] double compute_capacity(NicId receiver, const FaultList& faults, Picoseconds time,
                                        const Progress* progress) const;

  LeafContext context_;
  const OutgoingSizesCache* outgoing_sizes_;
  double port_count_;
  double link_goodput_;  // Payload bytes per picosecond.
  std::uint32_t step_ = 0;
  std::span<const Fault> all_faults_;  // What the cached lists point into.
  std::vector<NicSegments> segments_;
};

}  // namespace spray::metrics
