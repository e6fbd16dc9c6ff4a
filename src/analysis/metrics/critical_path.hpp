#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"

// The chain of dependent writes that ends with a step's last completion. docs/outputs.md defines
// its parts.
namespace spray::metrics {

struct PathTimes {
  Picoseconds start_delay{0};  // `start` and `jitter`.
  Picoseconds compute{0};
  Picoseconds intra_host{0};  // Transfers between the ranks of one host.
  Picoseconds posting{0};
  Picoseconds wire{0};
  Picoseconds latency{0};
  Picoseconds queueing{0};
  Picoseconds faults{0};
  Picoseconds unattributed{0};  // Queueing or a fault's effect; the records do not decide.
};

// The part of the path in one traffic block.
struct PathBlock {
  std::uint32_t traffic_block = 0;
  std::uint32_t write_count = 0;
  PathTimes times;
};

// The times of all blocks add up to the step's duration. Empty if the step has no critical path.
struct CriticalPath {
  std::vector<PathBlock> blocks;   // In time order.
  std::vector<FaultDelay> faults;  // PathTimes::faults by fault, the longest first.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(blocks, faults);
  }
};

// `chunk` holds all leaves of a step, with its rows in leaf order. The result is empty if a write
// failed, or has_critical_path(`plan`) is false.
CriticalPath trace_critical_path(const Scenario& scenario, const Topology& topology,
                                 const workload::TrafficPlan& plan, const ResultChunk& chunk);

}  // namespace spray::metrics
