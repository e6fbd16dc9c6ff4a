#pragma once

#include <map>
#include <set>

#include "transport/write_queue.hpp"

namespace spray::transport {

// Finds whether a connection's next write overlaps an incomplete one. A few are scanned. More are
// kept in order of their ranges, which are disjoint or equal, until all of those have completed.
// The index follows from the queues, so it is neither saved nor counted as the endpoint's memory.
class OverlapIndex {
 public:
  // Whether the current write of `queue` must wait for an earlier one.
  [[nodiscard]] bool is_write_blocked(std::uint32_t connection_index, const WriteQueue& queue,
                                      const WritePool& pool) {
    return queue.has_overlap_candidates(pool) && find_overlap(connection_index, queue, pool);
  }
  // Call before the oldest write of `queue` is popped.
  void remove_oldest(std::uint32_t connection_index, const WriteQueue& queue,
                     const WritePool& pool) {
    if (!connections_.empty()) [[unlikely]] {
      remove_write(connection_index, queue.get_oldest_index(), pool);
    }
  }
  void remove_connection(std::uint32_t connection_index) { connections_.erase(connection_index); }

  template <typename Archive>
  void visit_state(Archive& /*archive*/) {
    if constexpr (Archive::kIsReader) {
      connections_.clear();
    }
  }

 private:
  struct Range {
    MemoryKey key;
    std::uint64_t begin;
    std::uint64_t end;

    auto operator<=>(const Range&) const = default;
  };
  // The ranges that are not empty, of the writes from the oldest to that at `last_index`.
  struct IndexedWrites {
    std::multiset<Range> ranges;
    std::uint32_t last_index = kNoIndex;
  };

  [[nodiscard]] static Range get_range(const QueuedWrite& write) {
    return {write.key, write.remote_offset, write.remote_offset + write.size};
  }
  [[nodiscard, gnu::noinline]] bool find_overlap(std::uint32_t connection_index,
                                                 const WriteQueue& queue, const WritePool& pool);
  [[gnu::noinline]] void remove_write(std::uint32_t connection_index, std::uint32_t write_index,
                                      const WritePool& pool);

  std::map<std::uint32_t, IndexedWrites> connections_;
};

}  // namespace spray::transport
