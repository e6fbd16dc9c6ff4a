#include "cluster/sweep/scheduler.hpp"

#include <algorithm>
#include <bit>
#include <iterator>
#include <queue>
#include <utility>

namespace spray::sweep {
namespace {

// Factors on the memory of a run's leaves. The room lets fast workers take more leaves than slow
// ones, and holds checkpoint images and messages.
constexpr double kMinHeadroom = 1.25;
constexpr double kPreferredHeadroom = 1.5;

// With fewer, a round's exchange takes longer than its computing, and more workers gain nothing.
constexpr std::uint32_t kMinNicsPerThread = 256;

// Moves one holder of each disk with images of `run` to the front, and returns their number.
std::size_t prefer_image_holders(RunIndex run, std::vector<const PoolWorker*>& workers) {
  std::map<std::uint64_t, const PoolWorker*> holders;
  for (const PoolWorker* worker : workers) {
    if (worker->image_runs.contains(run)) {
      holders.emplace(worker->description.storage_id, worker);
    }
  }
  std::ranges::stable_partition(workers, [&](const PoolWorker* worker) {
    const auto holder = holders.find(worker->description.storage_id);
    return holder != holders.end() && holder->second == worker;
  });
  return holders.size();
}

std::uint32_t sum_threads(std::span<const PoolWorker* const> workers) {
  std::uint32_t count = 0;
  for (const PoolWorker* worker : workers) {
    count += worker->description.thread_count;
  }
  return count;
}

}  // namespace

Scheduler::Scheduler(const Sweep& sweep, std::span<const RunShape> shapes, WorkerPool& pool,
                     SchedulerPolicy policy)
    : sweep_(sweep), shapes_(shapes), pool_(pool), policy_(policy) {
  queue_unfinished_runs();
}

void Scheduler::queue_unfinished_runs() {
  for (RunIndex run = 0; run < sweep_.runs.size(); ++run) {
    if (!sweep_.runs[run].result) {
      queue_.insert(make_queue_key(run));
    }
  }
}

const RunShape& Scheduler::get_shape(RunIndex run) const {
  return shapes_[sweep_.runs[run].point_index];
}

Scheduler::QueueKey Scheduler::make_queue_key(RunIndex run) const {
  const auto size_class =
      static_cast<int>(std::bit_width(static_cast<std::uint64_t>(get_shape(run).packet_count)));
  return {-size_class, run % std::max<std::size_t>(sweep_.runs.size() / shapes_.size(), 1), run};
}

std::uint32_t Scheduler::get_useful_thread_count(RunIndex run) const {
  const RunShape& shape = get_shape(run);
  return policy_.uses_all_workers
             ? shape.leaf_count
             : std::clamp(shape.nic_count / kMinNicsPerThread, 1U, shape.leaf_count);
}

std::uint64_t Scheduler::get_usable_size(RunIndex run, const PoolWorker& worker) const {
  const RunShape& shape = get_shape(run);
  const std::uint64_t size = pool_.get_memory_size(worker);
  return size - std::min(size, shape.process_memory_size +
                                   worker.description.thread_count * shape.thread_memory_size);
}

std::size_t Scheduler::count_required_workers(RunIndex run, const Workers& workers,
                                              double headroom) const {
  const auto insufficient = insufficient_sizes_.find(run);
  const std::uint64_t required_size = std::max(
      static_cast<std::uint64_t>(headroom * static_cast<double>(get_shape(run).leaf_memory_size)),
      insufficient == insufficient_sizes_.end() ? 0 : insufficient->second + 1);
  std::uint64_t size = 0;
  for (std::size_t index = 0; index < workers.size(); ++index) {
    size += get_usable_size(run, *workers[index]);
    if (size >= required_size) {
      return index + 1;
    }
  }
  return 0;
}

Scheduler::GroupSizes Scheduler::compute_group_sizes(RunIndex run, const Workers& workers) const {
  if (count_required_workers(run, workers, 1.0) == 0) {
    return {};
  }
  const auto compute_size = [&](double headroom) {
    const std::size_t count = count_required_workers(run, workers, headroom);
    // A group keeps its headroom through the loss of one worker.
    const std::size_t size = count == 0 ? workers.size() : count + (count > 1 ? 1 : 0);
    return std::min(std::max<std::size_t>(size, policy_.group_size.value_or(1)), workers.size());
  };
  const std::size_t min_size = compute_size(policy_.group_size ? 1.0 : kMinHeadroom);
  return {min_size,
          policy_.group_size || min_size == 1 ? min_size : compute_size(kPreferredHeadroom)};
}

bool Scheduler::is_deferred(RunIndex run) const {
  return deferred_points_.contains(sweep_.runs[run].point_index);
}

void Scheduler::lease_worker(const PoolWorker& worker, RunIndex run) {
  groups_.at(run).lacks_memory = false;
  pool_.lease_worker(leased_ids_.emplace_back(worker.description.id), run);
}

std::vector<WorkerId> Scheduler::assign_workers(const std::function<bool(RunIndex)>& start_run) {
  if (pool_.get_worker_count() != 0) {
    return_image_holders();
    replace_lost_workers();
    StartOutcome outcome = start_queued_runs(start_run, /*starts_deferred_runs=*/false);
    if (outcome == StartOutcome::kStarted && !deferred_points_.empty() &&
        std::ranges::all_of(groups_, [&](const auto& entry) { return is_deferred(entry.first); })) {
      outcome = start_queued_runs(start_run, /*starts_deferred_runs=*/true);
    }
    if (outcome != StartOutcome::kRefused) {
      grow_groups();
    }
  }
  return std::exchange(leased_ids_, {});
}

// A worker that comes back may hold the only copy of an image of its run's last checkpoint.
void Scheduler::return_image_holders() {
  for (const PoolWorker* worker : pool_.list_idle_workers()) {
    const auto shares_disk = [worker](const PoolWorker* member) {
      return member->description.storage_id == worker->description.storage_id;
    };
    for (const RunIndex run : worker->image_runs) {
      if (!worker->run && groups_.contains(run) && !groups_.at(run).is_stopping &&
          std::ranges::none_of(pool_.list_members(run), shares_disk)) {
        lease_worker(*worker, run);
      }
    }
  }
}

void Scheduler::replace_lost_workers() {
  for (const auto& [run, group] : groups_) {
    const std::size_t size = pool_.list_members(run).size();
    const std::size_t missing_count =
        std::max(group.min_size, size + (group.lacks_memory ? 1 : 0)) - size;
    if (missing_count != 0 && !group.is_stopping) {
      const Workers candidates = pool_.list_idle_workers();
      for (std::size_t index = 0; index < std::min(missing_count, candidates.size()); ++index) {
        lease_worker(*candidates[index], run);
      }
    }
  }
}

Scheduler::StartOutcome Scheduler::start_queued_runs(const std::function<bool(RunIndex)>& start_run,
                                                     bool starts_deferred_runs) {
  // A run with a checkpoint goes first, before another run takes the holders of its images.
  std::set<RunIndex> resumed_runs;
  for (const PoolWorker* worker : pool_.list_idle_workers()) {
    resumed_runs.insert(worker->image_runs.begin(), worker->image_runs.end());
  }
  for (const RunIndex run : resumed_runs) {
    if (queue_.contains(make_queue_key(run)) && is_deferred(run) == starts_deferred_runs) {
      start_group(run, start_run);
    }
  }
  // No run overtakes one that waits for workers, or small runs would keep it from ever starting.
  std::set<std::size_t> oversized_points;
  for (auto entry = queue_.begin(); entry != queue_.end();) {
    const RunIndex run = std::get<2>(*entry++);
    const std::size_t point_index = sweep_.runs[run].point_index;
    if (oversized_points.contains(point_index) || is_deferred(run) != starts_deferred_runs) {
      continue;
    }
    const StartOutcome outcome = start_group(run, start_run);
    if (outcome == StartOutcome::kTooLarge) {
      oversized_points.insert(point_index);
    } else if (outcome != StartOutcome::kStarted) {
      return outcome;
    }
  }
  return StartOutcome::kStarted;
}

Scheduler::StartOutcome Scheduler::start_group(RunIndex run,
                                               const std::function<bool(RunIndex)>& start_run) {
  Workers workers = pool_.list_idle_workers();
  const std::size_t idle_count = workers.size();
  const auto holds_no_other_run = [&](const PoolWorker* worker) {
    return std::ranges::none_of(worker->image_runs, [&](RunIndex other_run) {
      return other_run != run && queue_.contains(make_queue_key(other_run));
    });
  };
  std::ranges::stable_partition(workers, holds_no_other_run);
  const std::size_t holder_count = prefer_image_holders(run, workers);

  // The busy workers follow, so that a size beyond the idle ones means waiting for them.
  std::ranges::copy_if(pool_.list_workers(), std::back_inserter(workers),
                       [](const PoolWorker* worker) { return worker->run.has_value(); });
  const GroupSizes sizes = compute_group_sizes(run, workers);
  if (sizes.min == 0) {
    return StartOutcome::kTooLarge;
  }
  if (sizes.min > idle_count) {
    return StartOutcome::kAwaitsWorkers;
  }
  if (!start_run(run)) {
    return StartOutcome::kRefused;
  }

  // The idle workers are divided evenly among the runs that they can start, so none is left over.
  const std::size_t group_count =
      std::max<std::size_t>(1, std::min({(idle_count + sizes.preferred / 2) / sizes.preferred,
                                         idle_count / sizes.min, queue_.size()}));
  const std::size_t max_size = policy_.group_size ? sizes.min : idle_count / group_count;
  queue_.erase(make_queue_key(run));
  groups_[run] = {.min_size = sizes.min};
  std::uint32_t thread_count = 0;
  for (std::size_t index = 0; index < idle_count; ++index) {
    const bool is_useful = index < max_size && thread_count < get_useful_thread_count(run) &&
                           holds_no_other_run(workers[index]);
    if (index >= std::max(sizes.min, holder_count) && !is_useful) {
      break;
    }
    thread_count += workers[index]->description.thread_count;
    lease_worker(*workers[index], run);
  }
  return StartOutcome::kStarted;
}

// Each idle worker goes to the run that would finish last.
void Scheduler::grow_groups() {
  const Workers idle_workers = pool_.list_idle_workers();
  // A run moves leaves only to save a quarter of its time. Fewer workers than that takes are of
  // more use in the next run that starts.
  if (idle_workers.empty() ||
      (!queue_.empty() && 4 * idle_workers.size() < pool_.get_worker_count())) {
    return;
  }
  // Remaining packets a thread, the run, and its threads.
  std::priority_queue<std::tuple<double, RunIndex, std::uint32_t>> runs;
  const auto offer_run = [&](RunIndex run, std::uint32_t thread_count) {
    if (thread_count < get_useful_thread_count(run)) {
      const double packet_count =
          (1.0 - groups_.at(run).finished_share) * get_shape(run).packet_count;
      runs.emplace(packet_count / std::max(1U, thread_count), run, thread_count);
    }
  };
  for (const auto& [run, group] : groups_) {
    if (!group.is_stopping) {
      offer_run(run, sum_threads(pool_.list_members(run)));
    }
  }
  for (auto worker = idle_workers.begin(); worker != idle_workers.end() && !runs.empty();
       ++worker) {
    const auto [packet_count, run, thread_count] = runs.top();
    runs.pop();
    lease_worker(**worker, run);
    offer_run(run, thread_count + (*worker)->description.thread_count);
  }
}

void Scheduler::update_run(RunIndex run, double finished_share, bool lacks_memory) {
  if (const auto group = groups_.find(run); group != groups_.end()) {
    group->second.finished_share = finished_share;
    group->second.lacks_memory = lacks_memory;
  }
}

bool Scheduler::record_worker_loss(RunIndex run) {
  Group& group = groups_.at(run);
  ++group.lost_worker_count;
  // It has lost its whole group and a replacement, or as many workers as the sweep has left.
  if (group.lost_worker_count <= group.min_size &&
      group.lost_worker_count < pool_.get_worker_count()) {
    return false;
  }
  const std::size_t point_index = sweep_.runs[run].point_index;
  const auto is_at_risk = [&](RunIndex other_run) {
    return sweep_.runs[other_run].point_index != point_index && !is_deferred(other_run);
  };
  if (std::ranges::any_of(queue_,
                          [&](const QueueKey& key) { return is_at_risk(std::get<2>(key)); }) ||
      std::ranges::any_of(groups_, [&](const auto& entry) { return is_at_risk(entry.first); })) {
    group.is_stopping = true;
    deferred_points_.insert(point_index);
  } else if (!group.is_stopping) {
    next_deferred_points_.clear();  // They may have been deferred for another cause.
  }
  next_deferred_points_.insert(point_index);
  return group.is_stopping;
}

Scheduler::Workers Scheduler::release_run(RunIndex run) {
  if (const Group group = groups_.extract(run).mapped(); group.lacks_memory) {
    std::uint64_t& size = insufficient_sizes_[run] = 0;
    for (const PoolWorker* worker : pool_.list_members(run)) {
      size += get_usable_size(run, *worker);
    }
  }
  return pool_.release_workers(run);
}

}  // namespace spray::sweep
