#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/coordinator/assignment.hpp"
#include "cluster/coordinator/membership.hpp"
#include "cluster/protocol/plan.hpp"
#include "engine/model.hpp"

namespace spray::cluster {

// What a scenario needs from the workers.
struct RunDemand {
  std::vector<LeafDemand> leaves;  // Without preferred workers.
  std::uint64_t process_memory_size = 0;
  std::uint64_t thread_memory_size = 0;
};

RunDemand estimate_run_demand(const engine::Model& model);

struct PlanPolicy {
  RoutingMode routing_mode = RoutingMode::kAuto;
  // Gives every worker a leaf while leaves remain. It gains no speed and is off by default, because
  // each round then waits for the slowest machine. Turn it on to put every machine under load, as
  // in an acceptance test. See journal/cluster-routing.md.
  bool uses_all_workers = false;
};

// Chooses the roles of an epoch, as close to the previous epoch's as the load allows.
class Planner {
 public:
  Planner(const Membership& membership, RunDemand demand, std::uint64_t run_id, PlanPolicy policy)
      : membership_(membership), demand_(std::move(demand)), run_id_(run_id), policy_(policy) {}

  // Starts from `checkpoint` if the members hold all its images, else from time 0. Uses quarantined
  // workers only if the others lack the memory. Returns nothing if all of them together do. Leaves
  // injected_faults and committed_step_count unset.
  [[nodiscard]] std::optional<Plan> propose_plan(const Checkpoint& checkpoint,
                                                 const Plan& previous_plan,
                                                 Clock::time_point now) const;

  // The expected time of the plan's slowest owner, in an arbitrary unit.
  [[nodiscard]] double estimate_makespan(const Plan& plan) const;

  // By rank, from the progress that the owners have reported; empty if one has reported none or
  // all share a machine.
  [[nodiscard]] std::vector<double> measure_owner_speeds(const Plan& plan) const;

  [[nodiscard]] std::uint64_t sum_leaf_memory_sizes() const;

 private:
  using Workers = std::vector<const WorkerRecord*>;
  using IndexLists = std::vector<std::vector<std::uint32_t>>;

  [[nodiscard]] std::optional<Plan> propose_plan_for(const Workers& workers,
                                                     const Checkpoint& checkpoint,
                                                     const Plan& previous_plan) const;
  [[nodiscard]] Workers list_members(const Plan& plan) const;
  [[nodiscard]] std::vector<WorkerCapacity> compute_capacities(const Workers& workers) const;
  // Indices into `workers`, by leaf; empty unless every leaf has a holder.
  [[nodiscard]] IndexLists find_image_holders(const Workers& workers,
                                              const Checkpoint& checkpoint) const;

  const Membership& membership_;
  RunDemand demand_;
  std::uint64_t run_id_;
  PlanPolicy policy_;
};

}  // namespace spray::cluster
