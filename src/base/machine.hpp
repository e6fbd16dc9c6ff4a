#pragma once

#include <cstdint>
#include <vector>

// The resources that this process may use, within its control group's limits.
namespace spray {

// At least 1.
std::uint32_t get_usable_core_count();

// The usable cores, or fewer if the stacks and heaps of that many threads would take much of the
// process's limit on its address space or data. For work that can do without threads.
std::uint32_t get_optional_thread_count();

// Bytes that the process can still allocate and touch without swapping.
std::uint64_t get_available_memory_size(bool counts_swap = false);

// Its two bounds: what this process shares with the others, and its own limit, which its children
// inherit.
std::uint64_t get_shared_memory_size(bool counts_swap = false);
std::uint64_t get_address_space_limit();

// A control group with a memory limit.
struct MemoryGroup {
  std::uint64_t id = 0;  // Not 0, and unique on its machine.
  std::uint64_t available_size = 0;
};

// The parts of the shared bound: the machine's, and those of this process's groups.
std::uint64_t get_machine_memory_size(bool counts_swap = false);
std::vector<MemoryGroup> list_memory_groups();

std::uint64_t get_peak_rss_size();

// Returns the heap's free pages to the kernel.
void release_free_memory();

// Restarts the program, once, with the C library's heap on transparent huge pages, which only an
// environment variable can select. A large simulation touches far more pages than the TLB holds.
// Returns if GLIBC_TUNABLES is set or the restart fails. Call first in main.
void restart_with_huge_pages(char** arguments);

}  // namespace spray
