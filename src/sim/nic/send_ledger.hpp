#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/nic/block_progress.hpp"
#include "sim/nic/graph_executor.hpp"
#include "sim/nic/leaf_state.hpp"
#include "sim/nic/post_schedule.hpp"
#include "transport/work.hpp"

namespace spray::nic {

// The sending application of one NIC: decides when each planned write is posted, numbers
// connections and messages, checks the order of send completions and emits the sender halves.
class SendLedger {
 public:
  struct FirstPost {
    NicId nic;
    std::uint32_t traffic_block;
    Picoseconds time;  // kNever if all the writes were cancelled.
  };

  // `leaf` must outlive the ledger.
  SendLedger(LeafState& leaf, NicId nic);

  [[nodiscard]] std::uint32_t get_peer_count() const {
    return static_cast<std::uint32_t>(messages_.empty() ? states_.size() : connections_.size());
  }

  [[nodiscard]] const BlockProgress& get_block_progress() const { return block_progress_; }

  // Schedules the writes of the leaf's current step.
  void start_step();

  // Or of the next event of a graph, if that is earlier.
  [[nodiscard]] Picoseconds get_next_post_time() const { return next_post_time_; }

  // Returns whether any was due. Otherwise get_next_post_time is a write's.
  bool run_graph_events(Picoseconds now) {
    if (graphs_ == nullptr || graphs_->get_next_event_time() > now) {
      return false;
    }
    graphs_->run_due_events(now);
    apply_graph_results(now);
    return true;
  }
  void add_intra_host_transfer(const LeafMessage& message);
  // Call at the end of the step.
  [[nodiscard]] std::vector<metrics::RankRecord> take_rank_records();

  // Removes the next write from the schedule. The caller then calls record_post.
  workload::PlannedWrite pop_scheduled_write();
  [[nodiscard]] transport::WriteRequest make_request(const workload::PlannedWrite& write,
                                                     Picoseconds now) const;
  // `incarnation` is the transport's, or empty if the host is crashed; the write then fails.
  void record_post(const workload::PlannedWrite& write, std::optional<std::uint32_t> incarnation,
                   Picoseconds now);

  void handle_send_completion(const transport::Completion& completion, Picoseconds now);
  // Releases whatever waits for the delivery of this NIC's incoming write `incoming_index`.
  void handle_delivery(std::uint32_t incoming_index, Picoseconds now);

  // Lets write `outgoing_index` be posted from `time` on, once its block has started. A second call
  // can only move the write to an earlier time.
  void release_write(std::uint32_t outgoing_index, Picoseconds time);

  // Ends every posted write as kHostCrashed, and the running ranks of graphs.
  void fail_posted_writes(Picoseconds now);
  void cancel_blocked_writes();

  // Of each block that has predecessors. Call at the end of the step.
  [[nodiscard]] std::vector<FirstPost> list_first_posts() const;

  // Appends a line for each unfinished write, until `descriptions` has `limit` lines.
  void describe_open_writes(std::size_t limit, std::vector<std::string>& descriptions) const;

  static std::uint64_t estimate_memory_size(const workload::TrafficLoad& outgoing_load);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_post_time_, post_interval_end_, schedule_, block_progress_, post_times_, messages_,
            states_, connections_);
    if (graphs_ != nullptr) {
      archive(*graphs_);
    }
  }

 private:
  enum class WriteState : std::uint8_t {
    kBlocked,         // Waits for a ring round, a trigger, the window or a graph.
    kAwaitingBlocks,  // Waits only for the predecessors of its block.
    kScheduled,
    kPosted,
    kSucceeded,
    kFailed
  };

  // A write's position on its connection.
  struct Message {
    std::uint32_t peer_index = 0;
    std::uint32_t generation = 0;
    std::uint32_t number = 0;
    std::uint32_t previous_index = kNoIndex;  // Outgoing index of the previous message in the step.
  };

  // The current connection to one peer.
  struct Connection {
    std::uint32_t generation = 0;
    std::uint32_t incarnation = 0;
    std::uint32_t message_count = 0;
    std::uint32_t last_index = kNoIndex;  // Outgoing index of the last message in the step.
  };

  [[nodiscard]] workload::PlannedWrite get_write(std::uint32_t outgoing_index) const;
  [[nodiscard]] std::uint32_t get_peer_index(std::uint32_t outgoing_index) const {
    return messages_.empty() ? outgoing_index : messages_[outgoing_index].peer_index;
  }
  // Of a write that has been numbered, and has not ended.
  [[nodiscard]] Message get_message(std::uint32_t outgoing_index) const;
  // Adds a released write to the schedule, if its block is ready.
  void schedule_write(std::uint32_t outgoing_index);
  void count_finished_write(std::uint32_t traffic_block, Picoseconds now);
  void apply_graph_results(Picoseconds now);
  void update_next_post_time();
  // Fills `connections_` if it is empty.
  void ensure_connections();
  static void close_connection(Connection& connection);
  void number_message(std::uint32_t outgoing_index);
  void complete_write(const workload::PlannedWrite& write, WriteOutcome outcome, Picoseconds now);
  [[nodiscard]] bool follows_failed_overlap(const workload::PlannedWrite& write) const;
  // Ends `write`, and its connection too unless it succeeded.
  void emit_half(const workload::PlannedWrite& write, WriteOutcome outcome, Picoseconds time);
  void activate_trigger(std::uint32_t traffic_block, std::uint32_t trigger, Picoseconds now);

  Picoseconds next_post_time_ = kNever;
  Picoseconds post_interval_end_{0};  // No write is posted earlier.
  PostSchedule schedule_;
  BlockProgress block_progress_;
  std::unique_ptr<GraphExecutor> graphs_;  // Null if the scenario has no graph.
  LeafState* leaf_;
  NicId nic_;
  // By outgoing index. Until the post of a released write: the time of its release.
  std::vector<Picoseconds> post_times_;
  // By outgoing index. Empty if each peer has one write, whose index is then the peer index.
  std::vector<Message> messages_;
  std::vector<WriteState> states_;  // By outgoing index.
  // By peer index. While `messages_` is empty and every write has been the next message of its
  // peer's first connection, it is empty too, and a message's number is its step.
  std::vector<Connection> connections_;
};

}  // namespace spray::nic
