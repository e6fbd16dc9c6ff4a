#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "sim/nic/environment.hpp"
#include "sim/nic/leaf_message.hpp"
#include "sim/nic/trigger_counters.hpp"

namespace spray::nic {

// How far the current step is. Only the sum over all leaves has a meaning.
struct StepProgress {
  std::int64_t open_count =
      0;  // Writes scheduled or posted, graphs' events, and messages in transit.
  std::int64_t blocked_count = 0;  // Writes that wait for another write, and unfinished ranks.
  Picoseconds last_completion_time{0};

  void merge(const StepProgress& other) {
    open_count += other.open_count;
    blocked_count += other.blocked_count;
    last_completion_time = std::max(last_completion_time, other.last_completion_time);
  }
};

// The lists of a GraphExecutor, which are empty between two events. Shared, they stay in the cache.
struct GraphWork {
  // What a call asks of its NIC, at the time of the call.
  std::vector<std::uint32_t> released_writes;  // Outgoing indexes.
  std::vector<std::uint32_t> ended_blocks;
  // Of the rank that a call advances.
  std::vector<std::uint32_t> ended_nodes;
  std::vector<std::uint16_t> changed_streams;
};

// The state that the NICs of one leaf share.
struct LeafState {
  LeafState(const Environment& run_environment, std::uint32_t leaf)
      : environment(&run_environment),
        triggers(run_environment, run_environment.topology->get_leaf_nics(leaf)) {}

  const Environment* environment;
  TriggerCounters triggers;
  std::uint32_t step = 0;
  Picoseconds step_start_time{0};
  StepProgress progress;
  std::vector<LeafMessage> outbox;
  GraphWork graph_work;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(triggers, step, step_start_time, progress, outbox);
  }
};

}  // namespace spray::nic
