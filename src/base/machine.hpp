#pragma once

#include <cstdint>

// The resources that this process may use, within its control group's limits.
namespace spray {

// At least 1.
std::uint32_t get_usable_core_count();

// Bytes that the process can still allocate and touch without swapping.
std::uint64_t get_available_memory_size(bool counts_swap = false);

// The two bounds of that size. All processes of the machine or the control group share the first,
// and each has its own RLIMIT_AS.
std::uint64_t get_machine_memory_size(bool counts_swap = false);
std::uint64_t get_address_space_limit();

// A low estimate of the resident bytes that RLIMIT_AS allows a process that starts `thread_count`
// threads.
std::uint64_t estimate_usable_address_space(std::size_t thread_count);

// Lets the C library create up to `max_count` arenas, or fewer if their reservations would take
// much of RLIMIT_AS. Call before the first thread starts.
void limit_arena_count(std::uint32_t max_count);

std::uint64_t get_peak_rss_size();

// Restarts the program, once, with the C library's heap on transparent huge pages, which only an
// environment variable can select. A large simulation touches far more pages than the TLB holds.
// Returns if GLIBC_TUNABLES is set or the restart fails. Call first in main.
void restart_with_huge_pages(char** arguments);

}  // namespace spray
