#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray::metrics {

// A successful write of an incast, or one that can share a sender's ports or a leaf's links with
// it.
struct CompetingWrite {
  NicId source;
  NicId destination;
  std::uint64_t traffic_block;
  std::uint64_t size;
  Picoseconds post_time;
  Picoseconds first_placement_time;
  Picoseconds placement_time;
};

}  // namespace spray::metrics
