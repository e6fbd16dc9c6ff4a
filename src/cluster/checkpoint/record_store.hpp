#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "net/channel/serialization.hpp"

namespace spray::cluster {

// The run id, and the directory id of the run's first coordinator. A copy of an output directory
// under another name has the same run id, but is a separate run.
struct RecordKey {
  std::uint64_t run_id = 0;
  std::uint64_t directory_id = 0;

  auto operator<=>(const RecordKey&) const = default;
};

// Orders the records of one key. A coordinator chooses one `fencing_epoch`, above every earlier
// one.
struct RecordVersion {
  std::uint64_t fencing_epoch = 0;
  std::uint64_t revision = 0;

  auto operator<=>(const RecordVersion&) const = default;
};

// The consecutive coordinators of one output directory on one machine. The directory's lock proves
// that only the last one runs. Those of an earlier lineage may still run.
struct CoordinatorLineage {
  static constexpr std::uint64_t kNoPredecessor = UINT64_MAX;

  std::uint64_t first_epoch = 0;
  std::uint64_t machine_id = 0;
  // The most workers that held its epoch at once, and so refuse every earlier lineage.
  std::uint64_t fenced_worker_count = 0;
};

// What a coordinator stores on its workers, so that another one can take the run over. Later
// releases read every member but `progress`; a change needs a new kRecordFormatVersion.
struct ReplicatedRecord {
  RecordKey key;
  RecordVersion version;
  std::uint64_t scenario_checksum = 0;
  std::string role;  // Empty for `spray run`. Otherwise "control", "sweep" or a sweep's run name.
  std::vector<std::uint64_t> directory_ids;  // Checksums of its coordinators' directory names.
  std::uint32_t voter_count = 0;             // The most workers that were connected at once.
  std::uint32_t is_finished = 0;  // 1: a tombstone, which outdates the records that remain.
  std::vector<std::string> injected_faults;  // See store::encode_fault.
  std::uint64_t build_id = 0;
  Bytes progress;              // A ReplicatedProgress, for `build_id` only.
  CoordinatorLineage lineage;  // Since format version 2.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(key, version, scenario_checksum, role, directory_ids, voter_count, is_finished,
            injected_faults, build_id, progress, lineage);
  }
};

inline constexpr std::uint32_t kRecordFormatVersion = 2;

// The records in a state directory, which workers and runs may share. Each version is a file of its
// own, so a writer needs no lock and cannot overwrite a later version.
class RecordStore {
 public:
  explicit RecordStore(std::filesystem::path state_directory)
      : state_directory_(std::move(state_directory)) {}

  // Returns whether the record is on disk.
  [[nodiscard]] bool write_record(const ReplicatedRecord& record) const;

  // Omits the damaged ones, and those of a later format.
  [[nodiscard]] std::vector<ReplicatedRecord> read_records() const;
  [[nodiscard]] std::vector<ReplicatedRecord> read_records(std::uint64_t run_id) const;

  void remove_record(const ReplicatedRecord& record) const;

  // Keeps the tombstones.
  void remove_run_records(std::uint64_t run_id) const;

  // Removes the files of each run that has written none for 30 days, except for tombstones and
  // for a record with injected faults, which cannot be recomputed.
  void remove_expired_files() const;

 private:
  [[nodiscard]] std::filesystem::path get_record_path(const ReplicatedRecord& record) const;
  [[nodiscard]] std::vector<std::filesystem::path> list_files(std::string_view prefix) const;

  std::filesystem::path state_directory_;
};

}  // namespace spray::cluster
