#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/coordinator/assignment.hpp"
#include "cluster/coordinator/membership.hpp"
#include "cluster/coordinator/round_time.hpp"
#include "cluster/protocol/plan.hpp"
#include "sim/engine/model.hpp"

namespace spray::cluster {

// What a scenario needs from the workers.
struct RunDemand {
  std::vector<LeafDemand> leaves;  // Without preferred workers.
  std::uint64_t process_memory_size = 0;
  std::uint64_t thread_memory_size = 0;
  double round_size = 0.0;  // Bytes that all leaves send in a round at full traffic.
};

RunDemand estimate_run_demand(const engine::Model& model);

// The response to the loss of an owner.
enum class RecoveryMode : std::uint8_t {
  // A spare replays the owner's leaves from the last checkpoint. Without one, owners on several
  // machines log their leaves' output, keep their leaves, and replay only the lost ones.
  kReplay,
  // Spares also run replicas of healthy owners, so that a loss stops no round. It is not the
  // default, because twice the messages lengthen every round by 4 to 17%. Turn it on where half the
  // machines would be idle and one fails every few seconds. See journal/local-recovery.md.
  kReplicas,
  kRollback,  // Every owner returns to the last checkpoint.
  // As kReplay, with those logs on one machine and in a sweep too. It is not the default, because
  // they take the user's memory, and prevent the shared outboxes that save local workers a tenth of
  // their time. Turn it on where single processes fail often. See journal/survivor-replay.md.
  kSurvivors
};

struct PlanPolicy {
  RoutingMode routing_mode = RoutingMode::kAuto;
  // Gives every worker a leaf while leaves remain. It gains no speed and is off by default, because
  // each round then waits for the slowest machine. Turn it on to put every machine under load, as
  // in an acceptance test. See journal/cluster-routing.md.
  bool uses_all_workers = false;
  RecoveryMode recovery_mode = RecoveryMode::kReplay;
  // Workers that get no leaves if the others have the memory. Unset: one in 64, if that costs
  // little time.
  std::optional<std::uint32_t> spare_count = std::nullopt;
  bool has_memory_for_logs = true;  // A sweep fills its workers' memory with runs.
  PipeliningMode pipelining_mode = PipeliningMode::kAuto;
};

// Chooses the roles of an epoch, as close to the previous epoch's as the load allows.
class Planner {
 public:
  Planner(const Membership& membership, RunDemand demand, std::uint64_t run_id, PlanPolicy policy)
      : membership_(membership), demand_(std::move(demand)), run_id_(run_id), policy_(policy) {}

  void set_run_id(std::uint64_t run_id) { run_id_ = run_id; }

  // Starts from `checkpoint` if the connected workers hold all its images, else from time 0. Uses
  // quarantined workers only if the others lack the memory, and then avoids the failed links if it
  // can. Returns nothing if all workers together lack it. Leaves injected_faults and
  // committed_step_count unset.
  [[nodiscard]] std::optional<Plan> propose_plan(const Checkpoint& checkpoint,
                                                 const Plan& previous_plan,
                                                 Clock::time_point now) const;

  // Whether the other workers that are not quarantined lack the memory.
  [[nodiscard]] bool is_required(std::uint64_t worker_id, const Plan& previous_plan,
                                 Clock::time_point now) const;

  // Whether the other workers that are not quarantined have the memory, and the plan's checkpoint.
  [[nodiscard]] bool can_continue_without(std::span<const std::uint64_t> worker_ids,
                                          const Plan& plan, Clock::time_point now) const;

  // The plan that would follow `plan` if those workers were lost too. If one owner with a mirror is
  // then missing, only its leaves move, as their replay without the barrier requires.
  [[nodiscard]] std::optional<Plan> propose_plan_without(std::span<const std::uint64_t> worker_ids,
                                                         const Plan& plan,
                                                         Clock::time_point now) const;

  // Whether the owners of `plan` may keep logs of their leaves.
  [[nodiscard]] bool can_log_leaves(const Plan& plan) const;
  // Whether the barrier, and not the computing, would dominate the replay of a lost owner's leaves.
  [[nodiscard]] bool needs_log_mirrors(const Plan& plan) const;
  // Whether a member without a rank, rather than the survivors, should replay a lost owner.
  [[nodiscard]] bool has_replay_spare(const Plan& plan) const;

  // The expected time of the plan's slowest owner, in an arbitrary unit.
  [[nodiscard]] double estimate_makespan(const Plan& plan) const;

  // The expected duration of a round under `next_plan`, relative to the measured one under `plan`.
  // Only the computing of each round's slowest owner shrinks, and not the exchange.
  [[nodiscard]] double estimate_round_ratio(const Plan& plan, const Plan& next_plan) const;

  // By rank, from the progress that the owners have reported; empty if one has reported none or
  // all share a machine.
  [[nodiscard]] std::vector<double> measure_owner_speeds(const Plan& plan) const;

  [[nodiscard]] std::uint64_t sum_leaf_memory_sizes() const;

  [[nodiscard]] const PlanPolicy& get_policy() const { return policy_; }
  [[nodiscard]] std::vector<WorkerCapacity> compute_member_capacities(const Plan& plan) const {
    return compute_capacities(list_members(plan));
  }
  // Of the leaves, for each thread of an owner.
  [[nodiscard]] std::uint64_t compute_max_thread_memory_size(const Plan& plan) const;
  // The sums over the leaves of each rank.
  [[nodiscard]] std::vector<LeafDemand> sum_rank_demands(const Plan& plan) const;

 private:
  using Workers = std::vector<const WorkerRecord*>;
  using IndexLists = std::vector<std::vector<std::uint32_t>>;

  [[nodiscard]] std::optional<Plan> propose_plan_for(const Workers& workers,
                                                     const Checkpoint& checkpoint,
                                                     const Plan& previous_plan,
                                                     Clock::time_point now,
                                                     bool pins_survivors = false) const;
  [[nodiscard]] Workers list_healthy_workers(
      Clock::time_point now, std::span<const std::uint64_t> excluded_ids = {}) const;
  // Workers without a failed link between any two, chosen by their memory.
  [[nodiscard]] Workers list_linked_workers(Clock::time_point now) const;
  [[nodiscard]] std::size_t count_reserved_spares(std::size_t worker_count) const;
  // By rank, as shares of a round.
  [[nodiscard]] std::vector<BusyTime> measure_busy_shares(const Plan& plan) const;
  [[nodiscard]] std::uint32_t count_owner_threads(const Plan& plan) const;
  [[nodiscard]] Workers list_members(const Plan& plan) const;
  [[nodiscard]] Workers list_workers_by_rank(const Plan& plan) const;
  [[nodiscard]] std::vector<WorkerCapacity> compute_capacities(const Workers& workers) const;
  [[nodiscard]] std::optional<Assignment> assign_leaves_with_spares(
      std::span<const LeafDemand> leaves, const std::vector<WorkerCapacity>& capacities) const;
  // Indices into `workers`, by leaf; empty unless each leaf has a connected holder, which need not
  // be one of `workers`.
  [[nodiscard]] IndexLists find_image_holders(const Workers& workers,
                                              const Checkpoint& checkpoint) const;

  const Membership& membership_;
  RunDemand demand_;
  std::uint64_t run_id_;
  PlanPolicy policy_;
};

}  // namespace spray::cluster
