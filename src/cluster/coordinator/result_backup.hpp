#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/coordinator/image_relay.hpp"
#include "cluster/coordinator/record_publisher.hpp"
#include "cluster/coordinator/run_directory.hpp"

namespace spray::cluster {

// A file on two workers with the compressed results of consecutive steps, or with part of a step's.
struct ResultSegment {
  ImageId id;
  std::uint64_t finished_step_count = 0;  // The steps that it and the earlier segments complete.
};

// Copies the results of the finished steps to the workers, and rebuilds an output directory's rows
// from those copies. A checkpoint is of no use without the rows of the steps before it.
class ResultBackup {
 public:
  ResultBackup(RunDirectory& directory, Membership& membership, const RecordPublisher& publisher)
      : directory_(directory), publisher_(publisher), relay_(membership) {}

  // Continues from `segments`, and starts to commit those of their steps that the directory lacks.
  // The restore ends early at a segment that no worker sends.
  void start_restore(std::vector<ResultSegment> segments);
  [[nodiscard]] bool is_restoring() const { return is_restoring_; }
  // Forward its events while is_restoring.
  [[nodiscard]] ImageRelay& get_relay() { return relay_; }

  // Call before the step is committed. Does nothing if an earlier step has no copy.
  void add_step(std::span<const StepFinished> reports);
  // Sends the buffered results.
  void flush_segment();

  [[nodiscard]] const std::vector<ResultSegment>& get_segments() const { return segments_; }

 private:
  struct StepResult {
    std::uint32_t step = 0;
    Picoseconds fault_horizon{0};
    LeafResult result;

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(step, fault_horizon, result);
    }
  };

  // Whether it completes no step.
  [[nodiscard]] bool is_partial_segment(std::size_t index) const;
  void request_next_segment();
  void handle_segment(const RelayedImage& reply);
  void end_restore();
  [[nodiscard]] std::vector<const RecordVoter*> choose_holders() const;

  RunDirectory& directory_;
  const RecordPublisher& publisher_;
  ImageRelay relay_;
  std::vector<ResultSegment> segments_;
  std::vector<StepResult> buffer_;  // Not sent yet; during a restore, not committed yet.
  std::uint64_t buffer_size_ = 0;   // In bytes.
  std::uint64_t step_count_ = 0;    // In `segments_` and `buffer_`.
  bool is_restoring_ = false;
  std::size_t restored_segment_count_ = 0;
};

}  // namespace spray::cluster
