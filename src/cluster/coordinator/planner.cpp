#include "cluster/coordinator/planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "cluster/coordinator/relay_selection.hpp"
#include "cluster/coordinator/round_time.hpp"
#include "cluster/protocol/memory_shares.hpp"
#include "net/channel/authentication.hpp"
#include "sim/engine/estimate.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint32_t kNoIndex = LeafDemand::kNoWorker;
constexpr std::size_t kMaxListedHolderCount = 4;

// The speed benchmark is short and the network's cost does not follow it, so it may move a worker's
// share only this far from the median's. Below a ratio of 2, the benchmark alone leaves no worker
// without a leaf while another has two; steal time and the coordinator's load can.
constexpr double kMinRelativeSpeed = 0.7;
constexpr double kMaxRelativeSpeed = 1.35;

// A leaf with more or less work than estimated also looks like a slow or a fast owner.
constexpr double kMinMeasuredSpeed = 0.1;
constexpr double kMaxMeasuredSpeed = 1.6;

// A contended machine waits for its core at every message, so it delays the rounds by far more than
// its steal share: 40% cost as much as a core of less than half the speed. A measured speed lacks
// only the delay of the messages, which does not grow with an owner's leaves.
constexpr double kSlowdownPerStealShare = 4.0;

// The coordinator's machine also handles every worker's reports.
constexpr double kCoordinatorSlowdownPerWorker = 0.002;

// Once owners are measured, the benchmark has to promise clearly more for a spare to replace one.
constexpr double kUnmeasuredSpeedFactor = 0.85;

// Of a data packet between two owners, with its share of the ACKs.
constexpr double kSentBytesPerPacket = 7.0;

constexpr std::size_t kWorkersPerSpare = 64;
constexpr double kMaxSpareSlowdown = 1.15;  // Of the slowest owner's computing.

// Leaves `spare_count` workers without memory for leaves. Half are the slowest, which costs
// nothing. The others are of median speed or just above, because every owner waits for a replay.
std::vector<WorkerCapacity> reserve_spares(std::vector<WorkerCapacity> capacities,
                                           std::size_t spare_count) {
  std::vector<std::size_t> order(capacities.size());
  std::iota(order.rbegin(), order.rend(), 0);
  std::ranges::stable_sort(order, {},
                           [&](std::size_t index) { return capacities[index].thread_speed; });
  const double min_speed = capacities[order[(order.size() - spare_count) / 2]].thread_speed;
  const std::size_t slow_count = spare_count / 2;
  for (const std::size_t index : std::span(order).first(slow_count)) {
    capacities[index].memory_size = 0;
  }
  spare_count -= slow_count;
  for (const std::size_t index : std::span(order).subspan(slow_count)) {
    if (spare_count != 0 && capacities[index].thread_speed >= min_speed) {
      capacities[index].memory_size = 0;
      --spare_count;
    }
  }
  return capacities;
}

// Checkpoint images, messages and decoded batches add a fifth to the memory of an owner's leaves.
std::vector<WorkerCapacity> subtract_memory_margin(std::vector<WorkerCapacity> capacities) {
  constexpr std::uint64_t kMemoryPerMarginByte = 6;
  for (WorkerCapacity& capacity : capacities) {
    capacity.memory_size -= capacity.memory_size / kMemoryPerMarginByte;
  }
  return capacities;
}

double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Requires a round.
BusyTime measure_busy_time(const WorkerProgress& progress) {
  const auto round_count = static_cast<double>(progress.round_count);
  return {(progress.compute_seconds + progress.packing_seconds) / round_count,
          std::sqrt(progress.busy_variance_sum / round_count)};
}

bool share_one_machine(const std::vector<const WorkerRecord*>& workers) {
  return std::ranges::all_of(workers, [&](const WorkerRecord* worker) {
    return worker->description.machine_id == workers.front()->description.machine_id;
  });
}

// Whether most of the recent rounds were pipelined.
bool are_rounds_pipelined(const std::vector<const WorkerRecord*>& workers) {
  std::uint64_t round_count = 0;
  std::uint64_t pipelined_count = 0;
  for (const WorkerRecord* worker : workers) {
    const WorkerProgress progress = worker->get_recent_progress();
    round_count += progress.round_count;
    pipelined_count += progress.pipelined_round_count;
  }
  return 2 * pipelined_count > round_count;
}

