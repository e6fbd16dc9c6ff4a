#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/checkpoint_retention.hpp"
#include "cluster/coordinator/checkpoint_schedule.hpp"
#include "cluster/coordinator/deadlock_detector.hpp"
#include "cluster/coordinator/directive_sequencer.hpp"
#include "cluster/coordinator/image_relay.hpp"
#include "cluster/coordinator/injection_queue.hpp"
#include "cluster/coordinator/planner.hpp"
#include "cluster/coordinator/replica_set.hpp"
#include "cluster/coordinator/run_directory.hpp"

namespace spray::cluster {

// The coordinator's side of a sequence of epochs: starts them, issues directives, commits what the
// owners report, and ends an epoch that cannot continue. It is never on a round's path.
class EpochDriver {
 public:
  EpochDriver(RunDirectory& directory, Membership& membership, RunDemand demand, PlanPolicy policy,
              std::optional<Milliseconds> checkpoint_interval, RecordListener* listener = nullptr);

  [[nodiscard]] bool is_running() const { return is_running_; }
  // The current or last plan; it has no members before the first epoch.
  [[nodiscard]] const Plan& get_plan() const { return plan_; }
  [[nodiscard]] WorkerRecord& get_owner_worker(std::uint32_t rank) const;
  [[nodiscard]] const Planner& get_planner() const { return planner_; }
  [[nodiscard]] InjectionQueue& get_injections() { return injections_; }

  // Returns false if the connected workers lack the memory. Throws RunError if epoch after epoch
  // has failed without progress.
  bool start_epoch(Clock::time_point now);

  // Call before the first epoch. A new epoch crashes the clients' NICs, so none then starts merely
  // to use a new worker.
  void enable_clients() { serves_clients_ = true; }

  // Ignores every later report.
  void stop_epoch() { is_running_ = is_state_sound_ = false; }

  // Stops the epoch, because the directory has another run id, other faults or another checkpoint.
  // The next checkpoint gets a sequence above `last_sequence`.
  void reload_record(std::uint64_t last_sequence);

  // Call often while an epoch runs.
  void handle_tick(Clock::time_point now);

  // Ignores a report of an earlier role. Throws RunError if the run cannot finish.
  void handle_report(std::uint64_t worker_id, std::uint64_t report_tag, ReportBody body);

  // See ReplicaSet.
  [[nodiscard]] std::vector<std::uint64_t> list_abandoned_owners(Clock::time_point now) const {
    return replicas_.list_abandoned_owners(now);
  }
  void handle_worker_loss(std::uint64_t worker_id);
  // Jumps ahead if the new worker completes a checkpoint that the epoch could not start from.
  void handle_worker_join(Clock::time_point now);

 private:
  // A plan whose new owners restore their leaves while the current epoch continues.
  struct PendingMove {
    Plan plan;
    std::set<std::uint64_t> awaited_worker_ids;
    Clock::time_point deadline;
  };

  void adopt_plan(Plan plan, Clock::time_point now);
  void replace_checkpoint(const Checkpoint& checkpoint);
  void judge_losses(Clock::time_point now);
  // Returns whether it has started an epoch.
  bool rebalance_leaves(double checkpoint_seconds, Clock::time_point now);
  // Sends PreloadLeaves to the workers to which `plan` moves leaves, and returns their ids. None
  // if `plan` rolls every leaf back, because the rounds in the meantime would be lost.
  std::set<std::uint64_t> preload_leaves(Plan plan);
  // Restores the leaves of silent owners during the wait for their loss.
  void preload_suspected_leaves(Clock::time_point now);
  // `is_state_sound`: nothing casts doubt on the leaves in the owners' memory.
  void end_epoch(bool is_state_sound = false);
  // Lets the owners keep the leaves that `plan` does not move, where they can.
  void keep_leaves(Plan& plan) const;
  // Whether the owner of `rank` in the current plan still has its leaves, and their log since the
  // checkpoint.
  [[nodiscard]] bool has_leaf_log(std::uint32_t rank) const;
  // Sets Plan::log_sources, if the logs hold all input of the leaves that `plan` does not keep.
  void select_log_sources(Plan& plan) const;
  void measure_speeds();
  void judge_failed_links(Clock::time_point now);
  void add_failed_link(std::uint32_t member, std::uint32_t peer_member,
                       const std::string& description);
  void handle_takeover(const Replica& previous_owner, bool has_failed);
  void send_to_members(const Order& order);
  [[nodiscard]] std::optional<Plan> propose_plan(Clock::time_point now) const;

