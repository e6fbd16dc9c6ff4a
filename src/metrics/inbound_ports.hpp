#pragma once

#include <span>
#include <vector>

#include "metrics/fault_scope.hpp"
#include "metrics/leaf_context.hpp"
#include "metrics/path_outage.hpp"
#include "metrics/write_record.hpp"

namespace spray::metrics {

// The ports into one NIC, at the capacity that survives at each instant.
class InboundPorts {
 public:
  // Faults count only until `end_time`.
  InboundPorts(const LeafContext& context, const FaultList& faults, NicId nic,
               Picoseconds end_time);

  // When `size` wire bytes that start at `time` have crossed.
  [[nodiscard]] Picoseconds compute_finish_time(Picoseconds time, double size) const;

  // For each of `writes`, which are sorted by post time: how long it takes from its post to its
  // last byte, if the connections with posted bytes share the ports equally. A connection gets
  // no share during its `outages`, and their time is left out of its writes' durations.
  [[nodiscard]] std::vector<Picoseconds> compute_fair_durations(std::span<const WriteRecord> writes,
                                                                const OutageTable& outages) const;

 private:
  // Carries up to `size` bytes before `deadline`. Advances `time`, and returns the bytes left.
  double carry_bytes(Picoseconds& time, Picoseconds deadline, double size) const;

  LeafContext context_;
  FaultList faults_;
  NicId nic_;
  Picoseconds end_time_;
};

}  // namespace spray::metrics
