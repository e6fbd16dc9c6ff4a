#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/metrics/rank_record.hpp"
#include "base/flat_map.hpp"
#include "sim/nic/leaf_state.hpp"
#include "sim/workload/graph_layout.hpp"

namespace spray::nic {

// Runs the programs of one NIC's ranks, one for each graph block that the NIC is in. Its state
// covers only the nodes that are running or have an ended predecessor, and a bit for each receive.
//
// The caller passes times that never decrease, and takes the results of each call from
// LeafState::graph_work. A failed write is not reported: whatever depends on it never starts.
class GraphExecutor {
 public:
  // `leaf` must outlive the executor.
  GraphExecutor(LeafState& leaf, NicId nic);

  // Resets the ranks. Each of those that the step posts then waits for schedule_start.
  void start_step();
  // `ready_time`: when the predecessors of the block ended on this NIC.
  void schedule_start(std::uint32_t traffic_block, Picoseconds ready_time);
  // Ends each running rank of a job. One that starts while its host is crashed ends likewise.
  void handle_crash(Picoseconds now);
  // Abandons the ranks that have not ended. Requires that no event is pending.
  void cancel_ranks();

  [[nodiscard]] Picoseconds get_next_event_time() const {
    return events_.empty() ? kNever : events_.front().time;
  }
  void run_due_events(Picoseconds now);

  // These take an index among the NIC's writes, and return false if the write is not a graph's.
  bool handle_success(std::uint32_t outgoing_index, Picoseconds now);
  bool handle_delivery(std::uint32_t incoming_index, Picoseconds now);
  // Takes a transfer from a rank of the same host, before its delivery time.
  void add_intra_host_transfer(const LeafMessage& message);

  // Call at the end of the step.
  [[nodiscard]] std::vector<metrics::RankRecord> take_records();

  static std::uint64_t estimate_memory_size(const workload::TrafficPlan& plan, NicId nic);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(events_);
    for (Rank& rank : ranks_) {
      archive(rank);
    }
  }

 private:
  enum class EventKind : std::uint32_t {
    kStart,
    kComputeEnd,         // `index`: the node.
    kIntraHostSendEnd,   // `index`: the node.
    kIntraHostDelivery,  // `index`: the receive index.
  };

  struct Event {
    Picoseconds time;
    std::uint32_t rank_index;  // Into `ranks_`.
    EventKind kind;
    std::uint64_t index;

    auto operator<=>(const Event&) const = default;
  };

  struct NodeState {
    // Before its start: the predecessors that have not ended. Then: the unfinished transfers.
    std::uint32_t remaining_count;
    std::uint32_t is_running;
  };

  struct Stream {
    bool is_busy = false;
    std::vector<graph::NodeIndex> ready_nodes;  // A min-heap.

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(is_busy, ready_nodes);
    }
  };

  struct Rank {
    workload::TrafficPlan::Segment segment;
    const workload::GraphLayout* layout;
    const graph::Program* program;
    bool is_open =
        false;  // The step posts its block, and it has not ended, crashed or been cancelled.
    std::uint32_t unfinished_node_count = 0;  // In the current iteration.
    std::uint32_t released_write_count = 0;
    std::uint32_t running_compute_count = 0;
    std::uint32_t running_communication_count = 0;
    Picoseconds accounted_time{0};  // The current iteration's record covers the time before it.
    Picoseconds intra_host_idle_time{0};
    FlatMap<NodeState> nodes{};  // Of the current iteration.
    std::vector<Stream> streams{};
    std::vector<std::uint64_t> delivered_bits{};  // By receive index.
    metrics::RankRecord record{};

    [[nodiscard]] std::uint32_t get_iteration() const {
      return static_cast<std::uint32_t>(record.iterations.size() - 1);
    }
    [[nodiscard]] bool is_delivered(std::uint32_t receive_index) const {
      return (delivered_bits[receive_index / 64] >> receive_index % 64 & 1) != 0;
    }

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(is_open, unfinished_node_count, released_write_count, running_compute_count,
              running_communication_count, accounted_time, intra_host_idle_time, nodes, streams,
              delivered_bits, record);
    }
  };

  [[nodiscard]] Rank& get_rank(std::uint32_t traffic_block);
  void add_event(const Rank& rank, Picoseconds time, EventKind kind, std::uint64_t index);
  void crash_rank(Rank& rank, Picoseconds now);
  void handle_event(const Event& event, Picoseconds now);

  // Handles the ended nodes and everything that follows from them at `now`.
  void advance_rank(Rank& rank, Picoseconds now);
  void start_iteration(Rank& rank, Picoseconds now);
  void end_iteration(Rank& rank, Picoseconds now);
  void release_node(Rank& rank, graph::NodeIndex node, const graph::Operation& operation,
                    Picoseconds now);
  void start_compute(Rank& rank, graph::NodeIndex node, const graph::Operation& operation,
                     Picoseconds now);
  void start_communication(Rank& rank, graph::NodeIndex node, Picoseconds now);
  void end_node(Rank& rank, graph::NodeIndex node, Picoseconds now);
  static void account_time(Rank& rank, Picoseconds now);

  void deliver_transfer(Rank& rank, const workload::PartTransfer& receive, Picoseconds now);
  // Starts send `index` of `part` if all the receives that it waits for are delivered.
  void try_start_send(Rank& rank, const workload::NodePart& part, std::uint32_t index,
                      Picoseconds now);
  void send_inside_host(Rank& rank, const workload::NodePart& part, const Transfer& send,
                        Picoseconds now);
  void count_finished_transfer(Rank& rank, graph::NodeIndex node);

  LeafState* leaf_;
  NicId nic_;
  std::vector<Rank> ranks_;    // Ordered by traffic block.
  std::vector<Event> events_;  // A min-heap. Each counts as open in the leaf's progress.
};

}  // namespace spray::nic
