#pragma once

#include <span>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/resource_faults.hpp"
#include "analysis/verdicts/path_outage.hpp"

// The times that degraded NIC ports impose on an incast, besides that of its data at their total
// capacity. `writes` have one destination and are sorted by post time. Each result has a value for
// each write, which is 0 if no port involved is degraded.
namespace spray::metrics {

// From post to completion, if the connections' ACKs share the receiver's outbound ports equally.
std::vector<Picoseconds> compute_ack_durations(const LeafContext& context,
                                               const StepFaults& schedule,
                                               std::span<const WriteRecord> writes,
                                               const OutageTable& outages);

// The round trip of the write's first packet and an ACK. Each takes the fastest ports, since a
// packet cannot be divided between ports.
std::vector<Picoseconds> compute_min_round_trips(const LeafContext& context,
                                                 const StepFaults& schedule,
                                                 std::span<const WriteRecord> writes);

}  // namespace spray::metrics
