#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/files.hpp"
#include "cluster/checkpoint/replicated_record.hpp"

namespace spray::cluster {

inline constexpr std::uint32_t kRecordFormatVersion = 3;  // 0.4.0 wrote 2.

// What one voter stores about one run.
struct VoterState {
  ReplicatedRecord record;  // Only its key, until the voter has accepted one.
  std::uint64_t voter_id = 0;
  std::uint64_t promised_epoch = 0;
  std::uint64_t join_checksum = 0;  // Of the worker's --join.
};

struct RecordFile {
  VoterState state;
  std::string name;
  // Its voter wrote this very file, and has not abandoned it. A copy may be from an old backup.
  bool is_original = false;
  bool is_locked = false;  // By a live voter.
};

// The record files in a state directory, which workers and runs may share. Each has one writer,
// which holds its lock.
class RecordStore {
 public:
  explicit RecordStore(AnchoredPath state_directory)
      : state_directory_(std::move(state_directory)) {}

  // These omit the damaged files, and those of a later format.
  [[nodiscard]] std::vector<RecordFile> read_files() const { return read_files(""); }
  [[nodiscard]] std::vector<RecordFile> read_files(const RecordKey& key) const;

  // Locks the newest original of `key` that has no live voter, and returns its state. `lock` is
  // then the open file.
  [[nodiscard]] std::optional<VoterState> claim_file(const RecordKey& key,
                                                     std::unique_ptr<File>& lock) const;

  // These return once the change is on disk, and throw std::system_error.
  void write_file(const VoterState& state, std::unique_ptr<File>& lock) const;
  // Keeps the file's record, but lets no process claim it. Needs no free space.
  void abandon_file(const VoterState& state) const;

  // Removes the selected records of `run_id` and its temporary files, unless they are locked.
  void remove_files(std::uint64_t run_id,
                    const std::function<bool(const ReplicatedRecord&)>& is_selected) const;

  // Removes the files of each run that has written none for 30 days, except for the records that
  // have injected faults or supersede others.
  void remove_expired_files() const;

 private:
  [[nodiscard]] std::vector<RecordFile> read_files(std::string_view prefix) const;
  // Calls `visit_file` for each file of spray's whose name has `prefix`. Logs errors.
  void visit_files(std::string_view prefix,
                   const std::function<void(const AnchoredPath&)>& visit_file) const;

  AnchoredPath state_directory_;
};

}  // namespace spray::cluster
