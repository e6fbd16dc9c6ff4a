#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/record_listener.hpp"
#include "cluster/coordinator/record_publisher.hpp"
#include "cluster/coordinator/record_survey.hpp"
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
  bool resumes = false;
  bool copies_results = false;
  std::uint32_t expected_voter_count = 0;
  Milliseconds worker_timeout{0};
};

enum class RunEnd : std::uint8_t { kFinished, kStopped, kFenced };

// Keeps a run's record on its workers, and recovers it from them, so that the run survives the loss
// of the coordinator's machine. The injected faults are a set that only grows: the coordinator
// takes the union of every copy that it ever sees. journal/coordinator-takeover.md has the reasons.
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

  // Whether the connected workers are enough to show every confirmed fault that the directory may
  // lack.
  [[nodiscard]] bool has_read_quorum() const;

  // Chooses the fencing epoch at the first call, and brings the directory up to date. Returns
  // whether an epoch may start; false while rows are being restored.
  bool take_over_run();

  // Asks the workers to confirm that no other coordinator can have further faults.
  void request_finishing_quorum();
  [[nodiscard]] bool has_finishing_quorum() const;

  // Sends the last revision, and answers the clients that await a confirmation. The handlers then
  // neither throw nor change the directory.
  void end_run(RunEnd end);
  [[nodiscard]] bool awaits_replies() const;

  // Those of other runs whose faults were merged into this one.
  [[nodiscard]] const std::set<std::uint64_t>& get_merged_run_ids() const {
    return merged_run_ids_;
  }

  void handle_step(std::span<const StepFinished> reports) override;
  void handle_checkpoint() override { publish_progress(); }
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
  // Whether `revision` is durable, and no other coordinator can finish without its faults.
  [[nodiscard]] bool can_confirm(std::uint64_t revision) const;
  void adopt_records(const std::vector<ReplicatedRecord>& records);
  // Returns whether the directory has changed.
  bool merge_faults(std::span<const ReplicatedRecord> records, std::uint64_t run_id);
  void handle_late_record(const ReplicatedRecord& record);
  void finish_restore_if_done();
  void publish_progress();
  void publish_record();
  void send_due_confirmations(Clock::time_point now);

  RunDirectory& directory_;
  ReplicationOptions options_;
  ReloadHandler handle_reload_;
  RecordSurvey survey_;
  RecordPublisher publisher_;
  ResultBackup backup_;
  std::optional<ReplicatedRecord> record_;               // Set by take_over_run.
  std::optional<ReplicatedProgress> restored_progress_;  // Set until its rows are restored.
  std::optional<std::uint64_t> finishing_revision_;
  std::uint32_t earlier_voter_count_ = 0;  // Of the previous coordinator.
  bool has_found_records_ = false;
  bool has_ended_ = false;
  std::set<std::uint64_t> merged_run_ids_;
  std::deque<Confirmation> confirmations_;
  // Of an uninterrupted series of notices before take_over_run.
  Clock::time_point first_notice_time_;
  Clock::time_point last_notice_time_;
};

}  // namespace spray::cluster
