#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "cluster/protocol/plan.hpp"
#include "engine/round.hpp"
#include "nic/client_messages.hpp"

// The messages between the coordinator and its workers and clients.
namespace spray::cluster {

// ---- The first message on a connection to the coordinator.

struct JoinRequest {
  WorkerDescription worker;
  std::vector<ImageId> stored_images;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(worker, stored_images);
  }
};

struct StatusRequest {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

struct InjectRequest {
  std::vector<std::string> assignments;  // The keys of a [[fault]] table.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(assignments);
  }
};

using CoordinatorRequest = std::variant<JoinRequest, StatusRequest, InjectRequest>;

enum class ReplyKind : std::uint8_t { kSuccess, kInputError, kRunError };

// Answers a StatusRequest or an InjectRequest.
struct ClientReply {
  ReplyKind kind = ReplyKind::kSuccess;
  std::string text;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(kind, text);
  }
};

// ---- Directives: the coordinator sends one to the owner of rank 0, which adds it to the summary
// of a round. Every owner therefore applies it after the same round.

struct TakeCheckpoint {
  std::uint64_t sequence = 0;
};

// Faults that would start before `min_start` or the fault horizon are delayed until both.
struct InjectFaults {
  std::vector<Fault> faults;
  Picoseconds min_start{0};

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(faults, min_start);
  }
};

using Directive = std::variant<TakeCheckpoint, InjectFaults>;

// ---- From the coordinator to a worker.

struct Welcome {
  std::uint64_t run_id = 0;
  Liveness liveness;
  Bytes compressed_scenario;  // Without injected faults.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(run_id, liveness, compressed_scenario);
  }
};

// Ends the current epoch. A worker that is not a member of the plan waits for the next one.
struct StartEpoch {
  Bytes compressed_plan;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(compressed_plan);
  }
};

struct ApplyDirective {
  Bytes directive;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(directive);
  }
};

struct StepsCommitted {
  std::uint32_t step_count = 0;
};

// Removes the images with a sequence in [first_sequence, end_sequence).
struct RemoveImages {
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;
};

struct EndRun {
  std::string error;  // Empty if the run finished.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(error);
  }
};

// From a sweep, in answer to every JoinRequest. A Welcome follows when a run needs the worker.
struct AwaitRun {
  Liveness liveness;
  std::uint64_t slot_count = 1;  // The process joins this many times, to serve that many runs.
};

// From a sweep: the worker keeps its images, closes the connection and joins again.
struct LeaveRun {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

// From a sweep, at any time: the results of that run are on disk.
struct RemoveRunImages {
  std::uint64_t run_id = 0;
};

// What rank 0 needs to know about the attached clients in order to pace the clock.
struct GatewayStatus {
  std::uint64_t input_count = 0;   // Sent to all owners in this epoch.
  Picoseconds client_time{0};      // The latest time that a client has been told.
  std::uint32_t is_active = 0;     // A client has just made a request or received a write.
  std::uint32_t is_uploading = 0;  // A client has announced more writes.
};

struct ClientOrder {
  std::uint64_t epoch = 0;
  GatewayStatus status;
  nic::ClientInput input;  // None if its client is 0.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, status, input);
  }
};

using Order = std::variant<Welcome, StartEpoch, ApplyDirective, StepsCommitted, RemoveImages,
                           EndRun, ClientOrder, AwaitRun, LeaveRun, RemoveRunImages>;

// ---- From a worker to the coordinator: the epoch, then a ReportBody.

// Durations and counts cover the current epoch, from its first round.
struct WorkerProgress {
  Picoseconds time{0};
  std::uint64_t step = 0;
  std::int64_t open_write_count = 0;
  fabric::PacketCounts packets{};  // Of the whole run.
  std::uint64_t round_count = 0;
  std::uint64_t data_packet_count = 0;  // Delivered on all leaves.
  std::uint64_t packed_size = 0;        // Bytes of the parcels that this worker made.
  std::uint64_t peak_rss_size = 0;
  double setup_seconds = 0.0;  // Before the first round: creating or restoring the leaves.
  double elapsed_seconds = 0.0;
  double compute_seconds = 0.0;
  double packing_seconds = 0.0;
  double socket_seconds = 0.0;  // CPU time of the network thread.
  double checkpoint_seconds = 0.0;
  double steal_share = 0.0;  // Of the last few seconds, whatever their epoch.
};

struct SpoolFile;

struct LeafResult {
  std::uint32_t leaf = 0;
  Bytes compressed_chunk;
  std::shared_ptr<const SpoolFile> spool_file{};  // Set if the coordinator moved the chunk there.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(leaf, compressed_chunk);
  }
};

struct StepFinished {
  std::uint32_t step = 0;
  Picoseconds fault_horizon{0};  // No fault that starts at or after this changes the step.
  std::vector<LeafResult> results;
  WorkerProgress progress;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(step, fault_horizon, results, progress);
  }
};

struct SavedImage {
  std::uint32_t leaf = 0;
  std::uint64_t checksum = 0;
  std::vector<std::uint32_t> holders;  // Ranks; empty if no disk took the image.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(leaf, checksum, holders);
  }
};

struct CheckpointSaved {
  Checkpoint checkpoint;  // Without image_checksums.
  std::vector<SavedImage> images;
  double pause_seconds = 0.0;  // For which the worker ran no round.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(checkpoint, images, pause_seconds);
  }
};

// From rank 0, before any result or checkpoint that depends on `faults`.
struct FaultsInjected {
  std::vector<Fault> faults;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(faults);
  }
};

struct LinkFailed {
  std::uint32_t peer = 0;
  std::string description;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(peer, description);
  }
};

struct RestoreFailed {
  std::uint32_t leaf = 0;
  std::vector<std::uint32_t> unreachable_holders;  // Ranks. The other holders lack the image.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(leaf, unreachable_holders);
  }
};

struct RunStuck {
  engine::RoundCommand command{};
  std::vector<std::string> open_writes;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(command, open_writes);
  }
};

// A self-check failed. Another worker would fail in the same way, so this ends the run.
struct SimulationFailed {
  std::string description;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(description);
  }
};

// One owner's share of the events at attached NICs in one round.
struct ClientReport {
  std::uint64_t round_number = 0;    // Counts the epoch's rounds that have reports.
  std::uint64_t reporter_count = 0;  // Owners that report this round.
  Picoseconds time{0};
  std::vector<nic::ClientOutput> outputs;  // None if rank 0 reports only the time.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(round_number, reporter_count, time, outputs);
  }
};

using ReportBody =
    std::variant<WorkerProgress, StepFinished, CheckpointSaved, FaultsInjected, LinkFailed,
                 RestoreFailed, RunStuck, SimulationFailed, ClientReport>;

}  // namespace spray::cluster
