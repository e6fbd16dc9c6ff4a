#pragma once

#include "analysis/metrics/write_record.hpp"
#include "sim/nic/block_progress.hpp"
#include "sim/nic/leaf_state.hpp"
#include "sim/workload/simulated_memory.hpp"

namespace spray::nic {

// Joins the sender half in `message` with its receiver half in `memory`, which must have seen every
// event before the completion. Throws RunError if the write succeeded before its placement or
// delivery, outlived a crash of its receiver, or was delivered out of order.
//
// The record omits what reached the receiver after the completion, so that the checks do not depend
// on when the halves meet.
WriteRecord join_write(const LeafState& leaf, const LeafMessage& message,
                       const BlockProgress& block_progress, workload::SimulatedMemory& memory);

// The record of a failed write that has been joined, with what has reached the receiver since.
// Call at the end of the step.
WriteRecord make_final_record(const LeafState& leaf, const LeafMessage& message,
                              const BlockProgress& block_progress,
                              const workload::SimulatedMemory& memory);

}  // namespace spray::nic
