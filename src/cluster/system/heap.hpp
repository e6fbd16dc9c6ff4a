#pragma once

#include <cstdint>
#include <stop_token>

// The first touch of a page can cost a virtual machine 40 times as much as writing it, and the
// hypervisor takes freed pages back within seconds. If each owner pays that in a different round,
// every round is late. journal/cluster-round.md has the measurements.
namespace spray::cluster {

// Makes the threads of this process share `arena_count` heaps, which keep the memory that is freed.
// Call before the first thread starts.
void retain_freed_memory(std::uint32_t arena_count);

// Backs the heap's next `size` bytes with memory. Other threads may allocate them meanwhile.
void prefault_heap(std::uint64_t size, const std::stop_token& stop_token);

}  // namespace spray::cluster
