#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// A connected worker whose state directory is outside the output directory.
struct RecordVoter {
  WorkerDescription description;
  ChannelPointer channel;
  bool is_on_other_machine = false;
  std::uint64_t answered_revision = 0;
  std::uint64_t durable_revision = 0;
};

// Sends each revision of the record to every voter, and counts the durable copies.
class RecordPublisher {
 public:
  // A voter that joins gets the last revision.
  void add_voter(const WorkerDescription& description, ChannelPointer channel,
                 bool is_on_other_machine);
  void remove_voter(std::uint64_t worker_id) { voters_.erase(worker_id); }
  [[nodiscard]] const std::map<std::uint64_t, RecordVoter>& get_voters() const { return voters_; }

  // Increments the revision of `record`, and raises its voter count to the most seen at once.
  void publish_record(ReplicatedRecord& record);

  void handle_reply(std::uint64_t worker_id, const RecordStored& reply);

  // Whether `revision` is on the disks of a majority of the voters, and of another machine if a
  // voter has run on one. Revision 0 asks whether the connected voters could achieve that.
  [[nodiscard]] bool has_quorum(std::uint64_t revision) const;
  // The connected voters that have answered `revision`, and so followed no successor.
  [[nodiscard]] std::uint32_t count_replies(std::uint64_t revision) const;
  // The answers to a fresh revision without which the run must not finish. A voter with several
  // addresses can follow a successor at any time. One with a single address can only if that
  // address moves, so such a run may finish after it has lost most of its machines.
  [[nodiscard]] std::uint32_t get_finishing_reply_count() const;
  // The voters that a successor must have fenced before it finishes: its predecessor then lacks
  // the majority of its `earlier_voter_count` that confirms a fault.
  [[nodiscard]] std::uint32_t get_finishing_fence_count(std::uint32_t earlier_voter_count) const;
  // The same before it confirms a fault: its predecessor then lacks the answers to finish, too.
  [[nodiscard]] std::uint32_t get_injection_fence_count() const;
  // Such as "1 of 3 workers".
  [[nodiscard]] std::string describe_copies(std::uint64_t revision) const;
  [[nodiscard]] bool has_all_replies(std::uint64_t revision) const;

  // Whether a disk that may hold a revision has no connected voter.
  [[nodiscard]] bool has_absent_voter() const;

 private:
  [[nodiscard]] std::uint32_t get_majority_count() const;
  [[nodiscard]] std::size_t count_copies(std::uint64_t revision) const;

  std::map<std::uint64_t, RecordVoter> voters_;  // By worker id.
  std::set<std::uint64_t> storage_ids_;          // Of every voter so far.
  std::uint32_t voter_count_ = 0;
  bool has_seen_other_machine_ = false;
  bool has_seen_several_addresses_ = false;
  std::shared_ptr<const Bytes> message_;  // The last StoreRecord.
};

}  // namespace spray::cluster
