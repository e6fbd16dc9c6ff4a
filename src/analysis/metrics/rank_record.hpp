#pragma once

#include <cstdint>
#include <vector>

#include "base/units.hpp"

namespace spray::metrics {

// kNever for what did not happen.
struct NodeTimes {
  Picoseconds start = kNever;
  Picoseconds end = kNever;
};

struct IntraHostDelivery {
  std::uint64_t receive_index;  // See workload::TransferIndexes.
  Picoseconds due_time;
  Picoseconds time;  // Later if the host was paused.
};

// One iteration of one rank.
struct RankIteration {
  Picoseconds start = kNever;
  Picoseconds end = kNever;
  Picoseconds compute{0};  // While a compute node ran.
  Picoseconds overlap{0};  // The part of that in which a communication node ran too.
};

// What one rank of a graph block did in one step.
struct RankRecord {
  std::uint32_t traffic_block = 0;
  std::uint32_t rank = 0;
  std::uint64_t intra_host_size = 0;      // The bytes that it sent inside its host.
  Picoseconds crash_time = kNever;        // When a crash of its host ended it.
  bool has_cancelled_write = false;       // By that crash.
  std::vector<RankIteration> iterations;  // Those that it started.
  // These two are empty unless TrafficPlan::records_nodes().
  std::vector<NodeTimes> nodes;                          // By iteration, then by node.
  std::vector<IntraHostDelivery> intra_host_deliveries;  // By receive index.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(traffic_block, rank, intra_host_size, crash_time, has_cancelled_write, iterations,
            nodes, intra_host_deliveries);
  }
};

}  // namespace spray::metrics