// Orders `workers` so that each keeps its position in `previous_order` if that still exists. The
// grid then changes little, and few pairs of machines talk for the first time.
std::vector<std::uint32_t> keep_positions(std::vector<std::uint32_t> workers,
                                          std::span<const std::uint32_t> previous_order) {
  std::vector<std::uint32_t> order(workers.size(), kNoIndex);
  for (std::size_t position = 0; position < std::min(order.size(), previous_order.size());
       ++position) {
    if (std::erase(workers, previous_order[position]) != 0) {
      order[position] = previous_order[position];
    }
  }
  auto next_worker = workers.begin();
  for (std::uint32_t& worker : order) {
    worker = worker == kNoIndex ? *next_worker++ : worker;
  }
  return order;
}

// Returns worker indices by rank, and the number of owners among them.
std::pair<std::vector<std::uint32_t>, std::uint32_t> rank_workers(
    std::size_t worker_count, const Assignment& assignment,
    std::span<const std::uint32_t> previous_order, std::uint32_t previous_owner_count) {
  std::vector<bool> owns_leaves(worker_count);
  for (const std::uint32_t worker : assignment.leaf_workers) {
    owns_leaves[worker] = true;
  }
  std::vector<std::uint32_t> owners;
  std::vector<std::uint32_t> others;
  for (std::uint32_t worker = 0; worker < worker_count; ++worker) {
    (owns_leaves[worker] ? owners : others).push_back(worker);
  }
  std::vector<std::uint32_t> order =
      keep_positions(owners, previous_order.first(previous_owner_count));
  std::ranges::copy(keep_positions(others, previous_order.subspan(previous_owner_count)),
                    std::back_inserter(order));
  return {order, static_cast<std::uint32_t>(owners.size())};
}

}  // namespace

RunDemand estimate_run_demand(const engine::Model& model) {
  RunDemand demand{
      {}, engine::estimate_model_memory_size(model), engine::estimate_thread_memory_size(model)};
  const FabricConfig& fabric = model.scenario.fabric;
  const double max_round_packet_count = Seconds(engine::get_window_duration(fabric)) /
                                        Seconds(model.network.full_packet_duration) *
                                        fabric.plane_count * fabric.nics_per_leaf;
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    demand.leaves.push_back({std::max(1.0, engine::estimate_leaf_load(model, leaf)),
                             engine::estimate_leaf_memory_size(model, leaf),
                             {}});
    // The load counts a packet at both ends.
    demand.round_size +=
        kSentBytesPerPacket * std::min(max_round_packet_count, demand.leaves.back().load / 2);
  }
  return demand;
}

std::optional<Plan> Planner::propose_plan(const Checkpoint& checkpoint, const Plan& previous_plan,
                                          Clock::time_point now) const {
  Workers workers = list_healthy_workers(now);
  if (auto plan = propose_plan_for(workers, checkpoint, previous_plan, now)) {
    return plan;
  }
  Workers quarantined_workers = membership_.list_connected_workers();
  std::erase_if(quarantined_workers,
                [now](const auto* worker) { return worker->quarantine_end <= now; });
  if (quarantined_workers.empty()) {
    return std::nullopt;
  }
  if (auto plan = propose_plan_for(list_linked_workers(now), checkpoint, previous_plan, now)) {
    return plan;
  }
  // The cause of the quarantine that ends first is the likeliest to be gone.
  std::ranges::stable_sort(quarantined_workers, {}, &WorkerRecord::quarantine_end);
  const auto healthy_count = std::ssize(workers);
  std::ranges::copy(quarantined_workers, std::back_inserter(workers));
  const auto propose_plan_up_to = [&](const WorkerRecord* last_worker) {
    return propose_plan_for({workers.begin(), std::ranges::find(workers, last_worker) + 1},
                            checkpoint, previous_plan, now);
  };
  const auto last_worker =
      std::partition_point(workers.begin() + healthy_count, workers.end(),
                           [&](const WorkerRecord* worker) { return !propose_plan_up_to(worker); });
  return last_worker == workers.end() ? std::nullopt : propose_plan_up_to(*last_worker);
}

