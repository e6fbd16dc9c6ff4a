#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/checkpoint/voter.hpp"
#include "cluster/coordinator/record_publisher.hpp"
#include "cluster/coordinator/record_survey.hpp"

namespace spray::cluster {

struct ConsensusOptions {
  std::uint32_t expected_worker_count = 0;  // Without the local ones.
  bool resumes = false;
  bool is_single_coordinator = false;  // The user's promise that no other directory has the run.
  Milliseconds worker_timeout{0};
};

// A coordinator's side of the voting protocol of src/cluster/takeover.md: its election, the
// revisions of its record, and the changes of the voters. A record with a role has nothing that
// cannot be recomputed, and so has no voters.
class RecordConsensus {
 public:
  // The output directory's voter has its file in `cluster_directory`.
  RecordConsensus(RecordQuery query, const AnchoredPath& cluster_directory,
                  ConsensusOptions options);

  [[nodiscard]] const RecordSurvey& get_survey() const { return survey_; }
  [[nodiscard]] const RecordPublisher& get_publisher() const { return publisher_; }

  // These throw FencedError if a worker has followed a successor.
  void add_records(const JoinRequest& request);
  void handle_reply(std::uint64_t worker_id, const RecordStored& reply);

  // Follows add_records, and sends the worker the record.
  void add_worker(const JoinRequest& request, const ChannelPointer& channel,
                  bool is_on_other_machine) {
    publisher_.add_voter(request.worker, channel, is_on_other_machine);
  }
  void remove_worker(std::uint64_t worker_id);

  // Advances the election without waiting. Returns true once there is a record, whose faults the
  // caller then sets.
  bool poll_election();
  [[nodiscard]] bool is_elected() const { return record_.has_value(); }
  // Whether the missing voters may be with another coordinator, or no further worker is expected.
  [[nodiscard]] bool is_waiting_futile() const;
  [[nodiscard]] std::uint64_t get_directory_epoch() const { return directory_epoch_; }
  // Such as "1 of 3 voters".
  [[nodiscard]] std::string describe_connected_voters() const;

  // The rest requires is_elected.

  [[nodiscard]] ReplicatedRecord& get_record() { return *record_; }
  [[nodiscard]] const ReplicatedRecord& get_record() const { return *record_; }
  // Returns the new revision.
  std::uint64_t publish_record();

  // Makes the connected workers with a working disk the voters, one step at a time.
  void update_voters();

  // Whether the run is tentative, and may decide nothing yet. Without voters it needs only most
  // workers, since none of them can store it.
  [[nodiscard]] bool awaits_establishment() const;
  // Whether the connected workers could commit a revision.
  [[nodiscard]] bool has_connected_quorum() const;
  // Whether the answers of the connected workers could still complete that quorum.
  [[nodiscard]] bool awaits_voter_ids() const;
  // Whether every later coordinator will know `revision`.
  [[nodiscard]] bool is_committed(std::uint64_t revision) const;
  // The same, and it survives the loss of this machine or the restart of any.
  [[nodiscard]] bool is_durable(std::uint64_t revision) const;

  // Whether only the connected workers can hold the record.
  [[nodiscard]] bool reaches_all_holders() const { return reaches_all_holders_; }
  void remove_directory_vote();

 private:
  using VoterPredicate = std::function<bool(const Vote&)>;

  [[nodiscard]] bool has_voters() const { return survey_.get_query().role.empty(); }
  [[nodiscard]] bool has_all_workers() const;
  [[nodiscard]] bool is_worker_majority(std::size_t worker_count) const;
  [[nodiscard]] bool has_most_workers() const;
  [[nodiscard]] bool lacks_first_majority() const;
  [[nodiscard]] const ReplicatedRecord* find_newest_record() const;
  [[nodiscard]] std::vector<std::uint64_t> list_voter_ids(const VoterPredicate& is_selected) const;
  [[nodiscard]] bool has_quorum(const ReplicatedRecord& record,
                                const VoterPredicate& is_selected) const;
  [[nodiscard]] bool has_stored(const Vote& vote, std::uint64_t revision) const;
  // Whether the run may continue although none of the voters of `record` is connected.
  [[nodiscard]] bool has_lost_all_voters(const ReplicatedRecord& record) const;
  [[nodiscard]] bool can_start_without_voters(const ReplicatedRecord* record) const;
  [[nodiscard]] std::vector<std::uint64_t> choose_voters() const;
  [[nodiscard]] bool can_advance_establishment() const;
  bool advance_establishment();
  void request_votes(std::uint64_t fencing_epoch);
  void win_election(bool keeps_voters);
  void publish_voters(std::vector<std::uint64_t> ids, std::vector<std::uint64_t> next_ids);

  ConsensusOptions options_;
  RecordStore directory_store_;
  RecordSurvey survey_;
  RecordPublisher publisher_;
  std::optional<Voter> directory_voter_;
  Vote directory_vote_;
  RecordKey key_;                                      // Of the last RequestVote.
  std::uint64_t requested_epoch_ = 0;                  // The same.
  std::uint64_t max_promised_epoch_ = 0;               // In any vote.
  std::uint64_t directory_epoch_ = 0;                  // Of the directory's record at the start.
  std::optional<std::uint64_t> directory_lineage_id_;  // The same.
  std::optional<ReplicatedRecord> record_;             // Set by the election.
  std::uint64_t voters_revision_ = 1;  // The last that changed the voters or accepted_epoch.
  bool reaches_all_holders_ = true;
};

// Removes the files of the output directory's voter, except for those of `kept_run_id`.
void remove_directory_votes(const AnchoredPath& cluster_directory, std::uint64_t kept_run_id = 0);

}  // namespace spray::cluster
