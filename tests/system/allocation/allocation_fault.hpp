#pragma once

#include <array>
#include <atomic>
#include <cstdint>

// Replaces operator new and aligned_alloc, in this program and in the libraries that it loads.
namespace spray::test {

// An allocation site: its innermost return addresses, which a fork preserves.
using CallStack = std::array<void*, 6>;

struct AllocationFault {
  CallStack stack{};             // All null for no fault.
  std::uint32_t occurrence = 0;  // Of `stack`, from 1.
  bool is_persistent = false;    // Every later allocation of every thread fails too.
};

// For memory that a process shares with its parent.
struct AllocationLog {
  struct Site {
    std::atomic<std::uint64_t> hash;  // 0 for a free entry.
    std::atomic<std::uint32_t> count;
    CallStack stack;
  };

  std::array<Site, 1 << 13> sites;
  std::atomic<bool> has_injected_fault;
};

// From now on this process counts its allocations in `log`, and `fault` applies.
void arm_allocation_fault(const AllocationFault& fault, AllocationLog& log);

}  // namespace spray::test