bool Planner::is_required(std::uint64_t worker_id, const Plan& previous_plan,
                          Clock::time_point now) const {
  return !propose_plan_for(list_healthy_workers(now, {&worker_id, 1}), {}, previous_plan, now);
}

bool Planner::can_continue_without(std::span<const std::uint64_t> worker_ids, const Plan& plan,
                                   Clock::time_point now) const {
  const Workers workers = list_healthy_workers(now, worker_ids);
  const IndexLists holders = find_image_holders(workers, plan.checkpoint);
  return holders.size() == plan.checkpoint.image_checksums.size() &&
         std::ranges::none_of(holders, std::ranges::empty) &&
         propose_plan_for(workers, {}, plan, now);
}

std::optional<Plan> Planner::propose_plan_without(std::span<const std::uint64_t> worker_ids,
                                                  const Plan& plan, Clock::time_point now) const {
  return propose_plan_for(list_healthy_workers(now, worker_ids), plan.checkpoint, plan, now,
                          /*pins_survivors=*/plan.mirrors_logs);
}

bool Planner::can_log_leaves(const Plan& plan) const {
  return policy_.recovery_mode == RecoveryMode::kSurvivors ||
         (policy_.has_memory_for_logs && !plan.has_one_machine());
}

bool Planner::needs_log_mirrors(const Plan& plan) const {
  // With more lost leaves for each surviving thread, the owners are so few that the mirrors would
  // add a large share to their traffic. A lone survivor has no barrier.
  constexpr std::size_t kMaxLostLeavesPerThread = 2;
  const std::uint32_t owner_count = plan.routing.owner_count;
  return owner_count > 2 && plan.leaf_owners.size() <= kMaxLostLeavesPerThread *
                                                           count_owner_threads(plan) *
                                                           (owner_count - 1);
}

bool Planner::has_replay_spare(const Plan& plan) const {
  if (plan.members.size() == plan.routing.get_rank_count()) {
    return false;
  }
  std::size_t thread_count = 0;
  for (const WorkerRecord* worker : list_members(plan)) {
    thread_count += worker->description.thread_count;
  }
  // Otherwise the member lacks leaves only because it is slow, and so would its replay be.
  return !can_log_leaves(plan) || policy_.recovery_mode == RecoveryMode::kReplicas ||
         count_reserved_spares(plan.members.size()) != 0 || thread_count > plan.leaf_owners.size();
}

Planner::Workers Planner::list_healthy_workers(Clock::time_point now,
                                               std::span<const std::uint64_t> excluded_ids) const {
  Workers workers = membership_.list_connected_workers();
  std::erase_if(workers, [&](const auto* worker) {
    return worker->quarantine_end > now ||
           std::ranges::count(excluded_ids, worker->description.id) != 0;
  });
  return workers;
}

Planner::Workers Planner::list_linked_workers(Clock::time_point now) const {
  Workers candidates = membership_.list_connected_workers();
  std::ranges::stable_sort(candidates, std::greater{}, [](const auto* worker) {
    return MemoryShares().get_share(worker->description);
  });
  Workers workers;
  for (const WorkerRecord* candidate : candidates) {
    const auto is_cut_off = [&](const WorkerRecord* worker) {
      return membership_.has_failed_link(candidate->description.id, worker->description.id, now);
    };
    if (!(candidate->is_flapping && candidate->quarantine_end > now) &&
        std::ranges::none_of(workers, is_cut_off)) {
      workers.push_back(candidate);
    }
  }
  return workers;
}

