#include "cluster/worker/owner_state.hpp"

#include <utility>

namespace spray::cluster {
namespace {

Scenario append_faults(Scenario scenario, const std::vector<Fault>& faults) {
  scenario.faults.insert(scenario.faults.end(), faults.begin(), faults.end());
  return scenario;
}

}  // namespace

SharedModel::SharedModel(const Scenario& scenario, const Plan& plan)
    : model(append_faults(scenario, plan.injected_faults)) {}

OwnerState::OwnerState(std::shared_ptr<SharedModel> plan_model, const Plan& plan)
    : shared_model(std::move(plan_model)),
      epoch(plan.epoch),
      injected_fault_count(plan.injected_faults.size()),
      first_halves(model.topology.get_leaf_count()) {}

bool OwnerState::has_log_for(const Plan& plan) const {
  return epoch == plan.continued_epoch && injected_fault_count == plan.injected_faults.size() &&
         log.get_first_round() <= plan.replay_point.round && next_round > plan.replay_point.round;
}

bool OwnerState::continue_in_epoch(const Plan& plan, std::uint32_t rank) {
  if (!has_log_for(plan)) {
    return false;
  }
  epoch = plan.epoch;
  log.drop_rounds_before(plan.replay_point.round);
  const auto is_kept = [&](std::uint32_t leaf) {
    return plan.leaf_owners[leaf] == rank && plan.keeps_leaf(leaf);
  };
  for (std::uint32_t leaf = 0; leaf < plan.leaf_owners.size(); ++leaf) {
    if (!is_kept(leaf)) {
      kept_leaves.erase(leaf);
      log.drop_leaf(leaf);
      first_halves.at(leaf).reset();
    } else if (!kept_leaves.contains(leaf)) {
      return false;
    }
  }
  for (auto& [step, results] : step_results) {
    std::erase_if(results, [&](const LeafResult& result) { return !is_kept(result.leaf); });
  }
  return true;
}

}  // namespace spray::cluster
