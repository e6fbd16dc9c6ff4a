#include "cluster/system/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <memory>
#include <vector>

namespace spray::cluster {

void retain_freed_memory(std::uint32_t arena_count) {
  constexpr int kMaxMmapThreshold = 32 << 20;
  constexpr int kTrimThreshold = 1 << 30;
  mallopt(M_ARENA_MAX, static_cast<int>(arena_count));
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThreshold);
  mallopt(M_TRIM_THRESHOLD, kTrimThreshold);
}

void prefault_heap(std::uint64_t size, const std::stop_token& stop_token) {
  using Block = std::array<std::byte, std::size_t{8} << 20>;
  const auto page_size = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  std::vector<std::unique_ptr<Block>> blocks(size / sizeof(Block));
  std::vector<std::uintptr_t> addresses;
  for (std::unique_ptr<Block>& block : blocks) {
    block = std::make_unique_for_overwrite<Block>();
    addresses.push_back(std::bit_cast<std::uintptr_t>(block.get()) / page_size * page_size);
  }
  blocks.clear();  // The advice changes no contents, so their next user is safe.
  for (const std::uintptr_t address : addresses) {
    if (stop_token.stop_requested() ||
        madvise(std::bit_cast<void*>(address), sizeof(Block), MADV_POPULATE_WRITE) != 0) {
      return;
    }
  }
}

}  // namespace spray::cluster
