#pragma once

#include <cstdint>
#include <vector>

#include "cluster/channel/address.hpp"
#include "cluster/channel/channel.hpp"
#include "cluster/checkpoint/checkpoint_store.hpp"
#include "cluster/exchange/routing.hpp"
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

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, machine_id, storage_id, address, process_id, thread_count, memory_size,
            thread_speed, steal_share);
  }
};

// The state of every leaf at one window boundary. A sequence of 0 stands for the start of the run.
struct Checkpoint {
  std::uint64_t sequence = 0;
  Picoseconds time{0};
  Picoseconds fault_horizon{0};  // A fault that starts earlier would have changed this state.
  Bytes controller_state;
  std::vector<std::uint64_t> image_checksums;  // By leaf.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(sequence, time, fault_horizon, controller_state, image_checksums);
  }
};

struct PlanMember {
  std::uint64_t id = 0;
  std::uint64_t machine_id = 0;
  std::uint64_t storage_id = 0;
  Address address;
  Liveness liveness;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, machine_id, storage_id, address, liveness);
  }
};

// Who does what in one epoch: an attempt to run from a checkpoint to the end with fixed members.
struct Plan {
  std::uint64_t epoch = 0;  // Drawn at random, so unique across runs and coordinators.
  std::uint64_t run_id = 0;
  std::vector<PlanMember> members;  // By rank: owners, then spares.
  Routing routing;
  std::vector<std::uint32_t> leaf_owners;  // Ranks, by leaf.
  Checkpoint checkpoint;
  std::vector<std::vector<std::uint32_t>> image_holders;  // Ranks, by leaf.
  std::vector<Fault> injected_faults;
  std::uint32_t committed_step_count = 0;
  bool serves_clients = false;

  [[nodiscard]] ImageId get_image_id(std::uint32_t leaf) const {
    return {run_id, checkpoint.sequence, checkpoint.image_checksums[leaf]};
  }

  // The members that `rank` asks to store a copy of its images, best first.
  [[nodiscard]] std::vector<std::uint32_t> list_replica_targets(std::uint32_t rank) const;

  // The liveness of a connection between two members. Its timeout is longer than the
  // coordinator's, so that a lost worker is not reported as a failed link.
  [[nodiscard]] Liveness get_link_liveness(std::uint32_t rank, std::uint32_t peer) const;

  // Throws RunError if an index is out of range.
  void validate_shape(std::uint32_t leaf_count) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, run_id, members, routing, leaf_owners, checkpoint, image_holders,
            injected_faults, committed_step_count, serves_clients);
  }
};

}  // namespace spray::cluster
