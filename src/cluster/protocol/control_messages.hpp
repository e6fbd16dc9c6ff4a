#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "cluster/checkpoint/replicated_record.hpp"
#include "cluster/protocol/plan.hpp"
#include "sim/engine/round.hpp"
#include "sim/nic/client_messages.hpp"

// The messages between the coordinator and its workers and clients.
namespace spray::cluster {

// ---- The first message on a connection to the coordinator.

// More than a jumbo frame, so that a path that drops full-size packets carries no JoinRequest. It
// would carry no results or images either, and the run would wait a timeout for each.
inline constexpr std::size_t kJoinPaddingSize = std::size_t{10} << 10;

enum class RecordSource : std::uint8_t {
  kMemory,  // This process got it from a coordinator, and so waits for that run.
  kDisk,
  kFewerAddresses,  // On disk, from a live worker whose --join is a part of this worker's.
  kOtherAddress,    // On disk, from a worker with another --join.
  kOtherRun         // The same, and that worker is alive.
};

struct RecordCopy {
  ReplicatedRecord record;
  RecordSource source = RecordSource::kDisk;
  std::vector<std::uint64_t> voter_ids{};  // Of the files that have this version and source.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(record, source, voter_ids);
  }
};

struct JoinRequest {
  WorkerDescription worker;
  std::vector<ImageId> stored_images;
  std::uint8_t can_leave_loopback = 0;  // It listens there only because it joins through it.
  Bytes padding{};                      // See kJoinPaddingSize.
  std::vector<RecordCopy> records{};

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(worker, stored_images, can_leave_loopback, padding, records);
  }
};

struct StatusRequest {
  std::uint64_t coordinator_id = 0;  // From an output directory. 0: whichever has the address.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(coordinator_id);
  }
};

struct InjectRequest {
  std::vector<std::string> assignments;  // The keys of a [[fault]] table.
  std::uint64_t coordinator_id = 0;      // As in StatusRequest.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(assignments, coordinator_id);
  }
};

// From a worker to the addresses of its --join at which it does not work: it serves the
// coordinator with `fencing_epoch`.
struct FencingNotice {
  RecordKey key;
  std::uint64_t fencing_epoch = 0;
  std::vector<std::uint64_t> directory_ids;
  std::uint64_t scenario_checksum = 0;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(key, fencing_epoch, directory_ids, scenario_checksum);
  }
};

using CoordinatorRequest = std::variant<JoinRequest, StatusRequest, InjectRequest, FencingNotice>;

enum class ReplyKind : std::uint8_t { kSuccess, kInputError, kRunError };

// Answers every request but a JoinRequest.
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
  std::vector<std::uint32_t> saving_replicas;  // By rank. The others continue without a pause.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(sequence, saving_replicas);
  }
};

// The earliest time at which `fault` changes a leaf's state: a fault that ends has its target's
// traffic measured before it starts, for reuse_ns.
inline Picoseconds get_first_effect_time(const Fault& fault) {
  return fault.start -
         std::max(fault.notice, fault.end == kNever
                                    ? Picoseconds{0}
                                    : Picoseconds{metrics::FaultTotals::kBaselineDuration});
}

// A fault is delayed until its first effect is before neither `min_start` nor the fault horizon.
struct InjectFaults {
  std::vector<Fault> faults;
  Picoseconds min_start{0};
  std::uint64_t request_number = 0;  // Counts the coordinator's earlier injections.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(faults, min_start, request_number);
  }
};

using Directive = std::variant<TakeCheckpoint, InjectFaults>;

// ---- From the coordinator to a worker.

struct Welcome {
  std::uint64_t run_id = 0;
  Liveness liveness;
  Bytes compressed_scenario;        // Without injected faults.
  WorkerDescription description{};  // With its inherited memory sizes, for the next coordinator.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(run_id, liveness, compressed_scenario, description);
  }
};

// Instead of a Welcome: workers on other machines may join, so this one must listen on every
// interface. It then joins again.
struct LeaveLoopback {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

// Ends the current role. A worker that is not a member of the plan waits for the next one.
struct StartEpoch {
  Bytes compressed_plan;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(compressed_plan);
  }
};

