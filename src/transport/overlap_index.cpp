#include "transport/overlap_index.hpp"

namespace spray::transport {

bool OverlapIndex::find_overlap(std::uint32_t connection_index, const WriteQueue& queue,
                                const WritePool& pool) {
  const QueuedWrite& write = pool[queue.get_current_index()];
  // All writes that have begun are to one boot.
  if (pool[queue.get_oldest_index()].peer_boot_count != write.peer_boot_count) {
    return true;
  }
  constexpr std::uint32_t kMaxScanCount = 32;
  std::uint32_t index = queue.get_oldest_index();
  for (std::uint32_t count = 0; count < kMaxScanCount; ++count, index = pool[index].next) {
    if (index == queue.get_current_index() || has_overlap(pool[index], write)) {
      return index != queue.get_current_index();
    }
  }

  IndexedWrites& indexed = connections_[connection_index];
  index = indexed.last_index == kNoIndex ? queue.get_oldest_index() : pool[indexed.last_index].next;
  for (; index != queue.get_current_index(); index = pool[index].next) {
    if (pool[index].size != 0) {
      indexed.ranges.insert(get_range(pool[index]));
    }
    indexed.last_index = index;
  }
  const Range range = get_range(write);
  const auto next = indexed.ranges.lower_bound({range.key, range.end, 0});
  return write.size != 0 && next != indexed.ranges.begin() && std::prev(next)->key == range.key &&
         std::prev(next)->end > range.begin;
}

void OverlapIndex::remove_write(std::uint32_t connection_index, std::uint32_t write_index,
                                const WritePool& pool) {
  const auto found = connections_.find(connection_index);
  if (found == connections_.end()) {
    return;
  }
  if (found->second.last_index == write_index) {
    connections_.erase(found);
  } else {
    found->second.ranges.extract(get_range(pool[write_index]));
  }
}

}  // namespace spray::transport
