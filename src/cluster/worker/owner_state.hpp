#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "cluster/exchange/leaf_log.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "sim/engine/partition.hpp"

namespace spray::cluster {

// The model of an owner's leaves, and of those that it preloads.
struct SharedModel {
  // `scenario` lacks the plan's injected faults.
  SharedModel(const Scenario& scenario, const Plan& plan);

  engine::Model model;
  std::shared_mutex fault_mutex;  // Excludes a LeafPreloader while the model gains a fault.
};

// Leaves in their state at a checkpoint.
struct PreloadedLeaves {
  std::shared_ptr<SharedModel> model;  // Null if there are none.
  engine::LeafMap leaves;
};

// The part of an owner that the next epoch can continue.
//
// Such an epoch starts at the checkpoint's round like any other, but only the leaves that have
// changed their owner run from their images. A kept leaf is ahead of them: the log stands in for it
// until the rounds have caught up, in most of which they run alone: see LeafReplay.
// journal/survivor-replay.md has the reasons.
struct OwnerState {
  // For an owner that keeps no leaf. `scenario` lacks the plan's injected faults.
  OwnerState(const Scenario& scenario, const Plan& plan)
      : OwnerState(std::make_shared<SharedModel>(scenario, plan), plan) {}
  OwnerState(std::shared_ptr<SharedModel> plan_model, const Plan& plan);

  // Whether this is the state that `plan` continues, with its faults and with a log of at least one
  // round since its checkpoint.
  [[nodiscard]] bool has_log_for(const Plan& plan) const;

  // Reduces the state of the previous epoch to the leaves that `plan` keeps on `rank`. Returns
  // false if it lacks one, or the log.
  [[nodiscard]] bool continue_in_epoch(const Plan& plan, std::uint32_t rank);

  // Whether the log stands in for the kept leaves in `round`.
  [[nodiscard]] bool is_catching_up(std::uint64_t round) const { return round < next_round; }
  // Whether the kept leaves run after `round`, and so need its batches.
  [[nodiscard]] bool needs_input(std::uint64_t round) const { return round + 1 >= next_round; }
  // Whether another owner's kept leaves may. An owner is at most one round ahead of another.
  [[nodiscard]] bool may_peers_need_input(std::uint64_t round) const {
    return needs_input(round + 1);
  }

  std::shared_ptr<SharedModel> shared_model;
  engine::Model& model = shared_model->model;
  std::uint64_t epoch;
  std::uint64_t injected_fault_count;
  LeafLog log;
  // Of the steps that the coordinator may not have committed.
  std::map<std::uint32_t, std::vector<LeafResult>> step_results;
  // They have run the rounds before `next_round`, and have taken no batch of the last of those.
  // Their pointers are null after the last round of the run.
  engine::LeafMap kept_leaves;
  std::uint64_t next_round = 0;
  engine::LeafMap preloaded_leaves;  // Others, which are at the checkpoint. Until the restore.
  // By leaf: its batches, while it has run only the first half of a window. A kept leaf in that
  // state has run half of `next_round`, and has taken the first halves' batches of the round
  // before.
  std::vector<std::optional<StoredBatches>> first_halves;
};

}  // namespace spray::cluster
