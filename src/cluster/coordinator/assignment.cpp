#include "cluster/coordinator/assignment.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace spray::cluster {
namespace {

constexpr std::uint32_t kUnassigned = UINT32_MAX;

// The makespan, relative to a free assignment, that is accepted to avoid transfers.
constexpr double kPreferenceTolerance = 1.1;

class AssignmentBuilder {
 public:
  AssignmentBuilder(std::span<const LeafDemand> leaves, std::span<const WorkerCapacity> workers)
      : leaves_(leaves), workers_(workers), usages_(workers.size()), leaf_order_(leaves.size()) {
    assignment_.leaf_workers.assign(leaves.size(), kUnassigned);
    std::iota(leaf_order_.begin(), leaf_order_.end(), 0);
    std::ranges::stable_sort(leaf_order_, std::greater{},
                             [&](std::uint32_t leaf) { return leaves[leaf].load; });
  }

  // Returns false if a worker lacks the memory.
  bool assign_required_workers() {
    for (const std::uint32_t leaf : leaf_order_) {
      const std::uint32_t worker = leaves_[leaf].required_worker;
      if (worker == LeafDemand::kNoWorker) {
        continue;
      }
      if (!has_memory(worker, leaf)) {
        return false;
      }
      assign_leaf(leaf, worker);
    }
    return true;
  }

  // Tries every leaf's first preference, then every second one, and so on.
  void assign_preferred_workers(double max_time) {
    for (std::size_t choice = 0, tried_count = 1; std::exchange(tried_count, 0) > 0; ++choice) {
      for (const std::uint32_t leaf : leaf_order_) {
        if (is_assigned(leaf) || choice >= leaves_[leaf].preferred_workers.size()) {
          continue;
        }
        ++tried_count;
        const std::uint32_t worker = leaves_[leaf].preferred_workers[choice];
        if (worker != LeafDemand::kNoWorker && has_memory(worker, leaf) &&
            estimate_times(worker, leaf).first <= max_time) {
          assign_leaf(leaf, worker);
        }
      }
    }
  }

  // Longest processing time first: each leaf goes to the worker that would finish it earliest.
  std::optional<Assignment> assign_remaining_leaves() {
    for (const std::uint32_t leaf : leaf_order_) {
      if (is_assigned(leaf)) {
        continue;
      }
      std::optional<std::uint32_t> best_worker;
      for (std::uint32_t worker = 0; worker < workers_.size(); ++worker) {
        if (has_memory(worker, leaf) &&
            (!best_worker || estimate_cost(worker, leaf) < estimate_cost(*best_worker, leaf))) {
          best_worker = worker;
        }
      }
      if (!best_worker) {
        return std::nullopt;
      }
      assign_leaf(leaf, *best_worker);
    }
    return assignment_;
  }

  std::vector<double> assign_all_leaves(std::span<const std::uint32_t> leaf_workers) {
    std::vector<double> times(workers_.size());
    for (const std::uint32_t leaf : leaf_order_) {
      times[leaf_workers[leaf]] = estimate_times(leaf_workers[leaf], leaf).first;
      assign_leaf(leaf, leaf_workers[leaf]);
    }
    return times;
  }

 private:
  struct Usage {
    double total_load = 0.0;
    double max_leaf_load = 0.0;
    double max_thread_load = 0.0;
    std::vector<double>
        thread_loads;  // Of the threads that have a leaf; a heap with the least first.
    std::uint64_t memory_size = 0;
  };

  [[nodiscard]] bool is_assigned(std::uint32_t leaf) const {
    return assignment_.leaf_workers[leaf] != kUnassigned;
  }

  [[nodiscard]] bool has_memory(std::uint32_t worker, std::uint32_t leaf) const {
    return usages_[worker].memory_size + leaves_[leaf].memory_size <= workers_[worker].memory_size;
  }

  [[nodiscard]] double get_min_thread_load(std::uint32_t worker) const {
    const std::vector<double>& loads = usages_[worker].thread_loads;
    return loads.size() < workers_[worker].thread_count ? 0.0 : loads.front();
  }

