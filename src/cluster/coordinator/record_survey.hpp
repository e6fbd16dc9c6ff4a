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

// Another coordinator has taken the workers over, or may have. They must not be told that the run
// has ended.
class FencedError : public RunError {
 public:
  FencedError();
  using RunError::RunError;
};

// A checksum of the name of `directory`, whose parent may differ on another machine.
std::uint64_t compute_directory_id(const std::filesystem::path& directory);

// Above `previous_epoch`, and unique.
std::uint64_t draw_fencing_epoch(std::uint64_t previous_epoch);

// Describes a coordinator's run, in order to find its records.
struct RecordQuery {
  std::uint64_t run_id = 0;
  std::uint64_t directory_id = 0;
  std::uint64_t scenario_checksum = 0;
  std::string role;
  bool is_directory_lost = false;  // --resume in a directory that no voter has accepted a run of.
  // The directory has discarded each run whose coordinators all had a lower epoch.
  std::uint64_t discard_epoch = 0;
  std::vector<std::string> directory_faults{};  // The injected ones.
};

// Decides which of the runs in the workers' records a coordinator continues. It does no I/O.
class RecordSurvey {
 public:
  // The `worker_id` of the output directory's records.
  static constexpr std::uint64_t kOutputDirectoryId = 0;

  explicit RecordSurvey(RecordQuery query);

  [[nodiscard]] const RecordQuery& get_query() const { return query_; }

  void add_worker(std::uint64_t worker_id, std::span<const RecordCopy> copies);
  // Another version of a record that a worker has offered.
  void add_record(const ReplicatedRecord& record);

  // The versions of `key`, newest first.
  [[nodiscard]] std::vector<const ReplicatedRecord*> list_records(const RecordKey& key) const;

  // That of the directory's own run, or of the one that a lost directory continues. If there is
  // none, it is a new key without records.
  [[nodiscard]] RecordKey select_key() const;

  // The runs with this scenario and name that are neither ended, superseded nor concurrent.
  [[nodiscard]] std::vector<RecordKey> list_unfinished_keys() const;
  // Those with this scenario and name that have ended or whose superseding run has, and that are
  // unfinished in some worker's record.
  [[nodiscard]] std::vector<OutdatedRun> list_outdated_runs() const;
  // Whether that still holds for the newest record of `run.key`, which must have one.
  [[nodiscard]] bool is_outdated(const OutdatedRun& run) const;
  // Those with this scenario and name that run at another address, beside this one.
  [[nodiscard]] std::vector<RecordKey> list_concurrent_keys() const;
  // Those of another --join that started before `start_epoch`, and are not known to be concurrent.
  [[nodiscard]] std::vector<RecordKey> list_unresolved_keys(std::uint64_t start_epoch) const;

  // Those that list `key` as superseded.
  [[nodiscard]] std::vector<RecordKey> list_superseding_keys(const RecordKey& key) const;

  // Whether a worker got a record of `key` with the --join that it has now.
  [[nodiscard]] bool has_own_address(const RecordKey& key) const {
    return runs_.at(key).has_own_address;
  }

  // Whether a live worker with fewer addresses holds `key`, and so may follow another coordinator.
  [[nodiscard]] bool has_live_neighbor(const RecordKey& key) const {
    return runs_.at(key).has_voter_source(RecordSource::kFewerAddresses);
  }

  // Whether some coordinator has written the results of the newest record of `key`.
  [[nodiscard]] bool has_ended(const RecordKey& key) const;

  // Whether a known coordinator of `key` had an epoch above `epoch`.
  [[nodiscard]] bool has_continued_after(const RecordKey& key, std::uint64_t epoch) const {
    const auto run = runs_.find(key);
    return run != runs_.end() && run->second.get_newest().version.fencing_epoch > epoch;
  }

  // The highest in any record of this scenario and name.
  [[nodiscard]] std::uint64_t get_max_epoch() const;

  // The newest record of `key`, or that of a new run, for this directory and `fencing_epoch`, and
  // without progress.
  [[nodiscard]] ReplicatedRecord make_successor_record(const RecordKey& key,
                                                       std::uint64_t fencing_epoch) const;

 private:
  struct Run {
    std::map<RecordVersion, ReplicatedRecord, std::greater<>> records;
    std::set<std::uint64_t> waiting_worker_ids;  // They have it in memory.
    std::set<std::uint64_t> holder_ids;
    std::uint64_t accepted_epoch = 0;  // The highest of any record.
    bool has_directory_name = false;
    bool has_own_address = false;  // A holder got it with its present --join.
    // The runs of this --join in the state directories that have it from another.
    std::set<RecordKey> neighbor_keys;
    std::map<std::uint64_t, RecordSource> voter_sources;  // By voter id, at the latest offer.

    [[nodiscard]] const ReplicatedRecord& get_newest() const { return records.begin()->second; }
    // Unrelated runs of one scenario may share a state directory.
    [[nodiscard]] bool is_match() const {
      return has_directory_name || !waiting_worker_ids.empty();
    }
    [[nodiscard]] std::size_t count_unlocked_voters() const;
    [[nodiscard]] bool is_live_elsewhere() const;
    [[nodiscard]] bool is_superseded_by(const Run& other_run) const;
    [[nodiscard]] bool has_voter_source(RecordSource source) const;
  };

  [[nodiscard]] bool is_concurrent(const Run& run) const;
  [[nodiscard]] bool is_known_concurrent(const Run& run) const;
  [[nodiscard]] bool is_superseded(const Run& run) const;

  RecordQuery query_;
  RecordKey copy_key_;  // For a copy, with the same name, of a live run's directory.
  std::map<RecordKey, Run> runs_;
  std::set<std::uint64_t> worker_ids_;
};

// Throws FencedError if `fencing_epoch` is that of a successor of the writer of `own_record`.
void require_latest_epoch(const ReplicatedRecord& own_record, const RecordKey& key,
                          std::uint64_t fencing_epoch);

}  // namespace spray::cluster