std::optional<Plan> Planner::propose_plan_for(const Workers& workers, const Checkpoint& checkpoint,
                                              const Plan& previous_plan, Clock::time_point now,
                                              bool pins_survivors) const {
  if (workers.empty()) {
    return std::nullopt;
  }
  std::vector<std::uint32_t> previous_order;
  for (const std::uint32_t member : previous_plan.list_members_by_rank()) {
    const auto worker =
        std::ranges::find(workers, &membership_.get_worker(previous_plan.members[member].id));
    previous_order.push_back(
        worker == workers.end() ? kNoIndex : static_cast<std::uint32_t>(worker - workers.begin()));
  }
  IndexLists holders = find_image_holders(workers, checkpoint);
  std::vector<LeafDemand> leaves = demand_.leaves;
  for (std::size_t leaf = 0; leaf < previous_plan.leaf_owners.size(); ++leaf) {
    leaves[leaf].preferred_workers.push_back(previous_order[previous_plan.leaf_owners[leaf]]);
  }
  for (std::size_t leaf = 0; leaf < holders.size(); ++leaf) {
    std::ranges::copy(holders[leaf], std::back_inserter(leaves[leaf].preferred_workers));
  }
  const std::vector<WorkerCapacity> safe_capacities =
      subtract_memory_margin(compute_capacities(workers));
  std::optional<Assignment> assignment;
  // No log has a lost owner's batches for the survivors' leaves, so moving one of those would put
  // the whole catch-up at the barrier. A leaf's logged input is larger than its image, so the lost
  // leaves do not gather at their images' holder either.
  if (pins_survivors &&
      std::ranges::count(std::span(previous_order).first(previous_plan.routing.owner_count),
                         kNoIndex) == 1) {
    std::vector<LeafDemand> pinned_leaves = demand_.leaves;
    for (std::size_t leaf = 0; leaf < pinned_leaves.size(); ++leaf) {
      pinned_leaves[leaf].required_worker = previous_order[previous_plan.leaf_owners[leaf]];
    }
    assignment = assign_leaves_with_spares(pinned_leaves, safe_capacities);
  }
  if (!assignment) {
    assignment = assign_leaves_with_spares(leaves, safe_capacities);
  }
  // A run may start without the margin. Survivors that used it would run out of memory in turn.
  if (!assignment && workers.size() >= previous_plan.routing.owner_count) {
    assignment = assign_leaves_with_spares(leaves, compute_capacities(workers));
  }
  if (!assignment) {
    return std::nullopt;
  }

  const auto [order, owner_count] =
      rank_workers(workers.size(), *assignment, previous_order, previous_plan.routing.owner_count);
  Plan plan;
  plan.epoch = generate_id();
  plan.run_id = run_id_;
  plan.pipelining_mode = policy_.pipelining_mode;
  plan.prefers_pipelining = are_rounds_pipelined(workers);
  plan.routing = plan_routing(owner_count, policy_.routing_mode,
                              {demand_.round_size / owner_count,
                               workers[order[owner_count / 2]]->description.thread_count});
  std::vector<std::uint32_t> ranks(workers.size());
  for (const std::uint32_t index : order) {
    ranks[index] = static_cast<std::uint32_t>(plan.members.size());
    plan.members.push_back(membership_.make_plan_member(*workers[index]));
  }
  for (std::uint32_t rank = 0; rank < owner_count; ++rank) {
    plan.replicas.push_back({.id = rank, .rank = rank, .member = rank});
  }
  const auto convert_to_ranks = [&ranks](std::vector<std::uint32_t> indices) {
    std::ranges::transform(indices, indices.begin(), [&](auto index) { return ranks[index]; });
    return indices;
  };
  plan.leaf_owners = convert_to_ranks(assignment->leaf_workers);
  // The links of a quarantined worker are not relied on: the coordinator relays those images.
  const auto is_quarantined = [&](std::uint32_t index) {
    return workers[index]->quarantine_end > now;
  };
  for (std::size_t leaf = 0; leaf < holders.size(); ++leaf) {
    std::erase_if(holders[leaf], [&](std::uint32_t holder) {
      return is_quarantined(holder) || is_quarantined(assignment->leaf_workers[leaf]);
    });
    plan.image_holders.push_back(convert_to_ranks(holders[leaf]));
  }
  if (!holders.empty()) {
    plan.checkpoint = checkpoint;
  }
  const std::vector<WorkerCapacity> capacities = compute_member_capacities(plan);
  select_relays(capacities, estimate_worker_times(demand_.leaves, capacities, plan.leaf_owners),
                policy_.recovery_mode == RecoveryMode::kReplicas
                    ? workers.size()
                    : count_reserved_spares(workers.size()),
                plan);
  return plan;
}