  // The time of `worker` with `leaf` added, given that a leaf runs on one thread: 17 equal leaves
  // take 8 threads as long as 24, unless they are pipelined. Then the time if the load spread
  // evenly.
  [[nodiscard]] std::pair<double, double> estimate_times(std::uint32_t worker,
                                                         std::uint32_t leaf) const {
    const Usage& usage = usages_[worker];
    const double load = leaves_[leaf].load;
    const double speed = workers_[worker].thread_speed;
    const double even_load = (usage.total_load + load) / workers_[worker].thread_count;
    const double max_load =
        workers_[worker].is_pipelined
            ? std::max({usage.max_leaf_load, load, even_load})
            : std::max(usage.max_thread_load, get_min_thread_load(worker) + load);
    return {max_load / speed, even_load / speed};
  }

  // A leaf's time varies, and the first free thread takes the next one, so 24 leaves do take longer
  // than 17.
  [[nodiscard]] double estimate_cost(std::uint32_t worker, std::uint32_t leaf) const {
    constexpr double kEvenTimeWeight = 0.25;
    const auto [time, even_time] = estimate_times(worker, leaf);
    return std::lerp(time, even_time, kEvenTimeWeight);
  }

  void assign_leaf(std::uint32_t leaf, std::uint32_t worker) {
    assignment_.leaf_workers[leaf] = worker;
    assignment_.makespan = std::max(assignment_.makespan, estimate_times(worker, leaf).first);
    Usage& usage = usages_[worker];
    usage.total_load += leaves_[leaf].load;
    usage.max_leaf_load = std::max(usage.max_leaf_load, leaves_[leaf].load);
    const double thread_load = get_min_thread_load(worker) + leaves_[leaf].load;
    if (usage.thread_loads.size() == workers_[worker].thread_count) {
      std::ranges::pop_heap(usage.thread_loads, std::greater{});
      usage.thread_loads.pop_back();
    }
    usage.thread_loads.push_back(thread_load);
    std::ranges::push_heap(usage.thread_loads, std::greater{});
    usage.max_thread_load = std::max(usage.max_thread_load, thread_load);
    usage.memory_size += leaves_[leaf].memory_size;
  }

  std::span<const LeafDemand> leaves_;
  std::span<const WorkerCapacity> workers_;
  std::vector<Usage> usages_;
  std::vector<std::uint32_t> leaf_order_;
  Assignment assignment_;
};

}  // namespace

std::optional<Assignment> assign_leaves(std::span<const LeafDemand> leaves,
                                        std::span<const WorkerCapacity> workers) {
  AssignmentBuilder builder(leaves, workers);
  if (!builder.assign_required_workers()) {
    return std::nullopt;
  }
  auto free_assignment = AssignmentBuilder(builder).assign_remaining_leaves();
  if (!free_assignment) {
    return std::nullopt;
  }
  const double max_time = kPreferenceTolerance * free_assignment->makespan;
  builder.assign_preferred_workers(max_time);
  auto preferred_assignment = builder.assign_remaining_leaves();
  const bool is_acceptable = preferred_assignment && preferred_assignment->makespan <= max_time;
  return is_acceptable ? preferred_assignment : free_assignment;
}

void assign_leaves_to_idle_workers(std::span<const LeafDemand> leaves,
                                   std::span<const WorkerCapacity> workers,
                                   std::span<std::uint32_t> leaf_workers) {
  std::vector<std::uint32_t> leaf_counts(workers.size());
  for (const std::uint32_t worker : leaf_workers) {
    ++leaf_counts[worker];
  }
  for (std::uint32_t worker = 0; worker < workers.size(); ++worker) {
    if (leaf_counts[worker] != 0) {
      continue;
    }
    std::optional<std::uint32_t> best_leaf;
    for (std::uint32_t leaf = 0; leaf < leaves.size(); ++leaf) {
      if (leaf_counts[leaf_workers[leaf]] > 1 &&
          leaves[leaf].memory_size <= workers[worker].memory_size &&
          (!best_leaf || leaves[leaf].load < leaves[*best_leaf].load)) {
        best_leaf = leaf;
      }
    }
    if (best_leaf) {
      --leaf_counts[std::exchange(leaf_workers[*best_leaf], worker)];
      leaf_counts[worker] = 1;
    }
  }
}

std::vector<double> estimate_worker_times(std::span<const LeafDemand> leaves,
                                          std::span<const WorkerCapacity> workers,
                                          std::span<const std::uint32_t> leaf_workers) {
  return AssignmentBuilder(leaves, workers).assign_all_leaves(leaf_workers);
}

}  // namespace spray::cluster
