#include "cluster/coordinator/replica_set.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "net/channel/log.hpp"
#include "scenario/quantity.hpp"

namespace spray::cluster {
namespace {

// A thread sends about 10 MiB/s, so this holds several checkpoint intervals.
constexpr std::uint64_t kMaxBufferSizePerThread = std::uint64_t{512} << 20;
// The free memory serves the log, the backlog and the snapshots, and a share stays free.
constexpr std::uint64_t kFreeMemoryPerBuffer = 4;

// The leaves, their snapshots and the message log.
constexpr std::uint64_t kPrefaultPerLeafByte = 4;
constexpr std::uint64_t kMaxPrefaultSizePerThread = std::uint64_t{480} << 20;

// A replay takes seconds however short the timeout is, so no shorter silence justifies one.
constexpr Milliseconds kMinAbandonTimeout = std::chrono::seconds{6};

// For one rank between two checkpoints. Further failures end the epoch.
constexpr std::uint32_t kMaxReplayCount = 3;

// Beside live replicas, for a rank that loses all of its own.
constexpr std::size_t kMembersPerIdleSpare = 256;

// Of a spare that replaces a healthy worker. Smaller differences change within seconds.
constexpr double kMinReplacementSpeedup = 1.15;

// Beyond the worker timeout. A handover restores the leaves and repeats the rounds of both the
// checkpoint and the restore, each of which takes about as long as the checkpoint did.
constexpr double kHandoverInCheckpoints = 3.0;

}  // namespace

void ReplicaSet::start_epoch() {
  const std::uint32_t rank_count = plan_.routing.get_rank_count();
  const RecoveryMode mode = planner_.get_policy().recovery_mode;
  // Clients' commands arrive at no fixed round, so a replay could not repeat them.
  const bool can_replay =
      mode != RecoveryMode::kRollback && !plan_.serves_clients && plan_.routing.owner_count > 1;
  // A spare could not repeat the rounds of a catch-up.
  plan_.recovers_locally =
      can_replay && planner_.has_replay_spare(plan_) && plan_.continued_epoch == 0;
  plan_.logs_leaves = can_replay && !plan_.recovers_locally && planner_.can_log_leaves(plan_);
  plan_.mirrors_logs = plan_.logs_leaves && planner_.needs_log_mirrors(plan_);
  runs_live_replicas_ = plan_.recovers_locally && mode == RecoveryMode::kReplicas;

  member_indices_.clear();
  for (std::uint32_t member = 0; member < plan_.members.size(); ++member) {
    member_indices_[plan_.members[member].id] = member;
  }
  report_tags_.assign(plan_.members.size(), plan_.get_report_tag());
  capacities_ = planner_.compute_member_capacities(plan_);
  rank_demands_ = planner_.sum_rank_demands(plan_);
  replay_counts_.assign(rank_count, 0);
  next_replica_id_ = rank_count;
  states_.clear();
  add_live_replicas();
  for (Replica& replica : plan_.replicas) {
    set_buffer_size(replica);
    states_[replica.id].checkpoint_sequence = plan_.checkpoint.sequence;
    states_[replica.id].has_caught_up = true;
  }
  for (std::uint32_t member = 0; member < plan_.members.size(); ++member) {
    const Replica* const replica = plan_.find_member_replica(member);
    const bool owns_leaves = replica != nullptr && plan_.routing.is_owner(replica->rank);
    const LeafDemand& demand = rank_demands_[owns_leaves ? replica->rank : 0];
    plan_.members[member].prefault_size =
        std::min({kPrefaultPerLeafByte * demand.memory_size,
                  kMaxPrefaultSizePerThread * (owns_leaves ? capacities_[member].thread_count : 1),
                  capacities_[member].memory_size / 2});
  }

  const auto message =
      std::make_shared<const Bytes>(encode_message<Order>(StartEpoch{compress_value(plan_)}));
  for (const WorkerRecord* worker : membership_.list_connected_workers()) {
    WorkerRecord& record = membership_.get_worker(worker->description.id);
    record.progress = record.earlier_progress = {.time = plan_.checkpoint.time};
    worker->channel->send_shared_message(message);
  }
}

WorkerRecord& ReplicaSet::get_worker(std::uint32_t member) const {
  SPRAY_CHECK(member < plan_.members.size());
  return membership_.get_worker(plan_.members[member].id);
}

std::optional<std::uint32_t> ReplicaSet::find_reporter(std::uint64_t worker_id,
                                                       std::uint64_t report_tag) const {
  const auto entry = member_indices_.find(worker_id);
  return entry != member_indices_.end() && report_tags_[entry->second] == report_tag
             ? std::optional(entry->second)
             : std::nullopt;
}

std::vector<Replica> ReplicaSet::list_replicas(std::uint32_t rank) const {
  std::vector<Replica> replicas;
  std::ranges::copy_if(plan_.replicas, std::back_inserter(replicas),
                       [rank](const Replica& replica) { return replica.rank == rank; });
  return replicas;
}

bool ReplicaSet::is_replaceable(const Replica& replica) const {
  return states_.at(replica.id).checkpoint_sequence != plan_.checkpoint.sequence ||
         list_replicas(replica.rank).size() > 1;
}

bool ReplicaSet::is_recovering() const {
  return std::ranges::any_of(plan_.replicas, [this](const Replica& replica) {
    const ReplicaState& state = states_.at(replica.id);
    return (state.is_suspected || !state.has_caught_up) &&
           plan_.get_owner(replica.rank).id == replica.id;
  });
}

void ReplicaSet::send_to_replicas(const Order& order) const {
  const auto message = std::make_shared<const Bytes>(encode_message(order));
  for (const Replica& replica : plan_.replicas) {
    if (const ChannelPointer& channel = get_worker(replica.member).channel) {
      channel->send_shared_message(message);
    }
  }
}

void ReplicaSet::add_worker(const WorkerRecord& worker) {
  if (member_indices_.emplace(worker.description.id, plan_.members.size()).second) {
    plan_.members.push_back(membership_.make_plan_member(worker));
    report_tags_.push_back(plan_.get_report_tag());
    capacities_ = planner_.compute_member_capacities(plan_);
  }
}

bool ReplicaSet::remove_worker(std::uint64_t worker_id) {
  const auto entry = member_indices_.find(worker_id);
  if (entry == member_indices_.end()) {
    return true;
  }
  const Replica* const replica = plan_.find_member_replica(entry->second);
  if (replica != nullptr && !remove_replica(*replica)) {
    return false;
  }
  send_to_replicas(AvoidHolder{worker_id});
  return true;
}

bool ReplicaSet::remove_replica(Replica replica, bool has_failed) {
  const std::vector<Replica> replicas = list_replicas(replica.rank);
  const bool has_healthy_successor = std::ranges::any_of(replicas, [&](const Replica& other) {
    return other.id != replica.id && !states_.at(other.id).is_suspected;
  });
  if (!has_healthy_successor && !start_replay(replica.rank) && replicas.size() == 1) {
    return false;
  }
  std::erase_if(plan_.replicas, [&](const Replica& other) { return other.id == replica.id; });
  states_.erase(replica.id);
  send_to_replicas(RemoveReplica{replica.id});
  send_role(replica.member);
  handle_removal_(replica);
  if (replicas.front().id == replica.id) {
    handle_takeover_(replica, has_failed);
  }
  return true;
}

void ReplicaSet::handle_silence(const Replica& reporter, const PeerSilence& report) {
  const auto entry = states_.find(report.peer);
  if (!plan_.reports_silence() || entry == states_.end()) {
    return;
  }
  if (report.is_silent != 0) {
    entry->second.silence_reporters.insert(reporter.id);
  } else {
    entry->second.silence_reporters.erase(reporter.id);
  }
}

void ReplicaSet::update_suspicions() {
  std::vector<std::uint32_t> ids;
  for (const auto& [id, state] : states_) {
    if (state.is_suspected || !state.silence_reporters.empty()) {
      ids.push_back(id);
    }
  }
  for (const std::uint32_t id : ids) {
    if (const Replica* const replica = plan_.find_replica(id)) {
      update_suspicion(*replica);
    }
  }
}

void ReplicaSet::update_suspicion(Replica peer) {
  ReplicaState& state = states_.at(peer.id);
  std::erase_if(state.silence_reporters,
                [this](std::uint32_t id) { return !states_.contains(id); });
  std::set<std::uint32_t> reporting_ranks;
  for (const std::uint32_t id : state.silence_reporters) {
    reporting_ranks.insert(plan_.find_replica(id)->rank);
  }
  // A majority, because a replica that receives nothing reports all its neighbors.
  const bool is_silent =
      2 * reporting_ranks.size() > plan_.routing.list_neighbors(peer.rank).size();
  if (std::exchange(state.is_suspected, is_silent) == is_silent) {
    return;
  }
  log_event(fmt::format("{} {}", get_worker(peer.member).format_name(),
                        is_silent ? "is silent" : "answers again"));
  if (is_silent) {
    state.suspicion_time = Clock::now();
    if (plan_.recovers_locally &&
        std::ranges::all_of(list_replicas(peer.rank),
                            [this](const Replica& other) { return is_suspected(other.member); })) {
      start_replay(peer.rank);
    }
    send_to_replicas(AvoidHolder{plan_.members[peer.member].id});
    return;
  }
  const std::size_t max_count = runs_live_replicas_ && peer.rank != 0 ? 2 : 1;
  while (states_.contains(peer.id) && list_replicas(peer.rank).size() > max_count) {
    // The peer lags by its silence, and a replay that has not finished lags by more.
    const Replica newest = list_replicas(peer.rank).back();
    SPRAY_CHECK(remove_replica(has_caught_up(newest) ? peer : newest));
  }
}

std::vector<std::uint64_t> ReplicaSet::list_suspected_workers() const {
  std::vector<std::uint64_t> ids;
  for (const Replica& replica : plan_.replicas) {
    if (states_.at(replica.id).is_suspected) {
      ids.push_back(plan_.members[replica.member].id);
    }
  }
  return ids;
}

std::vector<std::uint64_t> ReplicaSet::list_abandoned_owners(Clock::time_point now) const {
  if (!plan_.logs_leaves) {
    return {};
  }
  std::vector<std::uint64_t> ids;
  for (const Replica& replica : plan_.replicas) {
    const ReplicaState& state = states_.at(replica.id);
    if (!state.is_suspected) {
      continue;
    }
    const WorkerRecord& worker = get_worker(replica.member);
    const Milliseconds timeout =
        std::max(plan_.members[replica.member].liveness.timeout, kMinAbandonTimeout);
    // A worker reports four times in a timeout, and at once when it is suspected, which its
    // neighbors do after an eighth.
    if (now >= state.suspicion_time + timeout / 16 &&
        (worker.last_report_time < state.suspicion_time ||
         now >= worker.last_report_time + timeout / 3)) {
      ids.push_back(worker.description.id);
    }
  }
  return !ids.empty() && 2 * ids.size() <= plan_.replicas.size() &&
                 planner_.can_continue_without(ids, plan_, now)
             ? ids
             : std::vector<std::uint64_t>{};
}

void ReplicaSet::handle_finished_replay(const Replica& replica) {
  ReplicaState& state = states_.at(replica.id);
  state.has_caught_up = true;
  const WorkerRecord& worker = get_worker(replica.member);
  log_event(
      fmt::format("{} has replayed {} rounds of rank {} after {:.2f} s, {:.2f} s of it set-up",
                  worker.format_name(), worker.progress.round_count, replica.rank,
                  Seconds(Clock::now() - state.start_time).count(), worker.progress.setup_seconds));
  if (const Replica& owner = plan_.get_owner(replica.rank);
      owner.id != replica.id && states_.at(owner.id).is_slow) {
    SPRAY_CHECK(remove_replica(owner, /*has_failed=*/is_suspected(owner.member)));
  }
}

void ReplicaSet::handle_checkpoint() {
  replay_counts_.assign(plan_.routing.get_rank_count(), 0);
  capacities_ = planner_.compute_member_capacities(plan_);
  send_to_replicas(TruncateLog{plan_.replay_point.round});
  for (const std::uint32_t member : add_live_replicas()) {
    send_role(member);
  }
}

bool ReplicaSet::replace_slow_workers(Seconds checkpoint_duration, Clock::time_point now) {
  if (!plan_.recovers_locally || runs_live_replicas_) {
    return false;
  }
  capacities_ = planner_.compute_member_capacities(plan_);
  std::vector<Replica> replicas = plan_.replicas;
  std::ranges::stable_sort(replicas, {}, [this](const Replica& replica) {
    return capacities_[replica.member].thread_speed;
  });
  const std::vector<std::uint32_t> spares = list_spares();
  std::size_t used_count = 0;
  // Half of the spares stay free for failures.
  for (const Replica& replica :
       std::span(replicas).first(std::min(replicas.size(), spares.size() / 2))) {
    const std::uint32_t spare = spares[used_count];
    const WorkerCapacity& capacity = capacities_[replica.member];
    if (capacities_[spare].thread_speed >= kMinReplacementSpeedup * capacity.thread_speed &&
        capacities_[spare].thread_count >= capacity.thread_count && can_run(spare, replica.rank) &&
        list_replicas(replica.rank).size() == 1 && update_image_holders(replica.rank)) {
      states_.at(replica.id).is_slow = true;
      add_replica(replica.rank, spare);
      states_.at(plan_.replicas.back().id).handover_deadline =
          now + plan_.members[spare].liveness.timeout +
          std::chrono::duration_cast<Clock::duration>(kHandoverInCheckpoints * checkpoint_duration);
      send_role(spare);
      log_event(fmt::format("{} replays rank {} beside its slow owner",
                            get_worker(spare).format_name(), replica.rank));
      ++used_count;
    }
  }
  return used_count != 0;
}

void ReplicaSet::cancel_overdue_handovers(Clock::time_point now) {
  std::vector<Replica> overdue_replicas;
  for (const auto& [id, state] : states_) {
    if (now >= state.handover_deadline) {
      overdue_replicas.push_back(*plan_.find_replica(id));
    }
  }
  for (const Replica& replica : overdue_replicas) {
    states_.at(replica.id).handover_deadline = Clock::time_point::max();
    const Replica owner = plan_.get_owner(replica.rank);
    if (owner.id == replica.id || is_suspected(owner.member)) {
      continue;  // The rank needs it, however slow it is.
    }
    WorkerRecord& spare = get_worker(replica.member);
    log_event(fmt::format("{} has not caught up with rank {}, and is a spare again",
                          spare.format_name(), replica.rank));
    // It is no faster than this owner, so the next checkpoint does not choose it again.
    spare.measured_speed = capacities_[owner.member].thread_speed;
    states_.at(owner.id).is_slow = false;
    SPRAY_CHECK(remove_replica(replica));
  }
}

std::vector<std::uint32_t> ReplicaSet::list_spares() const {
  const Clock::time_point now = Clock::now();
  std::vector<std::uint32_t> spares;
  for (std::uint32_t member = 0; member < plan_.members.size(); ++member) {
    const WorkerRecord& worker = get_worker(member);
    if (worker.channel && worker.quarantine_end <= now &&
        plan_.find_member_replica(member) == nullptr) {
      spares.push_back(member);
    }
  }
  std::ranges::stable_sort(spares, std::greater{}, [this](std::uint32_t member) {
    return capacities_[member].thread_speed * capacities_[member].thread_count;
  });
  return spares;
}

bool ReplicaSet::can_run(std::uint32_t member, std::uint32_t rank) const {
  return capacities_[member].memory_size >= rank_demands_[rank].memory_size;
}

bool ReplicaSet::is_suspected(std::uint32_t member) const {
  const Replica* const replica = plan_.find_member_replica(member);
  return replica != nullptr && states_.contains(replica->id) &&
         states_.at(replica->id).is_suspected;
}

bool ReplicaSet::update_image_holders(std::uint32_t rank) {
  bool has_holders = true;
  for (std::uint32_t leaf = 0; leaf < plan_.image_holders.size(); ++leaf) {
    if (plan_.leaf_owners[leaf] != rank) {
      continue;
    }
    std::vector<std::uint32_t>& holders = plan_.image_holders[leaf];
    std::set<std::uint64_t> storages = membership_.get_image_storages(plan_.get_image_id(leaf));
    holders.clear();
    for (const bool allows_suspects : {false, true}) {
      for (std::uint32_t member = 0; member < plan_.members.size(); ++member) {
        const std::uint64_t storage_id = plan_.members[member].storage_id;
        if (storages.contains(storage_id) && get_worker(member).channel &&
            (allows_suspects || !is_suspected(member))) {
          storages.erase(storage_id);
          holders.push_back(member);
        }
      }
    }
    // Sending an image would delay a replica's round.
    std::ranges::stable_partition(holders, [this](std::uint32_t member) {
      return plan_.find_member_replica(member) == nullptr;
    });
    has_holders &= !holders.empty();
  }
  return has_holders;
}

void ReplicaSet::add_replica(std::uint32_t rank, std::uint32_t member) {
  ReplicaState& state = states_[next_replica_id_];
  state.checkpoint_sequence = plan_.checkpoint.sequence;
  state.start_time = Clock::now();
  plan_.replicas.push_back({.id = next_replica_id_++, .rank = rank, .member = member});
  set_buffer_size(plan_.replicas.back());
}

void ReplicaSet::set_buffer_size(Replica& replica) const {
  const WorkerCapacity& capacity = capacities_[replica.member];
  const std::uint64_t free_size =
      capacity.memory_size -
      std::min(capacity.memory_size, rank_demands_[replica.rank].memory_size);
  replica.buffer_size =
      std::min(free_size / kFreeMemoryPerBuffer, kMaxBufferSizePerThread * capacity.thread_count);
}

std::vector<std::uint32_t> ReplicaSet::add_live_replicas() {
  if (!runs_live_replicas_) {
    return {};
  }
  // Rank 0 chooses the rounds of the directives, which two replicas would choose differently.
  std::vector<Replica> single_owners;
  for (std::uint32_t rank = 1; rank < plan_.routing.owner_count; ++rank) {
    if (std::ranges::count(plan_.replicas, rank, &Replica::rank) == 1) {
      single_owners.push_back(plan_.get_owner(rank));
    }
  }
  std::ranges::stable_sort(single_owners, std::greater{}, [this](const Replica& owner) {
    return rank_demands_[owner.rank].load / capacities_[owner.member].thread_speed;
  });
  std::vector<std::uint32_t> spares = list_spares();
  const std::size_t idle_count = 1 + plan_.members.size() / kMembersPerIdleSpare;
  std::vector<std::uint32_t> members;
  for (const Replica& owner : single_owners) {
    const std::size_t index = idle_count + members.size();
    if (index < spares.size() && can_run(spares[index], owner.rank) &&
        update_image_holders(owner.rank)) {
      add_replica(owner.rank, members.emplace_back(spares[index]));
    }
  }
  return members;
}

bool ReplicaSet::start_replay(std::uint32_t rank) {
  const std::vector<std::uint32_t> spares = list_spares();
  const auto spare =
      std::ranges::find_if(spares, [&](std::uint32_t member) { return can_run(member, rank); });
  if (!plan_.recovers_locally || spare == spares.end() || replay_counts_[rank] == kMaxReplayCount ||
      !update_image_holders(rank)) {
    return false;
  }
  ++replay_counts_[rank];
  add_replica(rank, *spare);
  send_role(*spare);
  log_event(fmt::format("{} replays rank {} from {}", get_worker(*spare).format_name(), rank,
                        format_duration(plan_.checkpoint.time)));
  return true;
}

void ReplicaSet::send_role(std::uint32_t member) {
  ++plan_.revision;
  report_tags_[member] = plan_.get_report_tag();
  WorkerRecord& worker = get_worker(member);
  if (worker.channel) {
    worker.progress = {.time = plan_.checkpoint.time};
    worker.channel->send_message(encode_message<Order>(StartEpoch{compress_value(plan_)}));
  }
}

}  // namespace spray::cluster
