#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "cluster/protocol/plan.hpp"

namespace spray::cluster {

// Divides the memory of each machine and control group equally among its workers.
class MemoryShares {
 public:
  void add_worker(const WorkerDescription& worker) { change_counts(worker, 1); }
  void remove_worker(const WorkerDescription& worker) { change_counts(worker, -1); }

  // A worker that has not been added counts as alone.
  [[nodiscard]] std::uint64_t get_share(const WorkerDescription& worker) const;

 private:
  void change_counts(const WorkerDescription& worker, int change);

  // By machine and group. The machine itself has group 0.
  std::map<std::pair<std::uint64_t, std::uint64_t>, int> worker_counts_;
};

// A worker that starts later does not see the memory that `other` has taken for its leaves, so it
// takes the larger measurement of each machine and group that both share.
void inherit_memory_sizes(WorkerDescription& worker, const WorkerDescription& other);

}  // namespace spray::cluster
