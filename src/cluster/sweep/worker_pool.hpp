#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/memory_shares.hpp"

namespace spray::sweep {

using RunIndex = std::size_t;
using WorkerId = std::uint64_t;

struct PoolWorker {
  cluster::WorkerDescription description;
  std::optional<RunIndex> run;    // Unset while it is idle.
  std::set<RunIndex> image_runs;  // The unfinished runs of which its disk may hold images.
  std::chrono::milliseconds connected_time{0};
  bool is_quarantined = false;  // It has joined after repeated losses.
};

// A sweep's workers, and the runs to which they are leased.
class WorkerPool {
 public:
  using Workers = std::vector<const PoolWorker*>;

  // A worker that joins again after a run keeps its next lease.
  void add_worker(const cluster::WorkerDescription& description, std::set<RunIndex> image_runs);
  void remove_worker(WorkerId id);

  // Forgets the losses of each worker whose connection reaches the age `stable_time`. Both
  // functions return whether a quarantine has ended.
  bool advance_time(std::chrono::milliseconds tick, std::chrono::milliseconds stable_time);
  bool end_quarantines();

  // Requires an idle worker.
  void lease_worker(WorkerId id, RunIndex run);
  // Returns the workers that have become idle.
  Workers release_workers(RunIndex run);

  // Returns the workers that may hold images of `run`.
  Workers forget_images(RunIndex run);

  // Fastest first, and those of one machine together.
  [[nodiscard]] const Workers& list_workers() const;
  // Without the quarantined workers, unless the pool has no others.
  [[nodiscard]] Workers list_idle_workers() const;
  [[nodiscard]] const Workers& list_members(RunIndex run) const;
  [[nodiscard]] std::optional<RunIndex> get_run(WorkerId id) const { return workers_.at(id).run; }
  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }

  // The worker's part of its machine's memory.
  [[nodiscard]] std::uint64_t get_memory_size(const PoolWorker& worker) const;

 private:
  void inherit_loss_count(std::uint64_t storage_id);

  std::map<WorkerId, PoolWorker> workers_;
  std::map<std::uint64_t, double> machine_speeds_;
  cluster::MemoryShares memory_shares_;
  std::map<RunIndex, Workers> members_;
  // Of leased workers, by storage id, which outlasts a worker's process.
  std::map<std::uint64_t, std::uint32_t> loss_counts_;
  // Of the lost workers that no later one has replaced; the last loss is at the back.
  std::vector<std::uint64_t> lost_storage_ids_;
  mutable Workers sorted_workers_;  // A cache; empty if outdated.
};

}  // namespace spray::sweep
