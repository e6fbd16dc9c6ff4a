#pragma once

#include <span>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"

// Bounds on the pace score, for a step without complete records. They need one series of payload
// bytes for each receiver, and no sender's backlog. A smaller drain time owes more bytes: that of
// the lower bound counts only the ports into the receivers, and that of the upper bound follows
// from the step's end and its fault-free ideal time.
namespace spray::metrics {

// Judges the receivers of one leaf by their own drain time, and adds that and the passing scores to
// `chunk`. Keeps only the `records` that fail.
void bound_leaf_pace(const LeafContext& context, std::vector<ReceiverRecord>& records,
                     ResultChunk& chunk);

// Judges those by the drain time of all leaves, and gives each failure its period's score. `chunk`
// has all leaves of a step in which no write failed. Ignores `context.leaf`.
void bound_step_pace(const LeafContext& context, std::span<const ReceiverRecord> records,
                     ResultChunk& chunk);

}  // namespace spray::metrics
