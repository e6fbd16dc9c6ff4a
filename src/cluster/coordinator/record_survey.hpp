#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// Another coordinator has taken the workers over. They must not be told that the run has ended.
class FencedError : public RunError {
 public:
  FencedError();
};

// A checksum of the name of `directory`, whose parent may differ on another machine.
std::uint64_t compute_directory_id(const std::filesystem::path& directory);

// Describes a coordinator's run, in order to find its records.
struct RecordQuery {
  std::uint64_t run_id = 0;
  std::uint64_t directory_id = 0;
  std::uint64_t scenario_checksum = 0;
  std::string role;
  bool is_directory_lost = false;  // --resume in an empty directory: `run_id` is a new one.

  [[nodiscard]] bool matches_copy(const RecordCopy& copy) const;
};

// The records that the workers of a starting coordinator hold for its run. It does no I/O.
class RecordSurvey {
 public:
  explicit RecordSurvey(RecordQuery query) : query_(std::move(query)) {}

  [[nodiscard]] const RecordQuery& get_query() const { return query_; }

  void add_worker(std::uint64_t worker_id, std::span<const RecordCopy> copies);
  // Its records still count, but not its vote.
  void remove_worker(std::uint64_t worker_id) { voters_.erase(worker_id); }

  // Newest first, and all with one key. Empty if the workers hold no record of the run. A lost
  // directory continues neither a finished run, nor an abandoned one that is older than that.
  [[nodiscard]] std::vector<ReplicatedRecord> select_records() const;

  // A confirmed fault is on a majority of the workers that its coordinator had, so half of those
  // have it. A restarted worker may have an old or empty disk, so three of those count as two
  // votes.
  [[nodiscard]] bool has_read_quorum(std::uint32_t expected_worker_count) const;

  // Whether an unfinished run other than `own_key`, with this scenario and directory name, has left
  // injected faults on a worker, and no tombstone outdates it.
  [[nodiscard]] bool has_abandoned_faults(const RecordKey& own_key) const;

  // The first record of this coordinator: that of the run with a higher fencing epoch than
  // `stored_epoch` and every record's, and without faults and progress. It continues the lineage if
  // the newest record has `stored_epoch`, and is from the machine with `machine_id`.
  [[nodiscard]] ReplicatedRecord make_successor_record(std::uint64_t stored_epoch,
                                                       std::uint64_t machine_id) const;

 private:
  // The connected workers that hold a record with `key`, either from memory or not.
  [[nodiscard]] std::size_t count_holders(const RecordKey& key, bool is_from_memory) const;

  RecordQuery query_;
  std::map<RecordKey, std::map<RecordVersion, ReplicatedRecord>> records_;
  std::set<RecordKey> matching_keys_;
  // By worker id and key: whether the worker has the record in memory.
  std::map<std::uint64_t, std::map<RecordKey, bool>> voters_;
};

// Whether the writer of `record` has taken workers from the lineage of `own_record`.
bool is_rival_record(const ReplicatedRecord& own_record, const ReplicatedRecord& record);

// Throws FencedError if `fencing_epoch` is that of a successor of the writer of `own_record`.
void require_latest_epoch(const ReplicatedRecord& own_record, const RecordKey& key,
                          std::uint64_t fencing_epoch);

}  // namespace spray::cluster
