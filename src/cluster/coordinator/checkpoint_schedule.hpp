#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// Decides when to take a checkpoint, and assembles it from the owners' reports.
class CheckpointSchedule {
 public:
  struct Outcome {
    Checkpoint checkpoint;
    ReplayPoint replay_point;
    std::vector<SavedImage> images;
    std::size_t min_copy_count = 0;  // 0: the checkpoint is not usable.
    double pause_seconds = 0.0;      // The longest of the owners'.
    double duration_seconds = 0.0;   // From the request to the last copy.
  };

  // Without `fixed_interval`, the interval grows with the time that a checkpoint takes. An interval
  // of 0 disables checkpoints.
  CheckpointSchedule(std::optional<Milliseconds> fixed_interval, std::uint64_t last_sequence);

  // Until a checkpoint has been timed, its pause is predicted from the most bytes of leaves that
  // one thread has to save. Call before start_epoch.
  void predict_pause(std::uint64_t thread_memory_size);

  // Makes the next checkpoint due within a few seconds, unless the interval is fixed.
  void advance_due_time(Clock::time_point now);

  // Abandons the checkpoint in progress. `is_degraded`: the last one may have lost copies.
  void start_epoch(const Plan& plan, bool is_degraded, Clock::time_point now);

  // Returns a directive if a checkpoint is due and none is in progress.
  std::optional<TakeCheckpoint> poll_request(Clock::time_point now);

  // The next checkpoint gets a sequence above `last_sequence`.
  void skip_sequences(std::uint64_t last_sequence);

  // The next one is due at once.
  void abandon_checkpoint();

  // Whether the checkpoint in progress, if any, still lacks the image of `leaf`.
  [[nodiscard]] bool awaits_image(std::uint32_t leaf) const;

  // Whether `report` has another history than the earlier reports of its checkpoint.
  [[nodiscard]] bool is_conflicting(const CheckpointSaved& report) const;

  // Returns the outcome with the last owner's report. Ignores those of an abandoned checkpoint.
  std::optional<Outcome> add_report(CheckpointSaved report, Clock::time_point now);

 private:
  std::optional<Milliseconds> fixed_interval_;
  Clock::duration interval_;
  Milliseconds min_interval_{0};
  bool has_timed_checkpoint_ = false;
  std::uint64_t last_sequence_;
  std::size_t leaf_count_ = 0;
  Clock::time_point due_time_;
  Clock::time_point request_time_;
  std::optional<Outcome> outcome_;  // Set while a checkpoint is in progress.
};

}  // namespace spray::cluster