  void handle_body(const Replica& replica, const WorkerProgress& progress);
  void handle_body(const Replica& replica, StepFinished report);
  void handle_body(const Replica& replica, CheckpointSaved report);
  void handle_body(const Replica& replica, const FaultsInjected& report);
  void handle_body(const Replica& replica, const LinkFailed& report);
  void handle_body(const Replica& replica, const RestoreFailed& report);
  void handle_body(const Replica& replica, const RunStuck& report);
  void handle_body(const Replica& replica, const SimulationFailed& report);
  void handle_body(const Replica& replica, IssuedDirective report);
  void handle_body(const Replica& replica, const LinkClosed& report);
  void handle_body(const Replica& replica, const PeerSilence& report);
  void handle_body(const Replica& replica, const ReplayFinished& report);
  void handle_body(const Replica& replica, const ReplayFailed& report);
  void handle_body(const Replica& replica, const HistoryDiverged& report);
  void handle_body(const Replica& replica, const ImageRequest& report);
  // See handle_report.
  void handle_body(const Replica& /*replica*/, const RelayedImage& /*report*/) {}
  void handle_body(const Replica& /*replica*/, const LeavesPreloaded& /*report*/) {}
  // For RunReplication.
  void handle_body(const Replica& /*replica*/, const RecordStored& /*report*/) {}
  // For ClientService.
  void handle_body(const Replica& /*replica*/, const ClientReport& /*report*/) {}

  RunDirectory& directory_;
  Membership& membership_;
  RecordListener* listener_;  // Optional.
  Planner planner_;
  CheckpointSchedule checkpoints_;
  InjectionQueue injections_;
  std::uint32_t epoch_count_ = 0;
  std::uint32_t fruitless_epoch_count_ = 0;
  std::uint32_t rebalance_backoff_ = 0;  // In checkpoints.
  std::uint32_t checkpoints_until_rebalance_ = 0;
  Picoseconds max_time_{0};  // The furthest that any epoch has come.
  CheckpointRetention retention_{directory_, membership_};
  ImageRelay image_relay_{membership_};

  Plan plan_;
  ReplicaSet replicas_;
  DirectiveSequencer directives_{plan_, replicas_};
  DeadlockDetector deadlock_detector_{plan_, membership_};
  std::set<std::uint64_t> lost_worker_ids_;  // Since the start of the last epoch.
  // The epoch has lost a worker that was never quarantined, so the next one is not a repeated
  // attempt. Repeated losses of a worker quarantine it, which bounds the number of such epochs.
  bool has_new_failure_ = false;
  bool serves_clients_ = false;
  bool is_running_ = false;
  bool is_state_sound_ = false;
  std::optional<Clock::time_point> catch_up_start_time_;
  std::optional<PendingMove> pending_move_;
  std::vector<std::uint64_t> suspected_worker_ids_;  // At the last tick.
  std::map<std::uint32_t, std::map<std::uint32_t, StepFinished>>
      step_reports_;                                 // By step and rank.
  std::map<std::uint32_t, RunStuck> stuck_reports_;  // By rank.
  std::set<WorkerPair> failed_links_;                // The reporter, then its peer.
  std::string first_link_failure_;
  Clock::time_point link_verdict_time_;
  bool has_restore_failed_ = false;  // The verdict on the failed links ends the epoch.
};

}  // namespace spray::cluster
