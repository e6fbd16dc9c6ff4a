#include "cluster/sweep/worker_pool.hpp"

#include <algorithm>
#include <utility>

namespace spray::sweep {
namespace {

constexpr std::uint32_t kQuarantineLossCount = 3;

}  // namespace

void WorkerPool::add_worker(const cluster::WorkerDescription& description,
                            std::set<RunIndex> image_runs) {
  const auto [entry, is_new] = workers_.try_emplace(description.id);
  entry->second.image_runs = std::move(image_runs);
  if (is_new) {
    entry->second.description = description;
    memory_shares_.add_worker(description);
    inherit_loss_count(description.storage_id);
    entry->second.is_quarantined = loss_counts_[description.storage_id] >= kQuarantineLossCount;
    machine_speeds_[description.machine_id] =
        description.thread_speed * (1.0 - description.steal_share);
    sorted_workers_.clear();
  }
}

// A restart can change the state directory, so a new one is presumed to replace the last lost one.
void WorkerPool::inherit_loss_count(std::uint64_t storage_id) {
  if (std::erase(lost_storage_ids_, storage_id) == 0 && !loss_counts_.contains(storage_id) &&
      !lost_storage_ids_.empty()) {
    loss_counts_[storage_id] = loss_counts_[lost_storage_ids_.back()];
    lost_storage_ids_.pop_back();
  }
}

void WorkerPool::remove_worker(WorkerId id) {
  const PoolWorker& worker = workers_.at(id);
  if (worker.run) {
    std::erase(members_.at(*worker.run), &worker);
    ++loss_counts_[worker.description.storage_id];
  }
  if (loss_counts_[worker.description.storage_id] != 0) {
    lost_storage_ids_.push_back(worker.description.storage_id);
  }
  memory_shares_.remove_worker(worker.description);
  workers_.erase(id);
  sorted_workers_.clear();
}

bool WorkerPool::advance_time(std::chrono::milliseconds tick,
                              std::chrono::milliseconds stable_time) {
  bool has_ended_quarantine = false;
  for (auto& [id, worker] : workers_) {
    const bool was_stable = worker.connected_time >= stable_time;
    worker.connected_time += tick;
    if (!was_stable && worker.connected_time >= stable_time) {
      loss_counts_[worker.description.storage_id] = 0;
      has_ended_quarantine |= std::exchange(worker.is_quarantined, false);
    }
  }
  return has_ended_quarantine;
}

bool WorkerPool::end_quarantines() {
  bool has_ended_quarantine = false;
  for (auto& [id, worker] : workers_) {
    has_ended_quarantine |= std::exchange(worker.is_quarantined, false);
  }
  return has_ended_quarantine;
}

void WorkerPool::lease_worker(WorkerId id, RunIndex run) {
  PoolWorker& worker = workers_.at(id);
  SPRAY_CHECK(!worker.run);
  worker.run = run;
  members_[run].push_back(&worker);
}

WorkerPool::Workers WorkerPool::release_workers(RunIndex run) {
  Workers members = std::move(members_[run]);
  members_.erase(run);
  for (const PoolWorker* member : members) {
    PoolWorker& worker = workers_.at(member->description.id);
    worker.run.reset();
    worker.image_runs.insert(run);
  }
  return members;
}

WorkerPool::Workers WorkerPool::forget_images(RunIndex run) {
  Workers holders;
  for (auto& [id, worker] : workers_) {
    if (worker.image_runs.erase(run) != 0) {
      holders.push_back(&worker);
    }
  }
  return holders;
}

const WorkerPool::Workers& WorkerPool::list_workers() const {
  if (sorted_workers_.empty()) {
    for (const auto& [id, worker] : workers_) {
      sorted_workers_.push_back(&worker);
    }
    std::ranges::stable_sort(sorted_workers_, std::greater{}, [this](const PoolWorker* worker) {
      const std::uint64_t machine_id = worker->description.machine_id;
      return std::pair(machine_speeds_.at(machine_id), machine_id);
    });
  }
  return sorted_workers_;
}

WorkerPool::Workers WorkerPool::list_idle_workers() const {
  Workers workers = list_workers();
  const bool has_healthy_worker = !std::ranges::all_of(workers, &PoolWorker::is_quarantined);
  std::erase_if(workers, [&](const PoolWorker* worker) {
    return worker->run || (worker->is_quarantined && has_healthy_worker);
  });
  return workers;
}

const WorkerPool::Workers& WorkerPool::list_members(RunIndex run) const {
  static const Workers kNoWorkers;
  const auto entry = members_.find(run);
  return entry == members_.end() ? kNoWorkers : entry->second;
}

std::uint64_t WorkerPool::get_memory_size(const PoolWorker& worker) const {
  return memory_shares_.get_share(worker.description);
}

}  // namespace spray::sweep
