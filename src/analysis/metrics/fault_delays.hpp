#pragma once

#include <cstdint>

#include "analysis/metrics/keyed_table.hpp"
#include "base/units.hpp"

namespace spray::metrics {

// What the faults of one resource add to its bound, and the part of one of them.
struct ResourceDelay {
  Picoseconds fault_free_end{0};  // Offset in the step.
  Picoseconds total_delay{0};     // kNever if the resource never finishes.
  Picoseconds own_delay{0};       // 0: the fault delays no resource.

  // Keeps the resource that the fault leaves latest.
  void merge(const ResourceDelay& other);
};

// One fault's effect in one step, on the resources that it touches.
struct FaultDelays {
  ResourceDelay bounded;  // This lengthens the step only as far as it ends after its ideal time.
  // Of a NIC's ports, for its writes with dependencies. Its `fault_free_end` is 0.
  ResourceDelay awaited;

  void merge(const FaultDelays& other) {
    bounded.merge(other.bounded);
    awaited.merge(other.awaited);
  }
};

using FaultDelayTable = KeyedTable<std::uint32_t, FaultDelays>;  // By fault index.

}  // namespace spray::metrics
