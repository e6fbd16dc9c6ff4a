#pragma once

#include <cstdint>

// The resources that this process may use, within its control group's limits.
namespace spray {

// At least 1.
std::uint32_t get_usable_core_count();

// Bytes that the process can still allocate and touch without swapping.
std::uint64_t get_available_memory_size();

}  // namespace spray
