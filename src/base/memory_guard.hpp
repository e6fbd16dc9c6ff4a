#pragma once

#include <chrono>
#include <cstdint>

namespace spray {

// Ends a run that outgrows its memory with an error, before the kernel kills it. Throws RunError if
// `available_size` is below a small reserve, and otherwise returns the time for which it lasts at
// the fastest growth.
std::chrono::microseconds check_memory_reserve(std::uint64_t available_size);

}  // namespace spray