// The worker restores the leaves that a future plan gives it, while the current epoch continues.
// It answers with a LeavesPreloaded. Any later epoch from the same checkpoint can use them.
struct PreloadLeaves {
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

// Answers an IssuedDirective if the plan recovers locally. Rank 0 drops a refused directive.
struct DirectiveVerdict {
  std::uint32_t is_accepted = 0;
};

// Closes the links to the replica, and refuses new ones. A neighbor of rank 0 answers with a
// LinkClosed.
struct RemoveReplica {
  std::uint32_t replica = 0;
};

// The worker is lost or silent: for the rest of the epoch it is asked for images last, and no
// replay waits for its log. That worker itself answers with a WorkerProgress.
struct AvoidHolder {
  std::uint64_t worker_id = 0;
};

// A checkpoint is recorded, so no new replica needs a message before `first_round`.
struct TruncateLog {
  std::uint64_t first_round = 0;
};

struct StepsCommitted {
  std::uint32_t step_count = 0;
};

// Removes the images with a sequence in [first_sequence, end_sequence).
struct RemoveImages {
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;
};

// To any connected holder, which answers with a RelayedImage.
struct SendImage {
  ImageId id;
};

// From a holder to the coordinator, and from there to the sender of an ImageRequest.
struct RelayedImage {
  ImageId id;
  Bytes image;  // Empty if there is no intact copy.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, image);
  }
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
  WorkerDescription description{};  // As in a Welcome.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(liveness, description);
  }
};

// From a sweep: the worker keeps its images, closes the connection and joins again.
struct LeaveRun {
  template <typename Archive>
  void visit_state(Archive& /*archive*/) {}
};

// At any time: the results of that run are on disk. A record with a role is removed too.
struct RemoveRunImages {
  std::uint64_t run_id = 0;
};

// The worker answers with a RecordStored.
struct StoreRecord {
  ReplicatedRecord record;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(record);
  }
};

// See Voter::promise_epoch. The worker answers with a RecordStored.
struct RequestVote {
  RecordKey key;
  std::uint64_t fencing_epoch = 0;
};

// The run has finished, and every holder of its record gets this order.
struct RemoveRecord {
  RecordKey key;
};

// The results of finished steps, which the worker stores like an image if it has the disk space.
struct StoreResults {
  ImageId id;
  Bytes contents;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, contents);
  }
};

enum class ClockMode : std::uint64_t {
  kHold,
  kRunWrites,  // The clock advances only while a client's write is open.
  kRun
};

// How far the attached clients let the clock advance: see serve::ClockPacer.
struct GatewayStatus {
  std::uint64_t input_count = 0;  // Sent to all owners in this epoch.
  std::uint64_t round_count = 0;  // The ClientReport rounds that `mode` accounts for.
  Picoseconds client_time{0};     // The latest time that a client has been told.
  ClockMode mode = ClockMode::kHold;
  Picoseconds idle_time_limit{0};       // Time without events passes only up to this.
  std::uint64_t time_query_number = 0;  // Rank 0 returns each new one in a ClientReport.

  bool operator==(const GatewayStatus&) const = default;
};

struct ClientOrder {
  std::uint64_t epoch = 0;
  GatewayStatus status;
  nic::ClientInput input;            // None if its client is 0.
  std::uint64_t forwarded_size = 0;  // Of that client's payloads: bytes that have left the gateway.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, status, input, forwarded_size);
  }
};

using Order =
    std::variant<Welcome, StartEpoch, ApplyDirective, StepsCommitted, RemoveImages, EndRun,
                 ClientOrder, AwaitRun, LeaveRun, RemoveRunImages, RemoveReplica, AvoidHolder,
                 TruncateLog, SendImage, RelayedImage, DirectiveVerdict, LeaveLoopback, StoreRecord,
                 StoreResults, RequestVote, RemoveRecord, PreloadLeaves>;

// ---- From a worker to the coordinator: Plan::get_report_tag, then a ReportBody.

// Durations and counts cover the current role, from its first round.
struct WorkerProgress {
  Picoseconds time{0};
  std::uint64_t step = 0;
  std::int64_t open_write_count = 0;
  fabric::PacketCounts packets{};  // Of the whole run.
  std::uint64_t round_count = 0;
  std::uint64_t pipelined_round_count = 0;  // Among those.
  std::uint64_t round = 0;                  // The next one, counted from the start of the epoch.
  std::uint64_t history_checksum = 0;       // Of the merged summaries of all rounds before `round`.
  std::uint64_t data_packet_count = 0;      // Delivered on all leaves.
  std::uint64_t packed_size = 0;            // Bytes of the parcels that this worker made.
  std::uint64_t peak_rss_size = 0;
  std::uint64_t is_waiting = 0;  // For the result of a round, or for the commit of a step.
  std::uint64_t first_logged_round = UINT64_MAX;  // Of its LeafLog.
  std::uint64_t is_catching_up = 0;               // Some owner's kept leaves are ahead of `round`.
  std::uint64_t skipped_round_count = 0;          // Of that catch-up, which needed no barrier.
  double setup_seconds = 0.0;  // Before the first round: creating or restoring the leaves.
  double elapsed_seconds = 0.0;
  double compute_seconds = 0.0;
  double packing_seconds = 0.0;
  // Sums the variance of a window's computing and packing, in square seconds. It is estimated from
  // the difference to the previous window, which a slow change of the traffic hardly affects.
  double busy_variance_sum = 0.0;
  double socket_seconds = 0.0;  // CPU time of the socket threads, for each engine thread.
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
  Picoseconds next_step_start{0};

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(step, fault_horizon, results, progress, next_step_start);
  }
};

