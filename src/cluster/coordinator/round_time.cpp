#include "cluster/coordinator/round_time.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace spray::cluster {

double compute_expected_maximum(std::span<const BusyTime> times) {
  constexpr double kRangeInDeviations = 4.0;
  constexpr int kStepCount = 64;
  double lower_bound = 0.0;
  double upper_bound = 0.0;
  for (const BusyTime& time : times) {
    lower_bound = std::max(lower_bound, time.mean - kRangeInDeviations * time.deviation);
    upper_bound = std::max(upper_bound, time.mean + kRangeInDeviations * time.deviation);
  }
  const double step_width = (upper_bound - lower_bound) / kStepCount;
  double maximum = lower_bound;
  for (int step = 0; step < kStepCount; ++step) {
    const double limit = lower_bound + (step + 0.5) * step_width;
    double probability = 1.0;  // That no time exceeds `limit`.
    for (const BusyTime& time : times) {
      if (time.deviation > 0.0) {
        probability *= std::erfc((time.mean - limit) / time.deviation / std::numbers::sqrt2) / 2;
      }
    }
    maximum += (1.0 - probability) * step_width;
  }
  return maximum;
}

}  // namespace spray::cluster
