#include "base/memory_guard.hpp"

#include <algorithm>
#include <string>

#include "base/error.hpp"

namespace spray {

std::chrono::microseconds check_memory_reserve(std::uint64_t available_size) {
  constexpr std::uint64_t kReserveSize = 16 << 20;
  constexpr std::uint64_t kMaxBytesPerMicrosecond = 10'000;
  constexpr std::uint64_t kMaxIntervalMicroseconds = 100'000;  // Other programs grow too.
  if (available_size < kReserveSize) {
    throw RunError("out of memory: " + std::to_string(available_size >> 20) +
                   " MiB are left; reduce fabric.hosts or the traffic, or use several machines");
  }
  return std::chrono::microseconds{
      std::min(available_size / kMaxBytesPerMicrosecond, kMaxIntervalMicroseconds)};
}

}  // namespace spray