struct SavedImage {
  std::uint32_t leaf = 0;
  std::uint64_t checksum = 0;
  std::vector<std::uint32_t> holders;  // Members; empty if no disk took the image.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(leaf, checksum, holders);
  }
};

struct CheckpointSaved {
  Checkpoint checkpoint;  // Without image_checksums and run_id.
  std::vector<SavedImage> images;
  double pause_seconds = 0.0;  // For which the worker ran no round.
  ReplayPoint replay_point{};

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(checkpoint, images, pause_seconds, replay_point);
  }
};

// From each replica of rank 0, before any result or checkpoint that depends on `faults`.
struct FaultsInjected {
  std::vector<Fault> faults;  // Empty if the delay would exceed a scenario's limit for `at`.
  std::uint64_t request_number = 0;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(faults, request_number);
  }
};

struct LinkFailed {
  std::uint32_t peer = 0;  // A replica id.
  std::string description;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(peer, description);
  }
};

// The removed `peer` has sent no message of `end_round` or later on this link.
struct LinkClosed {
  std::uint64_t peer = 0;  // A replica id.
  std::uint64_t end_round = 0;
};

// A neighbor has sent nothing for an eighth of the timeout, or has sent something again.
struct PeerSilence {
  std::uint32_t peer = 0;  // A replica id.
  std::uint32_t is_silent = 0;
};

// A replica that started during the epoch has reached the round of its neighbors.
struct ReplayFinished {
  WorkerProgress progress;
};

// The replica cannot get or hold the messages that it needs.
struct ReplayFailed {
  std::string description;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(description);
  }
};

// The ranks disagree about the rounds before `round`, so two replicas of a rank have differed.
struct HistoryDiverged {
  std::uint64_t round = 0;
};

// No holder that the plan lists has the image.
struct ImageRequest {
  ImageId id;
};

struct RestoreFailed {
  std::uint32_t leaf = 0;
  std::vector<std::uint32_t> unreachable_holders;  // Members. The other holders lack the image.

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

// The payload of a client's oldest output that lacks one. An owner holds payloads back while the
// gateway has kWindowSize of them, so a client that does not read fills no other queue.
struct ClientPayload {
  static constexpr std::uint64_t kWindowSize = std::uint64_t{8} << 20;

  nic::ClientId client = 0;
  NicId nic = 0;
  Bytes bytes;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(client, nic, bytes);
  }
};

// One owner's share of the events at attached NICs in one round.
struct ClientReport {
  std::uint64_t round_number = 0;    // Counts the epoch's rounds that have reports.
  std::uint64_t reporter_count = 0;  // Owners that report this round.
  Picoseconds time{0};
  std::uint64_t open_write_count = 0;      // At all owners.
  std::uint64_t time_query_number = 0;     // From rank 0, whose round obeyed that GatewayStatus.
  std::vector<nic::ClientOutput> outputs;  // Without payloads. None if only the time is new.
  std::vector<ClientPayload> payloads;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(round_number, reporter_count, time, open_write_count, time_query_number, outputs,
            payloads);
  }
};

// Needs no role, and so has no report tag.
struct RecordStored {
  Vote vote;
  std::vector<ReplicatedRecord> records;  // The voter's, in answer to a RequestVote.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(vote, records);
  }
};

// Also if it could not restore every leaf. Needs no role, and so has no report tag.
struct LeavesPreloaded {
  std::uint64_t epoch = 0;  // Of the future plan.
};

using ReportBody =
    std::variant<WorkerProgress, StepFinished, CheckpointSaved, FaultsInjected, LinkFailed,
                 RestoreFailed, RunStuck, SimulationFailed, ClientReport, IssuedDirective,
                 PeerSilence, ReplayFinished, ReplayFailed, HistoryDiverged, ImageRequest,
                 RelayedImage, LinkClosed, RecordStored, LeavesPreloaded>;

}  // namespace spray::cluster
