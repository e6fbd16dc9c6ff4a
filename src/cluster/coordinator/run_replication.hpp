#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/record_consensus.hpp"
#include "cluster/coordinator/record_listener.hpp"
#include "cluster/coordinator/result_backup.hpp"

namespace spray::cluster {

// The part of a ReplicatedRecord that saves time. It is valid for that record's injected faults.
struct ReplicatedProgress {
  std::uint32_t finished_step_count = 0;  // The checkpoints need the rows of these steps.
  Checkpoint checkpoint;
  Checkpoint fallback_checkpoint;
  std::vector<ResultSegment> segments;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(finished_step_count, checkpoint, fallback_checkpoint, segments);
  }
};

struct ReplicationOptions {
  std::string role;  // See ReplicatedRecord. Only a run without one takes injected faults.
  std::uint64_t directory_id = 0;
  bool copies_results = false;
  ConsensusOptions consensus;
};

inline constexpr std::string_view kMissingQuorumRemedy =
    "start the missing workers with their --state-dir; or, if no other coordinator has them, pass "
    "--resume with a lower --expect-workers, or with --single-coordinator in the run's directory";

enum class RunEnd : std::uint8_t { kFinished, kStopped, kFenced };

// Keeps a run's record on its workers, and recovers it from them, so that the run survives the loss
// of the coordinator's machine. Until the record is sealed, its injected faults are the union of
// every copy that the coordinator sees. src/cluster/takeover.md has the protocol.
//
// The handlers throw FencedError once another coordinator has taken over.
class RunReplication final : public RecordListener {
 public:
  // The directory has another id, other faults or another checkpoint: the epoch must end. Images on
  // the workers have sequences up to `last_sequence`.
  using ReloadHandler = std::function<void(std::uint64_t last_sequence)>;

  RunReplication(RunDirectory& directory, Membership& membership, ReplicationOptions options,
                 ReloadHandler handle_reload);

  // Not for a worker whose state directory is inside the output directory.
  void handle_join(const JoinRequest& request, const ChannelPointer& channel,
                   bool is_on_other_machine);
  void handle_loss(std::uint64_t worker_id);
  // Returns whether the report was for this object.
  bool handle_report(std::uint64_t worker_id, ReportBody& body);
  void handle_notice(const FencingNotice& notice);
  void handle_tick(Clock::time_point now);

  [[nodiscard]] const RecordConsensus& get_consensus() const { return consensus_; }

  // Advances the election, and then brings the directory up to date. Returns whether an epoch may
  // start.
  bool take_over_run();

  // Makes the injected faults final. Returns true once no coordinator can have others.
  bool seal_run();

  // Sends the last revision, and answers the clients that await a confirmation. The handlers then
  // neither throw nor change the directory.
  void end_run(RunEnd end);
  [[nodiscard]] bool awaits_replies() const { return consensus_.get_publisher().awaits_votes(); }

  // What each worker must do with its files after end_run(RunEnd::kFinished).
  [[nodiscard]] std::vector<Order> list_final_orders() const;

  void handle_step(std::span<const StepFinished> reports) override;
  void handle_checkpoint() override { publish_progress(); }
  [[nodiscard]] bool can_check_injection() const override { return !consensus_.awaits_voter_ids(); }
  [[nodiscard]] std::string check_injection() const override;
  void confirm_faults(ChannelPointer client, std::string text) override;

 private:
  struct Confirmation {
    ChannelPointer client;
    std::string text;
    std::uint64_t revision = 0;
    Clock::time_point start_time = Clock::now();
  };

  [[nodiscard]] bool takes_faults() const { return options_.role.empty(); }
  void adopt_records();
  // Lists the workers' other runs as concurrent or superseded. Returns whether the record has
  // changed.
  bool relate_other_runs();
  // Whether the run of `key` may be a lost one that this run replaces.
  [[nodiscard]] bool adopts_faults_of(const RecordKey& key) const;
  // Those of the record, and unless it is sealed, of every copy and of each run that it replaces.
  [[nodiscard]] std::vector<std::string> collect_faults() const;
  // Returns whether the directory has changed.
  bool set_faults(const std::vector<std::string>& faults);
  void finish_restore_if_done();
  void publish_progress();
  void send_due_confirmations(Clock::time_point now);

  RunDirectory& directory_;
  ReplicationOptions options_;
  ReloadHandler handle_reload_;
  RecordConsensus consensus_;
  ResultBackup backup_;
  std::optional<ReplicatedProgress> restored_progress_;  // Set until its rows are restored.
  std::optional<std::uint64_t> sealing_revision_;
  std::optional<ReplicatedRecord> end_record_;
  bool has_ended_ = false;
  std::deque<Confirmation> confirmations_;
  // Of an uninterrupted series of notices before take_over_run.
  Clock::time_point first_notice_time_;
  Clock::time_point last_notice_time_;
};

// For a worker that joins the --resume of a finished run: the end of the run that its `copies`
// lack. Returns nothing if they have a fault that the results lack.
std::optional<ReplicatedRecord> make_missing_end_record(const RunDirectory& directory,
                                                        std::span<const RecordCopy> copies);

}  // namespace spray::cluster
