#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "net/channel/serialization.hpp"

// What a coordinator stores on its workers, so that another one can take the run over.
// src/cluster/takeover.md has the protocol.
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

enum class RunStage : std::uint8_t {
  kOpen,
  kSealed,  // The injected faults are final.
  kEnded    // The results are on disk. The record only outdates those that remain elsewhere.
};

// In `superseded_keys`: every earlier run that 0.4.0 stored, as a tombstone of that release means.
inline constexpr RecordKey kAnyLegacyKey;

// The end of `end_key` has outdated the records of `key` that have an epoch below `end_epoch`.
struct OutdatedRun {
  RecordKey key;
  RecordKey end_key;  // `key`, or a run that superseded it.
  std::uint64_t end_epoch = 0;

  bool operator==(const OutdatedRun&) const = default;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(key, end_key, end_epoch);
  }
};

// Later releases read every member but `progress`; a change needs a new kRecordFormatVersion.
struct ReplicatedRecord {
  RecordKey key;
  RecordVersion version;
  std::uint64_t scenario_checksum = 0;
  std::string role;  // Empty for `spray run`. Otherwise "control", "sweep" or a sweep's run name.
  std::vector<std::uint64_t> directory_ids;  // Checksums of its coordinators' directory names.
  std::uint32_t expected_worker_count = 0;   // --expect-workers, less --workers.
  std::vector<std::string> injected_faults;  // See store::encode_fault.
  std::uint64_t build_id = 0;
  Bytes progress;  // A ReplicatedProgress, for `build_id` only.
  RunStage stage = RunStage::kOpen;

  // Both are sorted. A decision needs a majority of each that is not empty.
  std::vector<std::uint64_t> voter_ids;
  std::vector<std::uint64_t> next_voter_ids;
  // Drawn whenever voters are chosen without a majority of earlier ones.
  std::uint64_t lineage_id = 0;
  std::uint8_t is_established = 0;         // A majority has stored an earlier revision.
  std::uint8_t has_several_addresses = 0;  // In the --join of any worker so far.

  // Its relation to the other runs of its scenario and directory name.
  std::uint64_t start_epoch = 0;  // The first fencing epoch; 0 if 0.4.0 wrote the record.
  // It began as --resume in an empty directory, and found no record. It may replace a lost run.
  std::uint8_t adopts_records = 0;
  std::vector<RecordKey> superseded_keys;  // Discarded, or merged into this run.
  std::vector<RecordKey> concurrent_keys;  // They had live workers at other addresses.
  std::vector<OutdatedRun> outdated_runs;  // It takes no fault from those records.
  // Earlier runs of another --join, which a worker held before it stored this record.
  std::vector<RecordKey> unresolved_keys;
  std::uint64_t discard_epoch = 0;  // It adopts no run whose coordinators all had a lower epoch.
  // Of a tentative run: the last epoch in which most of the expected workers had stored it. A voter
  // keeps the highest that it has seen.
  std::uint64_t accepted_epoch = 0;

  // Whether another coordinator's start of the same run may still replace it.
  [[nodiscard]] bool is_tentative() const {
    return adopts_records != 0 && is_established == 0 && role.empty() && stage != RunStage::kEnded;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(key, version, scenario_checksum, role, directory_ids, expected_worker_count,
            injected_faults, build_id, progress, stage, voter_ids, next_voter_ids, lineage_id,
            is_established, has_several_addresses, start_epoch, adopts_records, superseded_keys,
            concurrent_keys, unresolved_keys, discard_epoch, accepted_epoch, outdated_runs);
  }
};

// A voter's answer to every request.
struct Vote {
  RecordKey key;
  std::uint64_t voter_id = 0;        // 0: it must not be counted.
  std::uint64_t promised_epoch = 0;  // It refuses the records of lower epochs.
  RecordVersion version;             // Of its record.
  std::uint64_t is_durable = 0;      // Otherwise `voter_id` ends with the process.
};

}  // namespace spray::cluster
