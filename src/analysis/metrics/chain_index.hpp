#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "base/topology.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::metrics {

// The delivery or the sender completion of a write.
struct WriteEvent {
  workload::PlannedWrite write;
  ChainRecord record;
  bool is_completion;
  Picoseconds transit_time{0};  // Until the NIC that waits for the event observes it.

  [[nodiscard]] Picoseconds get_time() const {
    return is_completion ? record.completion_time : record.delivery_time;
  }
  [[nodiscard]] Picoseconds get_observed_time() const { return get_time() + transit_time; }
};

// Finds, in the chain records of a step with no failed write, the events that a write waited for.
class ChainIndex {
 public:
  using EventList = std::vector<WriteEvent>;

  // The arguments must outlive the index. `chunk` has its rows in leaf order.
  ChainIndex(const Topology& topology, const workload::TrafficPlan& plan, const ResultChunk& chunk)
      : topology_(&topology), plan_(&plan), chunk_(&chunk) {}

  // Nothing if `write` has no record.
  [[nodiscard]] std::optional<WriteEvent> find_event(const workload::PlannedWrite& write,
                                                     bool is_completion) const;
  // The events of a segment at its own NIC.
  [[nodiscard]] EventList list_events(const workload::TrafficPlan::Segment& segment,
                                      workload::EdgeDirection direction) const;
  // The last event on `nic` of the predecessors of the block, other than graphs.
  [[nodiscard]] std::optional<WriteEvent> find_predecessor_event(std::uint32_t traffic_block,
                                                                 NicId nic);
  // The event in the same block that released `write`: by a ring round, the window or a trigger.
  [[nodiscard]] std::optional<WriteEvent> find_release_event(const workload::PlannedWrite& write);

 private:
  // The activations of one trigger.
  struct Activations {
    EventList events;  // In time order.
    // The NIC of each event and its index in `events`, sorted.
    std::vector<std::pair<NicId, std::size_t>> indexes_by_nic;
  };

  // By trigger.
  [[nodiscard]] std::vector<Activations> list_activations(std::uint32_t traffic_block) const;
  // The activation that released `write`, in the order in which its source observes them.
  [[nodiscard]] WriteEvent find_activation(const workload::PlannedWrite& write);

  const Topology* topology_;
  const workload::TrafficPlan* plan_;
  const ResultChunk* chunk_;
  std::map<std::uint32_t, std::vector<Activations>> activations_;  // By block.
  // These two are by block and source.
  std::map<std::pair<std::uint32_t, NicId>, std::optional<WriteEvent>> predecessor_events_;
  std::map<std::pair<std::uint32_t, NicId>, EventList> window_completions_;  // In time order.
};

}  // namespace spray::metrics
