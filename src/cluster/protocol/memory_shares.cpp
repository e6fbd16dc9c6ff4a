#include "cluster/protocol/memory_shares.hpp"

#include <algorithm>

namespace spray::cluster {

void MemoryShares::change_counts(const WorkerDescription& worker, int change) {
  worker_counts_[{worker.machine_id, 0}] += change;
  for (const MemoryGroup& group : worker.memory_groups) {
    worker_counts_[{worker.machine_id, group.id}] += change;
  }
}

std::uint64_t MemoryShares::get_share(const WorkerDescription& worker) const {
  const auto divide_size = [&](std::uint64_t group_id, std::uint64_t size) {
    const auto entry = worker_counts_.find({worker.machine_id, group_id});
    return entry == worker_counts_.end()
               ? size
               : size / static_cast<std::uint64_t>(std::max(entry->second, 1));
  };
  std::uint64_t share = std::min(worker.address_space_limit, divide_size(0, worker.memory_size));
  for (const MemoryGroup& group : worker.memory_groups) {
    share = std::min(share, divide_size(group.id, group.available_size));
  }
  return share;
}

void inherit_memory_sizes(WorkerDescription& worker, const WorkerDescription& other) {
  if (worker.machine_id != other.machine_id) {
    return;
  }
  worker.memory_size = std::max(worker.memory_size, other.memory_size);
  for (MemoryGroup& group : worker.memory_groups) {
    const auto other_group = std::ranges::find(other.memory_groups, group.id, &MemoryGroup::id);
    if (other_group != other.memory_groups.end()) {
      group.available_size = std::max(group.available_size, other_group->available_size);
    }
  }
}

}  // namespace spray::cluster
