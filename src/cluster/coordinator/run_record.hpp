#pragma once

#include <cstdint>
#include <vector>

#include "cluster/protocol/plan.hpp"

// DIR/.cluster/record, from which the build that wrote it continues a run. It can be recomputed
// from the record of store/. Little-endian:
//
//   u32 version, u64 build id, u64 XXH3 of the body, u64 size of the body
//   body: RunInputs and RunProgress, in the memory layout of that build
namespace spray::cluster {

// A copy of the store's, which ties the progress to its run.
struct RunInputs {
  std::uint64_t run_id = 0;
  std::uint64_t scenario_checksum = 0;  // Of the scenario's files, without injected faults.
  std::vector<Fault> injected_faults;

  bool operator==(const RunInputs&) const = default;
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
  Bytes writer_state;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(min_fault_start, checkpoint, fallback_checkpoint, restart_count, wall_seconds,
            peak_rss_size, writer_state);
  }
};

struct RunRecord : RunInputs, RunProgress {};

Bytes encode_run_record(const RunRecord& record);

// Throws RunError, which gives the reason, if `bytes` is damaged or another build's.
RunRecord decode_run_record(ByteSpan bytes);

}  // namespace spray::cluster
