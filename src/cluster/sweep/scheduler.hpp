#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/sweep/run_shape.hpp"
#include "cluster/sweep/sweep.hpp"
#include "cluster/sweep/worker_pool.hpp"

namespace spray::sweep {

struct SchedulerPolicy {
  // The workers with which a run starts, if they have the memory. Unset: as few as that allows.
  std::optional<std::uint32_t> group_size;
  bool uses_all_workers = false;  // A run may grow to a thread a leaf, however small its leaves.
};

// Decides which workers serve which run. It does no I/O and reads no clock.
//
// A small group wastes the least: its owners send fewer messages, and their many leaves even out
// each round's work. So a run gets the fewest workers that hold it, and more only when no other run
// could use them. journal/sweep-scheduling.md has the measurements.
class Scheduler {
 public:
  // Queues the runs of `sweep` that have no result. `shapes` is by point.
  Scheduler(const Sweep& sweep, std::span<const RunShape> shapes, WorkerPool& pool,
            SchedulerPolicy policy);

  // For a sweep that has grown. Requires that no run is queued or has workers.
  void queue_unfinished_runs();

  // Leases idle workers of the pool, and returns them. Calls `start_run` for each queued run that
  // can have workers; if it returns false, that run and the later ones stay queued.
  std::vector<WorkerId> assign_workers(const std::function<bool(RunIndex)>& start_run);

  // `lacks_memory`: the run cannot place its leaves on the workers that it has.
  void update_run(RunIndex run, double finished_share, bool lacks_memory);

  // The pool has lost a worker of `run`. Returns true if the run may be what ends its workers, as
  // by exhausting their memory. It then gets no replacement, and must be released and queued again.
  // The runs of its combination start once the others have ended, which they would put at risk.
  [[nodiscard]] bool record_worker_loss(RunIndex run);

  // The points that a resumed sweep should defer, should this one lose all its workers.
  [[nodiscard]] const std::set<std::size_t>& get_next_deferred_points() const {
    return next_deferred_points_;
  }

  // The run needs no workers any more. Returns the workers that it had.
  WorkerPool::Workers release_run(RunIndex run);

  // Queues a released run again. If it lacked memory, it next gets more than it had.
  void requeue_run(RunIndex run) { queue_.insert(make_queue_key(run)); }

  [[nodiscard]] std::size_t get_queued_count() const { return queue_.size(); }

 private:
  using Workers = WorkerPool::Workers;
  // The larger combinations go first, so that small runs fill the gaps at the end. Within a size
  // class the seed decides, so that the results of an interrupted sweep cover each combination.
  using QueueKey = std::tuple<int, std::size_t, RunIndex>;

  struct Group {
    std::size_t min_size = 1;  // Lost workers are replaced up to this.
    double finished_share = 0.0;
    bool lacks_memory = false;
    std::size_t lost_worker_count = 0;
    bool is_stopping = false;
  };

  struct GroupSizes {
    std::size_t min = 0;  // 0: the workers cannot hold the run.
    std::size_t preferred = 0;
  };

  enum class StartOutcome : std::uint8_t { kStarted, kTooLarge, kAwaitsWorkers, kRefused };

  [[nodiscard]] const RunShape& get_shape(RunIndex run) const;
  [[nodiscard]] QueueKey make_queue_key(RunIndex run) const;
  [[nodiscard]] std::uint32_t get_useful_thread_count(RunIndex run) const;
  [[nodiscard]] std::uint64_t get_usable_size(RunIndex run, const PoolWorker& worker) const;
  // How many of the first `workers` hold `headroom` times the leaves of `run`; 0 if all do not.
  [[nodiscard]] std::size_t count_required_workers(RunIndex run, const Workers& workers,
                                                   double headroom) const;
  [[nodiscard]] GroupSizes compute_group_sizes(RunIndex run, const Workers& workers) const;

  [[nodiscard]] bool is_deferred(RunIndex run) const;

  void lease_worker(const PoolWorker& worker, RunIndex run);
  void return_image_holders();
  void replace_lost_workers();
  StartOutcome start_queued_runs(const std::function<bool(RunIndex)>& start_run,
                                 bool starts_deferred_runs);
  StartOutcome start_group(RunIndex run, const std::function<bool(RunIndex)>& start_run);
  void grow_groups();

  const Sweep& sweep_;
  std::span<const RunShape> shapes_;
  WorkerPool& pool_;
  SchedulerPolicy policy_;
  std::set<QueueKey> queue_;
  std::map<RunIndex, Group> groups_;
  std::set<std::size_t> deferred_points_ = sweep_.deferred_points;
  std::set<std::size_t> next_deferred_points_ = deferred_points_;
  std::map<RunIndex, std::uint64_t> insufficient_sizes_;  // Memory that could not hold a run.
  std::vector<WorkerId> leased_ids_;                      // By the current call of assign_workers.
};

}  // namespace spray::sweep
