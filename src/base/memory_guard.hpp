#pragma once

#include <cstdint>

namespace spray {

// Ends a run that outgrows its memory with an error, before the kernel kills it.
class MemoryGuard {
 public:
  // Throws RunError if `available_size` may not last until the next call, at the latest growth.
  void check_available_size(std::uint64_t available_size);

 private:
  std::uint64_t previous_size_ = 0;
};

}  // namespace spray
