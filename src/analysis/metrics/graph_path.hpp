#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <utility>
#include <vector>

#include "analysis/metrics/chain_index.hpp"

namespace spray::metrics {

// Takes the parts of a critical path inside a graph block, the latest first.
class GraphPathVisitor {
 public:
  virtual ~GraphPathVisitor() = default;

  virtual void add_compute(Picoseconds duration) = 0;
  virtual void add_intra_host_transfer(Picoseconds duration) = 0;
  // The host of `nic` was paused for the `duration` before `end_time`, which can be 0.
  virtual void add_pause(NicId nic, Picoseconds end_time, Picoseconds duration) = 0;
  // From `release_time`, when the write could be posted, to `event`.
  virtual void add_graph_write(const WriteEvent& event, Picoseconds release_time) = 0;
};

// Finds, in the records of a step with no failed write, what each node of a graph block waited for.
class GraphPath {
 public:
  // `plan` and `index` must outlive the object.
  GraphPath(const workload::TrafficPlan& plan, const ChainIndex& index, std::uint32_t step,
            std::uint32_t traffic_block);

  // Call first, for each rank. `record` must outlive the object.
  void add_record(const RankRecord& record) { records_.at(record.rank) = &record; }

  [[nodiscard]] Picoseconds get_rank_start(graph::Rank rank) const {
    return records_[rank]->iterations.front().start;
  }
  [[nodiscard]] Picoseconds get_rank_end(graph::Rank rank) const {
    return records_[rank]->iterations.back().end;
  }

  // Walks back from the end of `rank` to the start of a rank, and returns that one.
  graph::Rank trace_rank(graph::Rank rank, GraphPathVisitor& visitor);

  // The wire bytes of the block's writes at one end of `event` that were delivered between
  // `release_time` and its delivery. Of a write that was posted earlier, only those that the ports
  // can have carried in that time count.
  std::uint64_t sum_concurrent_size(const Scenario& scenario, const Topology& topology,
                                    const WriteEvent& event, Picoseconds release_time,
                                    workload::EdgeDirection direction);

 private:
  // The delivery of a send, or its end at the sender.
  struct TransferEvent {
    workload::NodeInstance sender;
    std::uint32_t send;  // In the sender's schedule.
    Picoseconds time;
    std::optional<WriteEvent> write{};  // Unset inside a host.
  };

  struct PostedWrite {
    Picoseconds post_time;
    Picoseconds delivery_time;
    std::uint64_t size;
  };

  [[nodiscard]] NodeTimes get_times(workload::NodeInstance instance) const;
  // Follows a node from its end back to the start of a node, and returns that one.
  workload::NodeInstance trace_node(workload::NodeInstance instance, GraphPathVisitor& visitor);
  // The node whose end let `instance` start. Nothing at the start of an iteration.
  std::optional<workload::NodeInstance> find_start_cause(workload::NodeInstance instance);
  [[nodiscard]] std::optional<workload::NodeInstance> find_last_node(graph::Rank rank,
                                                                     std::uint32_t iteration) const;

  [[nodiscard]] TransferEvent find_send_event(const workload::NodePart& part, std::uint32_t send,
                                              bool is_completion) const;
  // Sets `last` to the delivery of one of `receives`, if that is later than it and than `min_time`.
  void find_last_delivery(const workload::NodePart& part, IndexRange receives, Picoseconds min_time,
                          std::optional<TransferEvent>& last) const;
  [[nodiscard]] const IntraHostDelivery& find_intra_host_delivery(
      graph::Rank rank, std::uint32_t receive_index) const;

  const workload::TrafficPlan* plan_;
  const ChainIndex* index_;
  const workload::GraphLayout* layout_;
  std::uint32_t step_;
  std::uint32_t traffic_block_;
  std::vector<const RankRecord*> records_;  // By rank.
  // These two are filled on demand. By rank, stream and end time: the instance index of each
  // compute node that takes time.
  std::unordered_map<graph::Rank, std::map<std::pair<std::uint16_t, Picoseconds>, std::uint32_t>>
      stream_ends_;
  std::map<std::pair<NicId, workload::EdgeDirection>, std::vector<PostedWrite>> posted_writes_;
};

}  // namespace spray::metrics
