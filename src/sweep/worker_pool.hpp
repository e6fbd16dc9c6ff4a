#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "cluster/protocol/plan.hpp"

namespace spray::sweep {

using RunIndex = std::size_t;

// A worker process joins once for each of its slots, and a slot serves one run at a time.
using SlotId = std::uint64_t;

struct Lease {
  RunIndex run = 0;
  std::uint32_t share_count = 1;  // The run may use 1 / share_count of the worker's memory.
};

// A worker process.
struct PoolWorker {
  cluster::WorkerDescription description;
  std::map<SlotId, std::optional<Lease>> slots;
  std::set<RunIndex> image_runs;  // The unfinished runs of which its disk may hold images.

  [[nodiscard]] bool serves_run(RunIndex run) const;
  [[nodiscard]] std::size_t count_leases() const;
  // The further runs that it can serve with 1 / `share_count` of its memory each.
  [[nodiscard]] std::size_t count_free_slots(std::uint32_t share_count) const;
};

// A sweep's workers, and the runs that they serve.
class WorkerPool {
 public:
  // A slot that joins again keeps its lease. `image_runs` replaces that of its worker.
  void add_slot(const cluster::WorkerDescription& description, std::set<RunIndex> image_runs);
  void remove_slot(SlotId id);

  // Requires a free slot.
  SlotId lease_slot(const PoolWorker& worker, Lease lease);
  // Returns the slots that have become free.
  std::vector<SlotId> release_slots(RunIndex run);

  // Returns every slot of the workers that may hold images of `run`.
  std::vector<SlotId> forget_images(RunIndex run);

  // Fastest first, and those of one machine together. Valid until a slot is added or removed.
  [[nodiscard]] const std::vector<const PoolWorker*>& list_workers() const;
  [[nodiscard]] std::vector<const PoolWorker*> list_members(RunIndex run) const;
  [[nodiscard]] std::optional<Lease> get_lease(SlotId id) const;
  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }
  [[nodiscard]] std::size_t get_slot_count() const { return slot_workers_.size(); }

  // The worker's part of its machine's memory.
  [[nodiscard]] std::uint64_t get_memory_size(const PoolWorker& worker) const;

 private:
  using WorkerKey = std::tuple<std::uint64_t, std::uint64_t, std::uint32_t>;

  struct Machine {
    std::uint32_t worker_count = 0;
    double speed = 0.0;
  };

  static WorkerKey make_key(const cluster::WorkerDescription& description) {
    return {description.machine_id, description.storage_id, description.process_id};
  }

  std::map<WorkerKey, PoolWorker> workers_;
  std::map<SlotId, PoolWorker*> slot_workers_;
  std::map<std::uint64_t, Machine> machines_;
  std::map<RunIndex, std::vector<SlotId>> run_slots_;
  mutable std::vector<const PoolWorker*> sorted_workers_;  // A cache; empty if outdated.
};

}  // namespace spray::sweep
