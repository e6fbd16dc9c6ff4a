#pragma once

#include <cstdint>
#include <vector>

#include "metrics/fault_scope.hpp"
#include "metrics/leaf_context.hpp"

namespace spray::metrics {

// The goodput that the surviving capacity allows each receiver of one leaf. For one sender it is
// the sum over the planes of the least of four capacities: the ports at both ends and, between
// leaves, one NIC's equal share of each leaf's fabric links. For several senders it is the mean,
// weighted by their bytes in the step. It only caches, and has no state to save.
class GoodputLimit {
 public:
  // How long a cached capacity is used at most.
  static constexpr Picoseconds kLookahead = std::chrono::milliseconds{2};

  explicit GoodputLimit(const LeafContext& context);

  // Payload bytes that the NIC's ports carry in `duration` without faults.
  [[nodiscard]] double get_line_size(Picoseconds duration) const {
    return port_count_ * link_goodput_ * static_cast<double>(duration.count());
  }

  // Payload bytes allowed in [`begin`, `end`). `faults` must include those that overlap
  // [`begin`, `end` + kLookahead).
  double compute_allowed_size(std::uint32_t step, std::uint32_t nic_index, const FaultList& faults,
                              Picoseconds begin, Picoseconds end);

 private:
  // The capacity in [begin, end).
  struct Segment {
    Picoseconds begin;
    Picoseconds end;
    double capacity;
  };

  [[nodiscard]] double compute_capacity(NicId receiver, const FaultList& faults,
                                        Picoseconds time) const;

  LeafContext context_;
  double port_count_;
  double link_goodput_;  // Payload bytes per picosecond.
  std::uint32_t step_ = 0;
  std::size_t fault_count_ = 0;
  std::vector<std::vector<Segment>> segments_;  // By NIC: those that later windows can overlap.
};

}  // namespace spray::metrics
