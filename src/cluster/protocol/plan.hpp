#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/machine.hpp"
#include "cluster/checkpoint/checkpoint_store.hpp"
#include "cluster/exchange/routing.hpp"
#include "net/channel/address.hpp"
#include "net/channel/channel.hpp"
#include "scenario/scenario.hpp"

namespace spray::cluster {

// What a worker says about itself when it joins.
struct WorkerDescription {
  std::uint64_t id = 0;  // Drawn when the process starts, and kept when it joins again.
  std::uint64_t machine_id = 0;
  std::uint64_t storage_id = 0;
  Address address;
  std::uint32_t process_id = 0;
  std::uint32_t thread_count = 1;
  std::uint64_t memory_size = 0;  // Available on its machine before it owned leaves.
  double thread_speed = 0.0;      // 0, the slowest, on the coordinator's machine.
  double steal_share = 0.0;       // See StealMeter. The coordinator updates it from the reports.
  std::uint64_t zone_id = 0;      // Equal for the machines of one failure domain.
  std::uint32_t parent_process_id = 0;
  std::uint32_t coordinator_address_count = 1;  // Of --join.
  std::uint64_t address_space_limit = UINT64_MAX;
  std::vector<MemoryGroup> memory_groups{};  // At the time of `memory_size`.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, machine_id, storage_id, address, process_id, thread_count, memory_size,
            thread_speed, steal_share, zone_id, parent_process_id, coordinator_address_count,
            address_space_limit, memory_groups);
  }
};

// The state of every leaf at one window boundary. A sequence of 0 stands for the start of the run.
struct Checkpoint {
  std::uint64_t sequence = 0;
  Picoseconds time{0};
  Picoseconds fault_horizon{0};  // A fault that starts earlier would have changed this state.
  Bytes controller_state;
  std::vector<std::uint64_t> image_checksums;  // By leaf.
  // Names the images. A copied run has the original's checkpoint until it takes one of its own.
  std::uint64_t run_id = 0;

  [[nodiscard]] ImageId make_image_id(std::uint64_t checksum) const {
    return {run_id, sequence, checksum};
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(sequence, time, fault_horizon, controller_state, image_checksums, run_id);
  }
};

struct PlanMember {
  std::uint64_t id = 0;
  std::uint64_t machine_id = 0;
  std::uint64_t storage_id = 0;
  Address address;
  Liveness liveness;
  std::uint64_t prefault_size = 0;  // Bytes of its heap to touch before the first round.
  std::uint64_t zone_id = 0;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, machine_id, storage_id, address, liveness, prefault_size, zone_id);
  }
};

// One worker's execution of a rank. The replicas of a rank send the same messages, and the first
// to arrive counts.
struct Replica {
  std::uint32_t id = 0;  // Unique in the epoch.
  std::uint32_t rank = 0;
  std::uint32_t member = 0;       // Indexes Plan::members.
  std::uint64_t buffer_size = 0;  // Limit for its message log, and again for its snapshots.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, rank, member, buffer_size);
  }
};

// The position of a checkpoint in the epoch that took it.
struct ReplayPoint {
  std::uint64_t round = 0;  // The first one after the checkpoint.
  std::uint64_t history_checksum = 0;
  std::uint64_t injected_fault_count = 0;
};

// A directive that rank 0 adds to the summary of `round`.
struct IssuedDirective {
  std::uint64_t round = 0;
  Bytes directive;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(round, directive);
  }
};

// Whether owners run their windows in a WindowPipeline, where the plan and the scenario allow it.
enum class PipeliningMode : std::uint8_t {
  kAuto,  // While that is measured to be faster. Never instead of shared outboxes.
  kOn,
  kOff
};

// Who does what in one epoch: an attempt to run from a checkpoint to the end with a fixed division
// of the leaves among ranks. The replicas of a rank may change while it runs.
struct Plan {
  static constexpr std::uint32_t kNoMember = UINT32_MAX;

