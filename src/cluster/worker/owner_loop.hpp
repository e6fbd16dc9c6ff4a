#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "cluster/exchange/parcel_codec.hpp"
#include "cluster/exchange/shared_outboxes.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "cluster/worker/attached_nics.hpp"
#include "cluster/worker/checkpoint_writer.hpp"
#include "cluster/worker/image_service.hpp"
#include "cluster/worker/leaf_replay.hpp"
#include "cluster/worker/mirror_writer.hpp"
#include "cluster/worker/owner_context.hpp"
#include "cluster/worker/owner_state.hpp"
#include "cluster/worker/pipelining_selector.hpp"
#include "cluster/worker/window_pipeline.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"

namespace spray::cluster {

// The merge function for the summaries that an OwnerLoop submits.
Bytes merge_round_summaries(const std::vector<Bytes>& summaries);

// Simulates the leaves of one replica.
class OwnerLoop {
 public:
  // `state` is new, or continues in this epoch.
  OwnerLoop(OwnerState& state, OwnerContext& context, ImageService& images,
            std::stop_token stop_token);

  // Returns when the run is over or stuck, the checkpoint is not available, or the epoch is
  // stopped. Returns whether the next epoch can continue the state. Throws RunError if a self-check
  // fails.
  bool run_rounds();

 private:
  enum class RoundOutcome : std::uint8_t { kFinished, kStopped, kDiverged };

  void create_partition(engine::LeafMap adopted_leaves);
  // These return false if the epoch cannot continue.
  bool restore_checkpoint();
  // Takes the restored leaves through the rounds whose input is logged, and all owners past them.
  bool skip_logged_rounds();
  // Returns the leaves' input of the last round.
  std::vector<Parcel> replay_leaves(LeafReplay& replay);
  RoundOutcome run_round(const engine::RoundCommand& command);
  // Runs the partition, and replays the log of the kept leaves.
  engine::RoundStatus run_leaves(const engine::RoundCommand& command);
  [[nodiscard]] bool is_pipelined(const engine::RoundCommand& command) const {
    return pipelines_window_ && command.kind == engine::RoundKind::kRunWindow;
  }
  // Whether the round must run in halves, for a kept leaf of any owner that is ahead by one.
  [[nodiscard]] bool continues_half_window(const engine::RoundCommand& command) const;
  engine::RoundStatus run_halves(const engine::RoundCommand& command);
  // The choice that rank 0 adds to the summary, for the round after the next.
  [[nodiscard]] bool select_pipelining() const;
  // Returns false if a kept leaf cannot continue with `parcels`.
  [[nodiscard]] bool load_parcels(std::vector<Parcel> parcels, bool is_pipelined);
  void update_sharing(const SharingSummary& summary);
  void compress_results(std::uint32_t step);
  void report_step(std::uint32_t step, Picoseconds next_step_start);
  // Moves the partition's leaves to the state, or frees them if they run no further round.
  void keep_leaves(std::uint64_t next_round, bool are_finished);
  void start_log_interval();
  void limit_log();

  // The directives that this replica adds to the summary of the current round. Returns nothing if
  // the epoch is stopped.
  std::optional<std::vector<Bytes>> issue_directives();
  // Submits `data` and returns the round's result, or nothing if the epoch is stopped. Compresses a
  // part of the last checkpoint meanwhile.
  std::optional<RoundData> exchange_data(RoundData data);
  void pack_batches(const engine::LeafOutput& output);
  void log_output(std::uint32_t leaf, std::uint64_t round, const engine::RoundStatus& status,
                  EncodedBatches batches);
  // `is_local_delivered`: the partition has delivered the batches for its own leaves.
  void send_batches(EncodedBatches batches, bool is_local_delivered);
  std::span<const engine::Batch* const> unpack_batches(std::uint32_t leaf, std::uint32_t thread);
  void apply_directive(const TakeCheckpoint& directive);
  void apply_directive(InjectFaults directive);
  void restart_progress();
  void update_progress();
  // A fault that starts at or after this time changes neither the state nor a finished step.
  [[nodiscard]] Picoseconds get_fault_horizon() const;

  OwnerContext& context_;
  const Plan& plan_;
  ImageService& images_;
  std::stop_token stop_token_;
  Clock::time_point start_time_ = Clock::now();
  OwnerState& state_;
  engine::Model& model_;
  std::vector<std::uint32_t> leaves_;  // Of the partition, which lacks the kept ones at first.
  engine::StepController controller_;
  ParcelWriter parcel_writer_;
  ParcelReader parcel_reader_;
  std::optional<SharedOutboxes> shared_outboxes_;
  ByteSpan shared_memory_;  // Of `shared_outboxes_`, once all owners have mapped it.
  std::unique_ptr<engine::Partition> partition_;
  std::optional<AttachedNics> attached_nics_;  // Only under `spray serve`.
  std::uint32_t committed_step_count_;

  // These are sums over the engine's threads, since the start of the round.
  std::atomic<Clock::rep> packing_ticks_ = 0;
  std::atomic<std::uint64_t> packed_size_ = 0;
  std::atomic<std::uint64_t> emitted_count_ = 0;

  WorkerProgress progress_;
  std::optional<double> last_busy_seconds_;  // Of the last window.
  // The status checksums of this owner's leaves in the rounds without a barrier, on rank 0 less
  // those of the logged merged statuses. The next round checks that the owners' sum is 0.
  std::uint64_t replay_residue_ = 0;
  std::atomic<bool> is_log_incomplete_ = false;  // It lacks some output of the restored leaves.
  std::uint64_t live_round_;                     // From which every leaf of the run runs.
  std::uint64_t log_interval_round_ = 0;         // Of the last checkpoint, which may be incomplete.
  bool is_replaying_;
  std::uint64_t initial_data_packet_count_ = 0;
  std::optional<CheckpointWriter> checkpoint_writer_;
  MirrorWriter mirror_writer_{plan_, context_.replica.rank};

  bool pipelines_window_ = false;       // If this round is a window.
  bool pipelines_next_window_ = false;  // If the next one is.
  PipeliningSelector pipelining_selector_{plan_.prefers_pipelining};
  std::optional<WindowPipeline> pipeline_;  // The last member, because its threads use the others.
};

}  // namespace spray::cluster
