#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/coordinator/image_relay.hpp"
#include "cluster/coordinator/record_publisher.hpp"
#include "cluster/coordinator/run_directory.hpp"
#include "cluster/coordinator/segment_files.hpp"

namespace spray::cluster {

// Copies the results of the finished steps to the workers, and rebuilds an output directory's rows
// from those copies. A checkpoint is of no use without the rows of the steps before it.
class ResultBackup {
 public:
  ResultBackup(RunDirectory& directory, Membership& membership, const RecordPublisher& publisher);

  // Continues from `segments`, and starts to commit those of their steps that the directory lacks.
  // If the directory has more segments of its own, it sends those that no worker holds instead.
  // The restore ends early at a segment that no worker sends.
  void start_restore(std::vector<ResultSegment> segments);
  [[nodiscard]] bool is_restoring() const { return is_restoring_; }
  void handle_tick(Clock::time_point now);
  // Drops the buffer and the directory's own copies.
  void discard_segments();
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
  void send_segment(const ImageId& id, Bytes contents) const;
  [[nodiscard]] std::vector<const RecordVoter*> choose_holders(const ImageId& id) const;

  RunDirectory& directory_;
  const Membership& membership_;
  const RecordPublisher& publisher_;
  SegmentFiles files_;
  ImageRelay relay_;
  std::vector<ResultSegment> segments_;
  std::vector<StepResult> buffer_;  // Not sent yet; during a restore, not committed yet.
  std::uint64_t buffer_size_ = 0;   // In bytes.
  std::uint64_t step_count_ = 0;    // In `segments_` and `buffer_`.
  std::vector<ResultSegment> unsent_segments_;  // Of an earlier coordinator.
  Clock::time_point next_send_time_;
  bool is_restoring_ = false;
  std::size_t restored_segment_count_ = 0;
};

}  // namespace spray::cluster
