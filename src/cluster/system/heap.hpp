#pragma once

#include <cstdint>
#include <stop_token>

// The first touch of a page can cost a virtual machine 40 times as much as writing it, and the
// hypervisor takes freed pages back within seconds. If each owner pays that in a different round,
// every round is late. journal/cluster-round.md has the measurements.
namespace spray::cluster {

// Makes the threads of this process share one heap, which keeps up to 1 GiB of freed memory for
// each of `thread_count`. Call before the first thread starts.
void retain_freed_memory(std::uint32_t thread_count);

// Backs the heap's next `size` bytes with memory, on `thread_count` threads. Other threads may
// allocate them meanwhile.
void prefault_heap(std::uint64_t size, std::uint32_t thread_count, const std::stop_token& stop_token);

}  // namespace spray::cluster
