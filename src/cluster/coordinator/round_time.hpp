#pragma once

#include <span>

namespace spray::cluster {

// The time for which an owner is busy in a round.
struct BusyTime {
  double mean = 0.0;
  double deviation = 0.0;  // Standard.
};

// The expected maximum of `times`, as independent normal variables. A round waits for that, and on
// shared hosts it is far above the greatest mean. Requires at least one.
double compute_expected_maximum(std::span<const BusyTime> times);

}  // namespace spray::cluster
