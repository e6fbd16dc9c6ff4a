#pragma once

#include <algorithm>

#include "base/units.hpp"

namespace spray::metrics {

// The largest backlog over surviving capacity among the resources of a set of leaves. The default
// value is the identity of merge.
struct DrainSample {
  Picoseconds time{0};  // The sample holds from here on. 0 if no failure is being judged.
  Picoseconds drain_time{0};

  void merge(const DrainSample& other) {
    time = std::max(time, other.time);
    drain_time = std::max(drain_time, other.drain_time);
  }
};

}  // namespace spray::metrics
