#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray::metrics {

// The longest time by which a fault can have delayed the packet that completed a write.
struct FaultDelay {
  Picoseconds duration{0};  // 0 if the packet met no fault.
  std::uint64_t fault_index = 0;

  auto operator<=>(const FaultDelay&) const = default;
};

// A successful write that another write may have waited for.
struct ChainRecord {
  NicId destination = 0;
  std::uint32_t incoming_index = 0;
  Picoseconds post_time{0};
  Picoseconds delivery_time{0};
  Picoseconds completion_time{0};
  FaultDelay fault_delay;
};

}  // namespace spray::metrics
