#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/protocol/plan.hpp"

// The file that makes a run resumable. Version 1, little-endian:
//
//   u32 version, u64 build id, u64 XXH3 of the body, u64 size of the body
//   body: u64 run_id, u64 scenario_checksum, u64 fault count, 80 bytes for each injected fault,
//         then RunProgress in the memory layout of the build that wrote it
//
// Every later release reads all but RunProgress. A change to that part needs a new version, a
// reader for the old one, and a fixture in tests/cli/fixtures.
namespace spray::cluster {

inline constexpr std::uint32_t kRunRecordVersion = 1;
inline constexpr std::uint32_t kMaxRunRecordVersion = 0xffff;  // A larger one is damage.

// What cannot be recomputed.
struct RunInputs {
  std::uint64_t run_id = 0;
  std::uint64_t scenario_checksum = 0;  // Of the scenario's files, without injected faults.
  std::vector<Fault> injected_faults;
};

// How far the run has come. Only the build that wrote it reads it.
struct RunProgress {
  Picoseconds min_fault_start{0};  // An earlier fault could change a committed step.
  Checkpoint checkpoint;
  // The last one with two copies of each image, if `checkpoint` has fewer. Otherwise sequence 0.
  Checkpoint fallback_checkpoint;
  std::uint32_t restart_count = 0;
  double wall_seconds = 0.0;
  std::uint64_t peak_rss_size = 0;
  std::uint32_t is_served = 0;  // 1: the progress depends on the writes of clients.
  Bytes writer_state;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(min_fault_start, checkpoint, fallback_checkpoint, restart_count, wall_seconds,
            peak_rss_size, is_served, writer_state);
  }
};

struct RunRecord : RunInputs, RunProgress {};

struct StoredRecord {
  RunInputs inputs;
  std::optional<RunProgress> progress;  // Unset if another build wrote the record.

  [[nodiscard]] bool is_served() const { return progress && progress->is_served != 0; }
  [[nodiscard]] bool has_usable_progress() const { return progress && !is_served(); }
};

Bytes encode_run_record(const RunRecord& record);

// Throws InputError if `bytes` has a later format version, and RunError if it is damaged.
StoredRecord decode_run_record(ByteSpan bytes);

}  // namespace spray::cluster
