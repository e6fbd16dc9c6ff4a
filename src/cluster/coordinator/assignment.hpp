#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace spray::cluster {

struct LeafDemand {
  static constexpr std::uint32_t kNoWorker = UINT32_MAX;

  double load = 1.0;  // Expected computing time, in any unit; positive.
  std::uint64_t memory_size = 0;
  // Workers that would need no transfer to own the leaf, best first. kNoWorker lets the other
  // leaves choose first.
  std::vector<std::uint32_t> preferred_workers;
  std::uint32_t required_worker = kNoWorker;  // No other may own the leaf.
};

struct WorkerCapacity {
  double thread_speed = 1.0;  // Load per unit of time.
  std::uint32_t thread_count = 1;
  std::uint64_t memory_size = 0;  // Available for leaves.
  bool is_pipelined = false;      // A thread without a leaf of this round starts on the next.
};

struct Assignment {
  std::vector<std::uint32_t> leaf_workers;
  double makespan = 0.0;  // The expected time of the busiest worker.
};

// Balances the load, and keeps leaves with their preferred workers where that costs little. A slow
// worker gets no leaf if a fast one finishes a further leaf sooner. Returns nothing if the leaves
// do not fit in the workers' memory.
std::optional<Assignment> assign_leaves(std::span<const LeafDemand> leaves,
                                        std::span<const WorkerCapacity> workers);

// Gives each worker without a leaf the lightest leaf that fits its memory, among the leaves of
// workers that own several.
void assign_leaves_to_idle_workers(std::span<const LeafDemand> leaves,
                                   std::span<const WorkerCapacity> workers,
                                   std::span<std::uint32_t> leaf_workers);

// The expected time of each worker, if `leaf_workers` owned the leaves.
std::vector<double> estimate_worker_times(std::span<const LeafDemand> leaves,
                                          std::span<const WorkerCapacity> workers,
                                          std::span<const std::uint32_t> leaf_workers);

}  // namespace spray::cluster
