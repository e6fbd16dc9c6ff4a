#include "cluster/system/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "cluster/system/parallel.hpp"

namespace spray::cluster {

void retain_freed_memory(std::uint32_t thread_count) {
  constexpr int kMaxMmapThreshold = 32 << 20;
  constexpr int kTrimThreshold = 1 << 30;
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThreshold);
  mallopt(M_TRIM_THRESHOLD, thread_count == 1 ? kTrimThreshold : -1);
}

void prefault_heap(std::uint64_t size, std::uint32_t thread_count, const std::stop_token& stop_token) {
  using Block = std::array<std::byte, std::size_t{8} << 20>;
  const auto page_size = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  std::vector<std::unique_ptr<Block>> blocks(size / sizeof(Block));
  std::vector<std::uintptr_t> addresses;
  for (std::unique_ptr<Block>& block : blocks) {
    block = std::make_unique_for_overwrite<Block>();
    addresses.push_back(std::bit_cast<std::uintptr_t>(block.get()) / page_size * page_size);
  }
  blocks.clear();  // The advice changes no contents, so their next user is safe.
  run_in_parallel(addresses.size(), thread_count, [&](std::size_t index) {
    if (!stop_token.stop_requested()) {  // A failure only postpones the first touch.
      madvise(std::bit_cast<void*>(addresses[index]), sizeof(Block), MADV_POPULATE_WRITE);
    }
  });
}

}  // namespace spray::cluster
