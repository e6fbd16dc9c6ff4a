#include "base/memory_guard.hpp"

#include <algorithm>
#include <string>
#include <utility>

#include "base/error.hpp"

namespace spray {

void MemoryGuard::check_available_size(std::uint64_t available_size) {
  constexpr std::uint64_t kMinReserveSize = 8 << 20;
  // Greater growth is the start of a step, which does not repeat.
  constexpr std::uint64_t kMaxGrowthSize = 128 << 20;
  const std::uint64_t previous_size = std::exchange(previous_size_, available_size);
  const std::uint64_t growth_size = previous_size - std::min(previous_size, available_size);
  if (available_size < kMinReserveSize + 2 * std::min(growth_size, kMaxGrowthSize)) {
    throw RunError("out of memory: " + std::to_string(available_size >> 20) +
                   " MiB are left; reduce fabric.hosts or the traffic, or use several machines");
  }
}

}  // namespace spray