std::size_t Planner::count_reserved_spares(std::size_t worker_count) const {
  const bool needs_spares =
      !policy_.uses_all_workers && policy_.recovery_mode != RecoveryMode::kRollback;
  return std::min<std::size_t>(
      policy_.spare_count.value_or(needs_spares ? worker_count / kWorkersPerSpare : 0),
      worker_count - 1);
}

std::optional<Assignment> Planner::assign_leaves_with_spares(
    std::span<const LeafDemand> leaves, const std::vector<WorkerCapacity>& capacities) const {
  const auto assign_to = [&](const std::vector<WorkerCapacity>& workers) {
    std::optional<Assignment> assignment = assign_leaves(leaves, workers);
    if (assignment && policy_.uses_all_workers) {
      assign_leaves_to_idle_workers(leaves, workers, assignment->leaf_workers);
    }
    return assignment;
  };
  std::optional<Assignment> full_assignment = assign_to(capacities);
  std::size_t spare_count = count_reserved_spares(capacities.size());
  for (; full_assignment && spare_count != 0; spare_count /= 2) {
    std::optional<Assignment> assignment = assign_to(reserve_spares(capacities, spare_count));
    if (assignment && (policy_.spare_count ||
                       assignment->makespan <= kMaxSpareSlowdown * full_assignment->makespan)) {
      return assignment;
    }
  }
  return full_assignment;
}

std::vector<WorkerCapacity> Planner::compute_capacities(const Workers& workers) const {
  std::vector<double> speeds;
  MemoryShares memory_shares;
  for (const WorkerRecord* worker : workers) {
    speeds.push_back(worker->description.thread_speed);
    memory_shares.add_worker(worker->description);
  }
  const double median_speed = std::max(compute_median(speeds), 1.0);
  // Workers on one machine ran their benchmarks against each other.
  const bool is_uniform = share_one_machine(workers);
  const bool has_measurements = std::ranges::any_of(
      workers, [](const auto* worker) { return worker->measured_speed.has_value(); });
  const double latency_weight =
      kSlowdownPerStealShare * std::min(1.0, static_cast<double>(workers.size()) /
                                                 static_cast<double>(demand_.leaves.size()));
  const bool is_pipelined = are_rounds_pipelined(workers);
  std::vector<WorkerCapacity> capacities;
  for (const WorkerRecord* worker : workers) {
    const WorkerDescription& description = worker->description;
    const std::uint64_t memory_size = memory_shares.get_share(description);
    const std::uint64_t reserved_size =
        demand_.process_memory_size + description.thread_count * demand_.thread_memory_size;
    // The coordinator shares only one of its machine's cores, whose speed is unknown.
    const double coordinator_share =
        description.thread_speed == 0.0 ? 1.0 / description.thread_count : 0.0;
    const double benchmark_speed =
        (description.thread_speed == 0.0 ? std::lerp(1.0, kMinRelativeSpeed, coordinator_share)
                                         : std::clamp(description.thread_speed / median_speed,
                                                      kMinRelativeSpeed, kMaxRelativeSpeed)) *
        (has_measurements ? kUnmeasuredSpeedFactor : 1.0);
    const double slowdown =
        1.0 +
        (worker->measured_speed ? latency_weight : kSlowdownPerStealShare) *
            description.steal_share +
        coordinator_share * kCoordinatorSlowdownPerWorker * static_cast<double>(workers.size());
    const double speed = worker->measured_speed.value_or(benchmark_speed) / slowdown;
    capacities.push_back({is_uniform ? 1.0 : speed, description.thread_count,
                          memory_size - std::min(memory_size, reserved_size), is_pipelined});
  }
  return capacities;
}

