#pragma once

#include <cstdint>
#include <vector>

#include "scenario/trace/trace.hpp"

namespace spray::trace {

struct Message {
  Rank source;
  Rank destination;
  NodeIndex send;
  NodeIndex receive;
};

// Runs `trace` on a nominal network without contention, to fix what a real run leaves to timing:
//
// - A receive takes the earliest send with its source, tag and context, as in MPI, and its size.
// - The k-th collective of a group in each member's file is one operation. A group runs one at a
//   time, as in NCCL: new edges chain them in the order in which they became ready.
//
// Throws InputError for a message without a match. It leaves a deadlock to validate_graph.
std::vector<Message> match_operations(Trace& trace);

}  // namespace spray::trace
