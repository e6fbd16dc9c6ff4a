#include "sweep/worker_pool.hpp"

#include <algorithm>
#include <utility>

namespace spray::sweep {

bool PoolWorker::serves_run(RunIndex run) const {
  return std::ranges::any_of(
      slots, [run](const auto& slot) { return slot.second && slot.second->run == run; });
}

std::size_t PoolWorker::count_leases() const {
  return std::ranges::count_if(slots, [](const auto& slot) { return slot.second.has_value(); });
}

std::size_t PoolWorker::count_free_slots(std::uint32_t share_count) const {
  constexpr double kRoundingTolerance = 1e-9;
  double free_share = 1.0 + kRoundingTolerance;
  for (const auto& [id, lease] : slots) {
    free_share -= lease ? 1.0 / lease->share_count : 0.0;
  }
  return std::min(slots.size() - count_leases(),
                  static_cast<std::size_t>(free_share * share_count));
}

void WorkerPool::add_slot(const cluster::WorkerDescription& description,
                          std::set<RunIndex> image_runs) {
  const auto [entry, is_new] = workers_.try_emplace(make_key(description));
  PoolWorker& worker = entry->second;
  if (is_new) {
    worker.description = description;
    Machine& machine = machines_[description.machine_id];
    ++machine.worker_count;
    machine.speed = description.thread_speed * (1.0 - description.steal_share);
    sorted_workers_.clear();
  }
  worker.image_runs = std::move(image_runs);
  worker.slots.try_emplace(description.id);
  slot_workers_[description.id] = &worker;
}

void WorkerPool::remove_slot(SlotId id) {
  PoolWorker& worker = *slot_workers_.extract(id).mapped();
  if (const std::optional<Lease> lease = worker.slots.extract(id).mapped()) {
    std::erase(run_slots_.at(lease->run), id);
  }
  if (worker.slots.empty()) {
    --machines_.at(worker.description.machine_id).worker_count;
    workers_.erase(make_key(worker.description));
    sorted_workers_.clear();
  }
}

SlotId WorkerPool::lease_slot(const PoolWorker& worker, Lease lease) {
  const auto slot =
      std::ranges::find_if(worker.slots, [](const auto& entry) { return !entry.second; });
  SPRAY_CHECK(slot != worker.slots.end());
  slot_workers_.at(slot->first)->slots[slot->first] = lease;
  return run_slots_[lease.run].emplace_back(slot->first);
}

std::vector<SlotId> WorkerPool::release_slots(RunIndex run) {
  std::vector<SlotId> ids = std::move(run_slots_[run]);
  run_slots_.erase(run);
  for (const SlotId id : ids) {
    PoolWorker& worker = *slot_workers_.at(id);
    worker.slots[id].reset();
    worker.image_runs.insert(run);
  }
  return ids;
}

std::vector<SlotId> WorkerPool::forget_images(RunIndex run) {
  std::vector<SlotId> ids;
  for (auto& [key, worker] : workers_) {
    if (worker.image_runs.erase(run) != 0) {
      for (const auto& [id, lease] : worker.slots) {
        ids.push_back(id);
      }
    }
  }
  return ids;
}

const std::vector<const PoolWorker*>& WorkerPool::list_workers() const {
  if (sorted_workers_.empty()) {
    for (const auto& [key, worker] : workers_) {
      sorted_workers_.push_back(&worker);
    }
    std::ranges::stable_sort(sorted_workers_, std::greater{}, [this](const PoolWorker* worker) {
      return machines_.at(worker->description.machine_id).speed;
    });
  }
  return sorted_workers_;
}

std::vector<const PoolWorker*> WorkerPool::list_members(RunIndex run) const {
  std::vector<const PoolWorker*> members;
  if (const auto entry = run_slots_.find(run); entry != run_slots_.end()) {
    for (const SlotId id : entry->second) {
      members.push_back(slot_workers_.at(id));
    }
  }
  return members;
}

std::optional<Lease> WorkerPool::get_lease(SlotId id) const {
  return slot_workers_.at(id)->slots.at(id);
}

std::uint64_t WorkerPool::get_memory_size(const PoolWorker& worker) const {
  return worker.description.memory_size / machines_.at(worker.description.machine_id).worker_count;
}

}  // namespace spray::sweep