Planner::IndexLists Planner::find_image_holders(const Workers& workers,
                                                const Checkpoint& checkpoint) const {
  std::map<std::uint64_t, std::uint32_t> storage_workers;
  std::set<std::uint64_t> offered_storages;
  for (std::uint32_t index = 0; index < workers.size(); ++index) {
    storage_workers.emplace(workers[index]->description.storage_id, index);
  }
  for (const WorkerRecord* worker : membership_.list_connected_workers()) {
    if (worker->offers_images()) {
      offered_storages.insert(worker->description.storage_id);
    }
  }
  IndexLists holders;
  for (const std::uint64_t checksum : checkpoint.image_checksums) {
    std::vector<std::uint32_t>& leaf_holders = holders.emplace_back();
    bool is_offered = false;
    for (const std::uint64_t storage_id :
         membership_.get_image_storages(checkpoint.make_image_id(checksum))) {
      is_offered |= offered_storages.contains(storage_id);
      const auto entry = storage_workers.find(storage_id);
      if (entry != storage_workers.end() && leaf_holders.size() < kMaxListedHolderCount) {
        leaf_holders.push_back(entry->second);
      }
    }
    if (!is_offered) {
      return {};
    }
  }
  return holders;
}

Planner::Workers Planner::list_members(const Plan& plan) const {
  Workers workers;
  workers.reserve(plan.members.size());
  for (const PlanMember& member : plan.members) {
    workers.push_back(&membership_.get_worker(member.id));
  }
  return workers;
}

Planner::Workers Planner::list_workers_by_rank(const Plan& plan) const {
  Workers workers;
  for (const std::uint32_t member : plan.list_members_by_rank()) {
    workers.push_back(&membership_.get_worker(plan.members[member].id));
  }
  return workers;
}

std::vector<LeafDemand> Planner::sum_rank_demands(const Plan& plan) const {
  std::vector<LeafDemand> demands(plan.routing.get_rank_count(), {0.0, 0, {}});
  for (std::size_t leaf = 0; leaf < plan.leaf_owners.size(); ++leaf) {
    demands[plan.leaf_owners[leaf]].load += demand_.leaves[leaf].load;
    demands[plan.leaf_owners[leaf]].memory_size += demand_.leaves[leaf].memory_size;
  }
  return demands;
}

double Planner::estimate_makespan(const Plan& plan) const {
  return std::ranges::max(estimate_worker_times(
      demand_.leaves, compute_capacities(list_workers_by_rank(plan)), plan.leaf_owners));
}

std::vector<BusyTime> Planner::measure_busy_shares(const Plan& plan) const {
  const auto get_worker = [&](const Replica& replica) -> const WorkerRecord& {
    return membership_.get_worker(plan.members[replica.member].id);
  };
  // A replay does not wait, so only the oldest replica knows the duration of a round.
  const WorkerProgress oldest =
      get_worker(std::ranges::max(plan.replicas, {}, [&](const Replica& replica) {
        return plan.routing.is_owner(replica.rank) ? get_worker(replica).progress.elapsed_seconds
                                                   : 0.0;
      })).get_recent_progress();
  const double round_rate = static_cast<double>(oldest.round_count) /
                            (oldest.elapsed_seconds - oldest.checkpoint_seconds);
  std::vector<BusyTime> shares(plan.routing.owner_count, {1.0, 0.0});
  for (const Replica& replica : plan.replicas) {
    const WorkerProgress progress = get_worker(replica).get_recent_progress();
    if (plan.routing.is_owner(replica.rank) && progress.round_count != 0) {
      const BusyTime time = measure_busy_time(progress);
      if (time.mean * round_rate < shares[replica.rank].mean) {
        shares[replica.rank] = {time.mean * round_rate, time.deviation * round_rate};
      }
    }
  }
  return shares;
}