  std::uint64_t epoch = 0;  // Drawn at random, so unique across runs and coordinators.
  // 0 at the start of the epoch. Each later revision gives one worker a new role.
  std::uint32_t revision = 0;
  std::uint64_t run_id = 0;
  std::vector<PlanMember> members;  // The first owners by rank, then the others. Only grows.
  std::vector<Replica> replicas;    // By id. A rank's first one is its owner.
  Routing routing;
  std::vector<std::uint32_t> leaf_owners;  // Ranks, by leaf.
  Checkpoint checkpoint;
  // Members, by leaf. The coordinator relays an image that they lack.
  std::vector<std::vector<std::uint32_t>> image_holders;
  ReplayPoint replay_point;
  std::vector<IssuedDirective> directives;  // Since the checkpoint, in order.
  std::vector<Fault> injected_faults;       // Without those of `directives`.
  std::uint32_t committed_step_count = 0;
  // Of the first uncommitted step. A rollback repeats the committed ones without the clients'
  // traffic, so they can end earlier than their results say.
  Picoseconds min_step_start{0};
  bool serves_clients = false;
  bool recovers_locally = false;  // Replicas log their messages.
  bool logs_leaves = false;       // Otherwise, owners log their leaves' output: see OwnerState.
  bool mirrors_logs = false;      // Each owner also sends ExtendMirror to get_mirror_rank.
  // If not 0, the owners continue `kept_leaves` from their state in that epoch.
  std::uint64_t continued_epoch = 0;
  std::vector<std::uint8_t> kept_leaves;  // By leaf; empty without `continued_epoch`.
  // The members whose logs of `continued_epoch` hold all input of the other leaves, which then need
  // no barrier to catch up: see LeafReplay. Empty if some input is in no log.
  std::vector<std::uint32_t> log_sources;
  std::uint32_t mirror_source = kNoMember;  // The one of those that also sends its mirror.
  PipeliningMode pipelining_mode = PipeliningMode::kAuto;
  bool prefers_pipelining = false;  // For kAuto: the choice of the previous epoch.

  [[nodiscard]] bool keeps_leaf(std::uint32_t leaf) const {
    return !kept_leaves.empty() && kept_leaves[leaf] != 0;
  }
  [[nodiscard]] bool keeps_any_leaf(std::uint32_t rank) const;
  // Those of `rank` that it does not keep.
  [[nodiscard]] std::vector<std::uint32_t> list_restored_leaves(std::uint32_t rank) const;
  [[nodiscard]] std::uint32_t get_mirror_rank(std::uint32_t rank) const {
    return (rank + 1) % routing.owner_count;
  }

  // Whether replicas report silent neighbors.
  [[nodiscard]] bool reports_silence() const { return recovers_locally || logs_leaves; }

  // Relays would double their messages, a spare could not repeat a measured choice, and clients
  // need the state at each window's start.
  [[nodiscard]] bool can_pipeline_windows() const {
    return pipelining_mode != PipeliningMode::kOff && routing.owner_count > 1 &&
           routing.get_hop_count() == 1 && !recovers_locally && !serves_clients;
  }

  // Whether all members share a machine.
  [[nodiscard]] bool has_one_machine() const;

  [[nodiscard]] ImageId get_image_id(std::uint32_t leaf) const {
    return checkpoint.make_image_id(checkpoint.image_checksums[leaf]);
  }

  // Precedes each report, so that the coordinator can ignore those of a worker's earlier roles.
  [[nodiscard]] std::uint64_t get_report_tag() const { return epoch + revision; }

  // These return null if there is none.
  [[nodiscard]] const Replica* find_replica(std::uint32_t id) const;
  [[nodiscard]] const Replica* find_member_replica(std::uint32_t member) const;

  [[nodiscard]] const Replica& get_owner(std::uint32_t rank) const;
  // The current owners by rank, then the other members.
  [[nodiscard]] std::vector<std::uint32_t> list_members_by_rank() const;

  // The members that `member` asks to store a copy of its images, best first: in another zone, on
  // another machine, in another directory.
  [[nodiscard]] std::vector<std::uint32_t> list_copy_targets(std::uint32_t member) const;

  // Throws RunError if an index is out of range.
  void validate_roles() const;
  void validate_shape(std::uint32_t leaf_count) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, revision, run_id, members, replicas, routing, leaf_owners, checkpoint,
            image_holders, replay_point, directives, injected_faults, committed_step_count,
            min_step_start, serves_clients, recovers_locally, logs_leaves, mirrors_logs,
            continued_epoch, kept_leaves, log_sources, mirror_source, pipelining_mode,
            prefers_pipelining);
  }
};

// The liveness of a connection between two workers. Its timeout is longer than the coordinator's,
// so that a lost worker is not reported as a failed link.
Liveness compute_link_liveness(const Liveness& own_liveness, const Liveness& peer_liveness);

}  // namespace spray::cluster