double Planner::estimate_round_ratio(const Plan& plan, const Plan& next_plan) const {
  if (plan.routing.owner_count == 1) {
    return estimate_makespan(next_plan) / estimate_makespan(plan);
  }
  const std::vector<BusyTime> shares = measure_busy_shares(plan);
  const Workers workers = list_workers_by_rank(plan);
  const Workers next_workers = list_workers_by_rank(next_plan);
  const std::vector<double> times =
      estimate_worker_times(demand_.leaves, compute_capacities(workers), plan.leaf_owners);
  const std::vector<double> next_times = estimate_worker_times(
      demand_.leaves, compute_capacities(next_workers), next_plan.leaf_owners);
  std::vector<std::size_t> ranks(shares.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, {}, [&](std::size_t rank) { return shares[rank].mean; });
  std::vector<BusyTime> next_shares;
  for (std::uint32_t next_rank = 0; next_rank < next_plan.routing.owner_count; ++next_rank) {
    // A new owner is expected to resemble the median one.
    auto rank = static_cast<std::size_t>(std::ranges::find(workers, next_workers[next_rank]) -
                                         workers.begin());
    rank = rank < shares.size() ? rank : ranks[ranks.size() / 2];
    const double scale = next_times[next_rank] / times[rank];
    next_shares.push_back({scale * shares[rank].mean, std::sqrt(scale) * shares[rank].deviation});
  }
  // However the speeds are estimated, no owner gets less than an even share of the measured work.
  const double even_share = std::transform_reduce(shares.begin(), shares.end(), 0.0, std::plus{},
                                                  std::mem_fn(&BusyTime::mean)) /
                            plan.routing.owner_count * count_owner_threads(plan) /
                            count_owner_threads(next_plan);
  const double max_share = compute_expected_maximum(shares);
  const double saved_share =
      max_share - std::max(compute_expected_maximum(next_shares), even_share);
  // The more of a round that the model does not explain, the less of the saving arrives. A share
  // above 1 comes from deviations that the owners have in common.
  return 1.0 - saved_share * std::min(max_share, 1.0 / max_share);
}

std::uint32_t Planner::count_owner_threads(const Plan& plan) const {
  const Workers workers = list_workers_by_rank(plan);
  std::uint32_t thread_count = 0;
  for (std::uint32_t rank = 0; rank < plan.routing.owner_count; ++rank) {
    thread_count += workers[rank]->description.thread_count;
  }
  return thread_count;
}

std::uint64_t Planner::compute_max_thread_memory_size(const Plan& plan) const {
  const Workers workers = list_workers_by_rank(plan);
  const std::vector<LeafDemand> demands = sum_rank_demands(plan);
  std::uint64_t max_size = 0;
  for (std::uint32_t rank = 0; rank < demands.size(); ++rank) {
    max_size =
        std::max(max_size, demands[rank].memory_size / workers[rank]->description.thread_count);
  }
  return max_size;
}

std::vector<double> Planner::measure_owner_speeds(const Plan& plan) const {
  const Workers workers = list_workers_by_rank(plan);
  if (share_one_machine(workers)) {
    return {};
  }
  const std::vector<WorkerCapacity> capacities = compute_capacities(workers);
  const std::vector<double> expected_times =
      estimate_worker_times(demand_.leaves, capacities, plan.leaf_owners);
  std::vector<double> expected_speeds;
  std::vector<double> mean_speeds;
  std::vector<double> speeds;
  for (std::uint32_t rank = 0; rank < plan.routing.owner_count; ++rank) {
    const WorkerProgress progress = workers[rank]->get_recent_progress();
    if (progress.round_count == 0) {
      return {};
    }
    const BusyTime time = measure_busy_time(progress);
    const double load = capacities[rank].thread_speed * expected_times[rank];
    expected_speeds.push_back(capacities[rank].thread_speed);
    mean_speeds.push_back(load / time.mean);
    speeds.push_back(load / (time.mean + time.deviation));
  }
  const double median_expected_speed = compute_median(expected_speeds);
  const double mean_scale = median_expected_speed / compute_median(mean_speeds);
  const double scale = median_expected_speed / compute_median(speeds);
  // An owner delays the others in its slow rounds, but a steady one has no more throughput for
  // that.
  for (std::uint32_t rank = 0; rank < plan.routing.owner_count; ++rank) {
    speeds[rank] = std::clamp(std::min(speeds[rank] * scale, mean_speeds[rank] * mean_scale),
                              kMinMeasuredSpeed, kMaxMeasuredSpeed);
  }
  return speeds;
}

std::uint64_t Planner::sum_leaf_memory_sizes() const {
  std::uint64_t size = 0;
  for (const LeafDemand& leaf : demand_.leaves) {
    size += leaf.memory_size;
  }
  return size;
}

}  // namespace spray::cluster
